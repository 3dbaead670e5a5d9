package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RetentionEnforcerTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** Sites delete what is released, so that only a peer can supply it. */
  private final ReplicationFixture fixture =
      new ReplicationFixture(
          1,
          1,
          Settings.DEFAULTS
              .with(LogSettings.RETENTION.key(), "0s")
              .with(LogSettings.SEGMENT_SIZE.key(), "1B"));

  private final Simulation simulation = fixture.simulation;

  @Test
  void replicaThatMissedExpiredRowsObtainsTheirRollupsFromAPeer() {
    String staleNode = fixture.getCandidate(2);
    ShardStore peerStore = fixture.getReplica(fixture.getCandidate(0)).getStore();
    fixture.writeFor(10_000);
    simulation.runFor(30_000);
    simulation.getMachine(staleNode).kill();
    fixture.writeFor(2_000);
    fixture.awaitConvergence(5_000);
    long floorDay = simulation.getTimeMs() / DAY_MS + 1;
    Topology topology = simulation.getTopology();
    Settings settings =
        topology
            .settings()
            .with(RetentionSettings.RAW_FLOOR.key(), LocalDate.ofEpochDay(floorDay).toString())
            .with(
                RetentionSettings.BARRIER.key(),
                Json.MAPPER.valueToTree(peerStore.getCoverage()).toString());
    String siteNode = fixture.siteNodes.getFirst();
    simulation.await(
        simulation
            .getMachine(siteNode)
            .start()
            .topologyStore()
            .install(topology.withSettings(settings)));
    fixture.startNode(siteNode);
    simulation.runFor(60_000);

    fixture.startNode(staleNode);
    simulation.runUntil(() -> fixture.getReplica(staleNode).getStatus().ready(), 60_000);

    for (String nodeName : fixture.centralNodes) {
      try (StoreSnapshot snapshot = fixture.getReplica(nodeName).pinSnapshot()) {
        assertThat(snapshot.getRetention().rawFloorMs()).isEqualTo(floorDay * DAY_MS);
        assertThat(snapshot.computeHourDigests()).isEmpty();
        assertThat(sumImpressions(snapshot, floorDay * DAY_MS))
            .isEqualTo(fixture.getSavedEventCount());
      }
    }
  }

  @Test
  void onlyTheRollupFloorWaitsUntilTheExpiryIsRecorded() {
    fixture.writeFor(2_000);
    fixture.awaitConvergence(5_000);
    for (String nodeName : fixture.centralNodes) {
      fixture
          .getReplica(nodeName)
          .setExpiryRecorder(
              (_, _) -> CompletableFuture.failedFuture(new IOException("No majority")));
    }
    Replica replica = fixture.getReplica(fixture.getCandidate(0));
    long floorDay = simulation.getTimeMs() / DAY_MS;
    String floor = LocalDate.ofEpochDay(floorDay).toString();
    Topology topology = simulation.getTopology();
    Settings settings =
        topology
            .settings()
            .with(RetentionSettings.RAW_FLOOR.key(), floor)
            .with(RetentionSettings.ROLLUP_FLOOR.key(), floor)
            .with(RetentionSettings.PURGED_ADVERTISERS.key(), "77");
    simulation.await(
        fixture
            .getEnvironment(fixture.getCandidate(0))
            .topologyStore()
            .install(topology.withSettings(settings)));

    simulation.runFor(10_000);
    assertThat(getRetention(replica))
        .isEqualTo(new Retention(floorDay * DAY_MS, Long.MIN_VALUE, Set.of(77L)));

    replica.setExpiryRecorder(ExpiryRecorder.NONE);
    simulation.runFor(10_000);
    assertThat(getRetention(replica).rollupFloorMs()).isEqualTo(floorDay * DAY_MS);
  }

  private static Retention getRetention(Replica replica) {
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      return snapshot.getRetention();
    }
  }

  static long sumImpressions(StoreSnapshot snapshot, long toMs) {
    long sum = 0;
    for (Scan scan :
        snapshot.planScans(
            new ScanRequest(
                null, toMs - 2 * DAY_MS, toMs, Set.of(), ScanRequest.SINGLE_BUCKET, false))) {
      long[] values = new long[scan.getRowCount()];
      scan.readMeasure(new ReadBuffers(), Measure.IMPRESSIONS, 0, values.length, values);
      sum += (scan.isRetraction() ? -1 : 1) * Arrays.stream(values).sum();
    }
    return sum;
  }
}
