package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.ClusterObservation.ReplicaNode;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.DataLoss;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitShardTest {
  private static final StreamId STREAM = new StreamId("east", "east-1", 1);
  private static final Coverage PARENT_COVERAGE = Coverage.of(STREAM, 0, 1);
  private static final List<NodeSpec> CHILD_NODES =
      IntStream.range(0, SplitShard.NEW_REPLICA_COUNT)
          .mapToObj(index -> "child-" + index)
          .map(name -> new NodeSpec(name, NodeRole.CENTRAL, 1, name + ":1", "http://" + name))
          .toList();

  @Test
  void activationAndRemovalWaitForTheDeclaredLostBatchesOfTheParent() {
    DataLoss loss =
        new DataLoss("east", "east", Coverage.of(STREAM, 0, 2), false, null, 1, "test", null);
    Topology initial =
        new TopologyBuilder(Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS))
            .addDataLoss(loss)
            .build();
    Topology joining = planSuccessor(initial);
    Topology retiring = planSuccessor(joining);

    assertThat(planStep(joining, Coverage.EMPTY)).isInstanceOf(Step.Wait.class);
    assertThat(planStep(retiring, Coverage.EMPTY)).isInstanceOf(Step.Wait.class);
    assertThat(planSuccessor(retiring).findShard(0)).isNull();
  }

  private static Topology planSuccessor(Topology topology) {
    return ((Step.Publish) planStep(topology, PARENT_COVERAGE)).successor();
  }

  private static Step planStep(Topology topology, Coverage childCoverage) {
    Map<String, ReplicaNode> replicas = new HashMap<>();
    for (NodeSpec node : topology.getCentralNodes()) {
      Coverage coverage = CHILD_NODES.contains(node) ? childCoverage : PARENT_COVERAGE;
      replicas.put(node.name(), new ReplicaNode(true, coverage, coverage, Map.of(), null));
    }
    return new SplitShard(0, CHILD_NODES)
        .planStep(new ClusterObservation(topology, 1, Map.of(), replicas, Map.of(), Map.of()));
  }
}
