package com.caravel.adrollup.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.mirror.DiskRegistry;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class TopologyServiceTest {
  private final Map<String, TopologyService> services = new TreeMap<>();
  private final Map<String, NodeEnvironment> environments = new TreeMap<>();
  private final Map<Long, Topology> installedByVersion = new TreeMap<>();
  private Simulation simulation = new Simulation(0);

  @Test
  void publishesExactlyOneOfTwoCompetingSuccessors() {
    startCluster(1);
    Topology first = createSuccessor("central-4", 1);
    Topology second = createSuccessor("central-5", 2);
    assertThat(publishTopology("central-4", first, false)).isEqualTo(first);
    assertThatThrownBy(() -> publishTopology("central-5", second, false))
        .hasMessageContaining("Another change has published version=2");
    assertThat(publishTopology("central-6", first, false)).isEqualTo(first);
  }

  @Test
  void needsTwoVotersThatHaveCaughtUpUnlessTheVoteIsSkipped() {
    startCluster(2);
    simulation.getMachine("central-1").kill();
    assertThat(publishTopology("central-4", createSuccessor("central-4", 1), false).version())
        .isEqualTo(2);
    startNode("central-2");
    Topology successor = createSuccessor("central-4", 2);
    assertThatThrownBy(() -> publishTopology("central-4", successor, false))
        .hasMessageContaining("has not reached central-1");
    assertThat(publishTopology("central-4", successor, true)).isEqualTo(successor);
  }

  @Test
  void publishesVersionsWhileEveryDiskIsFull() {
    startCluster(4);
    environments.values().forEach(environment -> DiskReserve.fillReserve(environment.disk()));
    for (int step = 0; step < 3; step++) {
      for (String nodeName : environments.keySet()) {
        SimulatedDisk disk = simulation.getMachine(nodeName).getDisk();
        disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
      }
      Topology successor = createSuccessor("central-4", step);

      assertThat(publishTopology("central-4", successor, false)).isEqualTo(successor);
      simulation.await(getService("central-4").observeCluster());

      for (String nodeName : List.of("central-1", "central-5")) {
        simulation.getMachine(nodeName).cutPower();
        assertThat(simulation.getMachine(nodeName).start().topology()).isEqualTo(successor);
        startNode(nodeName);
      }
      simulation.runFor(2_000);
    }
  }

  @Test
  void refusesTopologyThatLeavesPartOfTheHashSpaceUncovered() {
    startCluster(3);
    Topology invalid =
        new TopologyBuilder(simulation.getTopology())
            .removeShard(simulation.getTopology().getShard(1))
            .build();
    assertThatThrownBy(() -> publishTopology("central-1", invalid, true))
        .hasMessageContaining("no active shard has hash");
  }

  @Test
  void neverInstallsTwoTopologiesOfOneVersionUnderFaults() {
    long versionCount = 0;
    for (int seed = 0; seed < 60; seed++) {
      startCluster(seed);
      RandomGenerator random = simulation.getRandom();
      simulation.getNetwork().setFaultProbability(0.002);
      for (int step = 0; step < 200; step++) {
        String proposer = "central-" + random.nextInt(4, 7);
        int action = random.nextInt(10);
        if (action == 0) {
          simulation.getMachine("central-1").replaceDisk(new SimulatedDisk(step));
          startNode("central-1");
        } else if (action == 1) {
          String acceptor = "central-" + random.nextInt(2, 4);
          simulation.getMachine(acceptor).cutPower();
          startNode(acceptor);
        } else {
          var _ = getService(proposer).publishTopology(createSuccessor(proposer, step), false);
        }
        simulation.runFor(random.nextInt(30));
      }
      versionCount += installedByVersion.size();
    }
    assertThat(versionCount).isGreaterThan(500);
  }

  private void startCluster(long seed) {
    installedByVersion.clear();
    simulation =
        new Simulation(seed, Simulation.createTopology(List.of("east"), 2, Settings.DEFAULTS));
    simulation.getTopology().getCentralNodes().forEach(node -> startNode(node.name()));
    simulation.runFor(2_000);
  }

  private void startNode(String nodeName) {
    NodeEnvironment environment = simulation.getMachine(nodeName).start();
    environment
        .topologyStore()
        .addListener(
            topology -> {
              if (!installedByVersion
                  .computeIfAbsent(topology.version(), _ -> topology)
                  .equals(topology)) {
                throw new IllegalStateException(
                    "Two topologies have version=" + topology.version());
              }
            });
    environments.put(nodeName, environment);
    try {
      MetadataLog log = new MetadataLog(environment, () -> {});
      log.start();
      services.put(nodeName, new TopologyService(environment, new DiskRegistry(environment), log));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    simulation.await(getService(nodeName).start());
  }

  private Topology createSuccessor(String nodeName, int marker) {
    Topology current = Objects.requireNonNull(environments.get(nodeName)).topology();
    return current.withSettings(current.settings().with("marker", Integer.toString(marker)));
  }

  private Topology publishTopology(String nodeName, Topology candidate, boolean skipVote) {
    return simulation.await(getService(nodeName).publishTopology(candidate, skipVote));
  }

  private TopologyService getService(String nodeName) {
    return Objects.requireNonNull(services.get(nodeName));
  }
}
