package com.caravel.adrollup.replica;

import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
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

  /** The share of fewer rows is mostly chance. */
  private static final long MIN_SAMPLE_ROWS = 64;

  private long inspectedEventCount;

  /**
   * Returns the large advertisers among the last minute's events. It also inspects all events if
   * enough were added, since it last did so, to make an advertiser large. Blocks.
   *
   * @param eventCount the number of events in shard
   */
  public Set<Long> findLargeAdvertisers(
      StoreSnapshot shard, long eventCount, int shardCount, long wallTimeMs) {
    Set<Long> advertisers = findAbove(shard, wallTimeMs - RECENT_MS, MAX_RECENT_SHARE / shardCount);
    double maxShare = MAX_STORED_SHARE / shardCount;
    if ((double) eventCount > inspectedEventCount * (1 + maxShare)) {
      advertisers.addAll(findAbove(shard, 0, maxShare));
      inspectedEventCount = eventCount;
    }
    return advertisers;
  }

  private static Set<Long> findAbove(StoreSnapshot shard, long fromMs, double maxShare) {
    ScanRequest request =
        new ScanRequest(
            null,
            Math.max(fromMs, shard.getRetention().rawFloorMs()),
            Long.MAX_VALUE,
            Set.of(),
            ScanRequest.SINGLE_BUCKET,
            true);
    Map<Long, Long> rowCounts = new TreeMap<>();
    for (Scan scan : shard.planScans(request)) {
      rowCounts.merge(scan.getAdvertiser(), (long) scan.getRowCount(), Long::sum);
    }
    long totalCount = rowCounts.values().stream().mapToLong(Long::longValue).sum();
    long maxCount = Math.max(MIN_SAMPLE_ROWS, (long) (maxShare * totalCount));
    rowCounts.values().removeIf(rowCount -> rowCount <= maxCount);
    return new TreeSet<>(rowCounts.keySet());
  }
}
