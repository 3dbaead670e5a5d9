package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the dashboard's browser tests against a cluster of two sites. */
class DashboardIT {
  @Test
  void passesBrowserTests(@TempDir Path root) throws Exception {
    Path dataDirectory = root.resolve("cluster");
    try (CommandRunner commands = new CommandRunner(dataDirectory)) {
      commands.runSuccessfully("local", "up", "--sites", "us-east,ap-south", "--detach");
      Path logFile = root.resolve("browser.log");
      ProcessBuilder browserTests =
          new ProcessBuilder("npm", "test")
              .directory(new File("../../app/dashboard"))
              .redirectErrorStream(true)
              .redirectOutput(logFile.toFile());
      browserTests.environment().put("ADROLLUP_DATA_DIR", dataDirectory.toString());
      browserTests.environment().put("ADROLLUP_COMMAND", String.join("\n", CommandRunner.LAUNCHER));
      int exitCode = browserTests.start().waitFor();
      assertThat(exitCode).as("%s", Files.readString(logFile)).isZero();
    }
  }
}
