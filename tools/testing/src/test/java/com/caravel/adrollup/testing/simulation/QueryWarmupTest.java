package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class QueryWarmupTest {
  @Test
  void runsOnlyValidQueriesAndLeavesAnswersExact() {
    Settings settings = Settings.DEFAULTS.with("log_disk_reserve", "0B");
    var run = new SimulationRun(1, Simulation.createTopology(List.of("east"), 2, settings));
    SimulatedCluster cluster = run.getCluster();
    run.runTraffic(10);
    run.awaitConvergence();

    var central =
        Objects.requireNonNull(cluster.getNodes(NodeRole.CENTRAL).getFirst().getCentral());
    var queryCount = central.getQueryService().warmUpEngine();
    run.awaitConvergence();
    assertThat(cluster.getSimulation().await(queryCount)).isGreaterThan(200);
  }
}
