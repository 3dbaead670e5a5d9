package com.caravel.adrollup.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TranslatedMessageTest {
  private static final String GERMAN_EIO_MESSAGE = "Eingabe-/Ausgabefehler";

  /** Prints the classification of two German errors, then a message of the system. */
  public static void main(String[] arguments) {
    for (String reason : List.of(GERMAN_EIO_MESSAGE, "Zu viele offene Dateien")) {
      System.out.println(
          SegmentFiles.isMediaFailure(new FileSystemException("file", null, reason)));
    }
    System.out.println(catchThrowable(() -> Files.readAllBytes(Path.of("."))).getMessage());
  }

  @Test
  void recognizesAnIoErrorInTheLanguageOfTheProcess() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                TranslatedMessageTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));

    try (BufferedReader output = builder.start().inputReader(StandardCharsets.UTF_8)) {
      List<String> lines = output.lines().toList();
      assumeFalse(lines.contains("Is a directory"), "The C library has no German messages");
      assertThat(lines).containsSequence("true", "false");
    }
  }
}
