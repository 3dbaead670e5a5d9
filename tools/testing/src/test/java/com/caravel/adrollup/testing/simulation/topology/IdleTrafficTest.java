package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Set the property simulation.shards to 328 to measure a cluster of 1,002 nodes. */
class IdleTrafficTest {
  private static final int WARM_UP_MS = 20_000;
  private static final int MEASURED_SECONDS = 20;

  @Test
  void keepsIdleTrafficPerNodeSmall() {
    Topology topology =
        Simulation.createTopology(
            LocalCluster.DEFAULT_SITES,
            Integer.getInteger("simulation.shards", 8),
            Settings.DEFAULTS.with("log_disk_reserve", "0B"));
    SimulationRun run = new SimulationRun(1, topology);
    Simulation simulation = run.getCluster().getSimulation();
    simulation.runFor(3_000);
    run.getCluster()
        .getNodes(NodeRole.SITE)
        .forEach(node -> simulation.await(run.getIngestClient().sendNewBatch(node)));
    simulation.runFor(WARM_UP_MS);

    Map<String, Long> startBytesByNode =
        topology.nodes().stream()
            .map(NodeSpec::name)
            .collect(Collectors.toMap(name -> name, simulation.getNetwork()::getSentBytes));
    simulation.runFor(MEASURED_SECONDS * 1_000L);
    var bytesPerSecond =
        startBytesByNode.entrySet().stream()
            .mapToLong(
                entry ->
                    (simulation.getNetwork().getSentBytes(entry.getKey()) - entry.getValue())
                        / MEASURED_SECONDS)
            .summaryStatistics();
    System.out.printf(
        "nodes=%d mean_bytes_per_s=%.0f max_bytes_per_s=%d%n",
        bytesPerSecond.getCount(), bytesPerSecond.getAverage(), bytesPerSecond.getMax());

    assertThat(bytesPerSecond.getAverage()).isLessThan(10_000);
    assertThat(bytesPerSecond.getMax()).isLessThan(2_000L * topology.nodes().size());
    Report report =
        simulation.await(
            run.getQueryClient()
                .sendQueryForAllEvents(run.getCluster().getNodes(NodeRole.CENTRAL).getLast()));
    assertThat(report.completeness().status()).isEqualTo(Completeness.Status.CURRENT);
  }
}
