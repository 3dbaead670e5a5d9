package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.settings.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of reconciliation and scrubbing. */
public final class ReconcileSettings {
  public static final Setting<Duration> RECONCILE_INTERVAL =
      Setting.ofDuration("reconcile_interval", "1h", "Time between automatic reconciliation runs.");
  public static final Setting<Duration> AUDIT_INTERVAL =
      Setting.ofDuration(
          "reconcile_audit_interval",
          "5s",
          "Time between the audits of the new log batches, outside reconciliation runs.");
  public static final Setting<Duration> SCRUB_INTERVAL =
      Setting.ofDuration(
          "store_scrub_interval",
          "24h",
          "Time between verifications of every checksum of a replica.");

  /** More nodes shorten the audit, and take a larger share of the site links meanwhile. */
  public static final Setting<Integer> AUDIT_NODES =
      Setting.ofInt(
          "reconcile_audit_nodes",
          0,
          "Number of central nodes that share the log audit; 0 means one for every four shards, or for each while a statement waits.");

  public static final Setting<Duration> OPEN_VOID_INTERVAL =
      Setting.ofDuration(
          "open_void_interval", "15s", "Time between searches for the late events of open voids.");

  public static final List<Setting<?>> ALL =
      List.of(RECONCILE_INTERVAL, AUDIT_INTERVAL, AUDIT_NODES, SCRUB_INTERVAL, OPEN_VOID_INTERVAL);

  private ReconcileSettings() {}
}
