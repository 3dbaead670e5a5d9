package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.cli.local.link.LinkProxy;
import com.caravel.adrollup.model.topology.Topology;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code local} commands. */
@Command(
    name = "local",
    description = "Runs a cluster on this machine, one process per node.",
    subcommands = {LinkCommand.class, LinkProxy.class})
public final class LocalCommand {
  @Command(
      name = "up",
      description = "Creates the cluster if necessary, and starts the nodes that are not running.")
  void startCluster(
      @Mixin DataDirectoryOption directory,
      @Mixin ClusterOptions options,
      @Option(
              names = "--detach",
              description = "Return once all nodes are ready, and leave them running.")
          boolean detach)
      throws IOException, InterruptedException {
    LocalCluster cluster = directory.openOrCreateCluster();
    options.configureCluster(cluster);
    options.startCluster(cluster, !detach);
    if (!detach) {
      System.err.println("Press Ctrl-C to stop the cluster.");
      cluster.waitUntilStopped();
    }
  }

  @Command(name = "down", description = "Stops all nodes. Their data stays.")
  void stopCluster(@Mixin DataDirectoryOption directory) throws IOException, InterruptedException {
    directory.openCluster().stopAll();
  }

  @Command(
      name = "start",
      description = "Starts nodes that are not running, without waiting for catch-up.")
  void startNodes(
      @Mixin DataDirectoryOption directory,
      @Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodeNames)
      throws IOException {
    directory.openCluster().startNodes(nodeNames);
  }

  @Command(name = "stop", description = "Stops nodes.")
  void stopNodes(
      @Mixin DataDirectoryOption directory,
      @Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodeNames)
      throws IOException, InterruptedException {
    LocalCluster cluster = directory.openCluster();
    Topology topology = cluster.getDirectory().readTopology();
    cluster.stopProcesses(
        nodeNames.stream().map(name -> topology.getCurrentOrRetiredNode(name).name()).toList());
  }
}
