package com.caravel.adrollup.mirror;

import java.util.Arrays;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a central node is unfit for roles that other nodes can take, such as that of a
 * mirror. The node is <em>slow</em> if its delay is far above that of its best peer, so a cluster
 * that is slow everywhere keeps all its nodes. It is <em>stale</em> while its replica is behind a
 * current one. Event loop only, except for the getters of the delay and the two flags.
 */
public final class NodeHealth {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeHealth.class);

  /** A node is slow above this delay plus {@link #PEER_DELAY_FACTOR} times its best peer's. */
  private static final long MIN_SLOW_DELAY_MS = 200;

  private static final int PEER_DELAY_FACTOR = 3;

  /** The delay is the upper quartile of this many samples, so that one pause does not count. */
  private static final int SAMPLE_COUNT = 8;

  /**
   * A node stays slow for this long after its last excessive delay. The time doubles with each
   * relapse, because a node may be fast enough only while it has no role.
   */
  private static final long MIN_HOLD_MS = 15_000;

  private static final long MAX_HOLD_MS = 480_000;

  private static final long MAX_BRIEF_LAG_MS = 5_000;

  private final long[] samplesMs = new long[SAMPLE_COUNT];
  private final long[] queuedSamplesMs = new long[SAMPLE_COUNT];
  private int nextSampleIndex;
  private long readerDelayMs;
  private long holdMs;
  private long holdEndMs = Long.MIN_VALUE;
  private long behindSinceMs = Long.MAX_VALUE;
  private long staleEndMs = Long.MIN_VALUE;
  private long peakDelayMs;
  private volatile long delayMs;
  private volatile boolean slow;
  private volatile boolean stale;

  /** Returns how long work on this node, and messages to it, have recently waited. */
  public long getDelayMs() {
    return delayMs;
  }

  /**
   * Returns the delay by which peers judge themselves. It rises earlier than {@link #getDelayMs},
   * so that nodes which slow down together do not each find the others fast. Event loop only.
   */
  public long getPeakDelayMs() {
    return peakDelayMs;
  }

  /** Returns whether this node may become slow, so that it needs current delays of its peers. */
  public boolean isSuspected() {
    return !slow
        && queuedSamplesMs[Math.floorMod(nextSampleIndex - 1, SAMPLE_COUNT)] > MIN_SLOW_DELAY_MS;
  }

  public boolean isSlow() {
    return slow;
  }

  public boolean isDegraded() {
    return slow || stale;
  }

  /**
   * A node that has been behind for a while stays stale, since its roles may have been the cause.
   */
  public void setStale(long nowMs, boolean behind) {
    behindSinceMs = behind ? Math.min(behindSinceMs, nowMs) : Long.MAX_VALUE;
    if (behind && nowMs - behindSinceMs > MAX_BRIEF_LAG_MS) {
      staleEndMs = nowMs + MIN_HOLD_MS;
    }
    stale = behind || nowMs < staleEndMs;
  }

  /**
   * Adds one sample of this node's delay, and compares the node with its peers.
   *
   * @param queueWaitMs the further wait for a worker, which counts only if slowerThanPeer.
   *     Otherwise it comes from the work of this node's roles, which would delay any other node as
   *     much.
   * @param slowerThanPeer whether this machine takes much longer than a peer's for the same work
   * @param bestPeerDelayMs the least {@link #getPeakDelayMs} of the peers, if any has ever answered
   */
  public void recordSample(
      long nowMs,
      long sampleMs,
      long queueWaitMs,
      boolean slowerThanPeer,
      OptionalLong bestPeerDelayMs) {
    samplesMs[nextSampleIndex] = Math.max(sampleMs, readerDelayMs);
    queuedSamplesMs[nextSampleIndex] = samplesMs[nextSampleIndex] + queueWaitMs;
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    readerDelayMs = 0;
    long[] sortedMs = (slowerThanPeer ? queuedSamplesMs : samplesMs).clone();
    Arrays.sort(sortedMs);
    delayMs = sortedMs[SAMPLE_COUNT * 3 / 4 - 1];
    peakDelayMs = sortedMs[SAMPLE_COUNT - 1];
    if (bestPeerDelayMs.isPresent()
        && delayMs > MIN_SLOW_DELAY_MS + PEER_DELAY_FACTOR * bestPeerDelayMs.getAsLong()) {
      if (!slow) {
        boolean relapsed = nowMs < holdEndMs + 2 * holdMs;
        holdMs = relapsed ? Math.min(MAX_HOLD_MS, 2 * holdMs) : MIN_HOLD_MS;
        LOGGER.warn(
            "This node is slow, with delayMs={} against a peer's {}; it gives up its mirrors",
            delayMs,
            bestPeerDelayMs.getAsLong());
      }
      holdEndMs = nowMs + holdMs;
    } else if (slow && nowMs >= holdEndMs) {
      LOGGER.info("This node is no longer slow, with delayMs={}", delayMs);
    }
    slow = nowMs < holdEndMs;
  }

  /** Includes in the next sample that a mirror's typical reader took medianMs for a round trip. */
  void recordReaderDelay(long medianMs) {
    readerDelayMs = Math.max(readerDelayMs, medianMs);
  }
}
