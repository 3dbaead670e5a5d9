package com.caravel.adrollup.testing.history.record;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** An append-only file with one {@link HistoryEntry} per line, as JSON. Thread-safe. */
public final class HistoryFile implements Closeable {
  private static final String WRITE_PREFIX = "{\"entry\":\"write";
  private static final String HEADER_PREFIX = "{\"entry\":\"history_";

  private static final ObjectMapper MAPPER = createMapper();

  private final RandomAccessFile file;

  /** Opens or creates path, and removes a last line that a crash left incomplete. */
  public HistoryFile(Path path) throws IOException {
    file = new RandomAccessFile(path.toFile(), "rw");
    long length = file.length();
    for (; length > 0; length--) {
      file.seek(length - 1);
      if (file.read() == '\n') {
        break;
      }
    }
    file.setLength(length);
    file.seek(length);
  }

  /** Passes each entry of path to consumer, in order. */
  public static void readEntries(Path path, Consumer<HistoryEntry> consumer) throws IOException {
    readEntries(path, _ -> true, consumer);
  }

  /** Like {@link #readEntries}, but parses only the headers, the writes and their results. */
  public static void readWrites(Path path, Consumer<HistoryEntry> consumer) throws IOException {
    readEntries(
        path, line -> line.startsWith(WRITE_PREFIX) || line.startsWith(HEADER_PREFIX), consumer);
  }

  private static void readEntries(
      Path path, Predicate<String> lineFilter, Consumer<HistoryEntry> consumer) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (lineFilter.test(line)) {
          consumer.accept(MAPPER.readValue(line, HistoryEntry.class));
        }
      }
    }
  }

  /** Appends entry. A write is synced, so that the cluster never has events that the file lacks. */
  public void appendEntry(HistoryEntry entry) throws IOException {
    byte[] json = Json.toBytes(entry);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    synchronized (this) {
      file.write(line);
    }
    if (entry instanceof HistoryEntry.Write) {
      file.getFD().sync();
    }
  }

  /** Appends the writes of the history at path, and their results. */
  public synchronized void appendWrites(Path path) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(path)) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.startsWith(WRITE_PREFIX)) {
          file.write((line + '\n').getBytes(StandardCharsets.UTF_8));
        }
      }
    }
  }

  /** Appends an action, and prints it as progress. */
  public void appendAction(String name, String detail) throws IOException {
    long timeMs = System.currentTimeMillis();
    System.err.printf("%tT.%<tL %s: %s%n", timeMs, name, detail);
    appendEntry(new HistoryEntry.Action(timeMs, name, detail));
  }

  /** Appends an operation. Its keys count only if response is successful. */
  public void appendOperation(
      OperationKind kind, String node, long timeMs, Response response, List<String> keys)
      throws IOException {
    appendEntry(
        response.isSuccessful()
            ? new HistoryEntry.Operation(kind, node, timeMs, response.withBody(""), keys)
            : new HistoryEntry.Operation(kind, node, timeMs, response, List.of()));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** A response is one string, which at the peak rate exceeds Jackson's limit of 20 MB. */
  private static ObjectMapper createMapper() {
    ObjectMapper mapper = Json.MAPPER.copy();
    mapper
        .getFactory()
        .setStreamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build());
    return mapper;
  }
}
