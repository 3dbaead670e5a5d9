package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSnapshot.Reader;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.store.read.PinnedSnapshot;
import com.caravel.adrollup.transport.ObjectStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that open snapshots keep a store's memtables within their budget. */
class SnapshotMemoryTest {
  private static final long BUDGET_BYTES = 400_000;
  private static final int BATCH_ROWS = 300;

  /** A memtable's words for one row with a short id. */
  private static final int MIN_ROW_BYTES = 64;

  private final Simulation simulation =
      new Simulation(1, Simulation.createTopology(List.of("us-east"), 1, Settings.DEFAULTS));
  private final SimulatedMachine machine = simulation.getMachine("central-1");
  private final ShardStore store =
      simulation.await(
          ShardStores.openStore(machine.start(), ObjectStorage.Factory.NONE, BUDGET_BYTES));
  private final List<Event> events = new ArrayList<>();

  @Test
  void slowReadersPinAtMostHalfOfTheBudgetAndNeverDelayFolds() {
    List<StoreSnapshot> snapshots = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      simulation.await(startFold());
      snapshots.add(simulation.await(store.pinSnapshot().retainFor(Reader.INTERACTIVE)));
      simulation.await(store.flush());
    }

    assertThat(snapshots.stream().filter(SnapshotMemoryTest::hasMemtables).count())
        .isBetween(1L, BUDGET_BYTES / 2 / MIN_ROW_BYTES / BATCH_ROWS);
    for (int index : List.of(0, 15, 29)) {
      assertContents(snapshots.get(index), (index + 1) * BATCH_ROWS);
    }
    snapshots.forEach(StoreSnapshot::close);
    simulation.await(startFold());
    assertThat(store.pinSnapshot().retainFor(Reader.INTERACTIVE)).isCompleted();
  }

  @Test
  void onlyTheOldestRevocableReadersThatExceedTheBudgetAreRevoked() {
    List<StoreSnapshot> snapshots = new ArrayList<>();
    List<Integer> revokedIndexes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      int closedCount = revokedIndexes.size();
      CompletableFuture<FoldResult> fold = startFold();
      for (int step = 0; !fold.isDone(); step++) {
        assertThat(step).isLessThan(100);
        simulation.runFor(100);
        for (; closedCount < revokedIndexes.size(); closedCount++) {
          assertThat(fold).isNotDone();
          snapshots.get(revokedIndexes.get(closedCount)).close();
        }
      }
      int snapshotIndex = index;
      snapshots.add(store.pinSnapshot());
      snapshots.getLast().retainRevocably(() -> revokedIndexes.add(snapshotIndex));
      simulation.await(store.flush());
    }

    assertThat(revokedIndexes).isSorted().doesNotHaveDuplicates().doesNotContain(0, 28, 29);
    assertThat(30L - revokedIndexes.size())
        .isLessThanOrEqualTo(BUDGET_BYTES / MIN_ROW_BYTES / BATCH_ROWS + 1);
    for (int index : List.of(0, 29)) {
      assertThat(hasMemtables(snapshots.get(index))).isTrue();
      assertContents(snapshots.get(index), (index + 1) * BATCH_ROWS);
    }
  }

  @Test
  void backgroundReaderPinsNoMemtableAndMissesNothing() {
    simulation.await(startFold());
    CompletableFuture<Coverage> flush = store.flush();
    simulation.await(store.fold(List.of(), Coverage.EMPTY, Map.of("us-east", 77L)));
    assertThat(flush).isNotDone();

    StoreSnapshot snapshot = simulation.await(store.pinSnapshot().retainFor(Reader.BACKGROUND));

    assertThat(hasMemtables(snapshot)).isFalse();
    assertThat(snapshot.getWatermarksMs()).containsEntry("us-east", 77L);
    assertThat(snapshot.getCoverage()).isEqualTo(store.getCoverage());
    assertContents(snapshot, BATCH_ROWS);
  }

  @Test
  void backgroundReaderDoesNotWaitForAStalledFlush() {
    simulation.await(startFold());
    machine.setDiskStalled(true);

    CompletableFuture<StoreSnapshot> snapshot = store.pinSnapshot().retainFor(Reader.BACKGROUND);
    simulation.runFor(11_000);

    assertThat(snapshot).isCompleted();
    assertContents(snapshot.resultNow(), BATCH_ROWS);
  }

  @Test
  void foldsWaitWhileOtherSnapshotsFillTheBudget() {
    List<StoreSnapshot> snapshots = new ArrayList<>();
    CompletableFuture<FoldResult> fold;
    do {
      snapshots.add(store.pinSnapshot());
      simulation.await(store.flush());
      fold = startFold();
      simulation.runFor(1_000);
    } while (fold.isDone() && snapshots.size() <= BUDGET_BYTES / MIN_ROW_BYTES / BATCH_ROWS + 1);
    assertThat(fold).isNotDone();

    snapshots.forEach(StoreSnapshot::close);

    assertThat(simulation.await(fold).addedCount()).isEqualTo(BATCH_ROWS);
  }

  @Test
  void readersOfAFullDiskUseTheBudgetAndAreThenRefused() {
    SimulatedDisk disk = machine.getDisk();
    long totalBytes = disk.getTotalBytes();
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 30; index++) {
                disk.setTotalBytes(0);
                simulation.await(startFold());
                assertContents(
                    simulation.await(store.pinSnapshot().retainFor(Reader.BACKGROUND)),
                    events.size());
                disk.setTotalBytes(totalBytes);
                simulation.await(store.flush());
              }
            })
        .hasMessageContaining("the store cannot flush");
    assertThat(events).hasSizeGreaterThan(BATCH_ROWS);
  }

  private CompletableFuture<FoldResult> startFold() {
    int offset = events.size() / BATCH_ROWS;
    List<Event> added =
        IntStream.range(events.size(), events.size() + BATCH_ROWS)
            .mapToObj(
                id ->
                    Event.builder("e" + id, RandomEvents.FIRST_TIME_MS + id, EventType.CLICK, 7)
                        .build())
            .toList();
    events.addAll(added);
    return store.fold(
        List.of(EventBatch.of(added)),
        Coverage.of(StoreFixture.STREAM, offset, offset + 1),
        Map.of());
  }

  private void assertContents(StoreSnapshot snapshot, int eventCount) {
    new StoreModel(events.subList(0, eventCount)).assertMatches(snapshot, new SplittableRandom(1));
  }

  private static boolean hasMemtables(StoreSnapshot snapshot) {
    return ((PinnedSnapshot) snapshot).getMemory().hasMemtables();
  }
}
