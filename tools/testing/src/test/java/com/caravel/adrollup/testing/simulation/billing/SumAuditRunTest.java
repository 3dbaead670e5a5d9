package com.caravel.adrollup.testing.simulation.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.reconcile.Reconciler;
import com.caravel.adrollup.reconcile.RunKind;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lookups are slower than the peak ingest, so a zone's loss must not make the audit need them. */
class SumAuditRunTest {
  enum Disturbance {
    CONCURRENT_RUNS,
    COORDINATOR_KILLED,
    EMPTY_DISK,
    CONTINUOUS_INGEST
  }

  @ParameterizedTest
  @EnumSource
  void looksUpNoEvent(Disturbance disturbance) {
    Settings settings =
        Settings.DEFAULTS
            .withAll(BillingClient.SETTINGS)
            .withAll(
                Map.of(
                    "reconcile_interval",
                    "1h",
                    "reconcile_audit_interval",
                    "1h",
                    "flush_interval",
                    "1s"));
    BillingClient client =
        new BillingClient(1, Simulation.createTopology(List.of("east"), 1, settings));
    SimulatedCluster cluster = client.run.getCluster();
    Simulation simulation = cluster.getSimulation();
    List<SimulatedNode> nodes = cluster.getNodes(NodeRole.CENTRAL);
    nodes.forEach(
        node ->
            cluster
                .getNodes(NodeRole.SITE)
                .forEach(
                    site ->
                        simulation.getNetwork().setLatencyMs(node.getName(), site.getName(), 100)));
    client.runUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    for (int tick = 0; tick < 40; tick++) {
      client.sendBatch(client.model.drawBatch());
      client.runTick();
    }
    simulation.runFor(5_000);
    List<String> requests = new ArrayList<>();
    simulation
        .getNetwork()
        .setListener(
            (_, request, _) ->
                requests.add(StandardCharsets.ISO_8859_1.decode(request.duplicate()).toString()));

    switch (disturbance) {
      case CONCURRENT_RUNS -> startRun(client, nodes.getFirst());
      case COORDINATOR_KILLED -> {
        startRun(client, nodes.getFirst());
        simulation.runUntil(
            () -> requests.stream().anyMatch(text -> text.contains("reconcile.sum_batches")),
            10_000);
        nodes.getFirst().getMachine().kill();
      }
      case CONTINUOUS_INGEST -> {
        for (int tick = 0; tick < 1_500; tick++) {
          if (tick % 500 == 0) {
            startRun(client, nodes.getFirst());
          }
          client.sendBatch(client.model.drawBatch());
          simulation.runFor(20);
        }
        simulation.runFor(5_000);
      }
      case EMPTY_DISK -> {
        nodes.getFirst().markDamaged();
        nodes.getFirst().getMachine().replaceDisk(new SimulatedDisk(1));
        client.runUntil("the replica is ready", nodes.getFirst()::isReady);
      }
    }
    startRun(client, nodes.getLast());
    simulation.runFor(15_000);

    Coverage audited =
        simulation
            .await(
                client.sendRequest(
                    nodes.getLast(), process -> process.billing().reconciler().readStatus()))
            .auditCoverage();
    assertThat(audited.containsAll(client.run.getHistory().getSavedCoverage())).isTrue();
    assertThat(requests)
        .anyMatch(text -> text.contains("reconcile.sum_batches"))
        .noneMatch(text -> text.contains("reconcile.find_absent"));
  }

  private static void startRun(BillingClient client, SimulatedNode node) {
    var _ =
        client.sendRequest(
            node,
            process ->
                process.billing().reconciler().startRun(Reconciler.ALL_TIME, RunKind.STATEMENT));
  }
}
