package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.control.ClusterObservation.ReplicaNode;
import com.caravel.adrollup.control.change.GrowShards;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowShardsTest {
  private static final List<String> ZONES = List.of("x", "y", "z");

  @ParameterizedTest
  @CsvSource({
    "16, 32, 96, false, 99, 16",
    "16, 32, 51, true, 99, 8",
    "16, 32, 96, false, 3, 3",
    "3, 12, 30, true, 99, 3",
    "1, 2, 6, false, 99, 1"
  })
  void reachesEqualShardsInAllZones(
      int initialCount,
      int shardCount,
      int newMachineCount,
      boolean reuses,
      int maxSplitCount,
      int expectedConcurrency) {
    Topology initial = createTopology(initialCount);
    var change =
        new GrowShards(shardCount, listMachines(initial, newMachineCount, reuses), maxSplitCount);

    List<Topology> versions = executeChange(initial, change);

    Topology last = versions.getLast();
    assertThat(last.shards())
        .hasSize(shardCount)
        .allSatisfy(
            shard -> {
              assertThat(last.getZones(shard)).isEqualTo(ZONES);
              assertThat(shard.range().end() - shard.range().start())
                  .isBetween((1L << 32) / shardCount, (1L << 32) / shardCount + 1);
            });
    assertThat(
            versions.stream()
                .mapToLong(topology -> countShards(topology, ShardState.JOINING))
                .max())
        .hasValue(2L * expectedConcurrency);
    assertThat(versions).allMatch(topology -> countShards(topology, ShardState.RETIRING) <= 1);
  }

  @Test
  void changesNothingIfALaterSplitWouldLackMachines() {
    Topology initial = createTopology(16);
    var change = new GrowShards(32, listMachines(initial, 50, true), 99);

    assertThatThrownBy(() -> planStep(initial, change))
        .hasMessageContainingAll("suffice for 31 shards, not 32", "{x=2, y=2, z=1} would be free");
  }

  @Test
  void refusesFewerShardsAndRepeatsNoSplit() {
    Topology initial = createTopology(4);
    List<NodeSpec> machines = listMachines(initial, 24, true);

    assertThatThrownBy(() -> planStep(initial, new GrowShards(3, machines, 1)))
        .hasMessageContaining("at least 4 shards");
    assertThat(planStep(initial, new GrowShards(4, machines, 1))).isInstanceOf(Step.Done.class);
  }

  private static long countShards(Topology topology, ShardState state) {
    return topology.shards().stream().filter(shard -> shard.state() == state).count();
  }

  private static Topology createTopology(int shardCount) {
    return Simulation.createZonedTopology(List.of("east"), shardCount, Settings.DEFAULTS, ZONES);
  }

  private static List<NodeSpec> listMachines(Topology topology, int newCount, boolean reuses) {
    Stream<NodeSpec> newMachines =
        IntStream.range(0, newCount)
            .mapToObj(
                index ->
                    new NodeSpec(
                        "new-" + index,
                        NodeRole.CENTRAL,
                        1,
                        "new-%d:1".formatted(index),
                        "http://new-" + index,
                        ZONES.get(index % ZONES.size())));
    return Stream.concat(reuses ? topology.getCentralNodes().stream() : Stream.empty(), newMachines)
        .toList();
  }

  private static List<Topology> executeChange(Topology initial, GrowShards change) {
    List<Topology> versions = new ArrayList<>(List.of(initial));
    while (planStep(versions.getLast(), change) instanceof Step.Publish publication) {
      assertThat(publication.successor().version()).isEqualTo(versions.size() + 1);
      TopologyRules.checkZonesKept(versions.getLast(), publication.successor());
      versions.add(publication.successor());
    }
    assertThat(planStep(versions.getLast(), change)).isInstanceOf(Step.Done.class);
    return versions;
  }

  private static Step planStep(Topology topology, GrowShards change) {
    Map<String, ReplicaNode> replicas = new HashMap<>();
    for (NodeSpec node : topology.getCentralNodes()) {
      replicas.put(
          node.name(), new ReplicaNode(true, Coverage.EMPTY, Coverage.EMPTY, Map.of(), null));
    }
    return change.planStep(
        new ClusterObservation(topology, 1, Map.of(), replicas, Map.of(), Map.of()));
  }
}
