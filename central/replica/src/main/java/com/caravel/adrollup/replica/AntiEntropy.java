package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how a replica obtains what its peers hold: from mirrors, by copying a peer's rows, or by
 * copying its files. At most one copy runs at a time. Event loop only.
 */
final class AntiEntropy {
  private static final Logger LOGGER = LoggerFactory.getLogger(AntiEntropy.class);

  // Copying rows is costly, so a mirror that reports no problem gets much more time.
  private static final long STALL_TIMEOUT_MS = 2_000;
  private static final long HEALTHY_STALL_TIMEOUT_MS = 30_000;
  private static final long RETRY_DELAY_MS = 1_000;

  /** Batches that peers hold and this replica has lacked, without progress, since sinceMs. */
  private record Deficit(long sinceMs, Coverage coverage) {}

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final FoldQueue foldQueue;
  private final CatchUp catchUp;
  private final Map<String, Deficit> deficitsByGroup = new TreeMap<>();
  private @Nullable Repair repair;
  private boolean bulkRepair;
  private boolean decided;
  private boolean filesRejected;
  private boolean filesRequired;
  private long nextRepairMs;
  private long completedRepairCount;

  AntiEntropy(
      ReplicaContext context, Collection<PeerMonitor> peers, FoldQueue foldQueue, CatchUp catchUp) {
    this.context = context;
    this.peers = peers;
    this.foldQueue = foldQueue;
    this.catchUp = catchUp;
  }

  /** Returns false while folding would keep a peer's files from containing this coverage. */
  boolean allowsFolding() {
    return decided
        && !filesRequired
        && !(repair instanceof FileRepair)
        && !context.isCorrupt()
        && !context.awaitsInheritance();
  }

  /** Returns the batches of group that mirrors should supply, given those that its mirror knows. */
  Coverage adjustDemand(String group, Coverage known) {
    Coverage demand = known.union(getPeerCoverage().filterByGroup(group));
    return repair != null && bulkRepair ? demand.difference(repair.getCoverage()) : demand;
  }

  /** Starts a copy from a peer if one is needed. */
  void runMaintenance(Map<String, GroupSubscription> subscriptionsByGroup) {
    if (repair != null
        || context.isRetired()
        || context.getNowMs() < nextRepairMs
        || !peers.stream().allMatch(PeerMonitor::isAttempted)) {
      return;
    }
    decided = true;
    filesRequired = filesRequired && !context.holdsRetentionBarrier();
    if (context.isCorrupt()) {
      // A released batch is on two disks, so with both peers intact nothing exists only here.
      boolean discardLocal =
          peers.stream().filter(PeerMonitor::isSameShard).allMatch(PeerMonitor::isReady);
      selectPeer(PeerMonitor::isSameShard)
          .ifPresent(peer -> startRepair(new FileRepair(context, peer, discardLocal), true));
    } else if (context.awaitsInheritance()) {
      selectPeer(peer -> !peer.getCoverage().isEmpty())
          .ifPresent(peer -> startRepair(new FileRepair(context, peer, false), true));
    } else if (filesRequired) {
      selectPeer(PeerMonitor::isSameShard)
          .ifPresent(peer -> startRepair(new FileRepair(context, peer, false), true));
    } else if (catchUp.isReady() || !startBulkRepair()) {
      Coverage stalled = findStalledBatches(subscriptionsByGroup);
      selectPeer(peer -> !stalled.intersection(peer.getCoverage()).isEmpty())
          .ifPresent(peer -> startRepair(new RowRepair(context, peer), false));
    }
  }

  ReplicaStatus.@Nullable Repair createStatus() {
    return repair == null ? null : repair.createStatus();
  }

  long getCompletedRepairCount() {
    return completedRepairCount;
  }

  /** Starts a copy if the replica is so far behind that the site links should not carry it. */
  private boolean startBulkRepair() {
    Coverage received = foldQueue.getReceived();
    ToLongFunction<PeerMonitor> missingCounter =
        peer -> peer.getCatchUpTarget().difference(received).getBatchCount();
    long missingCount =
        peers.stream().filter(PeerMonitor::isReachable).mapToLong(missingCounter).max().orElse(0);
    PeerMonitor source =
        selectPeer(peer -> missingCounter.applyAsLong(peer) > missingCount * 9 / 10).orElse(null);
    if (source == null) {
      return false;
    }
    boolean mostlyMissing = missingCount > received.getBatchCount();
    long lagMs =
        getNewestWatermarkMs(source.getWatermarksMs())
            - getNewestWatermarkMs(context.store().getWatermarksMs());
    if (mostlyMissing && source.isSameShard() && !filesRejected) {
      startRepair(new FileRepair(context, source, false), true);
    } else if (mostlyMissing
        || lagMs > context.environment().settings().getMillis(ReplicaSettings.PEER_REPAIR_LAG)) {
      startRepair(new RowRepair(context, source), true);
    }
    return repair != null;
  }

  /** Returns the batches that peers hold and mirrors are failing to supply. */
  private Coverage findStalledBatches(Map<String, GroupSubscription> subscriptionsByGroup) {
    Coverage missing = getPeerCoverage().difference(foldQueue.getReceived());
    deficitsByGroup.values().removeIf(deficit -> !missing.containsAll(deficit.coverage()));
    long nowMs = context.getNowMs();
    missing
        .getStreams()
        .forEach(
            stream ->
                deficitsByGroup.computeIfAbsent(
                    stream.group(), group -> new Deficit(nowMs, missing.filterByGroup(group))));
    Coverage stalled = Coverage.EMPTY;
    for (var entry : deficitsByGroup.entrySet()) {
      GroupSubscription subscription = subscriptionsByGroup.get(entry.getKey());
      long progressMs =
          Math.max(
              entry.getValue().sinceMs(),
              subscription == null ? 0 : subscription.getBacklogProgressMs());
      long healthyMs =
          Math.max(progressMs, subscription == null ? 0 : subscription.getLastHealthyMs());
      if (nowMs - healthyMs >= context.scaleTimeoutMs(STALL_TIMEOUT_MS)
          || nowMs - progressMs >= context.scaleTimeoutMs(HEALTHY_STALL_TIMEOUT_MS)) {
        stalled = stalled.union(entry.getValue().coverage());
      }
    }
    // A batch that was declared lost and then found on a peer spreads, so that replicas agree.
    Coverage recovered =
        context.environment().topology().getLostCoverage().intersection(getPeerCoverage());
    return stalled.union(recovered.difference(context.store().getCoverage()));
  }

  /** Chooses at random among reachable peers, preferring those whose digests are comparable. */
  private Optional<PeerMonitor> selectPeer(Predicate<PeerMonitor> condition) {
    List<PeerMonitor> eligible = new ArrayList<>(peers);
    eligible.removeIf(peer -> !peer.isReachable() || !condition.test(peer));
    Collections.shuffle(eligible, context.environment().random());
    return eligible.stream().max(Comparator.comparing(PeerMonitor::isSameShard));
  }

  private void startRepair(Repair newRepair, boolean bulk) {
    repair = newRepair;
    bulkRepair = bulk;
    long startMs = context.getNowMs();
    LOGGER.info("Starting a repair: {}", newRepair.createStatus());
    context
        .getLoop()
        .haltOnFailure(
            newRepair
                .run()
                .handle(
                    (applied, failure) -> {
                      repair = null;
                      filesRequired |= newRepair instanceof RowRepair rows && rows.requiresFiles();
                      if (failure == null && applied) {
                        completedRepairCount++;
                        LOGGER.info(
                            "Finished a repair in {} ms: {}",
                            context.getNowMs() - startMs,
                            newRepair.createStatus());
                      } else {
                        filesRejected |= failure == null;
                        nextRepairMs = context.getNowMs() + context.scaleTimeoutMs(RETRY_DELAY_MS);
                        LOGGER.warn(
                            "A repair failed: {}: {}",
                            newRepair.createStatus(),
                            failure == null
                                ? "the peer's files lack batches of this replica"
                                : Futures.unwrap(failure).toString());
                      }
                      return true;
                    }));
  }

  private Coverage getPeerCoverage() {
    return peers.stream()
        .map(PeerMonitor::getEarlierCoverage)
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  private static long getNewestWatermarkMs(Map<String, Long> watermarksMs) {
    return watermarksMs.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }
}
