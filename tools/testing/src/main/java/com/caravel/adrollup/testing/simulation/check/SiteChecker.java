package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.testing.simulation.check.History.SavedBatch;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the invariants of the site logs after every task of a site node. */
public final class SiteChecker {
  private record Observation(Coverage stored, Coverage released, boolean caughtUp) {
    Coverage getCoverage() {
      return stored.union(released);
    }
  }

  private final SimulatedCluster cluster;
  private final History history;
  private final Consumer<Coverage> releaseChecker;
  private final Map<SimulatedNode, Observation> observations = new HashMap<>();
  private final DurabilityChecker durabilityChecker = new DurabilityChecker();
  private final List<SavedBatch> uncheckedBatches = new ArrayList<>();
  private Coverage released = Coverage.EMPTY;

  /**
   * Creates a checker that passes batches to releaseChecker when any node first stores their
   * release.
   */
  public SiteChecker(SimulatedCluster cluster, History history, Consumer<Coverage> releaseChecker) {
    this.cluster = cluster;
    this.history = history;
    this.releaseChecker = releaseChecker;
    history.addSaveListener(uncheckedBatches::add);
  }

  public void checkNode(SimulatedNode node) {
    Observation current = observeNode(node);
    if (current == null
        || (current.equals(observations.put(node, current)) && uncheckedBatches.isEmpty())) {
      return;
    }
    if (!released.containsAll(current.released())) {
      releaseChecker.accept(current.released().difference(released));
      released = released.union(current.released());
    }
    uncheckedBatches.forEach(batch -> checkTwoCopies(node, batch));
    uncheckedBatches.clear();
    durabilityChecker.checkCoverage(node, current.getCoverage());
    checkInventoryQuorum(node);
  }

  /** Reads the synced bytes of the disks, and so relies on nothing that the nodes report. */
  private void checkTwoCopies(SimulatedNode writer, SavedBatch batch) {
    long copyCount =
        cluster.getReplicaSet(writer).stream()
            .filter(
                node ->
                    node.isDamaged()
                        || node.getLastDamageTimeMs() >= batch.sentAtMs()
                        || hasDurableCopy(node, batch))
            .count();
    if (copyCount < 2 && !released.contains(batch.stream(), batch.offset())) {
      throw new InvariantViolation(
          Invariant.TWO_COPIES, "%s is on copyCount=%d disks".formatted(batch, copyCount));
    }
  }

  private void checkInventoryQuorum(SimulatedNode member) {
    Coverage saved =
        history
            .getSavedCoverage()
            .filterByGroup(member.getReplicaSet())
            .difference(history.getExposedCoverage());
    Coverage omittedByOne = Coverage.EMPTY;
    for (SimulatedNode node : cluster.getReplicaSet(member)) {
      Observation observation = observeNode(node);
      if (observation != null && observation.caughtUp() && !node.isReplaced()) {
        Coverage omitted = saved.difference(observation.getCoverage());
        Coverage omittedByTwo = omitted.intersection(omittedByOne);
        if (!omittedByTwo.isEmpty()) {
          throw new InvariantViolation(
              Invariant.INVENTORY_QUORUM,
              "node=%s and another caught-up node both lack the acknowledged %s"
                  .formatted(node.getName(), omittedByTwo));
        }
        omittedByOne = omittedByOne.union(omitted);
      }
    }
  }

  private static boolean hasDurableCopy(SimulatedNode node, SavedBatch batch) {
    String streamName = batch.stream().toString();
    return node.getMachine().getDisk().getDurableContents().entrySet().stream()
        .filter(file -> file.getKey().contains(streamName))
        .flatMap(file -> LogRecord.salvageAll(batch.stream(), file.getValue()).stream())
        .anyMatch(record -> record.getOffset() == batch.offset());
  }

  private static @Nullable Observation observeNode(SimulatedNode node) {
    SiteLog log = node.getLog();
    Inventory inventory = log == null ? null : log.getInventory();
    return inventory == null
        ? null
        : new Observation(inventory.stored(), inventory.released(), inventory.caughtUp());
  }
}
