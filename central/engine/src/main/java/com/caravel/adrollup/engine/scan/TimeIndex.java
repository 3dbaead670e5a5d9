package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.query.TimeBucket;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.store.Scan;
import java.util.Arrays;
import java.util.List;

/** Numbers the time keys that a set of scans can contain, in key order. Immutable. */
public final class TimeIndex {
  private final TimeBuckets buckets;
  private final long[] bucketStartsMs;
  private final int[] bucketCodes;
  private final long[] keys;
  private final long[] timesByCodeMs;

  public TimeIndex(BucketCache cache, List<Scan> scans) {
    buckets = cache.getBuckets();
    for (Scan scan : scans) {
      long timeMs = scan.getMinTimeMs();
      while (timeMs <= scan.getMaxTimeMs()) {
        timeMs = cache.findBucket(timeMs).endMs();
      }
    }
    List<TimeBucket> usedBuckets = cache.listCachedBuckets();
    bucketStartsMs = usedBuckets.stream().mapToLong(TimeBucket::startMs).toArray();
    keys = usedBuckets.stream().mapToLong(TimeBucket::key).sorted().distinct().toArray();
    bucketCodes =
        usedBuckets.stream().mapToInt(bucket -> Arrays.binarySearch(keys, bucket.key())).toArray();
    timesByCodeMs = new long[keys.length];
    for (int bucket = 0; bucket < bucketCodes.length; bucket++) {
      timesByCodeMs[bucketCodes[bucket]] = bucketStartsMs[bucket];
    }
  }

  int getCodeCount() {
    return keys.length;
  }

  long getKeyValue(TimeGrain grain, int code) {
    return buckets.getKeyValue(grain, keys[code]);
  }

  /**
   * Returns the code of all times in [minTimeMs, maxTimeMs], or -1 if they span several buckets.
   */
  int findCommonCode(long minTimeMs, long maxTimeMs) {
    int bucket = findBucketIndex(minTimeMs);
    return maxTimeMs < getNextStartMs(bucket) ? bucketCodes[bucket] : -1;
  }

  int[] listCodes(long minTimeMs, long maxTimeMs) {
    return Arrays.stream(bucketCodes, findBucketIndex(minTimeMs), findBucketIndex(maxTimeMs) + 1)
        .sorted()
        .distinct()
        .toArray();
  }

  /** Returns a time whose key has {@code code}. */
  long getSomeTimeMs(int code) {
    return timesByCodeMs[code];
  }

  /**
   * Returns the code of each time cell of {@code scan}. Cells outside its bounds get a valid one.
   */
  int[] encodeCells(Scan scan) {
    long minTimeMs = scan.getMinTimeMs();
    long maxTimeMs = scan.getMaxTimeMs();
    long[] startsMs = scan.getCellStartsMs();
    int[] codes = new int[startsMs.length];
    for (int cell = 0; cell < startsMs.length; cell++) {
      startsMs[cell] = Math.clamp(startsMs[cell], minTimeMs, maxTimeMs);
    }
    encodeTimes(startsMs, startsMs.length, codes);
    return codes;
  }

  void encodeTimes(long[] timesMs, int count, int[] codes) {
    long startMs = 0;
    long endMs = 0;
    int code = 0;
    for (int row = 0; row < count; row++) {
      long timeMs = timesMs[row];
      if (timeMs < startMs || timeMs >= endMs) {
        int bucket = findBucketIndex(timeMs);
        startMs = bucketStartsMs[bucket];
        endMs = getNextStartMs(bucket);
        code = bucketCodes[bucket];
      }
      codes[row] = code;
    }
  }

  /** Returns the start of the first bucket after {@code timeMs} whose code is in another window. */
  long findWindowEndMs(long timeMs, int windowCodeCount) {
    int bucket = findBucketIndex(timeMs);
    int window = bucketCodes[bucket] / windowCodeCount;
    while (bucket + 1 < bucketCodes.length && bucketCodes[bucket + 1] / windowCodeCount == window) {
      bucket++;
    }
    return getNextStartMs(bucket);
  }

  private int findBucketIndex(long timeMs) {
    int position = Arrays.binarySearch(bucketStartsMs, timeMs);
    return position >= 0 ? position : -position - 2;
  }

  private long getNextStartMs(int bucket) {
    return bucket + 1 < bucketStartsMs.length ? bucketStartsMs[bucket + 1] : Long.MAX_VALUE;
  }
}
