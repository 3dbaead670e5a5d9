package com.caravel.adrollup.cli.input;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes tables whose data files still hold rows that their metadata has deleted. */
final class TableFormats {
  private TableFormats() {}

  /** Throws if one of files is inside such a table. */
  static void checkOutsideTables(Collection<Path> files) throws IOException {
    Set<Path> checkedDirectories = new HashSet<>();
    for (Path file : files) {
      for (Path directory = file.toAbsolutePath().normalize().getParent();
          directory != null && checkedDirectories.add(directory);
          directory = directory.getParent()) {
        String format = findFormat(directory);
        if (format != null) {
          throw new IOException(
              ("%s is %s, whose files also hold deleted and replaced rows. Export the table's"
                      + " current rows to another directory, and load that")
                  .formatted(directory, format));
        }
      }
    }
  }

  private static @Nullable String findFormat(Path directory) throws IOException {
    if (Files.isDirectory(directory.resolve("_delta_log"))) {
      return "a Delta table (it has _delta_log)";
    }
    if (Files.isDirectory(directory.resolve(".hoodie"))) {
      return "a Hudi table (it has .hoodie)";
    }
    Path metadataDirectory = directory.resolve("metadata");
    if (Files.isDirectory(metadataDirectory) && Files.isReadable(metadataDirectory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(metadataDirectory, "*.metadata.json")) {
        if (files.iterator().hasNext()) {
          return "an Iceberg table (it has metadata/*.metadata.json)";
        }
      }
    }
    return null;
  }
}
