package com.caravel.adrollup.testing.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.transport.system.JvmCommands;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckIT {
  // The nodes restart too often for the optimizing compiler to recover its CPU time.
  private static final String C1_ONLY = "-XX:TieredStopAtLevel=1";
  private static final int MAX_RUN_COUNT = 3;

  /** A run's only finding if every read at a position was slower than the watermark. */
  private static final String INCONCLUSIVE =
      "INCOMPLETE_HISTORY: there are no %s%nFAILED {INCOMPLETE_HISTORY=1}"
          .formatted("rows that only a log position required");

  private record Run(int exitCode, String output) {}

  @Test
  void keepsEveryPromiseUnderEveryKindOfFault(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws IOException, InterruptedException {
    Run run = runCheck(directory.resolve("1"));
    for (int count = 2; count <= MAX_RUN_COUNT && run.output.contains(INCONCLUSIVE); count++) {
      run = runCheck(directory.resolve(Integer.toString(count)));
    }
    assertThat(run.exitCode).as("%s%nHistory and logs: %s", run.output, directory).isZero();
  }

  private static Run runCheck(Path directory) throws IOException, InterruptedException {
    Files.createDirectory(directory);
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
    return new Run(process.waitFor(), output);
  }
}
