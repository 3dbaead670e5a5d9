package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.version.ManifestFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each fault on one and on ten times the history, and compares what the recovery costs. */
class RecoveryCostTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int EVENTS_PER_DAY = Integer.getInteger("recovery.events_per_day", 600);
  private static final int CLOSED_DAY_COUNT = 3;
  private static final long FIRST_CLOSED_DAY_MS = Simulation.START_TIME_MS - 4 * DAY_MS;
  private static final long TIMEOUT_MS = 120_000;

  /** The simulated time, and the bytes that peers send in repairs or that the replica reads. */
  private record Cost(long durationMs, long sentBytes, long readBytes) {}

  /** One shard with scale times the closed days. */
  private static final class History {
    final ReplicationFixture fixture;
    final Simulation simulation;
    final String nodeName;
    private long sentBytes;

    History(int scale, int openDayEventCount, boolean seals) {
      fixture =
          new ReplicationFixture(
              scale,
              1,
              Settings.DEFAULTS
                  .with(ReplicaSettings.PEER_REPAIR_LAG.key(), "2s")
                  .with(StoreSettings.FLUSH_INTERVAL.key(), seals ? "100ms" : "10s"));
      simulation = fixture.simulation;
      nodeName = fixture.getCandidate(2);
      List<Event> events = new ArrayList<>();
      for (int day = 0; day < scale * CLOSED_DAY_COUNT; day++) {
        addEvents(events, FIRST_CLOSED_DAY_MS - day * DAY_MS, EVENTS_PER_DAY);
      }
      addEvents(events, Simulation.START_TIME_MS - 2 * DAY_MS, openDayEventCount);
      fixture.addHistory(
          events, Coverage.of(new StreamId(ReplicationFixture.SITE, "east-1", 0), 0, 10_000));
      if (seals) {
        simulation.runFor(15_000);
      }
      simulation
          .getNetwork()
          .setListener(
              (receiver, request, message) -> {
                if (receiver.equals(nodeName)
                    && StandardCharsets.ISO_8859_1
                        .decode(request.duplicate())
                        .toString()
                        .matches("(?s).*replica\\.(open|read|advance)_.*")) {
                  sentBytes += message.remaining();
                }
              });
    }

    private void addEvents(List<Event> target, long dayStartMs, int count) {
      RandomGenerator random = simulation.getRandom();
      for (int index = 0; index < count; index++) {
        long timeMs = dayStartMs + random.nextLong(DAY_MS);
        target.add(
            Event.builder(
                    Long.toString(random.nextLong()),
                    timeMs,
                    EventType.IMPRESSION,
                    random.nextInt(5))
                .setSavedAtMs(timeMs)
                .build());
      }
    }

    SimulatedDisk getDisk(String name) {
      return simulation.getMachine(name).getDisk();
    }

    /** Flips a bit at the given share of the day's segment, and stops the node. */
    void corruptSegment(String name, long dayStartMs, double position) throws IOException {
      flipSegmentBit(name, dayStartMs, position);
      simulation.getMachine(name).kill();
    }

    void flipSegmentBit(String name, long dayStartMs, double position) throws IOException {
      var segment =
          new ManifestFile(getDisk(name))
              .readManifest()
              .selectDays(day -> day == dayStartMs)
              .partitions()
              .getFirst()
              .segments()
              .getFirst();
      getDisk(name)
          .flipBit(
              "store/" + segment.name(), Math.round(position * segment.sizeBytes()) * Byte.SIZE);
    }

    Cost measureRecovery() {
      long startMs = simulation.getTimeMs();
      long startReadBytes = getDisk(nodeName).getReadBytes();
      sentBytes = 0;
      simulation.runUntil(
          () ->
              fixture.centralNodes.stream()
                  .allMatch(name -> fixture.getReplica(name).getStatus().ready()),
          TIMEOUT_MS);
      Cost cost =
          new Cost(
              simulation.getTimeMs() - startMs,
              sentBytes,
              getDisk(nodeName).getReadBytes() - startReadBytes);
      fixture.awaitConvergence(TIMEOUT_MS);
      assertThat(fixture.centralNodes.stream().map(this::computeDigests).distinct()).hasSize(1);
      return cost;
    }

    List<HourDigest> computeDigests(String name) {
      try (StoreSnapshot snapshot = fixture.getReplica(name).pinSnapshot()) {
        return snapshot.computeHourDigests();
      }
    }

    long countStoreBytes() {
      return getDisk(nodeName).getTotalBytes() - getDisk(nodeName).getUsableBytes();
    }

    void limitBandwidth(long bytesPerSecond) {
      simulation.getNetwork().setBandwidth(fixture.centralNodes, List.of(nodeName), bytesPerSecond);
    }
  }

  private interface Fault {
    History injectFault(int scale) throws IOException;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void corruptSegmentCostsItsFileOrDay(boolean isSealed) throws IOException {
    assertFlatCost(
        "corrupt segment, sealed=" + isSealed,
        scale -> {
          History history = new History(scale, 0, isSealed);
          history.corruptSegment(history.nodeName, FIRST_CLOSED_DAY_MS, 0.1);
          history.fixture.startNode(history.nodeName);
          return history;
        });
  }

  /**
   * In the same day, the damage is in the first block, the second block and the identity filter.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 0})
  void threeDamagedReplicasRepairOneAnother(long dayDistance) throws IOException {
    assertFlatCost(
        "three damaged replicas, dayDistance=" + dayDistance,
        scale -> {
          History history = new History(scale, 0, false);
          List<String> names = history.fixture.centralNodes;
          for (int index = 0; index < names.size(); index++) {
            history.corruptSegment(
                names.get(index),
                FIRST_CLOSED_DAY_MS - index * dayDistance * DAY_MS,
                List.of(0.01, 0.1, 0.9).get(index));
          }
          names.forEach(history.fixture::startNode);
          return history;
        });
  }

  @Test
  void corruptManifestCostsOnlyTheUnsealedDays() throws IOException {
    History history = new History(3, EVENTS_PER_DAY, true);
    long storeBytes = history.countStoreBytes();
    history.simulation.getMachine(history.nodeName).kill();
    history.getDisk(history.nodeName).flipBit("store/manifest", 300);
    history.getDisk(history.nodeName).flipBit("store/duplicate-manifest.state", 300);
    history.fixture.startNode(history.nodeName);

    assertThat(history.measureRecovery().readBytes()).isBetween(1L, storeBytes / 8);
  }

  @Test
  void peersLearnOfTheirCorruptFilesFromARebuild() throws IOException {
    History history = new History(1, 0, false);
    for (int rank = 0; rank < 2; rank++) {
      history.flipSegmentBit(
          history.fixture.getCandidate(rank), FIRST_CLOSED_DAY_MS - rank * DAY_MS, 0.1);
    }
    history.simulation.getMachine(history.nodeName).replaceDisk(new SimulatedDisk(1));
    history.fixture.startNode(history.nodeName);

    history.measureRecovery();

    assertThat(history.fixture.centralNodes)
        .flatMap(name -> history.getDisk(name).listCorruptFiles())
        .hasSizeLessThan(2);
  }

  /** No peer and no site has the batch, so only the replica's own readable rows can keep it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsABatchThatOnlyItHasUnlessItsRowsAreUnreadable(boolean corruptsBatch)
      throws IOException {
    History history = new History(1, 0, false);
    ShardStore store = history.fixture.getReplica(history.nodeName).getStore();
    SimulatedDisk disk = history.getDisk(history.nodeName);
    Set<String> oldPaths = disk.getFileSizes().keySet();
    Coverage batch = Coverage.of(new StreamId(ReplicationFixture.SITE, "east-1", 1), 0, 1);
    Event event = Event.builder("only", FIRST_CLOSED_DAY_MS, EventType.CLICK, 9).build();
    history.simulation.await(
        store
            .fold(List.of(EventBatch.of(List.of(event))), batch, Map.of())
            .thenCompose(_ -> store.flush()));
    if (corruptsBatch) {
      disk.flipBit(
          disk.getFileSizes().keySet().stream()
              .filter(path -> path.endsWith(".segment") && !oldPaths.contains(path))
              .findFirst()
              .orElseThrow(),
          8);
    } else {
      history.flipSegmentBit(history.nodeName, FIRST_CLOSED_DAY_MS, 0.01);
    }
    assertThat(history.simulation.await(store.scrub())).isFalse();

    history.simulation.runFor(20_000);

    for (String name : history.fixture.centralNodes) {
      Replica replica = history.fixture.getReplica(name);
      assertThat(replica.getStatus().ready()).isTrue();
      assertThat(replica.getStore().getCoverage().containsAll(batch)).isEqualTo(!corruptsBatch);
      assertThat(replica.getStatus().getStoredEventCount())
          .isEqualTo(history.fixture.getSavedEventCount() + (corruptsBatch ? 0 : 1));
      assertThat(history.fixture.getWatermarkMs(name))
          .isGreaterThan(history.simulation.getTimeMs() - 5_000);
    }
  }

  @Test
  void outageCostsTheMissedRowsAlthoughTheyAreLate() throws IOException {
    assertFlatCost(
        "outage",
        scale -> {
          History history = new History(1, 3 * scale * EVENTS_PER_DAY, false);
          history.fixture.setMaxLatenessMs(2 * DAY_MS);
          history.simulation.getMachine(history.nodeName).kill();
          history.fixture.writeFor(1_000);
          history.simulation.runFor(5_000);
          history.fixture.startNode(history.nodeName);
          return history;
        });
  }

  @Test
  void servesAndFoldsOtherDaysWhileNoPeerCanRepairOne() throws IOException {
    History history = new History(1, 0, false);
    ReplicationFixture fixture = history.fixture;
    for (String name : fixture.centralNodes) {
      history.corruptSegment(name, FIRST_CLOSED_DAY_MS, 0.01);
    }
    fixture.centralNodes.forEach(fixture::startNode);
    fixture.writeFor(1_000);
    history.simulation.runFor(30_000);

    for (String name : fixture.centralNodes) {
      assertThat(fixture.getReplica(name).getStatus().ready()).isFalse();
      assertThat(history.getDisk(name).listCorruptFiles()).hasSize(1);
      try (StoreSnapshot snapshot = fixture.getReplica(name).pinSnapshot()) {
        assertThat(
                snapshot
                    .computeHourDigests(Simulation.START_TIME_MS, Long.MAX_VALUE)
                    .getFirst()
                    .rowCount())
            .isEqualTo(fixture.getSavedEventCount() - (long) CLOSED_DAY_COUNT * EVENTS_PER_DAY);
        assertThatThrownBy(snapshot::computeHourDigests).isInstanceOf(CorruptStoreException.class);
      }
    }
  }

  @Test
  void wholeStoreCopyNeedsNoSecondCopyAndResumesAfterCrash() throws IOException {
    History history = new History(10, 0, false);
    SimulatedMachine machine = history.simulation.getMachine(history.nodeName);
    long storeBytes = history.countStoreBytes();
    machine.kill();
    machine.getDisk().flipBit("store/manifest", 300);
    machine.getDisk().flipBit("store/duplicate-manifest.state", 300);
    machine.getDisk().setTotalBytes(storeBytes * 5 / 4);
    history.limitBandwidth(storeBytes);
    history.fixture.startNode(history.nodeName);
    history.simulation.runUntil(() -> history.sentBytes > storeBytes * 3 / 4, TIMEOUT_MS);
    machine.kill();
    history.simulation.runFor(1_000);
    history.fixture.startNode(history.nodeName);

    Cost cost = history.measureRecovery();

    System.out.printf("whole store of %d bytes, after a crash at 75%%: %s%n", storeBytes, cost);
    assertThat(cost.sentBytes()).isLessThan(storeBytes / 2);
  }

  @Test
  void messagesStayFlatOverYearsOfWeeklyRestarts() {
    long[] byteCounts = IntStream.of(16, 160).mapToLong(RecoveryCostTest::measureTraffic).toArray();

    System.out.println("messages after 16 and 160 weeks: " + Arrays.toString(byteCounts));
    assertThat(byteCounts[1]).isLessThan(byteCounts[0] * 21 / 20);
  }

  /** Returns the bytes of all messages in two minutes with a write every 10 s. */
  private static long measureTraffic(int weekCount) {
    ReplicationFixture fixture = new ReplicationFixture(1, 1, Settings.DEFAULTS);
    Coverage coverage = Coverage.EMPTY;
    for (int index = 0; index < 18 * weekCount; index++) {
      coverage =
          coverage.with(new StreamId("site" + index % 6, "node" + index % 18, index), 0, 1_000_000);
    }
    fixture.addHistory(List.of(), coverage);
    long startBytes = 0;
    for (int step = -7; step < 12; step++) {
      startBytes = step == 0 ? fixture.simulation.getNetwork().getByteCount() : startBytes;
      fixture.writeBurst(1);
      fixture.simulation.runFor(10_000);
    }
    return fixture.simulation.getNetwork().getByteCount() - startBytes;
  }

  private static void assertFlatCost(String name, Fault fault) throws IOException {
    List<Cost> costs = new ArrayList<>();
    for (int scale : List.of(1, 10)) {
      History history = fault.injectFault(scale);
      history.limitBandwidth(500_000);
      costs.add(history.measureRecovery());
    }
    System.out.println(name + ": " + costs);
    assertThat(costs.getFirst().sentBytes()).isPositive();
    for (ToLongFunction<Cost> measure :
        List.<ToLongFunction<Cost>>of(Cost::durationMs, Cost::sentBytes, Cost::readBytes)) {
      assertThat(measure.applyAsLong(costs.getLast()))
          .as("%s", costs)
          .isLessThanOrEqualTo(measure.applyAsLong(costs.getFirst()) * 3 / 2);
    }
  }
}
