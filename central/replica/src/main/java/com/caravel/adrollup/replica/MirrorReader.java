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
import com.caravel.adrollup.mirror.MirrorProtocol.ProbeResponse;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.mirror.RemoteParts;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Timer;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one site group's batches and checkpoints from a mirror, on both lanes. Event loop only. */
final class MirrorReader {
  /** Added to a mirror's longest response delay; it bounds the failover from a paused mirror. */
  private static final long FRESH_TIMEOUT_MARGIN_MS = 750;

  private static final long BACKLOG_TIMEOUT_MARGIN_MS = 4_000;
  private static final long RETRY_DELAY_MS = 50;

  /**
   * The longest wait for workers before the next poll. A mirror takes a longer one for its own
   * delay.
   */
  private static final long MAX_POLL_DELAY_MS = 100;

  /** A replica that stays behind in the fresh lane for this long reads only from its peer. */
  private static final long MAX_FRESH_LAG_MS = 5_000;

  /**
   * A backlog request names the oldest gaps of each stream. That bounds the mirror's work, and
   * keeps a reader with many gaps from making more.
   */
  private static final int MAX_REQUESTED_RANGE_COUNT = 64;

  private final ReplicaContext context;
  private final SiteGroup group;
  private final FoldQueue foldQueue;
  private final WatermarkTracker watermarks;
  private final AntiEntropy antiEntropy;
  private final HandoffReader handoff;
  private final MirrorSelector selector;
  private final PartReader freshParts;
  private final PartReader backlogParts;

  private Cursor cursor = Cursor.START;
  private CoverageDelta.Base base = CoverageDelta.Base.EMPTY;
  private Coverage known = Coverage.EMPTY;
  private Coverage pending = Coverage.EMPTY;
  private Coverage unavailable = Coverage.EMPTY;
  private ProbeResponse access = new ProbeResponse(Connectivity.UNREACHABLE, false, false);
  private @Nullable String problem = "no mirror has answered yet";
  private long firstCheckpointMs = Long.MAX_VALUE;
  private long lastCheckpointMs;
  private long backlogProgressMs;
  private long lastHealthyMs;
  private long backlogRequestCount;
  private @Nullable String backlogMirror;
  private @Nullable Timer freshTimer;
  private boolean groupIdle;
  private long freshDrainedMs;
  private boolean hasBacklogDemand;
  private boolean releaseBlocked;
  private boolean closed;

  MirrorReader(
      ReplicaContext context,
      SiteGroup group,
      FoldQueue foldQueue,
      WatermarkTracker watermarks,
      AntiEntropy antiEntropy,
      HandoffReader handoff) {
    this.handoff = handoff;
    this.context = context;
    this.group = group;
    this.foldQueue = foldQueue;
    this.watermarks = watermarks;
    this.antiEntropy = antiEntropy;
    selector = new MirrorSelector(context, group.name());
    freshParts = new PartReader(context, Lane.FRESH, this::addFreshBatches, this::resumeReading);
    backlogParts =
        new PartReader(context, Lane.BACKLOG, this::addBacklogBatches, this::readBacklog);
    freshDrainedMs = context.getNowMs();
    backlogProgressMs = context.getNowMs();
  }

  void start() {
    readFresh();
  }

  String getMirror() {
    return selector.getMirror();
  }

  long countBacklogBatches() {
    return known.difference(context.getFoldedOrLostCoverage()).getBatchCount();
  }

  @Nullable String getProblem() {
    return problem;
  }

  /** Returns the batches that this replica lacks, and that no answering site node stores. */
  Coverage getUnavailable() {
    return unavailable.isEmpty() ? unavailable : unavailable.difference(foldQueue.getReceived());
  }

  /**
   * Returns whether a peer supplies the fresh batches too. It does so in order, so a replica that
   * is too slow for both lanes gets no gaps, and its watermark keeps advancing.
   */
  private boolean skipsFreshBatches() {
    return handoff.isActive()
        && context.getNowMs() - freshDrainedMs > context.scaleTimeoutMs(MAX_FRESH_LAG_MS);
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
    foldQueue.setBacklogSize(group.name(), 0);
  }

  void runMaintenance() {
    selector.runMaintenance(access, releaseBlocked);
  }

  /** Returns the last time at which a mirror could obtain checkpoints and batches. */
  long getLastHealthyMs() {
    return problem == null && getUnavailable().isEmpty() ? context.getNowMs() : lastHealthyMs;
  }

  /**
   * Returns the last time at which the backlog lane or a peer delivered a batch, or waited for the
   * fold.
   */
  long getBacklogProgressMs() {
    boolean limitedByFold =
        foldQueue.getRequestBytes(Lane.BACKLOG) == 0 || foldQueue.getRequestBytes(Lane.FRESH) == 0;
    return limitedByFold
        ? context.getNowMs()
        : Math.max(backlogProgressMs, handoff.getProgressMs());
  }

  private void readFresh() {
    freshTimer = null;
    if (closed) {
      return;
    }
    String mirror = selector.getMirror();
    // A reader without room keeps polling, for checkpoints and to notice a failed mirror.
    boolean skips = skipsFreshBatches();
    int maxBytes =
        antiEntropy.allowsFolding() && !skips && !awaitsFreshParts()
            ? foldQueue.getRequestBytes(Lane.FRESH)
            : 0;
    long startMs = context.getNowMs();
    var request =
        new FreshRequest(
            group.name(),
            context.shardId(),
            skips ? cursor.skipToEnd() : cursor,
            base.id(),
            maxBytes);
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
            ByteBuffer payload = response.payload();
            List<RemoteParts> remoteParts = response.body().remoteParts();
            long byteCount = payload.remaining() + RemoteParts.sumBytes(remoteParts);
            freshDrainedMs = byteCount < maxBytes ? context.getNowMs() : freshDrainedMs;
            readParts(freshParts, mirror, remoteParts);
            acceptFresh(response.body(), payload);
            if (awaitsFreshParts()) {
              freshTimer = context.getLoop().schedule(MAX_POLL_DELAY_MS, this::readFresh);
            } else {
              readFresh();
            }
            readBacklog();
          }
        });
  }

  /** Returns whether as much as one response may have is still to be read from workers. */
  private boolean awaitsFreshParts() {
    long byteCount = freshParts.getOutstandingBytes();
    return byteCount > 0 && byteCount >= foldQueue.getRequestBytes(Lane.FRESH);
  }

  private void resumeReading() {
    if (freshTimer != null && !awaitsFreshParts()) {
      freshTimer.cancel();
      readFresh();
    }
    readBacklog();
  }

  private void readParts(PartReader reader, String mirror, List<RemoteParts> remoteParts) {
    for (RemoteParts parts : remoteParts) {
      if (!closed && !foldQueue.getReceived().containsAll(parts.batches())) {
        reader.readParts(mirror, parts);
      }
    }
  }

  private void acceptFresh(FreshResponse response, ByteBuffer payload) {
    cursor = response.cursor();
    Coverage reported = response.known().decodeCoverage(base);
    base = response.known().resolveBase(base);
    Connectivity connectivity = response.connectivity();
    access = new ProbeResponse(connectivity, response.clockSlow(), response.degraded());
    // A mirror that has never reached the site knows nothing, which does not shrink the backlog.
    known = connectivity == Connectivity.UNREACHABLE ? known.union(reported) : reported;
    pending = response.pending();
    groupIdle = response.groupIdle();

    releaseBlocked = response.releaseBlocked();
    lastHealthyMs = getLastHealthyMs();
    problem = response.problem();
    addFreshBatches(response.runs(), payload);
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
        handoff.isActive() ? findMissing().intersection(handoff.getGaps()) : findMissing();
    foldQueue.setBacklogSize(group.name(), missing.getBatchCount());
    // One empty request tells the mirror to keep no chunk for a replica that reads from its peer.
    if (missing.isEmpty() && !(handoff.isActive() && hasBacklogDemand)) {
      hasBacklogDemand = false;
      return;
    }
    int requestBytes = foldQueue.getBacklogRequestBytes(group.name());
    long outstandingBytes = backlogParts.getOutstandingBytes();
    if (outstandingBytes > requestBytes / 2) {
      // The end of a read from a worker calls this method again.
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
    int maxBytes = (int) (requestBytes - outstandingBytes);
    if (maxBytes == 0 && !missing.isEmpty()) {
      foldQueue.awaitCapacity(Lane.BACKLOG, continuation);
      return;
    }
    hasBacklogDemand = !missing.isEmpty();
    Coverage requested =
        missing
            .difference(unavailable)
            .limitRanges(MAX_REQUESTED_RANGE_COUNT)
            .union(missing.intersection(unavailable).limitRanges(MAX_REQUESTED_RANGE_COUNT));
    var request =
        new BacklogRequest(
            group.name(), context.shardId(), requested, backlogParts.getOutstanding(), maxBytes);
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
          lastHealthyMs = getLastHealthyMs();
          unavailable =
              unavailable
                  .intersection(missing)
                  .difference(requested)
                  .union(response.body().unavailable());
          readParts(backlogParts, mirror, response.body().remoteParts());
          addBacklogBatches(response.body().runs(), response.payload());
          continuation.run();
        });
  }

  /** Returns what the mirror must supply in the backlog lane. A peer's log costs no link. */
  private Coverage findMissing() {
    Coverage missing =
        antiEntropy
            .adjustDemand(group.name(), known)
            .difference(pending)
            .difference(freshParts.getOutstanding())
            .difference(backlogParts.getOutstanding())
            .difference(foldQueue.getReceived());
    return missing.isEmpty() ? missing : missing.difference(handoff.getOfferedCoverage());
  }

  private void addFreshBatches(List<BatchRun> runs, ByteBuffer payload) {
    addBatches(Lane.FRESH, runs, payload);
  }

  private void addBacklogBatches(List<BatchRun> runs, ByteBuffer payload) {
    if (!runs.isEmpty()) {
      backlogProgressMs = context.getNowMs();
      addBatches(Lane.BACKLOG, runs, payload);
    }
  }

  private void addBatches(Lane lane, List<BatchRun> runs, ByteBuffer payload) {
    if (!closed && antiEntropy.allowsFolding()) {
      foldQueue.addBatches(lane, runs, payload);
    }
  }

  private long getTimeoutMs(long marginMs) {
    return MirrorSettings.getMaxResponseDelayMs(context.environment().topology(), groupIdle)
        + marginMs;
  }
}
