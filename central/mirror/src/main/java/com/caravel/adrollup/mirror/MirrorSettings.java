package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.MemoryBudget;
import java.time.Duration;
import java.util.List;

/** The cluster settings of mirrors, and the timeouts that follow from them. */
public final class MirrorSettings {
  public static final Setting<Duration> POLL_INTERVAL =
      Setting.ofDuration(
          "mirror_poll_interval",
          "250ms",
          "Interval at which a mirror reads a site's inventories; failover timeouts are multiples of it.");
  public static final Setting<Long> CACHE_SIZE =
      Setting.ofBytes(
          "mirror_cache_size",
          "0B",
          "Heap that a central node uses for mirrored batches; at most 3.3% of the heap, which 0 selects, up to 4GiB.");
  public static final Setting<Duration> MAX_ROUND_TRIP =
      Setting.ofDuration(
          "mirror_max_round_trip",
          "600ms",
          "Round trip to a site, queueing included, above which a mirror slows the backlog down.");

  public static final Setting<Integer> WORKER_MIN_SHARDS =
      Setting.ofInt(
          "mirror_stripe_min_shards",
          4,
          "Number of shards from which a busy mirror lets other nodes fetch and split batches.");
  public static final Setting<Long> RATE_PER_CORE =
      Setting.ofBytes(
          "mirror_rate_per_core",
          "4MiB",
          "Site log that a central node fetches and splits per second and core before other nodes help.");

  public static final List<Setting<?>> ALL =
      List.of(WORKER_MIN_SHARDS, RATE_PER_CORE, POLL_INTERVAL, CACHE_SIZE, MAX_ROUND_TRIP);

  private static final long MIN_POLL_INTERVAL_MS = 10;
  private static final int MAX_IDLE_POLL_FACTOR = 5;
  private static final int MIN_POLLS_PER_MAX_LAG = 8;
  private static final long MIN_TIMEOUT_UNIT_MS = 250;
  private static final long MAX_UPDATE_INTERVAL_MS = 1_000;
  private static final long MAX_SMALL_UPDATE_INTERVAL_MS = 375;
  private static final int MIN_SHARDS_FOR_SKIPPED_ROUNDS = 8;
  private static final long MIN_CACHE_BYTES = 64 << 10;
  private static final long MAX_DEFAULT_CACHE_BYTES = 4L << 30;

  private MirrorSettings() {}

  public static long getPollIntervalMs(Topology topology) {
    return Math.max(MIN_POLL_INTERVAL_MS, topology.settings().getMillis(POLL_INTERVAL));
  }

  /** Returns defaultMs, increased in proportion if the poll interval is above its default. */
  public static long scaleTimeoutMs(Topology topology, long defaultMs) {
    return defaultMs
        * Math.max(MIN_TIMEOUT_UNIT_MS, getPollIntervalMs(topology))
        / MIN_TIMEOUT_UNIT_MS;
  }

  /** Returns the longest time for which a live mirror leaves a read unanswered. */
  public static long getMaxResponseDelayMs(Topology topology, boolean groupIdle) {
    return getHeartbeatIntervalMs(topology)
        + (groupIdle ? getIdlePollIntervalMs(topology) : getPollIntervalMs(topology));
  }

  static boolean allowsWorkers(Topology topology) {
    return topology.getActiveShards().size() >= topology.settings().get(WORKER_MIN_SHARDS);
  }

  /** Returns the poll interval for a group without recent writes. */
  static long getIdlePollIntervalMs(Topology topology) {
    long intervalMs = getPollIntervalMs(topology);
    return intervalMs
        * Math.clamp(
            topology.settings().getMillis(CommonSettings.MAX_LAG)
                / MIN_POLLS_PER_MAX_LAG
                / intervalMs,
            1,
            MAX_IDLE_POLL_FACTOR);
  }

  static long getHeartbeatIntervalMs(Topology topology) {
    long pollIntervalMs = getPollIntervalMs(topology);
    return Math.max(
        getMinUpdateIntervalMs(topology),
        Math.max(pollIntervalMs * 3 / 2, getSmallUpdateIntervalMs(topology) + pollIntervalMs));
  }

  /**
   * Returns the minimum time before a response with few rows. It skips every second round in a
   * cluster whose messages would otherwise cost more than their rows.
   */
  static long getSmallUpdateIntervalMs(Topology topology) {
    return topology.shards().size() < MIN_SHARDS_FOR_SKIPPED_ROUNDS
        ? 0
        : Math.min(MAX_SMALL_UPDATE_INTERVAL_MS, getPollIntervalMs(topology) * 3 / 2);
  }

  /**
   * Returns the minimum time between responses to a reader that keeps up: about 1,000 a second per
   * mirror.
   */
  static long getMinUpdateIntervalMs(Topology topology) {
    return Math.min(
        MAX_UPDATE_INTERVAL_MS, (long) Topology.REPLICATION_FACTOR * topology.shards().size());
  }

  static long getCacheBytes(Settings settings) {
    long configuredBytes = settings.get(CACHE_SIZE);
    // The last third of the budget is for fetches that are outstanding or being split.
    long maxBytes = MemoryBudget.MIRRORS.getBytes() / 3 * 2;
    return Math.max(
        MIN_CACHE_BYTES,
        Math.min(configuredBytes > 0 ? configuredBytes : MAX_DEFAULT_CACHE_BYTES, maxBytes));
  }
}
