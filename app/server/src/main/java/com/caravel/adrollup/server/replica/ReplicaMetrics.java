package com.caravel.adrollup.server.replica;

import com.caravel.adrollup.mirror.Mirror;
import com.caravel.adrollup.mirror.MirrorStatus;
import com.caravel.adrollup.mirror.NodeHealth;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.metrics.MetricSink;
import com.caravel.adrollup.store.FoldResult;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Map;

/** The metrics of a central node's mirror, replica and store. */
final class ReplicaMetrics {
  private ReplicaMetrics() {}

  static void collectMetrics(
      MetricSink sink, ReplicaStatus replica, MirrorStatus mirror, NodeEnvironment environment) {
    sink.addGauge(
        "adrollup_stored_events",
        "Events in this node's replica, without void ones.",
        replica.getStoredEventCount());
    sink.addFlag(
        "adrollup_replica_answering",
        "Whether the replica answers queries.",
        replica.answering(),
        "shard",
        String.valueOf(replica.shardId()));
    sink.addCounter(
        "adrollup_replica_repairs_total",
        "Completed copies from a peer.",
        replica.completedRepairCount());
    sink.addGauge(
        "adrollup_max_lag_seconds",
        "The max_lag setting, above which a site is delayed.",
        environment.settings().getMillis(CommonSettings.MAX_LAG) / 1e3);
    for (ReplicaStatus.Peer peer : replica.peers()) {
      sink.addFlag(
          "adrollup_replica_peer_ready",
          "Whether another replica of the shard is reachable and ready.",
          peer.reachable() && peer.ready(),
          "peer",
          peer.nodeName());
    }
    replica
        .groups()
        .forEach(group -> collectGroupMetrics(sink, group, environment.clock().getWallTimeMs()));
    collectMirrorMetrics(sink, mirror);
    collectSealMetrics(sink, replica.sealing());
    if (replica.store() != null) {
      collectStoreMetrics(sink, replica.store());
    }
  }

  private static void collectSealMetrics(MetricSink sink, ReplicaStatus.Sealing sealing) {
    sink.addGauge(
        "adrollup_sealed_days",
        "Sealed days whose raw rows are on the node's disk.",
        sealing.sealedDayCount());
    sink.addGauge(
        "adrollup_seal_due_days", "Closed days that wait to be sealed.", sealing.dueDayCount());
    sink.addCounter(
        "adrollup_seal_builds_total",
        "Sealed days that the replica has built.",
        sealing.buildCount());
    sink.addCounter(
        "adrollup_seal_adoptions_total",
        "Sealed days that the replica has copied from a peer.",
        sealing.adoptionCount());
    sink.addCounter(
        "adrollup_seal_invalid_total",
        "Builds of sealed days that failed their verification.",
        sealing.invalidCount());
  }

  private static void collectGroupMetrics(MetricSink sink, ReplicaStatus.Group group, long nowMs) {
    String[] labels = {"site", group.site(), "group", group.group()};
    double lagSeconds =
        group.watermarkMs() == null
            ? Double.POSITIVE_INFINITY
            : Math.max(0, nowMs - group.watermarkMs()) / 1e3;
    sink.addGauge(
        "adrollup_watermark_lag_seconds",
        "Age of the replica's watermark for a site group; +Inf if it has none.",
        lagSeconds,
        labels);
    sink.addGauge(
        "adrollup_backlog_batches",
        "Batches that the mirror knows of and the replica has not folded.",
        group.backlogBatchCount(),
        labels);
    if (group.catchUpEtaMs() != null) {
      sink.addGauge(
          "adrollup_catch_up_remaining_seconds",
          "Time until the backlog is folded; absent unless it is shrinking.",
          group.catchUpEtaMs() / 1e3,
          labels);
    }
  }

  private static void collectMirrorMetrics(MetricSink sink, MirrorStatus mirror) {
    mirror
        .trafficByGroup()
        .forEach(
            (group, traffic) ->
                Map.of("fresh", traffic.freshBytes(), "backlog", traffic.backlogBytes())
                    .forEach(
                        (lane, byteCount) ->
                            sink.addCounter(
                                "adrollup_mirror_fetched_bytes_total",
                                "Log bytes that this mirror fetched from a site group.",
                                byteCount,
                                "group",
                                group,
                                "lane",
                                lane)));
  }

  static void collectWorkerMetrics(MetricSink sink, Mirror mirror) {
    sink.addGauge(
        "adrollup_mirror_workers",
        "Other nodes that have recently fetched and split batches for this node's mirrors.",
        mirror.getStatus().groups().stream().mapToInt(MirrorStatus.Group::workerCount).sum());
    sink.addCounter(
        "adrollup_mirror_worker_bytes_total",
        "Log bytes that this node fetched and split for the mirrors of other nodes.",
        mirror.getWorkerFetchedBytes());
  }

  static void collectLagMetrics(MetricSink sink, Replica replica) {
    NodeHealth health = replica.getHealth();
    sink.addGauge(
        "adrollup_node_delay_seconds",
        "Upper quartile of the time for which work and messages recently waited on this central node.",
        health.getDelayMs() / 1e3);
    sink.addFlag(
        "adrollup_node_degraded",
        "Whether this central node gives up its mirrors, because it is slower or staler than a peer.",
        health.isDegraded());
    sink.addCounter(
        "adrollup_replica_handoff_batches_total",
        "Batches that this replica read from its peers instead of mirrors.",
        replica.getHandoffBatchCount());
    for (ReplicaStatus.Group group : replica.getStatus().groups()) {
      sink.addFlag(
          "adrollup_mirror_range_unavailable",
          "Whether this replica lacks batches that no answering site node or peer stores.",
          group.unavailableBatchCount() > 0,
          "group",
          group.group());
    }
  }

  private static void collectStoreMetrics(MetricSink sink, StoreStatus store) {
    FoldResult folded = store.foldTotals();
    Map.of(
            "added",
            folded.addedCount(),
            "duplicate",
            folded.duplicateCount(),
            "replaced",
            folded.replacedCount())
        .forEach(
            (outcome, count) ->
                sink.addCounter(
                    "adrollup_folded_events_total",
                    "Events that the replica has folded.",
                    count,
                    "outcome",
                    outcome));
    Map.of(
            "raw",
            store.rawBytes(),
            "filter",
            store.filterBytes(),
            "rollup",
            store.rollupBytes(),
            "dictionary",
            store.dictionaryBytes())
        .forEach(
            (kind, byteCount) ->
                sink.addGauge(
                    "adrollup_store_bytes", "Size of the store's files.", byteCount, "kind", kind));
    sink.addCounter(
        "adrollup_conflicts_total",
        "Copies that differed from a stored event of the same revision.",
        folded.conflictCount());
    sink.addGauge(
        "adrollup_store_unflushed_rows", "Rows that are only in memory.", store.memtableRowCount());
    sink.addGauge("adrollup_store_segments", "Segment files.", store.segmentCount());
    sink.addGauge(
        "adrollup_store_running_jobs",
        "Compactions and rollup builds in progress.",
        store.runningJobCount());
    sink.addGauge(
        "adrollup_store_compaction_backlog",
        "Partitions whose merge waits for a worker. Replays wait from 256, and all folds from 512.",
        store.compactionBacklog());
    sink.addGauge(
        "adrollup_store_pending_days",
        "UTC days whose merges and rollups are not complete.",
        store.pendingDayCount());
    sink.addCounter("adrollup_store_flushes_total", "Completed flushes.", store.flushCount());
    sink.addCounter(
        "adrollup_store_compactions_total", "Completed compactions.", store.compactionCount());
    sink.addFlag(
        "adrollup_store_write_failing",
        "Whether the store cannot write to its disk.",
        store.writeError() != null);
    sink.addFlag(
        "adrollup_store_corrupt",
        "Whether the store waits for the repair of a corrupt or missing file.",
        store.corruption() != null);
  }
}
