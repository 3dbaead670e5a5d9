package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.transport.Message;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Compares hours that keep changing between replicas. Bodies are only added, so if two replicas
 * have had one digest of an hour, no earlier snapshot of either had a body that the other lacks.
 * Methods block.
 */
record ChangedHourComparison(ReplicaClient client) {
  private static final long TIMEOUT_MS = 10_000;
  private static final long SAMPLE_INTERVAL_MS = 10;

  /**
   * Returns whether the replicas share, within the timeout, a digest of each of changedHourStartsMs
   * and of each hour that peer has in range. An hour in which node lacks rows need not have
   * changed.
   */
  boolean compareHours(String node, String peer, TimeRange range, Set<Long> changedHourStartsMs)
      throws InterruptedException {
    long deadlineMs = client.environment().clock().getMonotonicMs() + TIMEOUT_MS;
    DigestSamples samples = new DigestSamples(node);
    NavigableSet<Long> remaining = new TreeSet<>(changedHourStartsMs);
    TimeRange sampled = range;
    for (boolean isFirst = true;
        client.environment().clock().getMonotonicMs() < deadlineMs;
        isFirst = false) {
      ReconcileProtocol.Digests own = fetchDigests(node, sampled);
      ReconcileProtocol.Digests other = fetchDigests(peer, sampled);
      samples.addSample(node, own.hours());
      samples.addSample(peer, other.hours());
      if (isFirst) {
        // Replicas apply a raw floor at different times.
        other.hours().stream()
            .map(HourDigest::hourStartMs)
            .filter(startMs -> startMs >= own.rawFloorMs())
            .forEach(remaining::add);
      }
      remaining.removeAll(samples.findSharedHours().getOrDefault(peer, Set.of()));
      if (remaining.isEmpty()) {
        return true;
      }
      sampled = new TimeRange(remaining.getFirst(), Hours.getHourRange(remaining.getLast()).toMs());
      client.environment().threads().sleep(SAMPLE_INTERVAL_MS);
    }
    return false;
  }

  private ReconcileProtocol.Digests fetchDigests(String replica, TimeRange range)
      throws InterruptedException {
    return client.callReplica(
        replica,
        ReconcileProtocol.DIGESTS,
        Message.of(new ReconcileProtocol.DigestRequest(range, Coverage.EMPTY)));
  }
}
