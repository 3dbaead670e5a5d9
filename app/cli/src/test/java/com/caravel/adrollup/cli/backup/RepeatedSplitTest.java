package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.PortAllocator;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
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
