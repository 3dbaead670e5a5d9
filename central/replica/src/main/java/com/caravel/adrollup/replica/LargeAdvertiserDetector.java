package com.caravel.adrollup.replica;

import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the advertisers that would overload a home node. A shard is a uniform sample of all events,
 * so each node decides from its own replica. One thread at a time may use an instance.
 */
public final class LargeAdvertiserDetector {
  /** The limit of one advertiser's events, as a fraction of one shard's. */
  private static final double MAX_STORED_SHARE = 0.25;

  /** The same limit for recent events, which vary more. */
  private static final double MAX_RECENT_SHARE = 0.5;

  private static final long RECENT_MS = 60_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** The share of fewer rows is mostly chance. */
  private static final long MIN_SAMPLE_ROWS = 64;

  private long inspectedEventCount;

  /**
   * Returns the large advertisers among the last minute's events. It also inspects all events if
   * enough were added, since it last did so, to make an advertiser large. Blocks.
   *
   * @param eventCount the number of events in shard
   * @param oldestTimeMs the start of the first UTC day that a home replica keeps
   */
  public Set<Long> findLargeAdvertisers(
      StoreSnapshot shard, long eventCount, int shardCount, long oldestTimeMs, long wallTimeMs) {
    Map<Long, Long> recentCounts = new TreeMap<>();
    countRows(shard, wallTimeMs - RECENT_MS, Long.MAX_VALUE, recentCounts);
    Set<Long> advertisers = selectAbove(recentCounts, MAX_RECENT_SHARE / shardCount);
    double maxShare = MAX_STORED_SHARE / shardCount;
    if ((double) Math.abs(eventCount - inspectedEventCount) > inspectedEventCount * maxShare) {
      Map<Long, Long> storedCounts = new TreeMap<>();
      // A plan has a scan for each advertiser and segment, so it is limited to one day.
      for (long fromMs = oldestTimeMs; fromMs <= wallTimeMs; fromMs += DAY_MS) {
        countRows(shard, fromMs, fromMs + DAY_MS, storedCounts);
      }
      advertisers.addAll(selectAbove(storedCounts, maxShare));
      inspectedEventCount = eventCount;
    }
    return advertisers;
  }

  private static void countRows(
      StoreSnapshot shard, long fromMs, long toMs, Map<Long, Long> rowCounts) {
    if (fromMs >= shard.getRetention().rawFloorMs()) {
      for (Scan scan :
          shard.planScans(
              new ScanRequest(null, fromMs, toMs, Set.of(), ScanRequest.SINGLE_BUCKET, true))) {
        rowCounts.merge(scan.getAdvertiser(), (long) scan.getRowCount(), Long::sum);
      }
    }
  }

  private static Set<Long> selectAbove(Map<Long, Long> rowCounts, double maxShare) {
    long totalCount = rowCounts.values().stream().mapToLong(Long::longValue).sum();
    long maxCount = Math.max(MIN_SAMPLE_ROWS, (long) (maxShare * totalCount));
    rowCounts.values().removeIf(rowCount -> rowCount <= maxCount);
    return new TreeSet<>(rowCounts.keySet());
  }
}
