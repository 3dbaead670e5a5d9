package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.logging.Logging;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs every n-th node of a cluster in one JVM, where they share compiled code, until its input
 * ends. It also runs with the jars of release 0.3.0, so it may call only methods that those have.
 */
final class HostedNodes {
  private HostedNodes() {}

  /**
   * Takes the index of this process, the number of processes, a directory, the number of shards,
   * and settings as keys and values in turn. The first process must start before the others. A line
   * of input limits the page cache of its nodes to that many bytes.
   */
  static void main(String[] arguments) throws IOException, InterruptedException {
    Logging.configureNode("", Level.WARN);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    int processIndex = Integer.parseInt(arguments[0]);
    int processCount = Integer.parseInt(arguments[1]);
    Path root = Path.of(arguments[2]);
    LocalCluster cluster = new LocalCluster(root);
    ClusterDirectory directory = cluster.getDirectory();
    Map<String, String> settings = new HashMap<>();
    for (int index = 4; index < arguments.length; index += 2) {
      settings.put(arguments[index], arguments[index + 1]);
    }
    if (!directory.isInitialized()) {
      cluster
          .openConfiguration()
          .initializeCluster(List.of("site"), Integer.parseInt(arguments[3]), settings, false);
      cluster.openConfiguration().writeClusterFile();
    } else if (processIndex == 0) {
      cluster.openConfiguration().updateSettings(settings);
    }
    List<Path> dataDirectories = new ArrayList<>();
    List<NodeSpec> nodes = directory.readTopology().nodes();
    for (int index = processIndex; index < nodes.size(); index += processCount) {
      NodeSpec node = nodes.get(index);
      // Without peer addresses, the nodes need no link proxy.
      Path dataDirectory = root.resolve("data").resolve(node.name());
      dataDirectories.add(dataDirectory);
      new ClusterInitializer(directory)
          .writeNodeConfig(
              node, new NodeOptions(dataDirectory, root.resolve(node.name() + ".log"), Map.of()));
      var _ =
          Node.start(
              NodeConfig.read(directory.getNodeConfigFile(node.name())),
              Features.ALL,
              HostedNodes::haltProcess);
    }
    System.out.println();
    String limit = IO.readln();
    if (limit != null) {
      new PageCacheLimiter(dataDirectories, Long.parseLong(limit)).start();
      var _ = IO.readln();
    }
    Runtime.getRuntime().halt(0);
  }

  private static void haltProcess(Throwable failure) {
    LoggerFactory.getLogger(HostedNodes.class).error("A node failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
