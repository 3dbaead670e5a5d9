package com.caravel.adrollup.server.sql;

import static com.caravel.adrollup.server.RequiredPrograms.assumeInstalled;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs the clients and the server of PostgreSQL. */
final class Programs {
  private Programs() {}

  /** Returns the output of {@code command}, which must succeed. */
  static String runCommand(Map<String, String> environment, List<String> command) throws Exception {
    Path outputFile = Files.createTempFile("program", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(outputFile.getRoot().toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      boolean hasEnded = process.waitFor(2, TimeUnit.MINUTES);
      String output = Files.readString(outputFile);
      assertThat(hasEnded && process.exitValue() == 0)
          .as("%s printed:%n%s", command.getFirst(), output)
          .isTrue();
      return output;
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }

  static void assumeSuccess(Map<String, String> environment, String... command) {
    try {
      runCommand(environment, List.of(command));
    } catch (Exception | AssertionError e) {
      assumeInstalled(false, "'%s' fails: %s".formatted(String.join(" ", command), e.getMessage()));
    }
  }
}
