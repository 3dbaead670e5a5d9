package com.caravel.adrollup.testing.simulation.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.control.change.GrowShards;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.testing.simulation.RunConfiguration;
import com.caravel.adrollup.testing.simulation.SimulationRun;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Doubles the shards under random faults, on the least number of new machines. */
class GrowShardsSimulationTest {
  private static final int MIN_SHARD_COUNT = 2;

  /** Returns {@code -Dsimulation.seeds} seeds whose clusters have several shards. */
  static LongStream listSeeds() {
    return LongStream.iterate(1, seed -> seed + 1)
        .filter(
            seed ->
                TopologyRun.drawConfiguration(seed).topology().shards().size() >= MIN_SHARD_COUNT)
        .limit(Integer.getInteger("simulation.seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsAllInvariantsWhileThreeOperatorsDoubleTheShards(long seed) {
    RunConfiguration configuration = TopologyRun.drawConfiguration(seed);
    Topology initial = configuration.topology();
    int shardCount = 2 * initial.shards().size();
    List<String> zones = GrowShards.listRequiredZones(initial, initial.shards().getFirst());
    List<NodeSpec> machines = new ArrayList<>(initial.getCentralNodes());
    // Odd seeds have enough machines for all splits at once.
    int newCount = seed % 2 == 0 ? machines.size() + Topology.REPLICATION_FACTOR : 3 * shardCount;
    for (NodeSpec machine : TopologyRun.createNodes("new", NodeRole.CENTRAL, newCount)) {
      machines.add(machine.withZone(zones.get(machines.size() % zones.size())));
    }
    SimulationRun run = new SimulationRun(seed, initial);

    new TopologyRun(run)
        .runChanges(
            seed, configuration, _ -> new GrowShards(shardCount, machines, Integer.MAX_VALUE));

    assertThat(run.getCluster().getTopology().shards()).hasSize(shardCount);
  }
}
