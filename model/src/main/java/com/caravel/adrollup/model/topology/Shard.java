package com.caravel.adrollup.model.topology;

import java.util.List;

/** Three central nodes, each of which stores the events whose identity hash is in range. */
public record Shard(int id, HashRange range, List<String> replicas) {
  public Shard {
    replicas = List.copyOf(replicas);
  }

  /** Returns the shard's replicas other than nodeName. */
  public List<String> getPeers(String nodeName) {
    return replicas.stream().filter(node -> !node.equals(nodeName)).toList();
  }
}
