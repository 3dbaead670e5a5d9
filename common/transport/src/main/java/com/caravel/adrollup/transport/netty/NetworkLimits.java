package com.caravel.adrollup.transport.netty;

/**
 * The bounds of each connection between nodes.
 *
 * @param tickMs the interval of liveness checks. Silence is counted in ticks, so a pause of this
 *     process does not count against its peers.
 * @param maxQueuedBytes the unsent bytes above which further messages fail
 * @param maxPendingRequests the unanswered requests above which further requests fail
 * @param queueBudget shared by all connections with these limits
 */
public record NetworkLimits(
    long tickMs, long maxQueuedBytes, int maxPendingRequests, QueueBudget queueBudget) {
  public static final NetworkLimits DEFAULTS =
      new NetworkLimits(1_000, Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 4), 16_384);

  /** Lets all connections together queue a tenth of the heap, and at least two full queues. */
  public NetworkLimits(long tickMs, long maxQueuedBytes, int maxPendingRequests) {
    this(
        tickMs,
        maxQueuedBytes,
        maxPendingRequests,
        new QueueBudget(Math.max(2 * maxQueuedBytes, Runtime.getRuntime().maxMemory() / 10)));
  }
}
