package com.caravel.adrollup.server.sitelog;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.log.SiteLogStatus;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.transport.NodeEnvironment;

/** The metrics of a site node's log. */
final class SiteLogMetrics {
  private SiteLogMetrics() {}

  static void collectMetrics(MetricSink sink, SiteLogStatus status, NodeEnvironment environment) {
    Long deadlineMs = status.outageDeadlineMs();
    long remainingMs =
        deadlineMs == null
            ? environment.settings().getMillis(LogSettings.MAX_OUTAGE)
            : Math.max(0, deadlineMs - environment.clock().getWallTimeMs());
    sink.addGauge(
        "adrollup_log_pushback_seconds",
        "Time until max_outage stops writes, if the central site releases nothing.",
        remainingMs / 1e3);
    sink.addFlag(
        "adrollup_log_refusing_writes",
        "Whether the node refuses all writes.",
        status.refusalCode() != null);
    sink.addGauge(
        "adrollup_log_unreleased_batches",
        "Batches that the central site has not yet released.",
        status.unreleasedBatchCount());
    sink.addGauge(
        "adrollup_log_unreleased_bytes",
        "Estimated size of the unreleased batches.",
        status.unreleasedBytes());
    sink.addGauge(
        "adrollup_log_stored_bytes",
        "Size of the log, including released batches that it retains.",
        status.storedBytes());
    sink.addGauge(
        "adrollup_log_pending_bytes",
        "Size of the batches that wait for an acknowledgement.",
        status.pendingBytes());
    sink.addCounter(
        "adrollup_log_acknowledged_events_total",
        "Events that this node acknowledged, repeats included.",
        status.acknowledgedEventCount(),
        "site",
        environment.topology().getCurrentOrRetiredGroupOfNode(environment.nodeName()).site());
    sink.addCounter(
        "adrollup_log_corrupt_files_total",
        "Corrupt or missing log files that the node found.",
        status.corruptFileCount());
    for (SiteLogStatus.PeerStatus peer : status.peers()) {
      sink.addFlag(
          "adrollup_log_peer_reachable",
          "Whether the peer answered the last inventory request.",
          peer.reachable(),
          "peer",
          peer.name());
      sink.addGauge(
          "adrollup_log_missing_batches",
          "Unreleased batches that the peer has and this node lacks.",
          peer.missingBatchCount(),
          "peer",
          peer.name());
    }
  }
}
