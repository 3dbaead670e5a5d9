package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.mirror.PacedLogClient;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MirroringTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void fetchesEachByteOnceForAnyShardCount(int shardCount) {
    var fixture = new ReplicationFixture(1, shardCount, Settings.DEFAULTS);
    assertThat(fixture.writeFor(10_000)).isLessThan(1_000);
    fixture.awaitConvergence(2_000);
    fixture.simulation.runFor(1_000);
    assertThat(fixture.getLinkAmplification()).isEqualTo(1.0);
  }

  @Test
  void fetchesBurstLargerThanTheCacheOnce() {
    var fixture =
        new ReplicationFixture(
            1, 1, Settings.DEFAULTS.with(MirrorSettings.CACHE_SIZE.key(), "256KiB"));
    fixture.writeFor(500);
    fixture.writeBurst(300);
    fixture.simulation.runFor(12_000);
    fixture.awaitConvergence(20_000);
    // A mirror publishes its counters once per poll interval.
    fixture.simulation.runFor(1_000);

    assertThat(fixture.getSavedBytes()).isGreaterThan(128 << 10);
    assertThat(fixture.getLinkAmplification()).isEqualTo(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void otherCandidatesReleaseWhileTheMirrorCannotCallItsPeers(int shardCount) {
    var fixture =
        new ReplicationFixture(
            1, shardCount, Settings.DEFAULTS.with(LogSettings.MAX_OUTAGE.key(), "15s"));
    String mirror = fixture.getCandidate(0);
    fixture.centralNodes.forEach(
        peer -> fixture.simulation.getNetwork().setRequestsBlocked(mirror, peer, true));

    fixture.writeFor(30_000);
    assertThat(fixture.getRefusalCount()).isZero();

    fixture.simulation.getNetwork().unblockAll();
    fixture.simulation.runFor(20_000);
    fixture.awaitConvergence(5_000);
    assertThat(fixture.listPollingNodes()).containsExactly(mirror);
    assertThat(fixture.getLinkAmplification()).isEqualTo(1.0);
  }

  @Test
  void replicasLeaveAMirrorWhileItsClockIsSlow() {
    var fixture = new ReplicationFixture(1, 1, Settings.DEFAULTS);
    String mirror = fixture.getCandidate(0);
    String reader = fixture.getCandidate(2);
    fixture.simulation.getMachine(mirror).setClockOffsetMs(-3_600_000);

    fixture.writeFor(5_000);
    assertThat(fixture.getWatermarkMs(reader))
        .isGreaterThan(fixture.simulation.getTimeMs() - 2_000);
    assertThat(fixture.getGroupStatus(reader).mirror()).isEqualTo(fixture.getCandidate(1));

    fixture.simulation.getMachine(mirror).setClockOffsetMs(0);
    fixture.writeFor(5_000);
    assertThat(fixture.getGroupStatus(reader).mirror()).isEqualTo(mirror);
    fixture.awaitConvergence(5_000);
  }

  @Test
  void showsFirstWriteAfterIdlePeriodWithinTwoSeconds() {
    var fixture = new ReplicationFixture(2, 1, Settings.DEFAULTS);
    for (int idleMs = 20_000; idleMs < 21_500; idleMs += 100) {
      fixture.simulation.runFor(idleMs);
      assertThat(fixture.getGroupStatus("central-1").mirror()).isEqualTo(fixture.getCandidate(0));
      assertThat(fixture.writeFor(2_500)).isLessThan(2_000);
    }
  }

  /** Real timers fire late, which short pauses imitate. */
  @Test
  void keepsIdleMirrorsQuietWhenTimersAreLate() {
    var fixture = new ReplicationFixture(2, 4, Settings.DEFAULTS);
    fixture.writeFor(500);
    fixture.simulation.runFor(20_000);
    long expectedBytes = measureIdleBytes(fixture, 0);

    assertThat(measureIdleBytes(fixture, 100)).isLessThan(expectedBytes * 5 / 4);
  }

  private static long measureIdleBytes(ReplicationFixture fixture, int pauseMs) {
    LongSupplier sentBytes =
        () ->
            fixture.centralNodes.stream()
                .mapToLong(fixture.simulation.getNetwork()::getSentBytes)
                .sum();
    long startBytes = sentBytes.getAsLong();
    for (int round = 0; round < 100; round++) {
      fixture.centralNodes.forEach(name -> fixture.setPaused(name, true));
      fixture.simulation.runFor(pauseMs);
      fixture.centralNodes.forEach(name -> fixture.setPaused(name, false));
      fixture.simulation.runFor(260 - pauseMs);
    }
    return sentBytes.getAsLong() - startBytes;
  }

  @ParameterizedTest
  @CsvSource({"mirror,true", "mirror,false", "site,true", "site,false"})
  void staysFreshWhileOneNodeIsPausedOrKilled(String role, boolean pause) {
    var fixture = new ReplicationFixture(3, 2, Settings.DEFAULTS);
    String nodeName = role.equals("mirror") ? fixture.getCandidate(0) : "east-2";
    fixture.writeFor(3_000);
    if (pause) {
      fixture.setPaused(nodeName, true);
    } else {
      fixture.simulation.getMachine(nodeName).kill();
    }
    assertThat(fixture.writeFor(8_000)).isLessThan(3_000);
    fixture.awaitConvergence(2_000);
    if (pause) {
      fixture.setPaused(nodeName, false);
    } else {
      fixture.startNode(nodeName);
    }
    assertThat(fixture.writeFor(8_000)).isLessThan(3_000);
    fixture.awaitConvergence(2_000);
    assertThat(fixture.centralNodes)
        .allMatch(name -> fixture.getGroupStatus(name).mirror().equals(fixture.getCandidate(0)));
  }

  @Test
  void leavesMirrorThatCannotReachTheSite() {
    var fixture = new ReplicationFixture(4, 1, Settings.DEFAULTS);
    fixture
        .simulation
        .getNetwork()
        .setPartitioned(fixture.siteNodes, List.of(fixture.getCandidate(0)), true);
    assertThat(fixture.writeFor(15_000)).isLessThan(8_000);
    fixture.awaitConvergence(2_000);
  }

  @ParameterizedTest
  @CsvSource({"2,64MiB", "4,64MiB", "4,4MiB"})
  void drainsBacklogOnLimitedLinkWithoutDelayingFreshBatches(
      int bandwidthFactor, String cacheSize) {
    int cutMs = 100_000;
    var fixture =
        new ReplicationFixture(
            5, 1, Settings.DEFAULTS.with(MirrorSettings.CACHE_SIZE.key(), cacheSize));
    fixture.setLinkCut(true);
    fixture.writeFor(cutMs);
    assertThat(fixture.getGroupStatus("central-1").holdReason()).contains("east-1 does not answer");
    fixture.setBandwidth(bandwidthFactor * fixture.getSavedBytes() * 1_000 / cutMs);
    fixture.setLinkCut(false);
    long idealDrainMs = cutMs / (bandwidthFactor - 1);

    assertThat(fixture.writeFor(idealDrainMs / 2)).isLessThan(3_000);
    ReplicaStatus.Group status = fixture.getGroupStatus("central-1");
    assertThat(status.holdReason()).contains("backlog");
    assertThat(status.catchUpEtaMs()).isBetween(idealDrainMs / 3, idealDrainMs);
    assertThat(fixture.writeFor(idealDrainMs * 7 / 10)).isLessThan(3_000);
    fixture.awaitConvergence(2_000);
    assertThat(fixture.getLinkAmplification()).isLessThan(1.02);
  }

  @Test
  void replaysAtTheRateOfTheFasterReplicas() {
    var fixture =
        new ReplicationFixture(
            11, 1, Settings.DEFAULTS.with(MirrorSettings.CACHE_SIZE.key(), "128KiB"));
    fixture.setLinkCut(true);
    fixture.writeFor(14_000);
    String mirror = fixture.getCandidate(0);
    String slowReplica = fixture.getCandidate(2);
    // The slow replica reads one small cache per round trip.
    fixture.simulation.getNetwork().setLatencyMs(mirror, slowReplica, 300);
    fixture.siteNodes.forEach(
        node -> fixture.simulation.getNetwork().setLatencyMs(mirror, node, 5));
    long startMs = fixture.simulation.getTimeMs();
    fixture.setLinkCut(false);

    fixture.simulation.runUntil(
        () -> fixture.getWatermarkMs(fixture.getCandidate(1)) >= startMs, 7_000);

    assertThat(fixture.getWatermarkMs(slowReplica)).isLessThan(startMs);
    fixture.awaitConvergence(60_000);

    assertThat(fixture.getLinkAmplification()).isLessThanOrEqualTo(2);
  }

  @Test
  void rereadsLogsOnLimitedLinkWithoutDelayingFreshBatches() {
    int historyMs = 20_000;
    var fixture = new ReplicationFixture(12, 1, Settings.DEFAULTS);
    fixture.writeFor(historyMs);
    fixture.setBandwidth(3 * fixture.getSavedBytes() * 1_000 / historyMs);
    NodeEnvironment environment = fixture.getEnvironment("central-1");
    var client = new PacedLogClient(environment, new LogClient(environment.rpc()));
    Coverage history = fixture.getReplica("central-1").getStore().getCoverage();
    var reads =
        history.getStreams().stream()
            .map(stream -> readRange(client, stream, 0, history.getEndOffset(stream)))
            .toList();

    assertThat(fixture.writeFor(historyMs * 2 / 3)).isLessThan(3_000);
    assertThat(Futures.collectAll(reads)).isCompleted();
  }

  private static CompletableFuture<Boolean> readRange(
      PacedLogClient client, StreamId stream, long startOffset, long endOffset) {
    var request = new LogProtocol.FetchRequest(stream, startOffset, endOffset, 2 << 20, 0);
    return startOffset == endOffset
        ? CompletableFuture.completedFuture(true)
        : client
            .fetchRecords(stream.node(), request, 3, 20_000)
            .thenCompose(
                records -> readRange(client, stream, records.getLast().getOffset() + 1, endOffset));
  }

  /** A real link is back for about a second before the mirror has connected again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void fetchesBatchesSavedJustBeforeReconnectingFirst(long seed) {
    int cutMs = 30_000;
    var fixture = new ReplicationFixture(seed, 1, Settings.DEFAULTS);
    fixture.setLinkCut(true);
    fixture.writeFor(cutMs);
    fixture.setBandwidth(2 * fixture.getSavedBytes() * 1_000 / cutMs);
    fixture.simulation.getScheduler().schedule(1_000, () -> fixture.setLinkCut(false));
    assertThat(fixture.writeFor(10_000)).isLessThan(5_000);
  }

  @Test
  void pollsUnreachableSiteFromThreeLiveCandidatesOnly() {
    var fixture = new ReplicationFixture(9, 3, Settings.DEFAULTS);
    fixture.simulation.getMachine(fixture.getCandidate(1)).kill();
    fixture.setLinkCut(true);
    fixture.simulation.runFor(10_000);
    assertThat(fixture.listPollingNodes())
        .containsExactlyInAnyOrder(
            fixture.getCandidate(0), fixture.getCandidate(2), fixture.getCandidate(3));
  }

  /** With 7 shards, the node is not even among the 16 candidates that the replicas share. */
  @ParameterizedTest
  @CsvSource({"2,5", "7,16"})
  void findsTheOnlyNodeThatReachesTheSite(int shardCount, int excludedRankCount) {
    var fixture = new ReplicationFixture(10, shardCount, Settings.DEFAULTS);
    List<String> excluded =
        IntStream.range(0, excludedRankCount).mapToObj(fixture::getCandidate).toList();
    String connected =
        fixture.centralNodes.stream()
            .filter(name -> !excluded.contains(name))
            .findFirst()
            .orElseThrow();
    List<String> partitioned =
        fixture.centralNodes.stream().filter(name -> !name.equals(connected)).toList();
    fixture.simulation.getNetwork().setPartitioned(fixture.siteNodes, partitioned, true);
    fixture.writeFor(1_000);
    fixture.awaitConvergence(30_000 + 5_000L * shardCount);
    assertThat(fixture.writeFor(3_000)).isLessThan(2_000);
    assertThat(fixture.centralNodes)
        .allMatch(name -> fixture.getGroupStatus(name).mirror().equals(connected));

    fixture.simulation.getNetwork().setPartitioned(fixture.siteNodes, partitioned, false);
    fixture.simulation.runFor(15_000);
    assertThat(fixture.centralNodes)
        .allMatch(name -> fixture.getGroupStatus(name).mirror().equals(fixture.getCandidate(0)));
  }

  @Test
  void releasesWithinShortMaxOutageWithOneReplicaDown() {
    var fixture =
        new ReplicationFixture(
            6,
            2,
            Settings.DEFAULTS
                .with(LogSettings.MAX_OUTAGE.key(), "10s")
                .with(StoreSettings.FLUSH_INTERVAL.key(), "1m"));
    fixture.setPaused(fixture.getCandidate(1), true);
    fixture.writeFor(30_000);
    assertThat(fixture.getRefusalCount()).isZero();
  }

  @Test
  void releasesNothingThatOneShardHasOnOneDiskOnly() {
    var fixture = new ReplicationFixture(7, 2, Settings.DEFAULTS);
    fixture.simulation.getMachine("central-4").kill();
    fixture.simulation.getMachine("central-5").kill();
    fixture.writeFor(1_000);
    fixture.simulation.runFor(30_000);
    assertThat(fixture.getLog("east-1").getStatus().unreleasedBatchCount()).isEqualTo(20);
    fixture.startNode("central-4");
    fixture.simulation.runUntil(
        () -> fixture.getLog("east-1").getStatus().unreleasedBatchCount() == 0, 30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void holdsWatermarkAtUndecodableBatchAndFoldsTheRest(int shardCount) {
    var fixture = new ReplicationFixture(8, shardCount, Settings.DEFAULTS);
    fixture.writeFor(1_000);
    fixture.simulation.await(fixture.getLog("east-1").append(ByteBuffer.allocate(50), 1));
    long savedMs = fixture.simulation.getTimeMs();
    fixture.writeFor(5_000);
    fixture.simulation.runFor(5_000);
    assertThat(fixture.getWatermarkMs("central-1")).isLessThanOrEqualTo(savedMs);
    assertThat(fixture.getGroupStatus("central-1").backlogBatchCount()).isEqualTo(1);
    assertThat(fixture.getGroupStatus("central-1").holdReason()).contains("cannot be decoded");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void holdsWatermarkAtBatchOfLaterReleaseWithoutReportingCorruption(int shardCount) {
    var fixture = new ReplicationFixture(8, shardCount, Settings.DEFAULTS);
    fixture.writeFor(1_000);
    ByteBuffer batch = BatchCodec.encode(EventBatch.of(List.of()));
    // The checksum is at position 4, and covers the bytes from the version at position 8.
    batch.put(8, Byte.MAX_VALUE);
    batch.putInt(4, Checksums.computeChecksum(batch.duplicate().position(8)));
    assertThatThrownBy(() -> BatchCodec.decode(batch))
        .isInstanceOf(UnsupportedFormatException.class);
    fixture.simulation.await(fixture.getLog("east-1").append(batch, 1));
    long savedMs = fixture.simulation.getTimeMs();
    fixture.writeFor(5_000);
    fixture.simulation.runFor(5_000);
    assertThat(fixture.getWatermarkMs("central-1")).isLessThanOrEqualTo(savedMs);
    assertThat(fixture.getGroupStatus("central-1").holdReason())
        .contains(
            "a later release; upgrade " + (shardCount == 1 ? "central-1" : fixture.getCandidate(0)))
        .doesNotContain("cannot be decoded", "lost", "none of the site nodes");
  }
}
