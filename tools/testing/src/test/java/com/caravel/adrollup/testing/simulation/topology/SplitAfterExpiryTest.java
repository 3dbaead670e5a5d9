package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitAfterExpiryTest {
  private static final int EVENT_COUNT = 500;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long FLOOR_DAY = Simulation.START_TIME_MS / DAY_MS - 10;
  private static final long FIRST_TIME_MS = (FLOOR_DAY - 3) * DAY_MS;

  /** With a long log_retention, the children could also obtain the expired events from the site. */
  @ParameterizedTest
  @ValueSource(strings = {"0s", "24h"})
  void childrenAndGrandchildrenCountExpiredEventsOnce(String logRetention) {
    Settings settings =
        new Settings(
            Map.of(
                "log_retention", logRetention, "log_segment_size", "1B", "log_disk_reserve", "0B"));
    Simulation simulation =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, settings));
    SimulatedCluster cluster = new SimulatedCluster(simulation);
    MachineProvisioner.attachTo(cluster);
    cluster.startNodes();
    simulation.runFor(5_000);
    SiteLog log = cluster.getNodes(NodeRole.SITE).getFirst().getLog();
    for (int start = 0; start < EVENT_COUNT; start += 50) {
      List<Event> events =
          IntStream.range(start, start + 50)
              .mapToObj(
                  index ->
                      Event.builder(
                              "event-" + index,
                              FIRST_TIME_MS + index % 5 * DAY_MS,
                              EventType.CLICK,
                              index % 3)
                          .build())
              .toList();
      simulation.await(log.append(BatchCodec.encode(EventBatch.of(events)), events.size()));
    }
    assertClickCount(cluster);
    simulation.await(
        SimulatedOperator.startChange(
            cluster, new RaiseRetentionFloors(LocalDate.ofEpochDay(FLOOR_DAY).toString(), null)));

    for (int shardId = 0; shardId < 2; shardId++) {
      simulation.await(
          SimulatedOperator.startChange(
              cluster,
              new SplitShard(
                  shardId,
                  TopologyRun.createNodes(
                      "child" + shardId, NodeRole.CENTRAL, SplitShard.NEW_REPLICA_COUNT))));
      assertClickCount(cluster);
    }

    // After three rounds, every replica that answers was rebuilt without its parent.
    for (int index = 0; index < Topology.REPLICATION_FACTOR; index++) {
      for (SimulatedNode node : cluster.getNodes(NodeRole.CENTRAL)) {
        if (cluster.getTopology().getShardOfNode(node.getName()).replicas().indexOf(node.getName())
            == index) {
          node.getMachine().replaceDisk(new SimulatedDisk(1));
        }
      }
      cluster.startNodes();
      assertClickCount(cluster);
    }
  }

  private static void assertClickCount(SimulatedCluster cluster) {
    Simulation simulation = cluster.getSimulation();
    simulation.runFor(5_000);
    simulation.runUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady), 60_000);
    Report report =
        simulation.await(
            cluster
                .getNodes(NodeRole.CENTRAL)
                .getFirst()
                .getCentral()
                .getQueryService()
                .execute(ReportQuery.builder(FIRST_TIME_MS, FIRST_TIME_MS + 5 * DAY_MS).build()));
    assertThat(report.rows().iterator().next().getLowBits(Metric.CLICKS)).isEqualTo(EVENT_COUNT);
  }
}
