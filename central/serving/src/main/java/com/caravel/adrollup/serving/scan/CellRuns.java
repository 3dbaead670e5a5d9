package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeBucket;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.serving.table.TimeGrid;
import com.caravel.adrollup.store.Grain;
import java.util.ArrayList;
import java.util.List;

/** The cells of one table that a report reads, as ascending runs that each have one time key. */
final class CellRuns {
  final int[] startCells;
  final int[] endCells;

  /** The {@link TimeBucket#key} of each run. */
  final long[] bucketKeys;

  /** Each run's code on the time axis, once {@link QueryAxes} has assigned them. */
  final int[] timeCodes;

  CellRuns(ReportQuery query, TimeBuckets buckets, TableRead read) {
    TableSpec spec = read.table().getSpec();
    List<TimeBucket> runs = new ArrayList<>();
    for (TimeRange range : read.ranges()) {
      runs.addAll(
          listBuckets(
              query,
              buckets,
              Math.max(range.fromMs(), spec.fromMs()),
              Math.min(range.toMs(), spec.toMs())));
    }
    if (!runs.stream().allMatch(CellRuns::isAligned)) {
      throw new IllegalArgumentException("A time bucket of the query divides a quarter hour");
    }
    startCells = new int[runs.size()];
    endCells = new int[runs.size()];
    bucketKeys = new long[runs.size()];
    timeCodes = new int[runs.size()];
    for (int run = 0; run < runs.size(); run++) {
      startCells[run] = (int) ((runs.get(run).startMs() - spec.fromMs()) / TableSpec.CELL_MS);
      endCells[run] = (int) ((runs.get(run).endMs() - spec.fromMs()) / TableSpec.CELL_MS);
      bucketKeys[run] = runs.get(run).key();
    }
  }

  /** Returns whether no time bucket of {@code query} divides a quarter hour inside its range. */
  static boolean hasAlignedBuckets(ReportQuery query) {
    if (query.groupBy().contains(TimeGrain.MINUTE)) {
      return false;
    }
    if (query.shift() != null) {
      return listBuckets(query, TimeBuckets.of(query), query.fromMs(), query.toMs()).stream()
          .allMatch(CellRuns::isAligned);
    }
    Zone zone = query.timeZone();
    return (query.getTimeGrains().isEmpty() && query.hours().isAll())
        || (hasAlignedOffset(zone, query.fromMs())
            && zone.listTransitions(query.fromMs(), query.toMs()).stream()
                .mapToLong(transition -> transition.getInstant().toEpochMilli())
                .allMatch(timeMs -> isAligned(timeMs) && hasAlignedOffset(zone, timeMs)));
  }

  /** Returns whether each run consists of whole entries of {@code grid}. */
  boolean fitGrid(TableSpec spec, TimeGrid grid) {
    for (int run = 0; grid.isDaily() && run < startCells.length; run++) {
      if (!grid.hasBoundary(spec, startCells[run]) || !grid.hasBoundary(spec, endCells[run])) {
        return false;
      }
    }
    return true;
  }

  int getRunCount() {
    return startCells.length;
  }

  int countCells() {
    int count = 0;
    for (int run = 0; run < startCells.length; run++) {
      count += endCells[run] - startCells[run];
    }
    return count;
  }

  /** Returns the query's buckets, clipped to the whole quarter hours of [fromMs, toMs). */
  private static List<TimeBucket> listBuckets(
      ReportQuery query, TimeBuckets buckets, long fromMs, long toMs) {
    TimeRange cells =
        new TimeRange(
            Grain.QUARTER_HOUR.getCellEnd(Math.max(fromMs, query.fromMs()) - 1),
            Grain.QUARTER_HOUR.getCellStart(Math.min(toMs, query.toMs())));
    List<TimeBucket> clipped = new ArrayList<>();
    for (TimeRange range : query.listSelectedRanges(cells)) {
      for (long timeMs = range.fromMs();
          timeMs < range.toMs();
          timeMs = clipped.getLast().endMs()) {
        TimeBucket bucket = buckets.findBucket(timeMs);
        clipped.add(new TimeBucket(timeMs, Math.min(bucket.endMs(), range.toMs()), bucket.key()));
      }
    }
    return clipped;
  }

  private static boolean hasAlignedOffset(Zone zone, long timeMs) {
    return isAligned(1000L * zone.toOffsetTime(timeMs).getOffset().getTotalSeconds());
  }

  private static boolean isAligned(TimeBucket bucket) {
    return isAligned(bucket.startMs()) && isAligned(bucket.endMs());
  }

  private static boolean isAligned(long timeMs) {
    return timeMs % TableSpec.CELL_MS == 0;
  }
}
