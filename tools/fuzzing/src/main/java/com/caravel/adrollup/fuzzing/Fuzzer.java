package com.caravel.adrollup.fuzzing;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The entry points for Jazzer and for bin/fuzz. */
public final class Fuzzer {
  static final SortedMap<String, Supplier<FuzzTarget>> TARGETS =
      new TreeMap<>(
          Map.<String, Supplier<FuzzTarget>>ofEntries(
              Map.entry("batch", BatchTarget::new),
              Map.entry("log-record", LogRecordTarget::new),
              Map.entry("segment", DataFileTarget::createForSegment),
              Map.entry("cube", DataFileTarget::createForCube),
              Map.entry("manifest", ManifestTarget::new),
              Map.entry("message", MessageTarget::new),
              Map.entry("partial-result", PartialResultTarget::new),
              Map.entry("events", EventsTarget::new),
              Map.entry("columnar-events", ColumnarEventsTarget::new),
              Map.entry("query", QueryTarget::new),
              Map.entry("sql", SqlTarget::new),
              Map.entry("sql-message", SqlMessageTarget::new)));

  private static @Nullable FuzzTarget selectedTarget;

  private Fuzzer() {}

  /** Writes each target's seeds to a subdirectory of the given directory. */
  public static void main(String[] arguments) throws IOException {
    for (Map.Entry<String, Supplier<FuzzTarget>> target : TARGETS.entrySet()) {
      Path directory = Files.createDirectories(Path.of(arguments[0], target.getKey()));
      List<byte[]> seeds = target.getValue().get().createSeeds();
      for (int index = 0; index < seeds.size(); index++) {
        Files.write(directory.resolve("seed-" + index), seeds.get(index));
      }
    }
  }

  public static void fuzzerInitialize(String[] arguments) {
    selectedTarget =
        Objects.requireNonNull(
                TARGETS.get(arguments[0]), "Expected one of the targets " + TARGETS.keySet())
            .get();
    // Loads and instruments the classes before the time limit for one input applies.
    selectedTarget.createSeeds().forEach(selectedTarget::checkInput);
  }

  public static void fuzzerTestOneInput(byte[] input) {
    Objects.requireNonNull(selectedTarget).checkInput(input);
  }
}
