package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import java.util.random.RandomGenerator;

/**
 * Everything through which a node's components reach the outside, so that they run unchanged in
 * production and in simulation.
 *
 * @param random thread-safe; cryptographically strong in production and seeded in simulation
 */
public record NodeEnvironment(
    String nodeName,
    EventLoop loop,
    Clock clock,
    Disk disk,
    Rpc rpc,
    TopologyStore topologyStore,
    RandomGenerator random) {
  /** Returns the newest topology that this node has stored. Thread-safe. */
  public Topology topology() {
    return topologyStore.getTopology();
  }

  /** Throws while the disk is stalled, so that the caller uses another node. Thread-safe. */
  public void checkDiskNotStalled() {
    if (disk.isStalled()) {
      throw ServiceException.unavailable(
          "node_unavailable",
          "The disk of node=%s is stalled".formatted(nodeName),
          Disk.STALL_TIMEOUT_MS);
    }
  }

  public Settings settings() {
    return topology().settings();
  }

  public Threads threads() {
    return loop.getThreads();
  }
}
