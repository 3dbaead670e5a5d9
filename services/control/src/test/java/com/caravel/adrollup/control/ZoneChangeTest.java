package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.control.change.ReplaceNode;
import com.caravel.adrollup.control.change.SetZones;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ZoneChangeTest {
  private static final Topology UNZONED =
      Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS);
  private static final Topology ZONED =
      applyChange(
          UNZONED, new SetZones(Map.of("central-1", "x", "central-2", "y", "central-3", "z")));

  @Test
  void clusterMovesIntoZonesOneReplicaAtATime() {
    Topology topology =
        applyChange(
            UNZONED, new SetZones(Map.of("central-1", "x", "central-2", "x", "central-3", "x")));
    topology = replaceNode(replaceNode(topology, "central-2", "y"), "central-3", "z");

    assertThat(topology.getZones()).containsExactly("x", "y", "z");
    assertThat(replaceNode(topology, "central-1", "w").getZones()).containsExactly("w", "y", "z");
  }

  @Test
  void noChangePutsAShardInFewerZones() {
    assertThatThrownBy(() -> replaceNode(ZONED, "central-1", "y"))
        .hasMessageContaining("would have zones=[y, z]");
    assertThatThrownBy(() -> applyChange(ZONED, new SetZones(Map.of("central-1", ""))))
        .hasMessageContaining("would have zones=[y, z]");
    assertThatThrownBy(() -> splitShard("x", "y", "z", "x", "x", "z"))
        .hasMessageContaining("shard=2 would have zones=[x, z]");
  }

  @Test
  void childrenListTheirZonesInTheOrderOfTheParent() {
    Topology topology = splitShard("z", "y", "x", "y", "x", "z");

    assertThat(topology.shards())
        .hasSize(3)
        .allMatch(shard -> topology.getZones(shard).equals(List.of("x", "y", "z")));
  }

  private static Topology replaceNode(Topology topology, String nodeName, String zone) {
    return applyChange(
        topology,
        new ReplaceNode(
            topology
                .getNode(nodeName)
                .withZone(zone)
                .withGeneration(topology.getNextGeneration())));
  }

  private static Topology splitShard(String... zones) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (String zone : zones) {
      String name = "child-" + nodes.size();
      nodes.add(new NodeSpec(name, NodeRole.CENTRAL, 1, name + ":1", "http://" + name, zone));
    }
    return applyChange(ZONED, new SplitShard(0, nodes));
  }

  private static Topology applyChange(Topology topology, TopologyChange change) {
    var observation = new ClusterObservation(topology, 1, Map.of(), Map.of(), Map.of(), Map.of());
    Topology successor = ((Step.Publish) change.planStep(observation)).successor();
    TopologyRules.checkZonesKept(topology, successor);
    return successor;
  }
}
