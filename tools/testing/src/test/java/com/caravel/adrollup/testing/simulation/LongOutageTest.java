package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Runs the promised durations with the default settings. Idle time between bursts of traffic is
 * skipped, unless the system property {@code simulation.run_idle_time} is true.
 */
@Execution(ExecutionMode.CONCURRENT)
class LongOutageTest {
  private static final Duration BURST_INTERVAL = Duration.ofMinutes(20);
  private static final int BURST_TICKS = 8;

  private final Topology topology =
      Simulation.createTopology(List.of("east", "west"), 2, Settings.DEFAULTS);
  private final SimulationRun run = new SimulationRun(1, topology);
  private final SimulatedCluster cluster = run.getCluster();
  private final Simulation simulation = cluster.getSimulation();

  @BeforeEach
  void cutEastOff() {
    run.runTraffic(BURST_TICKS);
    run.awaitConvergence();
    cluster.setLinkCut(topology.getGroup("east"), true);
    writeBatch("east-1");
  }

  @Test
  void marksAnswersPartialDuringASixHourCutAndIsExactAfterIt() {
    runSparseTraffic(Duration.ofHours(6));
    Completeness completeness = queryAllEvents().completeness();
    assertThat(completeness.status()).isEqualTo(Completeness.Status.PARTIAL);
    assertThat(completeness.sites())
        .filteredOn(Completeness.Site::delayed)
        .extracting(Completeness.Site::site)
        .containsExactly("east");

    healLink();
    assertThat(queryAllEvents().completeness().status()).isEqualTo(Completeness.Status.CURRENT);
  }

  @Test
  void acceptsWritesFor24HoursThenRefusesThemAndDropsNothing() {
    runSparseTraffic(Duration.ofHours(24).minusMinutes(1));
    topology.getGroup("east").nodes().forEach(this::writeBatch);
    simulation.runFor(Duration.ofMinutes(1).toMillis());
    for (String nodeName : topology.getGroup("east").nodes()) {
      assertThatThrownBy(() -> writeBatch(nodeName)).hasMessageContaining("max_outage");
    }
    writeBatch("west-1");

    // The refused events are sent again after the outage, which makes them up to three days late.
    runSparseTraffic(Duration.ofHours(24));
    healLink();
    topology.getGroup("east").nodes().forEach(this::writeBatch);
  }

  private void runSparseTraffic(Duration duration) {
    long endMs = simulation.getTimeMs() + duration.toMillis();
    while (simulation.getTimeMs() < endMs) {
      long idleMs = Math.min(BURST_INTERVAL.toMillis(), endMs - simulation.getTimeMs());
      if (Boolean.getBoolean("simulation.run_idle_time")) {
        simulation.runFor(idleMs);
      } else {
        simulation.skipTime(idleMs);
      }
      run.runTraffic(BURST_TICKS);
    }
    simulation.runFor(10_000);
  }

  private void healLink() {
    cluster.setLinkCut(topology.getGroup("east"), false);
    run.awaitConvergence();
  }

  private void writeBatch(String nodeName) {
    SimulatedNode target =
        cluster.getNodes().stream()
            .filter(node -> node.getName().equals(nodeName))
            .findFirst()
            .orElseThrow();
    simulation.await(run.getIngestClient().sendNewBatch(target));
  }

  private Report queryAllEvents() {
    return simulation.await(
        run.getQueryClient().sendQueryForAllEvents(cluster.getNodes(NodeRole.CENTRAL).getFirst()));
  }
}
