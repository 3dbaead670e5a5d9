package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.PortAllocator;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepeatedSplitTest {
  /** A reclaim that has started before the second split deletes the chunks of the former names. */
  @Test
  void splitDoesNotReuseTheNodeNamesOfACancelledOne(@TempDir Path root) throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS)) {
      List<String> cancelledNames = addChildren(cluster);
      assertThat(cluster.executeCommand(new TopologyCommand(), "cancel-split", "0")).isZero();

      assertThat(addChildren(cluster)).hasSize(6).doesNotContainAnyElementsOf(cancelledNames);
    }
  }

  @Test
  void splitDoesNotReuseTheIdsOfOneThatAnEarlierReleaseCancelled(@TempDir Path root)
      throws Exception {
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS)) {
      List<String> cancelledNames = addChildren(cluster);
      // The second step writes the children's configurations.
      cluster.executeCommand(new TopologyCommand(), "split-shard", "0", "--timeout=1ms");
      // Release 0.2.0 removes the children without setting cancelled_shards.
      Topology topology = cluster.directory.readTopology();
      TopologyBuilder builder = new TopologyBuilder(topology);
      topology.getChildren(topology.getShard(0)).forEach(builder::removeShard);
      TopologyService service = cluster.getContext("central-1").getComponent(TopologyService.class);
      cluster.directory.writeTopology(
          Futures.await(
              service.publishTopology(cluster.directory.signTopology(builder.build()), false)));

      // The first step only records the cancelled ids.
      var _ = addChildren(cluster);
      assertThat(addChildren(cluster)).hasSize(6).doesNotContainAnyElementsOf(cancelledNames);
      assertThat(cluster.directory.readTopology().shards())
          .extracting(Shard::id)
          .containsExactly(0, 3, 4);
    }
  }

  /** Runs the first step of a split, and returns the names of the new nodes. */
  private static List<String> addChildren(EmbeddedCluster cluster) throws IOException {
    PortAllocator ports = new PortAllocator(List.of());
    List<String> arguments = new ArrayList<>(List.of("split-shard", "0", "--timeout=1ms"));
    for (int index = 0; index < SplitShard.NEW_REPLICA_COUNT; index++) {
      arguments.add("--host=127.0.0.1 %d %d".formatted(ports.allocatePort(), ports.allocatePort()));
    }
    cluster.executeCommand(new TopologyCommand(), arguments.toArray(String[]::new));
    Topology topology = cluster.directory.readTopology();
    return topology.getChildren(topology.getShard(0)).stream()
        .flatMap(child -> child.replicas().stream())
        .toList();
  }
}
