package com.caravel.adrollup.simulation;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.transport.Futures;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's machines and network on one thread. Everything that happens follows from the seed.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed, Simulation.createTopology(List.of("a"), 1, settings));
 * NodeEnvironment environment = simulation.getMachine("a-1").start();
 * simulation.await(component.doSomething());
 * simulation.getMachine("a-1").cutPower();
 * }</pre>
 */
public final class Simulation {
  public static final long START_TIME_MS = Instant.parse("2027-01-08T00:00:00Z").toEpochMilli();
  private static final long AWAIT_TIMEOUT_MS = 600_000;

  private final long seed;
  private final Topology topology;
  private final SplittableRandom random;
  private final Scheduler scheduler = new Scheduler(START_TIME_MS);
  private final SimulatedNetwork network;
  private final Map<String, SimulatedMachine> machines = new TreeMap<>();

  public Simulation(long seed, Topology topology) {
    this.seed = seed;
    this.topology = topology;
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random.split());
    topology.nodes().forEach(node -> addMachine(node.name(), topology));
  }

  /** Creates the machines of one site, {@code us-east}, and one shard. */
  public Simulation(long seed) {
    this(seed, createTopology(List.of("us-east"), 1, Settings.DEFAULTS));
  }

  public static Topology createTopology(List<String> sites, int shardCount, Settings settings) {
    return Topology.create(
        "simulation",
        sites,
        shardCount,
        settings,
        (name, role) -> new NodeSpec(name, role, 1, name + ":1", "http://" + name));
  }

  /** Works like {@link #createTopology}, and assigns zones to each shard's replicas in turn. */
  public static Topology createZonedTopology(
      List<String> sites, int shardCount, Settings settings, List<String> zones) {
    Topology topology = createTopology(sites, shardCount, settings);
    TopologyBuilder builder = new TopologyBuilder(topology).setVersion(topology.version());
    for (Shard shard : topology.shards()) {
      for (int index = 0; index < shard.replicas().size(); index++) {
        builder.putNode(
            topology
                .getNode(shard.replicas().get(index))
                .withZone(zones.get(index % zones.size())));
      }
    }
    return builder.build();
  }

  /**
   * Adds an empty, stopped machine that is configured with configuredTopology. A previous machine
   * of that name can still run and send, but receives no request once the new one has started.
   */
  public SimulatedMachine addMachine(String nodeName, Topology configuredTopology) {
    SimulatedMachine machine =
        new SimulatedMachine(nodeName, configuredTopology, scheduler, network, random.split());
    machines.put(nodeName, machine);
    return machine;
  }

  public SimulatedMachine getMachine(String nodeName) {
    return Objects.requireNonNull(machines.get(nodeName), nodeName);
  }

  /** Returns the topology with which the simulation was created. */
  public Topology getTopology() {
    return topology;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the true time, in epoch milliseconds. */
  public long getTimeMs() {
    return scheduler.getTimeMs();
  }

  public void runFor(long durationMs) {
    long deadlineMs = getTimeMs() + durationMs;
    boolean taskRan = true;
    while (taskRan) {
      taskRan = runStep(deadlineMs);
    }
  }

  /**
   * Advances every clock without running a task, as if all machines and the network were suspended
   * together. Overdue timers then fire once, so hours of idle polling cost nothing.
   */
  public void skipTime(long durationMs) {
    scheduler.skipTime(durationMs);
  }

  /** Runs until condition holds, or throws an AssertionError after timeoutMs of simulated time. */
  public void runUntil(BooleanSupplier condition, long timeoutMs) {
    long deadlineMs = getTimeMs() + timeoutMs;
    while (!condition.getAsBoolean()) {
      if (!runStep(deadlineMs)) {
        throw new AssertionError(
            "Condition is false after timeoutMs=%d with seed=%d".formatted(timeoutMs, seed));
      }
    }
  }

  /** Runs until future completes; returns its result or rethrows its unchecked failure. */
  public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, AWAIT_TIMEOUT_MS);
    try {
      return Futures.await(future);
    } catch (InterruptedException e) {
      throw new AssertionError("A completed future blocked", e);
    }
  }

  private boolean runStep(long deadlineMs) {
    try {
      return scheduler.runNextTask(deadlineMs);
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed=%d failed at elapsedMs=%d: %s".formatted(seed, getTimeMs() - START_TIME_MS, e), e);
    }
  }
}
