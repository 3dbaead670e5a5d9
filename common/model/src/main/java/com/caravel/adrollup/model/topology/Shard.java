package com.caravel.adrollup.model.topology;

import java.util.List;
import java.util.Objects;

/** Three central nodes, each of which stores the events whose identity hash is in range. */
public record Shard(int id, HashRange range, List<String> replicas, ShardState state) {
  public Shard {
    replicas = List.copyOf(replicas);
    Objects.requireNonNull(state, "state");
  }

  /** Creates an active shard. */
  public Shard(int id, HashRange range, List<String> replicas) {
    this(id, range, replicas, ShardState.ACTIVE);
  }

  public Shard withState(ShardState newState) {
    return new Shard(id, range, replicas, newState);
  }

  /** Returns the shard's replicas other than nodeName. */
  public List<String> getPeers(String nodeName) {
    return replicas.stream().filter(node -> !node.equals(nodeName)).toList();
  }
}
