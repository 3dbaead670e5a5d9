package com.caravel.adrollup.transport;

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

  public Settings settings() {
    return topology().settings();
  }
}
