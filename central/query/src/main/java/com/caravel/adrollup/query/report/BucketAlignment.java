package com.caravel.adrollup.query.report;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.query.TimeRange;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** Maps the n-th time bucket of a query's range to the n-th bucket of its comparison range. */
final class BucketAlignment {
  private final TimeGrain grain;
  private final ZoneId zone;
  private final TimeBuckets buckets;
  private final long firstKey;
  private final long firstComparisonKey;

  BucketAlignment(ReportQuery query, TimeRange comparisonRange) {
    grain = query.getTimeGrains().getFirst();
    zone = query.timeZone();
    buckets = TimeBuckets.of(query.toBuilder().range(Long.MIN_VALUE, Long.MAX_VALUE).build());
    firstKey = buckets.findBucket(query.fromMs()).key();
    firstComparisonKey = buckets.findBucket(comparisonRange.fromMs()).key();
  }

  long findComparisonKey(long key) {
    if (grain == TimeGrain.HOUR) {
      return buckets.findBucket(firstComparisonKey + (key - firstKey)).key();
    }
    long bucketIndex = grain.getUnit().between(toDate(firstKey), toDate(key));
    return TimeRange.getStartMs(
        toDate(firstComparisonKey).plus(bucketIndex, grain.getUnit()), zone);
  }

  private LocalDate toDate(long timeMs) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), zone);
  }
}
