package com.caravel.adrollup.testing.simulation.check;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks the invariants of the shard replicas after every task of a central node. */
public final class ReplicaChecker {
  // Reading all rows after every fold would dominate a run's cost.
  private static final int FOLDS_PER_CONTENT_CHECK = 16;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private record Observation(Coverage coverage, Coverage durable, Map<String, Long> watermarksMs) {
    static final Observation NONE = new Observation(Coverage.EMPTY, Coverage.EMPTY, Map.of());
  }

  private final SimulatedCluster cluster;
  private final History history;
  private final Map<SimulatedNode, Observation> observations = new HashMap<>();
  private final DurabilityChecker durabilityChecker = new DurabilityChecker();
  // For each hash range, what two of its replicas have had on disk at the same time.
  private final Map<HashRange, Coverage> replicatedByRange = new HashMap<>();
  private int foldCount;
  private boolean watermarkCheckEnabled = true;

  public ReplicaChecker(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
  }

  public void setWatermarkCheckEnabled(boolean enabled) {
    watermarkCheckEnabled = enabled;
  }

  public void checkNode(SimulatedNode node) {
    ShardStore store = node.getStore();
    if (store == null) {
      return;
    }
    if (store.getCorruption() != null) {
      if (!node.isDamaged()) {
        throw new InvariantViolation(
            Invariant.DURABILITY,
            "node=%s has an intact disk, but: %s".formatted(node.getName(), store.getCorruption()));
      }
      checkWatermarks(node, store.getCoverage(), store.getWatermarksMs());
      // What a corrupt store folds counts toward no release until it is repaired.
      observations.remove(node);
      return;
    }
    Observation current =
        new Observation(store.getCoverage(), store.getDurableCoverage(), store.getWatermarksMs());
    Observation previous =
        Objects.requireNonNullElse(observations.put(node, current), Observation.NONE);
    if (current.equals(previous)) {
      return;
    }
    checkWatermarks(node, current.coverage(), current.watermarksMs());
    boolean flushed = !current.durable().equals(previous.durable());
    if (flushed) {
      durabilityChecker.checkCoverage(node, current.durable());
      recordReplication(node, current.durable());
    }
    if (flushed
        || (!current.coverage().equals(previous.coverage())
            && ++foldCount % FOLDS_PER_CONTENT_CHECK == 0)) {
      checkContents(node, store);
    }
  }

  /** Checks that a running node has no corrupt file, and all rows of its coverage. */
  public void checkRepaired(SimulatedNode node) {
    List<String> corruptFiles = node.getMachine().getDisk().listCorruptFiles();
    if (!corruptFiles.isEmpty()) {
      throw new InvariantViolation(
          Invariant.CONVERGENCE,
          "node=%s keeps the corrupt files %s".formatted(node.getName(), corruptFiles));
    }
    checkContents(node, Objects.requireNonNull(node.getStore()));
  }

  /** Checks batches that a site is about to treat as released. */
  public void checkRelease(Coverage released) {
    Topology topology = cluster.getTopology();
    for (Shard shard : topology.getActiveShards()) {
      Coverage unreplicated =
          released
              .difference(replicatedByRange.getOrDefault(shard.range(), Coverage.EMPTY))
              .difference(topology.getLostCoverage());
      if (!unreplicated.isEmpty()) {
        throw new InvariantViolation(
            Invariant.RELEASE,
            "%s was never on two disks of shard=%d".formatted(unreplicated, shard.id()));
      }
    }
  }

  private void recordReplication(SimulatedNode node, Coverage durable) {
    for (SimulatedNode peer : cluster.getReplicaSet(node)) {
      if (!peer.getName().equals(node.getName())) {
        replicatedByRange.merge(
            node.getHashRange(),
            durable.intersection(observations.getOrDefault(peer, Observation.NONE).durable()),
            Coverage::union);
      }
    }
  }

  private void checkWatermarks(
      SimulatedNode node, Coverage coverage, Map<String, Long> watermarksMs) {
    if (!watermarkCheckEnabled) {
      return;
    }
    watermarksMs.forEach(
        (group, watermarkMs) -> {
          Coverage missing =
              history
                  .getSavedCoverageBefore(group, watermarkMs)
                  .difference(coverage)
                  .difference(cluster.getTopology().getLostCoverage());
          if (!missing.isEmpty() || watermarkMs > cluster.getSimulation().getTimeMs()) {
            throw new InvariantViolation(
                Invariant.WATERMARK,
                "node=%s has a watermark of group=%s at elapsedMs=%d and lacks %s"
                    .formatted(
                        node.getName(), group, watermarkMs - Simulation.START_TIME_MS, missing));
          }
        });
  }

  private void checkContents(SimulatedNode node, ShardStore store) {
    // A read of a damaged file would detect the damage on the node's behalf.
    if (!node.getMachine().getDisk().listCorruptFiles().isEmpty()) {
      return;
    }
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      Coverage coverage = snapshot.getCoverage();
      checkWatermarks(node, coverage, snapshot.getWatermarksMs());
      long fromMs = findLocalStartMs(snapshot);
      Map<EventIdentity, Event> rows = readRows(node, snapshot, fromMs);
      history
          .selectWinners(batch -> coverage.contains(batch.stream(), batch.offset()))
          .forEach((identity, expected) -> checkCopy(node, expected, rows.get(identity), fromMs));
      checkAllBodies(node, snapshot, fromMs);
    }
  }

  /** Checks that the replica has each covered body once, with its first time of saving. */
  private void checkAllBodies(SimulatedNode node, StoreSnapshot snapshot, long fromMs) {
    Map<Event, Event> copiesByBody = new HashMap<>();
    RowExport export = snapshot.exportAllBodies(ExportRequest.ofTimeRange(fromMs, Long.MAX_VALUE));
    for (EventBatch batch = export.readBatch(1_000);
        batch != null;
        batch = export.readBatch(1_000)) {
      for (Event event : batch.toEvents()) {
        if (copiesByBody.put(event.getBody(), event) != null) {
          throw new InvariantViolation(
              Invariant.REPLICA_CONTENTS,
              "node=%s holds the body %s twice".formatted(node.getName(), event));
        }
      }
    }
    history
        .selectFirstCopies(batch -> snapshot.getCoverage().contains(batch.stream(), batch.offset()))
        .forEach((body, expected) -> checkCopy(node, expected, copiesByBody.get(body), fromMs));
  }

  private static void checkCopy(
      SimulatedNode node, Event expected, @Nullable Event actual, long fromMs) {
    if (actual == null
        ? expected.eventTimeMs() >= fromMs
            && node.getHashRange().contains(IdentityHash.compute(expected))
        : History.WINNER_FIRST.compare(actual, expected) > 0) {
      throw new InvariantViolation(
          Invariant.REPLICA_CONTENTS,
          "node=%s covers %s but holds %s".formatted(node.getName(), expected, actual));
    }
  }

  /** Reading archived rows would fill the node's page cache, so only answers check those. */
  private long findLocalStartMs(StoreSnapshot snapshot) {
    long fromMs = Math.min(snapshot.getRetention().rawFloorMs(), history.getRawFloorMs());
    while (snapshot.hasArchivedRows(fromMs, Long.MAX_VALUE)) {
      fromMs = Math.max(fromMs, Simulation.START_TIME_MS - 3 * DAY_MS) + DAY_MS;
    }
    return fromMs;
  }

  private Map<EventIdentity, Event> readRows(
      SimulatedNode node, StoreSnapshot snapshot, long fromMs) {
    Map<EventIdentity, Event> rows = new HashMap<>();
    RowExport export = snapshot.exportRows(ExportRequest.ofTimeRange(fromMs, Long.MAX_VALUE));
    for (EventBatch batch = export.readBatch(1_000);
        batch != null;
        batch = export.readBatch(1_000)) {
      for (Event event : batch.toEvents()) {
        if (rows.put(event.getIdentity(), event) != null) {
          throw new InvariantViolation(
              Invariant.REPLICA_CONTENTS,
              "node=%s holds %s twice".formatted(node.getName(), event.getIdentity()));
        }
        if (snapshot.getRetention().isPurged(event.advertiser())) {
          throw new InvariantViolation(
              Invariant.REPLICA_CONTENTS,
              "node=%s holds %s, whose advertiser it has purged".formatted(node.getName(), event));
        }
        if (!history.getSentBodies().getOrDefault(event.getIdentity(), Set.of()).contains(event)
            || !node.getHashRange().contains(IdentityHash.compute(event))) {
          throw new InvariantViolation(
              Invariant.REPLICA_CONTENTS,
              "node=%s holds %s, which was not sent to its shard".formatted(node.getName(), event));
        }
      }
    }
    return rows;
  }
}
