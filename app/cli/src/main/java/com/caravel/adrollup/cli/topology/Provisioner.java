package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prepares the machines that a topology change adds. */
interface Provisioner {
  static Provisioner create(ClusterDirectory directory, @Nullable Path certificateDirectory)
      throws IOException {
    if (!Files.exists(directory.root().resolve(ClusterFile.FILE_NAME))) {
      return new HostProvisioner(directory, certificateDirectory);
    }
    LocalCluster cluster = new LocalCluster(directory.root());
    return new LocalProvisioner(cluster, cluster.openConfiguration());
  }

  /** Returns replacement, in the zone of predecessor unless it names one. */
  static NodeSpec inheritZone(NodeSpec replacement, NodeSpec predecessor) {
    return replacement.zone().isEmpty() ? replacement.withZone(predecessor.zone()) : replacement;
  }

  /** Returns the addresses of a new node; host is a value of --host, if one was given. */
  NodeSpec createNode(String name, NodeRole role, @Nullable String host) throws IOException;

  /** Runs before successor is published. */
  default void prepareTopology(Topology current, Topology successor) throws IOException {}

  /** Writes the configuration of a node that is in the published topology. */
  void configureNode(Topology topology, NodeSpec node) throws IOException;

  /** Starts configured nodes, or tells the operator to. Runs once per version. */
  void startNodes(List<NodeSpec> nodes) throws IOException;
}
