package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;

/** A shard of {@code dayCount} days, in which the stored days of {@code snapshots} repeat. */
record RepeatedDays(List<StoreSnapshot> snapshots, int storedDayCount, int dayCount)
    implements ScanSource {
  @Override
  public boolean hasArchivedRows(long fromMs, long toMs) {
    return false;
  }

  @Override
  public List<Scan> planScans(ScanRequest request) {
    List<Scan> scans = new ArrayList<>();
    for (int day = 0; day < dayCount; day++) {
      long dayStartMs = ShardDayOptions.START_MS + day * ShardDayOptions.DAY_MS;
      long fromMs = Math.max(request.fromMs(), dayStartMs);
      long toMs = Math.min(request.toMs(), dayStartMs + ShardDayOptions.DAY_MS);
      long shiftMs = (day - day % storedDayCount) * ShardDayOptions.DAY_MS;
      if (fromMs < toMs) {
        ScanRequest storedRequest =
            new ScanRequest(
                request.advertiser(),
                fromMs - shiftMs,
                toMs - shiftMs,
                request.dimensions(),
                timeMs -> request.bucketEnd().applyAsLong(timeMs + shiftMs) - shiftMs,
                request.detail(),
                shiftCondition(request.condition(), shiftMs),
                request.nonZeroMeasures());
        for (StoreSnapshot snapshot : snapshots) {
          snapshot
              .planScans(storedRequest)
              .forEach(scan -> scans.add(new ShiftedScan(scan, shiftMs)));
        }
      }
    }
    return scans;
  }

  private static RowCondition shiftCondition(RowCondition condition, long shiftMs) {
    return switch (condition) {
      case RowCondition.Junction junction ->
          new RowCondition.Junction(
              junction.requiresAll(),
              junction.operands().stream()
                  .map(operand -> shiftCondition(operand, shiftMs))
                  .toList());
      case RowCondition.Times times ->
          new RowCondition.Times(timeMs -> times.predicate().test(timeMs + shiftMs));
      case RowCondition.Points points ->
          new RowCondition.Points(
              points.pointCount(),
              points.coordinates(),
              timeMs -> points.pointsByTimeMs().apply(timeMs + shiftMs),
              points.minTableRowCount());
      case RowCondition.Values _, RowCondition.Combinations _, RowCondition.Types _ -> condition;
    };
  }
}
