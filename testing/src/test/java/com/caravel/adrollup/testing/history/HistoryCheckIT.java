package com.caravel.adrollup.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckIT {
  @Test
  void keepsEveryPromiseUnderEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    int exitCode =
        Main.createCommandLine(new HistoryCheckMain())
            .execute(
                "run",
                "--data-dir=" + directory.resolve("cluster"),
                "--history=" + directory.resolve("history.ndjson"),
                "--duration=15s",
                "--event-rate=500",
                "--query-rate=5",
                "--max-lag=3s",
                "--fault-interval=500ms",
                "--",
                "--sites=us-east,eu-west");

    assertThat(exitCode).as("exit code; the history and logs are in %s", directory).isZero();
  }
}
