package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.store.version.Manifest;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes an hour that has passed its recount. Faults are planted in files with valid checksums.
 */
class VerifiedSegmentsTest {
  private static final int EVENT_COUNT = 6_000;

  /** The first segment counts as large, so compaction does not merge it. */
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "40000");

  private final Simulation simulation =
      new Simulation(1, Simulation.createTopology(List.of("east"), 1, SETTINGS));
  private final SimulatedMachine machine = simulation.getMachine("central-1");
  private final VerifiedSegments segments = new VerifiedSegments();
  private ShardStore store = simulation.await(ShardStores.openStore(machine.start()));
  private int fullRecountCount;

  @BeforeEach
  void verifyFirstSegment() {
    flushEvents(
        IntStream.range(0, EVENT_COUNT).mapToObj(VerifiedSegmentsTest::createEvent).toList());
    assertThat(findDiscrepancy()).isNull();
    assertThat(fullRecountCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void acceptsLateEventsAndCorrectionsWithoutAFullRecount(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int pass = 0; pass < 20; pass++) {
      List<Event> events = new ArrayList<>();
      for (int count = 0; count < 5; count++) {
        Event event = createEvent(random.nextInt(30) * 199 + random.nextInt(2) * EVENT_COUNT);
        int revision = random.nextInt(3);
        events.add(
            event.toBuilder()
                .setRevision(revision)
                .setVoid(revision > 0 && random.nextInt(3) == 0)
                .setCostMicros(random.nextInt(2))
                .build()
                .withSavedAtMs(event.savedAtMs() - random.nextInt(5)));
      }
      foldEvents(events);
      if (random.nextBoolean()) {
        simulation.await(store.flush());
      }
      assertThat(findDiscrepancy()).isNull();
    }
    assertThat(fullRecountCount).isOne();
  }

  /** The store folds the copy while the original's segment is hidden, as after a failed lookup. */
  @ParameterizedTest
  @ValueSource(ints = {0, 511, 512, 3_001, EVENT_COUNT - 1})
  void findsASecondCopyOfAVerifiedRow(int index) throws IOException {
    List<Manifest.PartitionEntry> verified = readManifest().partitions();
    flushEvents(List.of(createEvent(EVENT_COUNT)));
    String path = "store/" + verified.getFirst().segments().getFirst().name();
    byte[] bytes = machine.getDisk().readAll(path);
    changePartitions(partitions -> partitions.removeAll(verified));
    flushEvents(List.of(createEvent(index).toBuilder().setCostMicros(index % 2).build()));
    machine.getDisk().writeAtomically(path, bytes);
    changePartitions(partitions -> partitions.addAll(verified));

    assertThat(findDiscrepancy()).contains("%d identities".formatted(EVENT_COUNT + 1));
    assertThat(findDiscrepancy()).isNotNull();
  }

  @Test
  void readsAGrowingHourOnlyFromItsNewRows() {
    for (int step = 1; step <= 3; step++) {
      List<Event> events = createLaterEvents(step);
      simulation.await(store.flush());
      flushEvents(events);
      foldEvents(
          List.of(
              createEvent(step).toBuilder().setRevision(1).build(),
              events.getFirst().toBuilder().setRevision(1).setVoid(true).build()));

      assertThat(findDiscrepancy()).isNull();
    }
    assertThat(fullRecountCount).isOne();
  }

  /** The first copy precedes the range of the new rows, and the second is in it. */
  @ParameterizedTest
  @ValueSource(ints = {0, EVENT_COUNT - 1})
  void findsASecondCopyInAGrowingHour(int index) throws IOException {
    List<Manifest.PartitionEntry> verified = readManifest().partitions();
    flushEvents(createLaterEvents(1));
    String path = "store/" + verified.getFirst().segments().getFirst().name();
    byte[] bytes = machine.getDisk().readAll(path);
    changePartitions(partitions -> partitions.removeAll(verified));
    flushEvents(List.of(createEvent(index)));
    machine.getDisk().writeAtomically(path, bytes);
    changePartitions(partitions -> partitions.addAll(verified));

    assertThat(findDiscrepancy()).contains("%d identities".formatted(2 * EVENT_COUNT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAMissingRowByItsRetraction(boolean isRetractionVerified) throws IOException {
    Event late = createEvent(EVENT_COUNT);
    flushEvents(List.of(late));
    flushEvents(List.of(late.toBuilder().setRevision(1).build()));
    if (isRetractionVerified) {
      assertThat(findDiscrepancy()).isNull();
    }
    changePartitions(partitions -> partitions.remove(1));

    assertThat(findDiscrepancy()).isNotNull();
  }

  /** The digests of a store that has the event describe an hour whose row was lost. */
  @Test
  void findsAnAddedRowThatOnlyTheDigestHas() throws IOException {
    flushEvents(List.of(createEvent(EVENT_COUNT)));
    flushEvents(List.of(createEvent(EVENT_COUNT + 1)));
    List<HourDigest> recordedHours;
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      recordedHours = snapshot.computeHourDigests();
    }
    changePartitions(List::removeLast);

    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      assertThat(segments.findDiscrepancy(snapshot, recordedHours, /* isFull= */ false))
          .contains("the store records %d".formatted(EVENT_COUNT + 2));
    }
  }

  private @Nullable String findDiscrepancy() {
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      var countingSnapshot =
          (StoreSnapshot)
              Proxy.newProxyInstance(
                  StoreSnapshot.class.getClassLoader(),
                  new Class<?>[] {StoreSnapshot.class},
                  (_, method, arguments) -> {
                    if (method.getName().equals("visitHashes")
                        && ((ExportRequest) arguments[0]).fromMs() <= Simulation.START_TIME_MS) {
                      fullRecountCount++;
                    }
                    return method.invoke(snapshot, arguments);
                  });
      return segments.findDiscrepancy(
          countingSnapshot, snapshot.computeHourDigests(), /* isFull= */ false);
    }
  }

  private void changePartitions(Consumer<List<Manifest.PartitionEntry>> change) throws IOException {
    machine.kill();
    Manifest manifest = readManifest();
    List<Manifest.PartitionEntry> partitions = new ArrayList<>(manifest.partitions());
    change.accept(partitions);
    Manifest.FILE.write(
        machine.getDisk(), new Manifest(manifest.progress(), manifest.dictionaries(), partitions));
    store = simulation.await(ShardStores.openStore(machine.start()));
  }

  private Manifest readManifest() throws IOException {
    return Objects.requireNonNull(Manifest.FILE.read(machine.getDisk()));
  }

  private void foldEvents(List<Event> events) {
    simulation.await(store.fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
  }

  private void flushEvents(List<Event> events) {
    foldEvents(events);
    simulation.await(store.flush());
  }

  /** Returns EVENT_COUNT events that overlap the last 10 ms of those of the previous step. */
  private static List<Event> createLaterEvents(int step) {
    return IntStream.range(0, EVENT_COUNT)
        .mapToObj(index -> createEvent(step * EVENT_COUNT + index))
        .map(
            event ->
                event.toBuilder()
                    .setEventTimeMs(event.eventTimeMs() + step * (EVENT_COUNT / 3L - 10))
                    .build())
        .toList();
  }

  /** Events whose indexes differ by EVENT_COUNT share a millisecond. */
  private static Event createEvent(int index) {
    long timeMs = Simulation.START_TIME_MS + index % EVENT_COUNT / 3;
    return Event.builder("id" + index, timeMs, EventType.CLICK, index % 7 == 0 ? 2 : 1)
        .build()
        .withSavedAtMs(timeMs + 10);
  }
}
