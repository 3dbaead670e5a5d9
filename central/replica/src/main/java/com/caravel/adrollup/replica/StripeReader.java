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
import com.caravel.adrollup.mirror.Stripe;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stripe's batches and its group's checkpoints from a mirror, on both lanes. Event loop
 * only.
 */
final class StripeReader {
  /** Added to a mirror's longest response delay; it bounds the failover from a paused mirror. */
  private static final long FRESH_TIMEOUT_MARGIN_MS = 750;

  private static final long BACKLOG_TIMEOUT_MARGIN_MS = 4_000;
  private static final long RETRY_DELAY_MS = 50;

  private final ReplicaContext context;
  private final SiteGroup group;
  private final Stripe stripe;
  private final FoldQueue foldQueue;
  private final WatermarkTracker watermarks;
  private final AntiEntropy antiEntropy;
  private final MirrorSelector selector;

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
  private boolean clockSlow;
  private boolean releaseBlocked;
  private boolean closed;

  StripeReader(
      ReplicaContext context,
      SiteGroup group,
      Stripe stripe,
      FoldQueue foldQueue,
      WatermarkTracker watermarks,
      AntiEntropy antiEntropy) {
    this.context = context;
    this.group = group;
    this.stripe = stripe;
    this.foldQueue = foldQueue;
    this.watermarks = watermarks;
    this.antiEntropy = antiEntropy;
    selector = new MirrorSelector(context, stripe);
    backlogProgressMs = context.getNowMs();
  }

  void start() {
    readFresh();
  }

  Stripe getStripe() {
    return stripe;
  }

  String getMirror() {
    return selector.getMirror();
  }

  long countBacklogBatches() {
    return stripe
        .selectStreams(known, group)
        .difference(context.getSettledCoverage())
        .getBatchCount();
  }

  @Nullable String getProblem() {
    return problem;
  }

  /** Returns the time of the first checkpoint that was current on arrival, or Long.MAX_VALUE. */
  long getFirstCheckpointMs() {
    return firstCheckpointMs;
  }

  long getLastCheckpointMs() {
    return lastCheckpointMs;
  }

  void close() {
    closed = true;
    foldQueue.setBacklogSize(stripe, 0);
  }

  void runMaintenance() {
    selector.runMaintenance(connectivity, clockSlow, releaseBlocked);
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

  private void readFresh() {
    if (closed) {
      return;
    }
    String mirror = selector.getMirror();
    // A reader without room keeps polling, for checkpoints and to notice a failed mirror.
    int maxBytes = antiEntropy.allowsFolding() ? foldQueue.getRequestBytes(Lane.FRESH) : 0;
    long startMs = context.getNowMs();
    var request = new FreshRequest(stripe, context.shardId(), cursor, base.id(), maxBytes);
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
    clockSlow = response.clockSlow();
    releaseBlocked = response.releaseBlocked();
    lastHealthyMs = getLastHealthyMs();
    problem = response.problem();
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
          new Checkpoint(checkpointTimeMs, reported.difference(response.afterCheckpoint())),
          checkpointTimeMs + response.checkpointAgeMs());
      watermarks.advanceWatermark(group.name());
    }
  }

  /** Keeps one request outstanding at the current mirror for as long as anything is missing. */
  private void readBacklog() {
    String mirror = selector.getMirror();
    if (closed || mirror.equals(backlogMirror) || !antiEntropy.allowsFolding()) {
      return;
    }
    Coverage missing =
        stripe
            .selectStreams(antiEntropy.adjustDemand(group.name(), known), group)
            .difference(pending)
            .difference(foldQueue.getReceived());
    foldQueue.setBacklogSize(stripe, missing.getBatchCount());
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
    int maxBytes = foldQueue.getBacklogRequestBytes(stripe);
    if (maxBytes == 0) {
      foldQueue.awaitCapacity(Lane.BACKLOG, continuation);
      return;
    }
    var request = new BacklogRequest(stripe, context.shardId(), missing, maxBytes);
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
            addBatches(Lane.BACKLOG, response.body().runs(), response.payload());
          }
          continuation.run();
        });
  }

  private void addBatches(Lane lane, List<BatchRun> runs, ByteBuffer payload) {
    if (!closed && antiEntropy.allowsFolding()) {
      foldQueue.addBatches(lane, runs, payload);
    }
  }

  private long getTimeoutMs(long marginMs) {
    return MirrorSettings.getMaxResponseDelayMs(context.environment().topology(), stripe, groupIdle)
        + marginMs;
  }
}
