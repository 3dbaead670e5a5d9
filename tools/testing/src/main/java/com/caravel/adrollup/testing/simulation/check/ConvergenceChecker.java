package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.log.Inventory;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.testing.simulation.cluster.CentralProcess;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import org.jspecify.annotations.Nullable;

/** Defines the state that a cluster must reach by itself once faults and writes have ended. */
public final class ConvergenceChecker {
  private ConvergenceChecker() {}

  /** Describes a node that has not converged, or returns null. */
  public static @Nullable String findDivergence(SimulatedCluster cluster, History history) {
    for (SimulatedNode node : cluster.getNodes()) {
      SiteLog log = node.getLog();
      CentralProcess central = node.getCentral();
      if (!node.isReady()
          || !(log != null
              ? hasLogConverged(node, log, history)
              : hasReplicaConverged(cluster, node, history))) {
        return "node=%s has corrupt files %s and %s"
            .formatted(
                node.getName(),
                node.getMachine().getDisk().listCorruptFiles(),
                log != null
                    ? log.getStatus()
                    : central != null ? central.getReplica().getStatus() : "no process");
      }
    }
    return null;
  }

  private static boolean hasLogConverged(SimulatedNode node, SiteLog log, History history) {
    Inventory inventory = log.getInventory();
    return inventory != null
        && log.getStatus().refusalCode() == null
        && inventory
            .released()
            .containsAll(
                inventory
                    .stored()
                    .union(history.getSavedCoverage().filterByGroup(node.getReplicaSet())))
        && node.getMachine().getDisk().listCorruptFiles().stream()
            .noneMatch(path -> path.endsWith(".log") || path.endsWith(".open"));
  }

  private static boolean hasReplicaConverged(
      SimulatedCluster cluster, SimulatedNode node, History history) {
    ShardStore store = node.getStore();
    Topology topology = cluster.getTopology();
    long lastSaveMs =
        history.getSavedBatches().isEmpty()
            ? 0
            : history.getSavedBatches().getLast().acknowledgedAtMs();
    long minWatermarkMs =
        Math.max(
            lastSaveMs,
            cluster.getSimulation().getTimeMs()
                - topology.settings().getMillis(CommonSettings.MAX_LAG) / 2);
    // The node's readiness is as of its last poll, so the store can have become corrupt since.
    return store != null
        && store.getCorruption() == null
        && store
            .getDurableCoverage()
            .union(topology.getLostCoverage())
            .containsAll(history.getSavedCoverage())
        && topology.getReportedGroups().stream()
            .allMatch(
                group -> store.getWatermarksMs().getOrDefault(group.name(), 0L) > minWatermarkMs)
        && hasAppliedPurges(store, topology);
  }

  private static boolean hasAppliedPurges(ShardStore store, Topology topology) {
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      return snapshot
          .getRetention()
          .purgedAdvertisers()
          .equals(topology.settings().get(RetentionSettings.PURGED_ADVERTISERS));
    }
  }
}
