package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.mirror.Checkpoint;
import com.caravel.adrollup.mirror.Connectivity;
import com.caravel.adrollup.mirror.CoverageDelta;
import com.caravel.adrollup.mirror.MirrorProtocol;
import com.caravel.adrollup.mirror.MirrorProtocol.BacklogRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.Cursor;
import com.caravel.adrollup.mirror.MirrorProtocol.FreshRequest;
import com.caravel.adrollup.mirror.MirrorProtocol.FreshResponse;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one site group's batches and checkpoints from a mirror, on both lanes. Event loop only. */
final class GroupSubscription {
  /** Added to a mirror's longest response delay; it bounds the failover from a paused mirror. */
  private static final long FRESH_TIMEOUT_MARGIN_MS = 750;

  private static final long BACKLOG_TIMEOUT_MARGIN_MS = 4_000;
  private static final long RETRY_DELAY_MS = 50;

  /** A watermark that trails the newest checkpoint by less than this is not held. */
  private static final long NORMAL_LAG_MS = 2_000;

  private final ReplicaContext context;
  private final SiteGroup group;
  private final FoldQueue foldQueue;
  private final WatermarkTracker watermarks;
  private final Subscriber subscriber;
  private final MirrorSelector selector;
  private final DrainEstimator drainEstimator = new DrainEstimator();
  private Cursor cursor = Cursor.START;
  private CoverageDelta.Base base = CoverageDelta.Base.EMPTY;
  private Coverage known = Coverage.EMPTY;
  private Coverage pending = Coverage.EMPTY;
  private Connectivity connectivity = Connectivity.UNREACHABLE;
  private @Nullable String problem = "no mirror has answered yet";
  private long firstCheckpointMs = Long.MAX_VALUE;
  private long lastCheckpointMs;
  private long backlogProgressMs;
  private long lastHealthyMs;
  private long backlogRequestCount;
  private @Nullable String backlogMirror;
  private boolean groupIdle;
  private boolean closed;

  GroupSubscription(
      ReplicaContext context,
      SiteGroup group,
      FoldQueue foldQueue,
      WatermarkTracker watermarks,
      Subscriber subscriber) {
    this.context = context;
    this.group = group;
    this.foldQueue = foldQueue;
    this.watermarks = watermarks;
    this.subscriber = subscriber;
    selector = new MirrorSelector(context, group.name());
    backlogProgressMs = context.getNowMs();
  }

  /** Starts and closes subscriptions, so that there is one for each group of the topology. */
  static void updateSubscriptions(
      ReplicaContext context,
      Map<String, GroupSubscription> subscriptionsByGroup,
      Function<SiteGroup, GroupSubscription> factory) {
    List<SiteGroup> groups =
        context.isRetired() ? List.of() : context.environment().topology().groups();
    Set<String> removedNames = new TreeSet<>(subscriptionsByGroup.keySet());
    for (SiteGroup group : groups) {
      if (!removedNames.remove(group.name())) {
        GroupSubscription subscription = factory.apply(group);
        subscriptionsByGroup.put(group.name(), subscription);
        subscription.readFresh();
      }
    }
    removedNames.forEach(name -> Objects.requireNonNull(subscriptionsByGroup.remove(name)).close());
  }

  void close() {
    closed = true;
  }

  void runMaintenance() {
    selector.runMaintenance(connectivity);
  }

  /**
   * Returns whether the store contains a checkpoint that was current after this process started.
   */
  boolean hasFreshWatermark() {
    Long watermarkMs = getWatermarkMs();
    return watermarkMs != null && watermarkMs >= firstCheckpointMs;
  }

  /** Returns the last time at which a mirror could obtain checkpoints and batches. */
  long getLastHealthyMs() {
    return problem == null ? context.getNowMs() : lastHealthyMs;
  }

  /** Returns the last time at which the backlog lane delivered a batch or waited for the fold. */
  long getBacklogProgressMs() {
    boolean limitedByFold =
        foldQueue.getRequestBytes(Lane.BACKLOG) == 0 || foldQueue.getRequestBytes(Lane.FRESH) == 0;
    return limitedByFold ? context.getNowMs() : backlogProgressMs;
  }

  ReplicaStatus.Group createStatus() {
    long backlogBatchCount = known.difference(context.getSettledCoverage()).getBatchCount();
    String holdReason = describeHold(backlogBatchCount);
    Long etaMs = drainEstimator.estimateRemainingMs(context.getNowMs(), backlogBatchCount);
    return new ReplicaStatus.Group(
        group.name(),
        group.site(),
        selector.getMirror(),
        getWatermarkMs(),
        context.store().getCoverage().filterByGroup(group.name()).getBatchCount(),
        backlogBatchCount,
        holdReason == null ? null : etaMs,
        holdReason);
  }

  private @Nullable String describeHold(long backlogBatchCount) {
    if (problem != null) {
      return problem;
    }
    Coverage undecodable = foldQueue.getUndecodable().filterByGroup(group.name());
    if (!undecodable.isEmpty()) {
      return "the batches %s cannot be decoded".formatted(undecodable);
    }
    Long watermarkMs = getWatermarkMs();
    boolean lagging =
        watermarkMs == null
            || lastCheckpointMs - watermarkMs > context.scaleTimeoutMs(NORMAL_LAG_MS);
    return lagging && backlogBatchCount > 0
        ? "%s has a backlog of %d batches from mirror %s"
            .formatted(context.environment().nodeName(), backlogBatchCount, selector.getMirror())
        : null;
  }

  private void readFresh() {
    if (closed) {
      return;
    }
    String mirror = selector.getMirror();
    // A reader without room keeps polling, for checkpoints and to notice a failed mirror.
    int maxBytes = subscriber.allowsFolding() ? foldQueue.getRequestBytes(Lane.FRESH) : 0;
    long startMs = context.getNowMs();
    var request = new FreshRequest(group.name(), createPart(), cursor, base.id(), maxBytes);
    context.sendRequest(
        mirror,
        Lane.FRESH,
        MirrorProtocol.READ_FRESH,
        request,
        getTimeoutMs(FRESH_TIMEOUT_MARGIN_MS),
        response -> {
          if (response == null) {
            lastHealthyMs = getLastHealthyMs();
            problem = "mirror %s does not answer".formatted(mirror);
            selector.recordFailure(mirror, context.getNowMs() - startMs >= FRESH_TIMEOUT_MARGIN_MS);
            groupIdle = false;
            context.getLoop().schedule(context.scaleTimeoutMs(RETRY_DELAY_MS), this::readFresh);
          } else if (!closed) {
            acceptFresh(response.body(), response.payload());
            readFresh();
            readBacklog();
          }
        });
  }

  private void acceptFresh(FreshResponse response, ByteBuffer payload) {
    cursor = response.cursor();
    Coverage reported = response.known().decodeCoverage(base);
    base = response.known().resolveBase(base);
    connectivity = response.connectivity();
    // A mirror that has never reached the site knows nothing, which does not shrink the backlog.
    known = connectivity == Connectivity.UNREACHABLE ? known.union(reported) : reported;
    pending = response.pending();
    groupIdle = response.groupIdle();
    lastHealthyMs = getLastHealthyMs();
    problem = response.problem();
    subscriber.excludeAdvertisers(response.omittedAdvertisers());
    addBatches(Lane.FRESH, response.runs(), payload);
    Long checkpointTimeMs = response.checkpointTimeMs();
    if (checkpointTimeMs != null) {
      lastCheckpointMs = checkpointTimeMs;
      firstCheckpointMs =
          connectivity == Connectivity.CONNECTED
              ? Math.min(firstCheckpointMs, checkpointTimeMs)
              : firstCheckpointMs;
      watermarks.addCheckpoint(
          group.name(),
          new Checkpoint(checkpointTimeMs, reported.difference(response.afterCheckpoint())));
      watermarks.advanceWatermarks();
    }
  }

  /** Keeps one request outstanding at the current mirror for as long as anything is missing. */
  private void readBacklog() {
    String mirror = selector.getMirror();
    if (closed || mirror.equals(backlogMirror) || !subscriber.allowsFolding()) {
      return;
    }
    Coverage missing =
        subscriber
            .adjustDemand(group.name(), known)
            .difference(pending)
            .difference(foldQueue.getReceived());
    if (missing.isEmpty()) {
      return;
    }
    backlogMirror = mirror;
    long requestNumber = ++backlogRequestCount;
    Runnable continuation =
        () -> {
          if (requestNumber == backlogRequestCount) {
            backlogMirror = null;
            readBacklog();
          }
        };
    int maxBytes = foldQueue.getRequestBytes(Lane.BACKLOG);
    if (maxBytes == 0) {
      foldQueue.awaitCapacity(Lane.BACKLOG, continuation);
      return;
    }
    var request = new BacklogRequest(group.name(), createPart(), missing, maxBytes);
    context.sendRequest(
        mirror,
        Lane.BACKLOG,
        MirrorProtocol.READ_BACKLOG,
        request,
        getTimeoutMs(BACKLOG_TIMEOUT_MARGIN_MS),
        response -> {
          if (response == null) {
            context.getLoop().schedule(context.scaleTimeoutMs(RETRY_DELAY_MS), continuation);
            return;
          }
          if (!response.body().runs().isEmpty()) {
            backlogProgressMs = context.getNowMs();
            subscriber.excludeAdvertisers(response.body().omittedAdvertisers());
            addBatches(Lane.BACKLOG, response.body().runs(), response.payload());
          }
          continuation.run();
        });
  }

  private void addBatches(Lane lane, List<BatchRun> runs, ByteBuffer payload) {
    if (!closed && subscriber.allowsFolding()) {
      foldQueue.addBatches(lane, runs, payload);
    }
  }

  private MirrorProtocol.Part createPart() {
    return new MirrorProtocol.Part(context.shardId(), subscriber.getHomeExclusions());
  }

  private @Nullable Long getWatermarkMs() {
    return context.store().getWatermarksMs().get(group.name());
  }

  private long getTimeoutMs(long marginMs) {
    return MirrorSettings.getMaxResponseDelayMs(context.environment().topology(), groupIdle)
        + marginMs;
  }
}
