package com.caravel.adrollup.testing.simulation.fault;

import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Applies random faults, keeps them within the fault model, and ends them all on request. */
public final class FaultInjector {
  private static final int MAX_DURATION_MS = 12_000;

  private final SimulatedCluster cluster;
  private final Consumer<SimulatedNode> batchSender;
  private final Set<Runnable> pendingRecoveries = new LinkedHashSet<>();
  private final Set<String> heldLocks = new HashSet<>();
  private boolean stopped;
  private int faultCount;

  /** Creates an injector whose faults can call batchSender to write to a site node. */
  public FaultInjector(SimulatedCluster cluster, Consumer<SimulatedNode> batchSender) {
    this.cluster = cluster;
    this.batchSender = batchSender;
  }

  /**
   * Injects one of faults every meanIntervalMs. Half of them hit one group or shard, to overlap.
   */
  public void start(List<Fault> faults, int meanIntervalMs) {
    scheduleNextFault(faults, meanIntervalMs, cluster.pickRandom(cluster.getNodes()));
  }

  /** Ends every fault and injects no more. */
  public void stop() {
    stopped = true;
    List.copyOf(pendingRecoveries).forEach(this::runRecovery);
    cluster.addTrace("all faults ended");
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public RandomGenerator getRandom() {
    return cluster.getSimulation().getRandom();
  }

  /** Returns a log-uniform duration, so that races and timeouts are both frequent. */
  public long drawDurationMs() {
    return (long) Math.pow(MAX_DURATION_MS, getRandom().nextDouble(0.2, 1));
  }

  /** Runs a further step of a fault after delayMs, unless the injector has stopped by then. */
  public void scheduleStep(long delayMs, Runnable step) {
    cluster
        .getSimulation()
        .getScheduler()
        .schedule(
            delayMs,
            () -> {
              if (!stopped) {
                step.run();
              }
            });
  }

  /** Runs recovery after delayMs, or when the injector stops if that is earlier. */
  public void scheduleRecovery(long delayMs, Runnable recovery) {
    pendingRecoveries.add(recovery);
    cluster.getSimulation().getScheduler().schedule(delayMs, () -> runRecovery(recovery));
  }

  public void scheduleRecovery(Runnable recovery) {
    scheduleRecovery(drawDurationMs(), recovery);
  }

  /**
   * Marks target as damaged and returns true, unless another node of its group or shard is. The
   * system tolerates one damaged disk in each at a time.
   */
  public boolean tryDamage(SimulatedNode target, String description) {
    if (target.isReplaced()
        || cluster.getReplicaSet(target).stream()
            .anyMatch(node -> !node.equals(target) && node.isDamaged())) {
      return false;
    }
    target.markDamaged();
    cluster.addTrace(target.getName() + " damaged: " + description);
    return true;
  }

  /** Returns true at most once per {@link #unlock}, for faults that must not overlap themselves. */
  public boolean tryLock(String lockName) {
    return heldLocks.add(lockName);
  }

  public void unlock(String lockName) {
    heldLocks.remove(lockName);
  }

  void sendBatch(SimulatedNode node) {
    batchSender.accept(node);
  }

  private void scheduleNextFault(List<Fault> faults, int meanIntervalMs, SimulatedNode focus) {
    scheduleStep(
        (long) (meanIntervalMs * getRandom().nextExponential()),
        () -> {
          Fault fault = cluster.pickRandom(faults);
          List<SimulatedNode> focusNodes = cluster.getReplicaSet(focus);
          SimulatedNode target =
              cluster.pickRandom(
                  getRandom().nextBoolean() || focusNodes.isEmpty()
                      ? cluster.getNodes()
                      : focusNodes);
          cluster.addTrace(fault + " " + target.getName());
          faultCount++;
          fault.inject(this, target);
          scheduleNextFault(faults, meanIntervalMs, focus);
        });
  }

  public int getFaultCount() {
    return faultCount;
  }

  private void runRecovery(Runnable recovery) {
    if (pendingRecoveries.remove(recovery)) {
      recovery.run();
    }
  }
}
