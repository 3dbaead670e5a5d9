package com.caravel.adrollup.testing.simulation.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import com.caravel.adrollup.testing.simulation.topology.SimulatedOperator;
import com.caravel.adrollup.testing.simulation.topology.TopologyRun;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The simulator has no costs, so these cases check which requests a statement needs. */
class BackgroundReconciliationTest {
  private static final String LOOKUP = "reconcile.find_absent";
  private static final String PASS = "reconcile.pass";

  private BillingClient client;
  private SimulatedCluster cluster;
  private Simulation simulation;
  private List<SimulatedNode> nodes;
  private final Set<String> endpoints = new HashSet<>();

  private void startCluster(String auditInterval) {
    startCluster(auditInterval, Map.of());
  }

  private void startCluster(String auditInterval, Map<String, String> overrides) {
    Settings settings =
        Settings.DEFAULTS
            .withAll(BillingClient.SETTINGS)
            .withAll(
                Map.of(
                    "reconcile_interval", "1h",
                    "reconcile_audit_interval", auditInterval,
                    "log_retention", "24h"))
            .withAll(overrides);
    client = new BillingClient(1, Simulation.createTopology(List.of("east", "west"), 1, settings));
    cluster = client.run.getCluster();
    simulation = cluster.getSimulation();
    nodes = cluster.getNodes(NodeRole.CENTRAL);
    simulation
        .getNetwork()
        .setListener(
            (_, request, _) -> {
              String text = StandardCharsets.ISO_8859_1.decode(request.duplicate()).toString();
              Stream.of(LOOKUP, PASS).filter(text::contains).forEach(endpoints::add);
            });
    client.runUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    sendBatches();
  }

  @Test
  void auditsBySumsWithoutARunAndWithoutTheFirstReplica() {
    startCluster("5s");
    simulation.runFor(12_000);
    assertThat(findUnaudited()).isEqualTo(Coverage.EMPTY);

    nodes.getFirst().getMachine().setPaused(true);
    sendBatches();
    simulation.runFor(30_000);

    assertThat(findUnaudited()).isEqualTo(Coverage.EMPTY);
    assertThat(endpoints).isEmpty();
  }

  @Test
  void auditsTheOtherSitesBySumsWhileOneIsCutOff() {
    startCluster("1h");
    simulation.runFor(5_000);
    List<String> east = cluster.getTopology().getGroup("east").nodes();
    List<String> others = nodes.stream().map(SimulatedNode::getName).toList();
    simulation.getNetwork().setPartitioned(east, others, true);

    createStatement();
    Coverage saved = client.run.getHistory().getSavedCoverage();
    assertThat(findUnaudited()).isEqualTo(saved.filterByGroup("east")).isNotEqualTo(saved);
    simulation.getNetwork().setPartitioned(east, others, false);
    simulation.runFor(35_000);
    var _ = client.finishChain();

    assertThat(findUnaudited()).isEqualTo(Coverage.EMPTY);
    assertThat(endpoints).doesNotContain(LOOKUP);
  }

  @Test
  void looksUpNothingWhileTheSitesDeleteBatchesFirst() {
    startCluster("30s", Map.of("backup_url", "", "log_retention", "0s"));
    for (int count = 0; count < 10; count++) {
      sendBatches();
    }

    assertThat(findUnaudited()).isNotEqualTo(Coverage.EMPTY);
    assertThat(endpoints).isEmpty();
  }

  @Test
  void billsASmallChangeWithoutARun() {
    startCluster("5s");
    createStatement();
    endpoints.clear();
    sendBatches();

    var _ = client.finishChain();

    assertThat(endpoints).isEmpty();
  }

  @Test
  void verifiesAReplicaOnAnEmptyDiskBeforeAPeerIsLost() {
    startCluster("5s");
    createStatement();
    simulation.runFor(15_000);
    nodes.get(1).markDamaged();
    nodes.get(1).getMachine().replaceDisk(new SimulatedDisk(1));
    client.runUntil("the replica is ready", nodes.get(1)::isReady);
    simulation.runFor(20_000);
    nodes.getFirst().getMachine().setPaused(true);
    endpoints.clear();

    createStatement();

    assertThat(endpoints).isEmpty();
  }

  /** The audit may look up the few batches that were unaudited when the children became active. */
  @Test
  void needsNoRunAfterASplit() {
    startCluster("5s");
    createStatement();
    endpoints.clear();

    CompletableFuture<?> split =
        SimulatedOperator.startChange(cluster, TopologyRun.drawSplit(cluster, "child"));
    client.runUntil(
        "the children are active",
        () -> {
          client.sendBatch(client.model.drawBatch());
          return split.isDone();
        });
    nodes =
        cluster.getNodes(NodeRole.CENTRAL).stream().filter(node -> !nodes.contains(node)).toList();
    sendBatches();
    sendBatches();
    createStatement();

    assertThat(nodes).hasSize(6);
    assertThat(endpoints).doesNotContain(PASS);
  }

  private void sendBatches() {
    for (int tick = 0; tick < 40; tick++) {
      client.sendBatch(client.model.drawBatch());
      client.runTick();
    }
  }

  private void createStatement() {
    var _ =
        client.repeatRequest(
            "a statement is created",
            () ->
                client.requestStatement(
                    nodes.getLast(), 12 * BillingClient.HOUR_MS, BillingClient.RANGE.toMs()));
  }

  private Coverage findUnaudited() {
    return client
        .run
        .getHistory()
        .getSavedCoverage()
        .difference(
            simulation
                .await(
                    client.sendRequest(
                        nodes.getLast(), process -> process.billing().reconciler().readStatus()))
                .auditCoverage());
  }
}
