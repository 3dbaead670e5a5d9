package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.replica.HomeReplica;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The query client checks the rows and the status of every answer. */
class HomeReplicaTest {
  private static final long LARGE_ADVERTISER = 0;
  private static final long SMALL_ADVERTISER = 1;
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "log_disk_reserve",
              "0B",
              "log_retention",
              "0s",
              "log_segment_size",
              "1B",
              "store_flush_interval",
              "1s"));

  private final SimulationRun run =
      new SimulationRun(1, Simulation.createTopology(List.of("east"), 2, SETTINGS));
  private final SimulatedCluster cluster = run.getCluster();
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void copiesDeletedLogsFromTheShardsAndThenAnswersAlone() {
    writeEvents(30);
    setMinShardCount(2);
    writeEvents(30);

    assertHomeAnswersAlone();
  }

  @Test
  void leavesALargeAdvertiserToTheShards() {
    setMinShardCount(2);
    writeEvents(160);

    assertThat(getStatus(LARGE_ADVERTISER).excludedAdvertiserCount()).isEqualTo(1);
    assertThat(sendQuery(LARGE_ADVERTISER, false).rows()).isNotEmpty();
    assertHomeAnswersAlone();
  }

  @Test
  void asksTheShardsWhileTheHomeNodeIsPaused() {
    setMinShardCount(2);
    writeEvents(30);
    int rowCount = sendQuery(SMALL_ADVERTISER, false).rows().size();
    findHome(SMALL_ADVERTISER).getMachine().setPaused(true);

    long startMs = simulation.getTimeMs();
    assertThat(sendQuery(SMALL_ADVERTISER, false).rows()).hasSize(rowCount);
    assertThat(simulation.getTimeMs() - startMs).isLessThan(200);
  }

  @Test
  void rebuildsAfterMissingBatchesThatTheSiteHasDeleted() {
    setMinShardCount(2);
    writeEvents(20);
    SimulatedNode home = findHome(SMALL_ADVERTISER);
    home.getMachine().kill();
    run.runTraffic(30);
    simulation.runFor(90_000);
    home.start();
    run.awaitConvergence();
    assertThat(getStatus(SMALL_ADVERTISER).answering()).isFalse();
    assertThat(sendQuery(SMALL_ADVERTISER, false).rows()).isNotEmpty();

    simulation.runFor(150_000);
    assertThat(listHomeStores(home)).hasSize(1);
    assertHomeAnswersAlone();
  }

  @Test
  void copiesEveryDayThatItKeepsWhileItsClockJumps() {
    writeEvents(30);
    setMinShardCount(2);
    SimulatedNode home = findHome(SMALL_ADVERTISER);

    // The clock is right during each maintenance round, and 100 days fast between them.
    for (int stepCount = 0; stepCount < 3_000; stepCount++) {
      long phaseMs = simulation.getTimeMs() % 500;
      home.setClockOffsetMs(phaseMs > 2 && phaseMs < 400 ? Duration.ofDays(100).toMillis() : 0);
      simulation.runFor(1);
    }
    home.setClockOffsetMs(0);
    writeEvents(1);

    assertHomeAnswersAlone();
  }

  @Test
  void deletesItsFilesWhenTurnedOff() {
    setMinShardCount(2);
    writeEvents(10);
    assertThat(listHomeStores(findHome(SMALL_ADVERTISER))).hasSize(1);

    setMinShardCount(3);
    simulation.runFor(65_000);
    assertThat(listHomeStores(findHome(SMALL_ADVERTISER))).isEmpty();
    assertThat(sendQuery(SMALL_ADVERTISER, false).rows()).isNotEmpty();
  }

  private void assertHomeAnswersAlone() {
    int rowCount = sendQuery(SMALL_ADVERTISER, true).rows().size();
    String homeShard = findHome(SMALL_ADVERTISER).getReplicaSet();
    cluster.getNodes(NodeRole.CENTRAL).stream()
        .filter(node -> !node.getReplicaSet().equals(homeShard))
        .forEach(node -> node.getMachine().kill());

    assertThat(sendQuery(SMALL_ADVERTISER, false).rows()).isNotEmpty().hasSize(rowCount);
    assertThatThrownBy(() -> sendQuery(SMALL_ADVERTISER, true))
        .hasMessageContaining("No replica can answer");
  }

  private void writeEvents(int batchCount) {
    run.runTraffic(batchCount);
    run.awaitConvergence();
    simulation.runFor(10_000);
  }

  private void setMinShardCount(int shardCount) {
    NodeEnvironment environment = cluster.getNodes(NodeRole.CENTRAL).getFirst().getEnvironment();
    Settings settings = SETTINGS.with(HomePlacement.MIN_SHARDS.key(), Integer.toString(shardCount));
    simulation.await(
        Futures.composeOn(
            environment.loop(),
            () ->
                environment
                    .topologyStore()
                    .install(environment.topology().withSettings(settings))));
  }

  /** Sends the query to a peer of the home node. */
  private Report sendQuery(long advertiser, boolean rawOnly) {
    SimulatedNode home = findHome(advertiser);
    SimulatedNode coordinator =
        cluster.getReplicaSet(home).stream()
            .filter(node -> !node.equals(home))
            .findFirst()
            .orElseThrow();
    ReportQuery query =
        ReportQuery.builder(
                Simulation.START_TIME_MS - Duration.ofDays(3).toMillis(), simulation.getTimeMs())
            .advertiser(advertiser)
            .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
            .rawOnly(rawOnly)
            .build();
    return simulation.await(run.getQueryClient().sendQuery(coordinator, query));
  }

  private SimulatedNode findHome(long advertiser) {
    Shard shard = HomePlacement.findShard(cluster.getTopology(), advertiser).orElseThrow();
    String nodeName = HomePlacement.getNode(shard, advertiser);
    return cluster.getNodes().stream()
        .filter(node -> node.getName().equals(nodeName))
        .findFirst()
        .orElseThrow();
  }

  private HomeReplica.Status getStatus(long advertiser) {
    return findHome(advertiser).getCentral().getHome().getStatus();
  }

  private static List<String> listHomeStores(SimulatedNode node) {
    return node.getMachine().getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.startsWith("home/"))
        .map(path -> path.split("/", -1)[1])
        .distinct()
        .toList();
  }
}
