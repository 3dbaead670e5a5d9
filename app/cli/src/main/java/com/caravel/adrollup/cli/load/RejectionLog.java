package com.caravel.adrollup.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.cli.input.InputOptions;
import com.caravel.adrollup.ingest.LineError;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts rejected records, prints the first ones, and writes all to a file. Thread-safe. */
final class RejectionLog implements AutoCloseable {
  private static final int MAX_PRINTED_ERRORS = 10;
  private static final String FILE_PREFIX = "{\"source\":";

  private final @Nullable Path file;
  private final Writer writer;
  private final PrintWriter errorOutput;
  private final Map<String, Long> countsByCode = new TreeMap<>();
  private long count;
  private @Nullable IOException writeError;

  RejectionLog(@Nullable Path file, PrintWriter errorOutput) throws IOException {
    this.file = file;
    this.writer = file == null ? Writer.nullWriter() : openFile(file);
    this.errorOutput = errorOutput;
  }

  synchronized void addRejection(Path source, LineError error, Supplier<String> recordText) {
    countsByCode.merge(error.code(), 1L, Long::sum);
    if (++count <= MAX_PRINTED_ERRORS) {
      errorOutput.println(
          source + ":" + error.line() + ": " + InputOptions.nameOptions(error.detail()));
    }
    if (file != null && writeError == null) {
      ObjectNode entry =
          JsonNodeFactory.instance
              .objectNode()
              .put("source", source.toString())
              .put("line", error.line())
              .put("code", error.code())
              .put("detail", error.detail())
              .put("record", recordText.get());
      try {
        writer.write(entry + "\n");
      } catch (IOException e) {
        // The caller may be the producer's thread, which would discard the exception.
        writeError = e;
      }
    }
  }

  synchronized long getCount() {
    return count;
  }

  synchronized void printSummary() {
    if (count > 0) {
      errorOutput.println(
          "Rejected records by code: "
              + countsByCode
              + (file == null
                  ? ". --rejected-file lists them all."
                  : ". All are in " + file + "."));
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
    if (writeError != null) {
      throw new IOException("Cannot write " + file + ": " + writeError.getMessage(), writeError);
    }
  }

  /** Replaces only the output of an earlier load, so that swapped arguments destroy no data. */
  private static Writer openFile(Path file) throws IOException {
    if (Files.isRegularFile(file)) {
      try (InputStream existing = Files.newInputStream(file)) {
        if (!FILE_PREFIX.startsWith(new String(existing.readNBytes(FILE_PREFIX.length()), UTF_8))) {
          throw new IOException(
              "--rejected-file "
                  + file
                  + " exists and does not hold rejected records; name another file");
        }
      }
    }
    // Unlike Files.newBufferedWriter, this replaces the lone surrogates of undecodable records.
    return new OutputStreamWriter(Files.newOutputStream(file), UTF_8);
  }
}
