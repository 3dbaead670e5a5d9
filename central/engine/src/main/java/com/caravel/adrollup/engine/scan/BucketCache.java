package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBucket;
import com.caravel.adrollup.model.query.TimeBuckets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Remembers the time buckets that planning has looked up. Not thread-safe. */
public final class BucketCache {
  private final TimeBuckets buckets;
  private final TreeMap<Long, TimeBucket> bucketsByStartMs = new TreeMap<>();
  private TimeBucket lastBucket = new TimeBucket(0, 0, 0);

  public BucketCache(ReportQuery query) {
    buckets = TimeBuckets.of(query);
  }

  public TimeBucket findBucket(long timeMs) {
    if (timeMs >= lastBucket.startMs() && timeMs < lastBucket.endMs()) {
      return lastBucket;
    }
    Map.Entry<Long, TimeBucket> entry = bucketsByStartMs.floorEntry(timeMs);
    if (entry != null && timeMs < entry.getValue().endMs()) {
      lastBucket = entry.getValue();
    } else {
      lastBucket = buckets.findBucket(timeMs);
      bucketsByStartMs.put(lastBucket.startMs(), lastBucket);
    }
    return lastBucket;
  }

  TimeBuckets getBuckets() {
    return buckets;
  }

  List<TimeBucket> listCachedBuckets() {
    return List.copyOf(bucketsByStartMs.values());
  }
}
