package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.build.TableFileBuilder;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.build.TableVerifier;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.store.column.LittleEndian;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Tests the building, verification and corruption of table files. */
class TableFileTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final TableSpec SPEC =
      new TableSpec(
          "test",
          20_000 * DAY_MS,
          20_001 * DAY_MS,
          TestEvents.ALL_DIMENSIONS,
          TablePartition.WHOLE);

  private final RandomGenerator random = new SplittableRandom(1);
  private final TestTables tables = new TestTables();
  private final TestEvents generator =
      new TestEvents(random, TestEvents.Amounts.EXTREME, false, SPEC.fromMs(), SPEC.toMs());
  private final List<Event> events = Stream.generate(generator::createEvent).limit(3_000).toList();

  @AfterEach
  void closeTables() {
    tables.close();
  }

  @Test
  void keepsItsDescription() throws IOException {
    TableFile table = tables.buildTable(SPEC, events, TestTables.TINY_LIMITS);

    assertThat(table.getSpec()).isEqualTo(SPEC);
    assertThat(table.getAttachment()).asString(StandardCharsets.UTF_8).isEqualTo(table.getPath());
    assertThat(table.listAdvertisers()).containsExactly(1, 3);
    assertThat(tables.disk.list("")).containsExactly(table.getPath());
  }

  @Test
  void buildsATableWithoutEvents() throws IOException {
    TableFile table = tables.buildTable(SPEC, List.of(), BuildLimits.DEFAULT);

    assertThat(table.listAdvertisers()).isEmpty();
    table.verifyChecksums();
  }

  @Test
  void threadsBuildFromPackedRowsWhatOneBuildsFromDenseRows() throws IOException {
    TableFile expected =
        tables.buildTable(SPEC, events, TestTables.TINY_LIMITS.withMemory(1 << 30, 1 << 20));
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      tables.helpers = threads;
      TableFile actual = tables.buildTable(SPEC, events, TestTables.TINY_LIMITS);

      assertThat(actual.readRollups(actual.listSections(1L).getFirst()).getFirst())
          .usingRecursiveComparison()
          .ignoringFields("indexOffset")
          .isEqualTo(expected.readRollups(expected.listSections(1L).getFirst()).getFirst());
    }
  }

  @Test
  void aJoinHasTheSelectedEventsOfItsPartsAndKnowsOfNegativeOnes() throws IOException {
    TestEvents plain =
        new TestEvents(random, TestEvents.Amounts.POSITIVE, false, SPEC.fromMs(), SPEC.toMs());
    List<Event> all = new ArrayList<>(Stream.generate(plain::createEvent).limit(3_000).toList());
    // The entry of these two is positive.
    all.addFirst(all.getFirst().toBuilder().setAdvertiser(1).setCostMicros(9).build());
    all.addFirst(all.getFirst().toBuilder().setCostMicros(-5).build());
    List<TableFile> parts =
        List.of(
            tables.buildTable(SPEC, all.subList(0, 1_000), TestTables.TINY_LIMITS),
            tables.buildTable(SPEC, all.subList(1_000, all.size()), TestTables.TINY_LIMITS));
    Fingerprints fingerprints = new Fingerprints();

    try (TableFileBuilder builder =
        new TableFileBuilder(tables.disk, "join", SPEC, TestTables.TINY_LIMITS, _ -> {})) {
      for (TableFile part : parts) {
        builder.addTable(part, advertiser -> advertiser == 1);
        TableVerifier.addFingerprints(part, advertiser -> advertiser == 1, fingerprints);
      }
      builder.finishTable(new byte[0]);
    }

    try (TableFile joined = TableFile.open(tables.disk, "join")) {
      TestTables.verifyTable(
          joined, all.stream().filter(event -> event.advertiser() == 1).toList());
      new TableVerifier(joined, fingerprints).checkTable();
      assertThat(joined.listSections(1L).getFirst().nonNegative()).isFalse();
    }
  }

  @Test
  void aBuildStaysWithinTheNodesNativeMemoryAndReturnsIt() throws IOException {
    for (long maxBytes : List.of(0L, 1L << 30)) {
      AtomicLong freeBytes = new AtomicLong(maxBytes);
      try (TableFileBuilder builder =
          new TableFileBuilder(
              tables.disk, "table" + maxBytes, SPEC, BuildLimits.DEFAULT, _ -> {}, freeBytes)) {
        builder.addRows(InputRows.fromEvents(events, SPEC.dimensions()));
        builder.finishTable(new byte[0]);
        assertThat(freeBytes.get()).isBetween(0L, Math.max(0, maxBytes - 1));
      }
      assertThat(freeBytes).hasValue(maxBytes);
      try (TableFile table = TableFile.open(tables.disk, "table" + maxBytes)) {
        TestTables.verifyTable(table, events);
      }
    }
  }

  @Test
  void verifierAcceptsOnlyTheTablesEvents() throws IOException {
    TableFile table = tables.buildTable(SPEC, events, TestTables.TINY_LIMITS);
    assertThat(table.readRollups(table.listSections(1L).getFirst())).hasSizeGreaterThan(3);
    TestTables.verifyTable(table, events.reversed());

    Event event = events.getFirst();
    long otherTimeMs = SPEC.fromMs() + (event.eventTimeMs() + TableSpec.CELL_MS) % DAY_MS;
    for (EventBuilder change :
        List.of(
            event.toBuilder().setCostMicros(event.costMicros() ^ 1),
            event.toBuilder().setEventTimeMs(otherTimeMs),
            event.toBuilder().setPlacement("other"),
            event.toBuilder().setAdvertiser(4 - event.advertiser()),
            event.toBuilder().setAdvertiser(7))) {
      List<Event> changed = new ArrayList<>(events);
      changed.set(0, change.build());
      assertThatThrownBy(() -> TestTables.verifyTable(table, changed))
          .isInstanceOf(CorruptTableException.class);
    }
  }

  @Test
  void detectsEveryFlippedBit() throws IOException {
    TableFile table = tables.buildTable(SPEC, events.subList(0, 300), TestTables.TINY_LIMITS);
    byte[] contents = tables.disk.readAll(table.getPath());
    for (int trial = 0; trial < 300; trial++) {
      byte[] corrupt = contents.clone();
      int offset = trial < 30 ? contents.length - 1 - trial : random.nextInt(contents.length);
      corrupt[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      tables.disk.writeAtomically("corrupt", corrupt);
      assertThatThrownBy(
              () -> {
                try (TableFile copy = TableFile.open(tables.disk, "corrupt")) {
                  copy.verifyChecksums();
                }
              },
              "offset=%d",
              offset)
          .isInstanceOfSatisfying(
              CorruptTableException.class,
              error -> assertThat(error.getPath()).isEqualTo("corrupt"));
    }
  }

  @Test
  void refusesALaterFormatVersion() throws IOException {
    byte[] contents =
        tables.disk.readAll(tables.buildTable(SPEC, events, BuildLimits.DEFAULT).getPath());
    LittleEndian.setInt(contents, contents.length - 12, 2);
    LittleEndian.setInt(
        contents,
        contents.length - 4,
        Checksums.computeChecksum(contents, contents.length - 20, 16));
    tables.disk.writeAtomically("later", contents);

    assertThatThrownBy(() -> TableFile.open(tables.disk, "later"))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  @Test
  void refusesDictionariesAboveTheLimitAndLeavesNoFile() {
    assertThatThrownBy(
            () -> tables.buildTable(SPEC, events, BuildLimits.DEFAULT.withMemory(1 << 20, 1_000)))
        .isInstanceOf(TableTooLargeException.class);
    assertThat(tables.disk.list("")).isEmpty();
  }

  @Test
  void refusesRowsOutsideTheSpan() throws IOException {
    Event late = events.getFirst().toBuilder().setEventTimeMs(SPEC.toMs()).build();
    try (TableFileBuilder builder =
        new TableFileBuilder(tables.disk, "table", SPEC, BuildLimits.DEFAULT, _ -> {})) {
      assertThatThrownBy(
              () -> builder.addRows(InputRows.fromEvents(List.of(late), SPEC.dimensions())))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("outside the span");
    }
  }
}
