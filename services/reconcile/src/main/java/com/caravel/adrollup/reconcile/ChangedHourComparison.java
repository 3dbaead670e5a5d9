package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.transport.Message;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Compares hours that keep changing between replicas. Bodies are only added, so if two replicas
 * have had one digest of an hour, no earlier snapshot of either had a body that the other lacks.
 * Methods block.
 */
record ChangedHourComparison(ReplicaClient client) {
  private static final long TIMEOUT_MS = 10_000;
  private static final long SAMPLE_INTERVAL_MS = 10;

  /** Returns whether peer shares a digest of each of hourStartsMs with node within the timeout. */
  boolean compareHours(String node, String peer, Set<Long> hourStartsMs)
      throws InterruptedException {
    TimeRange range =
        new TimeRange(
            Collections.min(hourStartsMs),
            Hours.getHourRange(Collections.max(hourStartsMs)).toMs());
    long deadlineMs = client.environment().clock().getMonotonicMs() + TIMEOUT_MS;
    DigestSamples samples = new DigestSamples(node);
    while (client.environment().clock().getMonotonicMs() < deadlineMs) {
      for (String replica : List.of(node, peer)) {
        samples.addSample(
            replica,
            client
                .callReplica(
                    replica,
                    ReconcileProtocol.DIGESTS,
                    Message.of(new ReconcileProtocol.DigestRequest(range, Coverage.EMPTY)))
                .hours());
      }
      if (samples.findSharedHours().getOrDefault(peer, Set.of()).containsAll(hourStartsMs)) {
        return true;
      }
      client.environment().threads().sleep(SAMPLE_INTERVAL_MS);
    }
    return false;
  }
}
