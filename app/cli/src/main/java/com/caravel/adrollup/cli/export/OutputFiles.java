package com.caravel.adrollup.cli.export;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Checks the {@code --output} of a download before the work starts. */
final class OutputFiles {
  private OutputFiles() {}

  static void checkOutput(
      CommandSpec command, Path file, boolean overwrite, List<String> extensions) {
    if (!extensions.contains(getExtension(file))) {
      throw createError(
          command,
          file,
          "does not end in ." + String.join(", .", extensions).replaceFirst(",([^,]*)$", " or$1"));
    }
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw createError(command, file, "is not in an existing directory");
    }
    if (!overwrite && Files.exists(file)) {
      throw createError(command, file, "exists; add --overwrite to replace it");
    }
  }

  static String getExtension(Path file) {
    String name = file.toString();
    return name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
  }

  private static ParameterException createError(CommandSpec command, Path file, String reason) {
    return new ParameterException(command.commandLine(), "--output %s %s".formatted(file, reason));
  }
}
