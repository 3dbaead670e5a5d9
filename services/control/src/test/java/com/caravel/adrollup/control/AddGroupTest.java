package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.ClusterObservation.ReplicaNode;
import com.caravel.adrollup.control.ClusterObservation.SiteNode;
import com.caravel.adrollup.control.change.AddGroup;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.GroupState;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AddGroupTest {
  private static final long NOW_MS = 1_790_000_000_000L;
  private static final long CLOCK_OFFSET_MS = -600_000;
  private static final Map<String, Long> WATERMARKS_MS = Map.of("east", NOW_MS, "west", NOW_MS);

  @Test
  void oneSlowCentralClockDoesNotBlockAnAddition() {
    assertThat(planAddition(NOW_MS, WATERMARKS_MS)).isInstanceOf(Step.Publish.class);

    assertThat(planAddition(NOW_MS + CLOCK_OFFSET_MS, Map.of()))
        .as("step while central-1 discards all watermarks")
        .isInstanceOf(Step.Publish.class);
  }

  @Test
  void additionWaitsOnlyForReplicasWithCurrentWatermarks() {
    assertThat(planAddition(NOW_MS, Map.of("east", NOW_MS))).isInstanceOf(Step.Wait.class);
    assertThat(planAddition(NOW_MS, Map.of("east", NOW_MS + CLOCK_OFFSET_MS)))
        .isInstanceOf(Step.Publish.class);
  }

  /** Plans the step for the provisioning group west, given the state of central-1. */
  private static Step planAddition(long wallTimeMs, Map<String, Long> watermarksMs) {
    Topology initial = Simulation.createTopology(List.of("east", "west"), 1, Settings.DEFAULTS);
    Topology topology =
        new TopologyBuilder(initial)
            .putGroup(initial.getGroup("west").withState(GroupState.PROVISIONING))
            .build();
    Map<String, SiteNode> siteNodes = new HashMap<>();
    for (SiteGroup group : topology.groups()) {
      for (String name : group.nodes()) {
        siteNodes.put(
            name, new SiteNode(true, Coverage.EMPTY, Coverage.EMPTY, name, true, NOW_MS, NOW_MS));
      }
    }
    Map<String, ReplicaNode> replicas =
        Map.of(
            "central-1", createReadyReplica(watermarksMs),
            "central-2", createReadyReplica(WATERMARKS_MS),
            "central-3", createReadyReplica(WATERMARKS_MS));
    return new AddGroup("west", "west", List.of())
        .planStep(
            new ClusterObservation(topology, wallTimeMs, siteNodes, replicas, Map.of(), Map.of()));
  }

  private static ReplicaNode createReadyReplica(Map<String, Long> watermarksMs) {
    return new ReplicaNode(true, Coverage.EMPTY, Coverage.EMPTY, watermarksMs, null);
  }
}
