package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * The run from which the JVM records its ahead-of-time cache (journal/node-startup.md). It starts
 * six nodes in this process, on loopback, and loads and queries one event.
 */
public final class AotTraining {

  private AotTraining() {}

  /** Takes an empty directory, which the caller deletes afterwards. */
  public static void main(String[] arguments) {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    try {
      runCluster(Path.of(arguments[0]));
    } catch (IOException | InterruptedException e) {
      haltProcess(e);
    }
    System.exit(0);
  }

  private static void runCluster(Path root) throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(root);
    cluster.openConfiguration().initializeCluster(List.of("training"), 1, Map.of(), false);
    cluster.openConfiguration().writeClusterFile();
    ClusterDirectory directory = cluster.getDirectory();
    List<Node> nodes = new ArrayList<>();
    for (NodeSpec node : directory.readTopology().nodes()) {
      // Without peer addresses, the nodes need no link proxy.
      new ClusterInitializer(directory)
          .writeNodeConfig(
              node,
              new NodeOptions(
                  root.resolve(node.name()), root.resolve(node.name() + ".log"), Map.of()));
      nodes.add(
          Node.start(
              NodeConfig.read(directory.getNodeConfigFile(node.name())),
              Features.ALL,
              AotTraining::haltProcess));
    }
    Path eventFile =
        Files.writeString(
            root.resolve("events.ndjson"),
            "{\"event_id\":\"1\",\"event_time\":%d,\"type\":\"click\",\"advertiser\":1}"
                .formatted(System.currentTimeMillis()));
    Main.createCommandLine(Main.class)
        .execute("load", "--data-dir", root.toString(), "--timeout", "60s", eventFile.toString());
    Main.createCommandLine(Main.class)
        .execute("query", "--from", "now-1d", "--data-dir", root.toString());
    nodes.forEach(Node::close);
  }

  private static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(AotTraining.class).error("The training run failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
