package com.caravel.adrollup.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckIT {
  // The nodes restart too often for the optimizing compiler to recover its CPU time.
  private static final String C1_ONLY = "-XX:TieredStopAtLevel=1";

  @Test
  void keepsEveryPromiseUnderEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            JvmCommands.createCommand(
                List.of(C1_ONLY),
                HistoryCheckMain.class,
                "run",
                "--data-dir=" + directory.resolve("cluster"),
                "--history=" + directory.resolve("history.ndjson"),
                "--duration=15s",
                "--event-rate=500",
                "--query-rate=5",
                "--max-lag=3s",
                "--fault-interval=500ms",
                "--",
                "--sites=us-east,eu-west"));
    builder.environment().put("ADROLLUP_SITE_JAVA_OPTS", C1_ONLY);
    builder.environment().put("ADROLLUP_CENTRAL_JAVA_OPTS", C1_ONLY);

    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    System.out.println(output);
    assertThat(process.waitFor()).as("%s%nHistory and logs: %s", output, directory).isZero();
  }
}
