package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.MemoryBudget;
import java.time.Duration;
import java.util.List;

/** The cluster settings of replicas. */
public final class ReplicaSettings {
  public static final Setting<Duration> PEER_REPAIR_LAG =
      Setting.ofDuration(
          "replica_peer_repair_lag",
          "30m",
          "Lag above which a started replica copies from a peer instead of reading the site logs again.");

  public static final Setting<Long> HANDOFF_SIZE =
      Setting.ofBytes(
          "replica_handoff_size",
          "64GiB",
          "Limit on the batches that a replica keeps for a lagging peer; they also take at most a third of the free disk space.");

  public static final Setting<Long> FOLD_MEMORY =
      Setting.ofBytes(
          "replica_fold_memory",
          "0B",
          "Heap for the batches that a replica has yet to fold; at most 4% of the heap, which 0 selects. Applies at a node's start.");

  public static final Setting<Long> BACKLOG_RATE_PER_CORE =
      Setting.ofLong(
          "replica_backlog_rate_per_core",
          48_000,
          "Backlog events that a replica folds per second and core while it answers 15 or more queries a second; 0 is no limit.");
  public static final List<Setting<?>> ALL =
      List.of(BACKLOG_RATE_PER_CORE, PEER_REPAIR_LAG, HANDOFF_SIZE, FOLD_MEMORY);

  private ReplicaSettings() {}

  static long getFoldMemoryBytes(Settings settings) {
    long configuredBytes = settings.get(FOLD_MEMORY);
    return Math.min(
        configuredBytes > 0 ? configuredBytes : Long.MAX_VALUE, MemoryBudget.FOLDS.getBytes());
  }
}
