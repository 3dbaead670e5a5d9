package com.caravel.adrollup.cli;

import com.caravel.adrollup.cli.local.LocalCluster;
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

  /**
   * Takes a scratch directory, and runs twice: first to initialize it, then with recording. If the
   * cache held the code that issues certificates, every start would verify its signed jars.
   */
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
    ClusterDirectory directory = cluster.getDirectory();
    if (!directory.isInitialized()) {
      initializeCluster(cluster, root);
      return;
    }
    List<Node> nodes = new ArrayList<>();
    for (NodeSpec node : directory.readTopology().nodes()) {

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
    Main.runCommand(
        "load", "--data-dir", root.toString(), "--timeout", "60s", eventFile.toString());
    Main.runCommand("query", "--from", "now-1d", "--data-dir", root.toString());
    nodes.forEach(Node::close);
  }

  private static void initializeCluster(LocalCluster cluster, Path root) throws IOException {
    cluster.openConfiguration().initializeCluster(List.of("training"), 1, Map.of(), false);
    cluster.openConfiguration().writeClusterFile();
    for (NodeSpec node : cluster.getDirectory().readTopology().nodes()) {
      // Without peer addresses, the nodes need no link proxy.
      new ClusterInitializer(cluster.getDirectory())
          .writeNodeConfig(
              node,
              new NodeOptions(
                  root.resolve(node.name()), root.resolve(node.name() + ".log"), Map.of()));
    }
  }

  private static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(AotTraining.class).error("The training run failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
