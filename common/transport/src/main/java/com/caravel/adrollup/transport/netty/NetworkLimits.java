package com.caravel.adrollup.transport.netty;

/**
 * The bounds of each connection between nodes.
 *
 * @param tickMs the interval of liveness checks. Silence is counted in ticks, so a pause of this
 *     process does not count against its peers.
 * @param maxQueuedBytes the unsent bytes above which further messages fail
 * @param maxPendingRequests the unanswered requests above which further requests fail
 */
public record NetworkLimits(long tickMs, long maxQueuedBytes, int maxPendingRequests) {
  public static final NetworkLimits DEFAULTS =
      new NetworkLimits(1_000, Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4), 16_384);
}
