package com.caravel.adrollup.testing.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.testing.CommandRunner;
import com.caravel.adrollup.testing.ingest.IngestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrowShardsIT {
  private static final List<String> ZONES = List.of("x", "y", "z");

  @Test
  void doublesALoadedClusterAlthoughTheCommandIsKilledTwice(@TempDir Path temporaryDirectory)
      throws Exception {
    Path directory = temporaryDirectory.resolve("cluster");
    try (IngestCluster cluster = new IngestCluster(directory)) {
      CommandRunner commands = cluster.getCommands();
      commands.runSuccessfully(
          "local up --sites us-east --shards 2 --zones x,y,z --tls --detach".split(" ", -1));
      CheckedLoad load = new CheckedLoad(cluster, directory);
      load.start("us-east-1");
      try {
        killCommandAt(commands, temporaryDirectory, "Adding the children of shards [0, 1]");
        killCommandAt(commands, temporaryDirectory, "Moving queries");
        assertThat(commands.runSuccessfully("topology", "grow-shards", "4"))
            .contains("serving tables", "The cluster has 4 shards");
        assertThat(commands.runSuccessfully("topology", "grow-shards", "4"))
            .doesNotContain("Adding");
      } finally {
        load.stopAndVerify();
      }
      Topology topology = new ClusterDirectory(directory).readTopology();
      assertThat(topology.shards())
          .hasSize(4)
          .allMatch(shard -> shard.state() == ShardState.ACTIVE)
          .allMatch(shard -> topology.getZones(shard).equals(ZONES));
    }
  }

  private static void killCommandAt(CommandRunner commands, Path logDirectory, String message)
      throws Exception {
    Path logFile = logDirectory.resolve("killed-command.log");
    Process process =
        commands.startProcess(logFile, "topology", "grow-shards", "4", "--timeout", "5m");
    try {
      while (process.isAlive() && !Files.readString(logFile).contains(message)) {
        Thread.sleep(50);
      }
      assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
