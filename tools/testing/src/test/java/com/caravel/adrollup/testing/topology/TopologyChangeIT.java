package com.caravel.adrollup.testing.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.testing.CommandRunner;
import com.caravel.adrollup.testing.ingest.IngestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyChangeIT {
  @Test
  void keepsReportsExactThroughEveryKindOfChange(@TempDir Path temporaryDirectory)
      throws Exception {
    Path directory = temporaryDirectory.resolve("cluster");
    try (IngestCluster cluster = new IngestCluster(directory)) {
      cluster.startNodes();
      CheckedLoad load = new CheckedLoad(cluster, directory);
      load.start("us-east-1");
      try {
        replaceNodes(cluster);
        splitShard(cluster);
        assertThat(ClusterFile.read(directory).getNodes(NodeRole.CENTRAL))
            .extracting(ClusterFile.Node::shard)
            .containsExactly(1, 1, 1, 2, 2, 2);
        assertCommand(cluster, "topology add-site eu-west", 0, "accepts writes");
        load.sendBatches("eu-west-2", 5);
        assertCommand(
            cluster, "topology declare-site-lost eu-west --reason test", 1, "retire it instead");
        assertCommand(cluster, "local link cut eu-west", 0, "");
        assertCommand(
            cluster, "topology retire-site eu-west --timeout 15s", 1, "--timeout has expired");
        assertCommand(cluster, "local link heal eu-west", 0, "");
        assertCommand(cluster, "topology retire-site eu-west", 0, "is retired");
        assertCommand(cluster, "reconcile", 0, "Differences: 0");
        assertCommand(
            cluster, "topology retire-site us-east", 1, "no site group would accept writes");
        assertCommand(cluster, "topology set max_lag=20s", 0, "in effect");
        assertCommand(cluster, "topology show", 0, "Retired: group eu-west");
      } finally {
        load.stopAndVerify();
      }
    }
  }

  private static void replaceNodes(IngestCluster cluster) throws IOException, InterruptedException {
    assertCommand(cluster, "topology replace central-1", 1, "is running");
    for (String nodeName : List.of("central-1", "us-east-2")) {
      cluster.stopNodes(nodeName);
      assertCommand(cluster, "topology replace " + nodeName, 0, "has caught up");
    }
    assertThat(
            new ClusterDirectory(cluster.getDirectory())
                .readTopology()
                .settings()
                .get(AuthSettings.REPLACED_CERTIFICATES))
        .hasSize(2);
  }

  private static void splitShard(IngestCluster cluster) throws IOException {
    assertCommand(cluster, "topology split-shard 0 --timeout 1ms", 1, "run the same command");
    assertCommand(cluster, "topology split-shard 0", 0, "Moving queries");
    assertCommand(cluster, "topology split-shard 0", 0, "is split");
  }

  private static void assertCommand(
      IngestCluster cluster, String command, int expectedExitCode, String expectedOutput)
      throws IOException {
    CommandRunner.CommandResult result = cluster.getCommands().runCommand(command.split(" ", -1));
    System.out.printf("%s adrollup %s%n%s", Instant.now(), command, result.output());
    assertThat(result.output()).contains(expectedOutput);
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedExitCode);
  }
}
