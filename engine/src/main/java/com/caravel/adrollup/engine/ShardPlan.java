package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.scan.BucketCache;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.scan.TimeIndex;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.List;

/** The rows that a query reads from one snapshot. Immutable; valid while the snapshot is open. */
public final class ShardPlan {
  private static final long FIXED_CPU_NANOS = 50_000;
  private static final long BASE_NANOS_PER_UNIT = 2;
  private static final long NANOS_PER_UNIT_AND_GROUP = 2;

  final ReportQuery query;
  final ScanSet scanSet;
  private final ScanStats stats;

  /** Selects the scans. It reads the store's indexes, so it may block. */
  ShardPlan(ReportQuery query, StoreSnapshot snapshot) {
    this.query = query;
    BucketCache buckets = new BucketCache(query);
    List<Scan> scans =
        snapshot.planScans(
            new ScanRequest(
                query.advertiser(),
                query.fromMs(),
                query.toMs(),
                query.getRequiredDimensions(),
                query.getTimeGrains().isEmpty()
                    ? ScanRequest.SINGLE_BUCKET
                    : timeMs -> buckets.findBucket(timeMs).endMs(),
                query.rawOnly()));
    scanSet = new ScanSet(scans, new TimeIndex(buckets, scans));
    long rollupRowCount = scans.stream().filter(Scan::isRollup).mapToLong(Scan::getRowCount).sum();
    stats = new ScanStats(scanSet.getRowCount() - rollupRowCount, rollupRowCount);
  }

  /** Returns the number of rows that one execution reads. */
  public ScanStats getStats() {
    return stats;
  }

  /** Returns the CPU time of one execution, over all threads, to within a small factor. */
  public long estimateCpuNanos() {
    long groupCount =
        query.getGroupDimensions().stream().map(Dimension::getGroup).distinct().count();
    return FIXED_CPU_NANOS
        + scanSet.getWorkUnits() * (BASE_NANOS_PER_UNIT + NANOS_PER_UNIT_AND_GROUP * groupCount);
  }
}
