package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.DiskLoss;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSnapshot;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A site node saves expired events outside the barrier, while a replica lacks part of it. */
class RetentionBarrierTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final ReplicationFixture fixture = new ReplicationFixture(1, 1, Settings.DEFAULTS);
  private final Simulation simulation = fixture.simulation;
  private final String staleNode = fixture.getCandidate(2);
  private final long floorDay = simulation.getTimeMs() / DAY_MS + 1;

  @Test
  void noReplicaCountsExpiredEventsThatFollowThePublication() {
    Coverage barrier = writeWithoutStaleNode();
    long expectedCount = fixture.getSavedEventCount();
    publishFloor(barrier);
    fixture.writeFor(500);
    simulation.runFor(5_000);

    assertThat(restartAndCountImpressions()).containsOnly(expectedCount);
  }

  @Test
  void replicasAgreeOnExpiredEventsThatPrecedeThePublication() {
    Coverage barrier = writeWithoutStaleNode();
    fixture.writeFor(500);
    fixture.awaitConvergence(5_000);
    publishFloor(barrier);

    assertThat(Set.copyOf(restartAndCountImpressions())).hasSize(1);
  }

  @Test
  void replicaThatMissesTwoExpiriesAgreesWithItsPeers() {
    Coverage barrier = writeWithoutStaleNode();
    long expectedCount = fixture.getSavedEventCount();
    publishFloor(barrier);
    fixture.writeFor(500);
    simulation.runFor(5_000);
    publishFloor(floorDay + 1, getPeerCoverage(), getPeerTopology());

    assertThat(restartAndCountImpressions()).containsOnly(expectedCount);
  }

  @Test
  void replicaCountsExpiredEventsOfLostSiteDisks() {
    Coverage saved = writeWithoutStaleNode();
    StreamId stream = saved.getStreams().iterator().next();
    Coverage mirrored = saved.selectStreams(List.of(stream));
    DataLoss loss =
        new DataLoss(
            getPeerTopology().getGroup(stream.group()).site(),
            stream.group(),
            Coverage.EMPTY,
            false,
            null,
            simulation.getTimeMs(),
            "two failed disks",
            new DiskLoss(List.of(), mirrored));
    publishFloor(
        floorDay,
        saved.difference(mirrored),
        new TopologyBuilder(getPeerTopology()).addDataLoss(loss).build());
    // Without a majority, no repair can hide a dropped event.
    simulation.getMachine(fixture.getCandidate(1)).kill();

    fixture.startNode(staleNode);
    simulation.runFor(120_000);

    assertThat(countImpressions(staleNode)).isEqualTo(fixture.getSavedEventCount());
  }

  private Coverage writeWithoutStaleNode() {
    fixture.writeFor(5_000);
    simulation.runFor(30_000);
    simulation.getMachine(staleNode).kill();
    fixture.writeFor(200);
    fixture.awaitConvergence(5_000);
    return getPeerCoverage();
  }

  private Coverage getPeerCoverage() {
    return fixture.getReplica(fixture.getCandidate(0)).getStore().getCoverage();
  }

  private Topology getPeerTopology() {
    return fixture.getEnvironment(fixture.getCandidate(0)).topology();
  }

  private void publishFloor(Coverage barrier) {
    publishFloor(floorDay, barrier, getPeerTopology());
  }

  private void publishFloor(long epochDay, Coverage barrier, Topology topology) {
    Settings settings =
        topology
            .settings()
            .with(RetentionSettings.RAW_FLOOR.key(), LocalDate.ofEpochDay(epochDay).toString())
            .with(RetentionSettings.BARRIER.key(), Json.MAPPER.valueToTree(barrier).toString());
    simulation.await(
        fixture
            .getEnvironment(fixture.getCandidate(0))
            .topologyStore()
            .install(topology.withSettings(settings)));
    simulation.runFor(10_000);
  }

  private List<Long> restartAndCountImpressions() {
    fixture.startNode(staleNode);
    simulation.runFor(120_000);
    return fixture.centralNodes.stream().map(this::countImpressions).toList();
  }

  private long countImpressions(String nodeName) {
    try (StoreSnapshot snapshot = fixture.getReplica(nodeName).pinSnapshot()) {
      return RetentionEnforcerTest.sumImpressions(snapshot, floorDay * DAY_MS);
    }
  }
}
