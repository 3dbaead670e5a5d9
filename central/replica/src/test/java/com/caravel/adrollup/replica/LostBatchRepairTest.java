package com.caravel.adrollup.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Copies a declared-lost batch whose only event has expired. The retention barrier is empty. */
class LostBatchRepairTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long FLOOR_MS = (Simulation.START_TIME_MS / DAY_MS - 10) * DAY_MS;
  private static final String SITE = ReplicationFixture.SITE;
  private static final Coverage LOST_BATCH = Coverage.of(new StreamId(SITE, "east-1", 0), 0, 1);
  private static final List<String> CHILD_NODES =
      IntStream.range(0, 6).mapToObj(index -> "child-" + index).toList();

  private final ReplicationFixture fixture = new ReplicationFixture(1, 1, Settings.DEFAULTS);
  private final Simulation simulation = fixture.simulation;
  private final String sourceNode = fixture.getCandidate(2);
  private final List<String> peerNodes = List.of(fixture.getCandidate(0), fixture.getCandidate(1));

  @Test
  void childAppliesNoFloorBeforeItsInheritance() {
    expireLostBatch(fixture.centralNodes);
    simulation.getNetwork().setPartitioned(CHILD_NODES, fixture.centralNodes, true);
    startSplit();
    simulation.runFor(5_000);
    try (StoreSnapshot snapshot = getStore(CHILD_NODES.getFirst()).pinSnapshot()) {
      assertThat(snapshot.getRetention().rawFloorMs()).isEqualTo(RetentionSettings.NO_FLOOR);
    }

    simulation.getNetwork().setPartitioned(CHILD_NODES, fixture.centralNodes, false);
    simulation.runFor(10_000);

    assertInheritedOnce();
  }

  @Test
  void childrenCopyFromAParentReplicaThatReturnsUnderWrites() {
    expireLostBatch(List.of(sourceNode));
    startSplit();
    fixture.writeFor(5_000);

    fixture.startNode(sourceNode);
    fixture.writeFor(15_000);

    assertInheritedOnce();
  }

  @Test
  @ExpectedToFail(
      value = "A retiring parent folds nothing, so its store never contains a child's",
      withExceptions = AssertionError.class)
  void childrenCopyFromAParentReplicaThatReturnsAfterTheirActivation() {
    expireLostBatch(List.of(sourceNode));
    startSplit();
    fixture.writeFor(5_000);
    TopologyBuilder builder = new TopologyBuilder(getTopology());
    for (Shard shard : getTopology().shards()) {
      builder.putShard(shard.withState(shard.id() == 0 ? ShardState.RETIRING : ShardState.ACTIVE));
    }
    installTopology(builder.build());

    fixture.startNode(sourceNode);
    simulation.runFor(15_000);

    assertInheritedOnce();
  }

  @Test
  void peersCopyFromAReplicaThatHasMissedMostBatches() {
    expireLostBatch(List.of(sourceNode));
    fixture.writeFor(5_000);

    fixture.startNode(sourceNode);
    fixture.writeFor(15_000);

    assertThat(fixture.centralNodes).map(this::countExpiredEvents).containsOnly(1L);
  }

  @Test
  void peersCopyFromAReplicaThatFoldsEachBatchLater() {
    fixture.writeFor(5_000);
    expireLostBatch(List.of(sourceNode));
    // Makes sourceNode use its own mirror, over a slower link than that of its peers.
    peerNodes.forEach(name -> simulation.getNetwork().setRequestsBlocked(sourceNode, name, true));
    fixture.siteNodes.forEach(name -> simulation.getNetwork().addLatencyMs(name, sourceNode, 200));
    fixture.writeFor(1_000);

    fixture.startNode(sourceNode);
    fixture.writeFor(20_000);

    assertThat(fixture.centralNodes).map(this::countExpiredEvents).containsOnly(1L);
  }

  /** Folds and expires LOST_BATCH on nodeNames, and stops sourceNode before a peer can copy it. */
  private void expireLostBatch(List<String> nodeNames) {
    DataLoss loss =
        new DataLoss(SITE, SITE, LOST_BATCH, false, null, simulation.getTimeMs(), "test", null);
    installTopology(new TopologyBuilder(getTopology()).addDataLoss(loss).build());
    simulation.getNetwork().setPartitioned(List.of(sourceNode), peerNodes, true);
    Event event = Event.builder("expired", FLOOR_MS - 1, EventType.IMPRESSION, 1).build();
    for (String nodeName : nodeNames) {
      simulation.await(
          getStore(nodeName).fold(List.of(EventBatch.of(List.of(event))), LOST_BATCH, Map.of()));
    }
    String floor = LocalDate.ofEpochDay(FLOOR_MS / DAY_MS).toString();
    Settings settings = getTopology().settings().with(RetentionSettings.RAW_FLOOR.key(), floor);
    installTopology(getTopology().withSettings(settings));
    simulation.runFor(20_000);
    simulation.getMachine(sourceNode).kill();
    simulation.getNetwork().setPartitioned(List.of(sourceNode), peerNodes, false);
  }

  private void startSplit() {
    Topology topology = getTopology();
    TopologyBuilder builder =
        new TopologyBuilder(topology)
            .setSettings(
                topology.settings().with(RetentionSettings.INHERITING_SHARDS.key(), "1,2"));
    for (String name : CHILD_NODES) {
      builder.putNode(new NodeSpec(name, NodeRole.CENTRAL, 1, name + ":1", "http://" + name));
    }
    for (int index = 0; index < 2; index++) {
      builder.putShard(
          new Shard(
              1 + index,
              topology.shards().getFirst().range().split(2).get(index),
              CHILD_NODES.subList(3 * index, 3 * index + 3),
              ShardState.JOINING));
    }
    installTopology(builder.build());
    CHILD_NODES.forEach(name -> simulation.addMachine(name, getTopology()));
    CHILD_NODES.forEach(fixture::startNode);
  }

  private void installTopology(Topology topology) {
    for (NodeSpec node : simulation.getTopology().nodes()) {
      if (simulation.getMachine(node.name()).isRunning()) {
        simulation.await(fixture.getEnvironment(node.name()).topologyStore().install(topology));
      }
    }
  }

  private void assertInheritedOnce() {
    assertThat(CHILD_NODES).map(this::countExpiredEvents).containsExactly(1L, 1L, 1L, 0L, 0L, 0L);
  }

  private long countExpiredEvents(String nodeName) {
    try (StoreSnapshot snapshot = getStore(nodeName).pinSnapshot()) {
      return RetentionEnforcerTest.sumImpressions(snapshot, FLOOR_MS);
    }
  }

  private Topology getTopology() {
    return fixture.getEnvironment(peerNodes.getFirst()).topology();
  }

  private ShardStore getStore(String nodeName) {
    return fixture.getReplica(nodeName).getStore();
  }
}
