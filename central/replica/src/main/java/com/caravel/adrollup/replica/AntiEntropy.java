package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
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
  private static final int FAILURES_PER_SOURCE = 3;

  /** For this long, a replica that lacks nearly everything retries files before it accepts rows. */
  private static final long FILE_RETRY_TIMEOUT_MS = 45_000;

  /** Limits how often a current replica stops folding so that a lagging source can catch up. */
  private static final long FOLD_PAUSE_INTERVAL_MS = 5_000;

  /** Batches that peers hold and this replica has lacked, without progress, since sinceMs. */
  private record Deficit(long sinceMs, Coverage coverage) {}

  private sealed interface State {}

  /** Some peer has yet to be polled, so the cheapest source is unknown. */
  private record Starting() implements State {}

  /**
   * No repair runs, and none starts before startTimeMs. Earlier ones may have left staged files.
   */
  private record Waiting(long startTimeMs) implements State {}

  /**
   * A copy of a whole store has failed. Folding stays stopped, so that a lagging source can catch
   * up.
   */
  private record Retrying(long startTimeMs) implements State {}

  /** The replica has been ready since its last repair, and has no staged files. */
  private record Synchronized() implements State {}

  private record Running(Repair repair, Purpose purpose) implements State {}

  /** What a running repair is for. */
  private enum Purpose {
    /** Folding stops, so that the source's files contain this replica's coverage. */
    WHOLE_STORE,
    /** A long outage, whose batches the site links should not carry. */
    MISSED_ROWS,
    STALLED_BATCHES,
    DAMAGED_DAY
  }

  /** What earlier repairs have shown about the ways to obtain missing batches. */
  private enum Method {
    ANY,
    /** A peer's files lacked batches of this replica. */
    ROWS_ONLY,
    /** A peer holds missing events only as rollups. */
    FILES_ONLY
  }

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final FoldQueue foldQueue;
  private final CatchUp catchUp;
  private final DamagePlanner damagePlanner;
  private final Map<String, Deficit> deficitsByGroup = new TreeMap<>();
  private State state = new Starting();
  private Method method = Method.ANY;

  /**
   * Selects among equal peers. It rarely changes, because a copy resumes best from the same one.
   */
  private int sourceRotation;

  private int failureCount;
  private long fileRetryDeadlineMs = Long.MAX_VALUE;
  private long nextFoldPauseMs = Long.MIN_VALUE;

  private long completedRepairCount;

  AntiEntropy(
      ReplicaContext context, Collection<PeerMonitor> peers, FoldQueue foldQueue, CatchUp catchUp) {
    this.context = context;
    this.peers = peers;
    this.foldQueue = foldQueue;
    this.catchUp = catchUp;
    damagePlanner = new DamagePlanner(context, peers);
    String nodeName = context.environment().nodeName();
    Shard shard = context.environment().topology().findShard(context.shardId());
    sourceRotation = shard == null ? 0 : shard.replicas().indexOf(nodeName);
  }

  /** Returns false while folding would keep a peer's files from containing this coverage. */
  boolean allowsFolding() {
    return switch (state) {
      case Starting _, Retrying _ -> false;
      case Running running when running.purpose() == Purpose.WHOLE_STORE -> false;
      case Running _, Waiting _, Synchronized _ -> !requiresFiles();
    };
  }

  /** Returns the batches of group that mirrors should supply, given those that its mirror knows. */
  Coverage adjustDemand(String group, Coverage known) {
    return known.union(getPeerCoverage().filterByGroup(group)).difference(getRepairCoverage());
  }

  /**
   * Returns the batches that only a running row repair should supply. A repair of stalled batches
   * also copies all others that are missing, but they would hold their watermarks until its end.
   */
  Coverage getRepairCoverage() {
    return state instanceof Running(RowRepair repair, Purpose purpose)
            && purpose == Purpose.MISSED_ROWS
        ? repair.getCoverage()
        : Coverage.EMPTY;
  }

  /** Starts a repair if one is needed. */
  void runMaintenance(Map<String, GroupSubscription> subscriptionsByGroup) {
    if (state instanceof Running
        || (state instanceof Waiting waiting && context.getNowMs() < waiting.startTimeMs())
        || (state instanceof Retrying retrying && context.getNowMs() < retrying.startTimeMs())
        || context.isRetired()
        || !peers.stream().allMatch(PeerMonitor::isAttempted)) {
      return;
    }
    if (state instanceof Starting || state instanceof Retrying) {
      state = new Waiting(context.getNowMs());
    } else if (state instanceof Waiting && catchUp.isReady() && method != Method.FILES_ONLY) {
      context.store().deleteStagedFiles();
      state = new Synchronized();
    }
    if (method == Method.FILES_ONLY && context.holdsRetentionBarrier()) {
      method = Method.ANY;
    }
    selectRepair(subscriptionsByGroup).ifPresent(this::startRepair);
  }

  ReplicaStatus.@Nullable Repair createStatus() {
    return state instanceof Running running ? running.repair().createStatus() : null;
  }

  long getCompletedRepairCount() {
    return completedRepairCount;
  }

  private boolean requiresFiles() {
    return method == Method.FILES_ONLY
        || !context.store().isReadable()
        || context.awaitsInheritance();
  }

  private Optional<Running> selectRepair(Map<String, GroupSubscription> subscriptionsByGroup) {
    if (context.awaitsInheritance()) {
      return selectPeer(peer -> !peer.getCoverage().isEmpty()).map(this::createStoreCopy);
    } else if (requiresFiles()) {
      return selectPeer(PeerMonitor::isSameShard).map(this::createStoreCopy);
    } else if (context.isCorrupt()) {
      return damagePlanner.selectRepair().map(repair -> new Running(repair, Purpose.DAMAGED_DAY));
    }
    return (catchUp.isReady() ? Optional.<Running>empty() : selectBulkRepair())
        .or(
            () -> {
              Coverage stalled = findStalledBatches(subscriptionsByGroup);
              return selectPeer(peer -> !stalled.intersection(peer.getCoverage()).isEmpty())
                  .map(peer -> createStalledCopy(peer, stalled.intersection(peer.getCoverage())));
            });
  }

  /** Returns a copy if the replica is so far behind that the site links should not carry it. */
  private Optional<Running> selectBulkRepair() {
    Coverage received = foldQueue.getReceived();
    ToLongFunction<PeerMonitor> missingCounter =
        peer -> peer.getCatchUpTarget().difference(received).getBatchCount();
    long missingCount =
        peers.stream().filter(PeerMonitor::isIntact).mapToLong(missingCounter).max().orElse(0);
    PeerMonitor source =
        selectPeer(peer -> missingCounter.applyAsLong(peer) > missingCount * 9 / 10).orElse(null);
    if (source == null) {
      return Optional.empty();
    }
    Settings settings = context.environment().settings();
    boolean mostlyMissing = missingCount > received.getBatchCount();
    long ownWatermarkMs = getNewestWatermarkMs(context.store().getWatermarksMs());
    long lagMs = getNewestWatermarkMs(source.getWatermarksMs()) - ownWatermarkMs;
    // Files are much faster than rows, but repeat the days that were open when the lag began.
    boolean missesWholeDays =
        ownWatermarkMs > 0
            && lagMs
                > settings.getMillis(CommonSettings.MAX_LATENESS) + Duration.ofDays(1).toMillis();
    // If source waits to copy this store, neither contains the other until this one has its rows.
    if ((mostlyMissing || missesWholeDays)
        && method != Method.ROWS_ONLY
        && !mayHaveExpiredLostBatches(context.store().getCoverage(), source.getCoverage())) {
      return Optional.of(createStoreCopy(source));
    }
    return mostlyMissing || lagMs > settings.getMillis(ReplicaSettings.PEER_REPAIR_LAG)
        ? Optional.of(createRowCopy(source, Purpose.MISSED_ROWS, () -> false))
        : Optional.empty();
  }

  private Running createStoreCopy(PeerMonitor source) {
    return new Running(FileRepair.ofStore(context, source), Purpose.WHOLE_STORE);
  }

  /**
   * Returns a copy that ends once mirrors have supplied stalled. A lagging replica would otherwise
   * copy its backlog of every group, and fold it a second time.
   */
  private Running createStalledCopy(PeerMonitor source, Coverage stalled) {
    return createRowCopy(
        source, Purpose.STALLED_BATCHES, () -> context.store().getCoverage().containsAll(stalled));
  }

  /**
   * Every digest of a parent's rows differs, whereas its files are copied only for changed days.
   */
  private Running createRowCopy(
      PeerMonitor source, Purpose purpose, BooleanSupplier isUnnecessary) {
    boolean copiesRows =
        (source.isSameShard() || method == Method.ROWS_ONLY) && !requiresExpiredDays(source);
    return copiesRows
        ? new Running(new RowRepair(context, source, isUnnecessary), purpose)
        : createStoreCopy(source);
  }

  /**
   * Returns whether to wait for the files of source, because its rows may omit expired events. A
   * retiring parent folds nothing, so a rejected copy of its store would never succeed.
   */
  private boolean requiresExpiredDays(PeerMonitor source) {
    return (source.isSameShard() || context.isJoining())
        && mayHaveExpiredLostBatches(source.getCoverage(), context.store().getCoverage());
  }

  /**
   * Returns whether a store with the coverage source may hold, only as rollups, declared-lost
   * batches that target lacks. Returns false if source may never contain target, as a file copy
   * requires.
   */
  private boolean mayHaveExpiredLostBatches(Coverage source, Coverage target) {
    Topology topology = context.environment().topology();
    Coverage lost = topology.getLostCoverage();
    return topology.settings().get(RetentionSettings.RAW_FLOOR) != RetentionSettings.NO_FLOOR
        && !target.containsAll(source.intersection(lost))
        && source.containsAll(target.intersection(lost))
        && source.union(lost).containsAll(ReplicaContext.getRetentionBarrier(topology));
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

  /** Chooses among intact peers, preferring those whose digests are comparable. */
  private Optional<PeerMonitor> selectPeer(Predicate<PeerMonitor> condition) {
    List<PeerMonitor> eligible = new ArrayList<>(peers);
    eligible.removeIf(peer -> !peer.isIntact() || !condition.test(peer));
    if (eligible.stream().anyMatch(PeerMonitor::isSameShard)) {
      eligible.removeIf(peer -> !peer.isSameShard());
    }
    return eligible.isEmpty()
        ? Optional.empty()
        : Optional.of(eligible.get(Math.floorMod(sourceRotation, eligible.size())));
  }

  private void startRepair(Running running) {
    state = running;
    long startMs = context.getNowMs();
    LOGGER.info(
        "Starting a repair with purpose={}: {}",
        running.purpose(),
        running.repair().createStatus());
    context
        .getLoop()
        .haltOnFailure(
            Futures.invokeSafely(running.repair()::run)
                .handle(
                    (result, failure) -> {
                      finishRepair(running, context.getNowMs() - startMs, result, failure);
                      return true;
                    }));
  }

  private void finishRepair(
      Running running,
      long durationMs,
      Repair.@Nullable Result result,
      @Nullable Throwable failure) {
    ReplicaStatus.Repair status = running.repair().createStatus();
    if (running.purpose() == Purpose.DAMAGED_DAY) {
      damagePlanner.recordEnd(durationMs);
    }
    if (result == Repair.Result.COMPLETED) {
      state = new Waiting(context.getNowMs());
      method = method == Method.ROWS_ONLY ? Method.ANY : method;
      failureCount = 0;
      fileRetryDeadlineMs = Long.MAX_VALUE;
      completedRepairCount++;
      LOGGER.info("Finished a repair in {} ms: {}", durationMs, status);
      return;
    }
    // The planner has its own delays.
    state =
        new Waiting(
            context.getNowMs()
                + (running.purpose() == Purpose.DAMAGED_DAY
                    ? 0
                    : context.scaleTimeoutMs(RETRY_DELAY_MS)));
    if (result == Repair.Result.STORE_REQUIRED) {
      method = Method.FILES_ONLY;
    } else if (running.purpose() == Purpose.WHOLE_STORE && shouldRetryFiles()) {
      state = new Retrying(context.getNowMs() + context.scaleTimeoutMs(RETRY_DELAY_MS));
      fileRetryDeadlineMs =
          Math.min(
              fileRetryDeadlineMs,
              context.getNowMs() + context.scaleTimeoutMs(FILE_RETRY_TIMEOUT_MS));
    } else if (result == Repair.Result.REJECTED
        && running.purpose() == Purpose.WHOLE_STORE
        && method == Method.ANY) {
      method = Method.ROWS_ONLY;
    }
    if (result == Repair.Result.REJECTED
        && running.purpose() == Purpose.WHOLE_STORE
        && context.getNowMs() >= nextFoldPauseMs
        && peers.stream().anyMatch(this::requiresExpiredDays)) {
      state = new Retrying(context.getNowMs() + context.scaleTimeoutMs(RETRY_DELAY_MS));
      nextFoldPauseMs = context.getNowMs() + context.scaleTimeoutMs(FOLD_PAUSE_INTERVAL_MS);
    }
    if (failure == null || ++failureCount % FAILURES_PER_SOURCE == 0) {
      sourceRotation++;
    }
    LOGGER.warn(
        "A repair failed: {}: {}",
        status,
        failure == null
            ? "the source lacks batches or files that this replica needs"
            : Futures.unwrap(failure).toString());
  }

  private boolean shouldRetryFiles() {
    long peerBatchCount =
        peers.stream().mapToLong(peer -> peer.getCoverage().getBatchCount()).max().orElse(0);
    return context.getNowMs() < fileRetryDeadlineMs
        && peerBatchCount / 4 > context.store().getCoverage().getBatchCount();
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
