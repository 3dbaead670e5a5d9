package com.caravel.adrollup.server.node;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.NodeConfig;

/**
 * Stops a node whose name and generation are neither in the topology nor in one of its retired
 * groups.
 */
public final class NodeRemovedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private NodeRemovedException(String message) {
    super(message);
  }

  static void checkMembership(NodeConfig config, Topology topology) {
    NodeSpec node = topology.findCurrentOrRetiredNode(config.name());
    if (node == null || node.generation() != config.generation()) {
      throw new NodeRemovedException(
          "Topology version=%d has no node with name=%s and generation=%d"
              .formatted(topology.version(), config.name(), config.generation()));
    }
  }
}
