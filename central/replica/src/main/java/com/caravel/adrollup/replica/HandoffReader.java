package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a peer's {@link HandoffLog}, from when this replica lacks a batch that the peer has had for
 * a poll interval until it has reached the end of that log. Event loop only.
 */
final class HandoffReader {
  private static final long REQUEST_TIMEOUT_MS = 10_000;

  /** For this long after a failed request, a peer's log is not used. */
  private static final long FAILURE_BACKOFF_MS = 5_000;

  /** A batch is a gap in the source's log once it has been missing there at two such checks. */
  private static final long GAP_CHECK_INTERVAL_MS = 2_000;

  /**
   * Gaps hold the watermark, so the log waits for them, unless mirrors supply none for this long.
   */
  private static final long GAP_PROGRESS_TIMEOUT_MS = 2_500;

  private static final long GAP_WAIT_MS = 250;

  /** A group whose watermark is this far behind the newest one is cut off or replaying. */
  private static final long MAX_CURRENT_LAG_MS = 60_000;

  private final ReplicaContext context;
  private final Collection<PeerMonitor> peers;
  private final FoldQueue foldQueue;
  private final AntiEntropy antiEntropy;
  private final Map<String, Long> backoffEndsMsByPeer = new HashMap<>();
  private @Nullable PeerMonitor source;
  private Coverage suspectedGaps = Coverage.EMPTY;
  private Coverage gaps = Coverage.EMPTY;
  private long nextGapCheckMs;
  private long gapWaitEndMs = Long.MIN_VALUE;
  private long progressMs = Long.MIN_VALUE;
  private final LongAdder batchCount = new LongAdder();

  /** Creates the reader, with a live view of peers. */
  HandoffReader(
      ReplicaContext context,
      Collection<PeerMonitor> peers,
      FoldQueue foldQueue,
      AntiEntropy antiEntropy) {
    this.context = context;
    this.peers = peers;
    this.foldQueue = foldQueue;
    this.antiEntropy = antiEntropy;
  }

  /** Returns the peer that is being read, or null. */
  @Nullable String getSourceName() {
    return source == null ? null : source.getNodeName();
  }

  boolean isActive() {
    return source != null;
  }

  /** Returns the last time at which a peer delivered a batch. */
  long getProgressMs() {
    return progressMs;
  }

  /** Returns the number of batches that peers have delivered since the start. Thread-safe. */
  long getBatchCount() {
    return batchCount.sum();
  }

  /** Returns the batches that make this reader start, if the replica lacks one. */
  Coverage getOfferedCoverage() {
    return peers.stream().map(this::getOfferedCoverage).reduce(Coverage.EMPTY, Coverage::union);
  }

  /**
   * Returns missing batches that a peer holds, but that reading the source's log will not supply.
   */
  Coverage getGaps() {
    return gaps;
  }

  /** Starts to read if a peer is ahead, preferring one that is neither slow nor stale. */
  void runMaintenance() {
    if (source != null && context.getNowMs() >= nextGapCheckMs) {
      findGaps(source);
    }
    if (source != null || !antiEntropy.allowsFolding()) {
      return;
    }
    ToLongFunction<PeerMonitor> missingCounter =
        peer -> selectMissing(getOfferedCoverage(peer)).getBatchCount();
    peers.stream()
        .filter(peer -> missingCounter.applyAsLong(peer) > 0)
        .max(
            Comparator.comparing((PeerMonitor peer) -> !peer.isDegraded())
                .thenComparingLong(missingCounter))
        .ifPresent(
            peer -> {
              selectSource(peer);
              readBatches(peer, peer.getHandoffCoverage());
            });
  }

  private void selectSource(PeerMonitor peer) {
    source = peer;
    suspectedGaps = Coverage.EMPTY;
    gaps = Coverage.EMPTY;
    nextGapCheckMs = context.getNowMs() + context.scaleTimeoutMs(GAP_CHECK_INTERVAL_MS);
  }

  /** A reader that never reaches the end of the log must not wait for that to fill its gaps. */
  private void findGaps(PeerMonitor peer) {
    Coverage held =
        peers.stream().map(PeerMonitor::getEarlierCoverage).reduce(Coverage.EMPTY, Coverage::union);
    Coverage unlogged = selectMissing(held.difference(peer.getHandoffCoverage()));
    Coverage previousGaps = gaps;
    gaps = unlogged.intersection(suspectedGaps);
    boolean waitsForFold = awaitsGaps() && foldQueue.getRequestBytes(Lane.BACKLOG) == 0;
    if (previousGaps.isEmpty() || !gaps.containsAll(previousGaps) || waitsForFold) {
      gapWaitEndMs = context.getNowMs() + context.scaleTimeoutMs(GAP_PROGRESS_TIMEOUT_MS);
    }
    suspectedGaps = unlogged;
    nextGapCheckMs = context.getNowMs() + context.scaleTimeoutMs(GAP_CHECK_INTERVAL_MS);
  }

  private boolean awaitsGaps() {
    return context.getNowMs() < gapWaitEndMs && !selectMissing(gaps).isEmpty();
  }

  /**
   * Returns the part of missing to read first. In the log's order, the batches of every site would
   * wait behind those of one site's replay.
   */
  private Coverage selectUrgent(PeerMonitor peer, Coverage missing) {
    Map<String, Long> watermarksMs = context.store().getWatermarksMs();
    long oldestMs = watermarksMs.values().stream().reduce(0L, Math::max) - MAX_CURRENT_LAG_MS;
    Coverage current =
        missing.filterStreams(stream -> watermarksMs.getOrDefault(stream.group(), 0L) >= oldestMs);
    Coverage overdue = current.intersection(peer.getEarlierCoverage());
    return current.equals(missing) || overdue.isEmpty() ? missing : overdue;
  }

  private Coverage getOfferedCoverage(PeerMonitor peer) {
    long backoffEndMs = backoffEndsMsByPeer.getOrDefault(peer.getNodeName(), Long.MIN_VALUE);
    return peer.isSameShard() && context.getNowMs() >= backoffEndMs
        ? peer.getHandoffCoverage().intersection(peer.getEarlierCoverage())
        : Coverage.EMPTY;
  }

  private Coverage selectMissing(Coverage offered) {
    return offered.difference(foldQueue.getReceived()).difference(antiEntropy.getRepairCoverage());
  }

  private void readBatches(PeerMonitor peer, Coverage offered) {
    Coverage missing = selectMissing(offered);
    Optional<PeerMonitor> otherSource =
        peers.stream()
            .filter(other -> !gaps.isEmpty() && !other.equals(peer))
            .filter(other -> selectMissing(gaps).intersects(getOfferedCoverage(other)))
            .findFirst();
    if (missing.isEmpty() || !antiEntropy.allowsFolding() || context.isRetired()) {
      source = null;
    } else if (otherSource.isPresent()) {
      selectSource(otherSource.get());
      readBatches(otherSource.get(), otherSource.get().getHandoffCoverage());
    } else if (awaitsGaps()) {
      context.getLoop().schedule(GAP_WAIT_MS, () -> readBatches(peer, offered));
    } else if (foldQueue.getRequestBytes(Lane.BACKLOG) == 0) {
      foldQueue.awaitCapacity(Lane.BACKLOG, () -> readBatches(peer, offered));
    } else {
      Coverage requested = selectUrgent(peer, missing);
      context.sendRequest(
          peer.getNodeName(),
          Lane.BACKLOG,
          ReplicaProtocol.READ_HANDOFF,
          new ReplicaProtocol.HandoffRequest(
              context.range(), requested, foldQueue.getHandoffRequestBytes()),
          context.scaleTimeoutMs(REQUEST_TIMEOUT_MS),
          response -> acceptResponse(peer, response, !requested.equals(missing)));
    }
  }

  private void acceptResponse(
      PeerMonitor peer,
      @Nullable Message<ReplicaProtocol.HandoffResponse> response,
      boolean wasPartial) {
    if (response == null) {
      backoffEndsMsByPeer.put(
          peer.getNodeName(), context.getNowMs() + context.scaleTimeoutMs(FAILURE_BACKOFF_MS));
      source = null;
      runMaintenance();
      return;
    }
    List<BatchRun> runs = response.body().runs();
    if (!runs.isEmpty() && antiEntropy.allowsFolding()) {
      progressMs = context.getNowMs();
      long addedCount = runs.stream().mapToLong(run -> run.range().size()).sum();
      batchCount.add(addedCount);
      foldQueue.addBatches(Lane.BACKLOG, runs, response.payload());
    }
    readBatches(
        peer, wasPartial || response.body().hasMore() ? response.body().offered() : Coverage.EMPTY);
  }
}
