package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.DifferenceExport;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.RowSummary;
import com.caravel.adrollup.store.RowSummary.Buckets;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.version.StoreView;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The bodies of a view in each hour and bucket whose digest differs from another store's. */
final class ViewDifference implements DifferenceExport {
  private final Retention retention;
  private final Buckets buckets;
  private final HashRange range;
  private final NavigableMap<Long, RowDigest> differingHours;
  private final NavigableMap<Long, RowDigest> differingBuckets;
  private final BitSet bucketMask = new BitSet();

  /** Each opens one segment or memtable, for the cursor that takes it. */
  private final Queue<Supplier<List<RowRun>>> sources = new ConcurrentLinkedQueue<>();

  ViewDifference(StoreView view, RowSummary other, HashRange range) {
    this.range = range;
    retention = view.progress().retention();
    buckets = other.buckets();
    RowSummary own = RowSummarizer.summarizeRows(view, buckets);
    differingHours = selectDiffering(own.digestsByHour(), other.digestsByHour());
    differingBuckets = selectDiffering(own.digestsByBucket(), other.digestsByBucket());
    differingBuckets.keySet().forEach(index -> bucketMask.set(index.intValue()));
    view.version().findSegments(retention.rawFloorMs(), Long.MAX_VALUE).stream()
        .filter(segment -> mayHaveDifferingRows(segment.getMetadata()))
        .forEach(segment -> sources.add(() -> segment.createRuns(null)));
    view.listMemtables()
        .forEach(
            memtable ->
                sources.add(
                    () -> memtable.createRuns(null, retention.rawFloorMs(), Long.MAX_VALUE)));
  }

  @Override
  public long estimateRowCount() {
    return Stream.concat(differingHours.values().stream(), differingBuckets.values().stream())
        .mapToLong(RowDigest::rowCount)
        .sum();
  }

  @Override
  public RowExport openCursor() {
    return new Cursor();
  }

  /** Footers do not count superseded bodies, so equal rows can have different counts. */
  private static NavigableMap<Long, RowDigest> selectDiffering(
      Map<Long, RowDigest> own, Map<Long, RowDigest> other) {
    NavigableMap<Long, RowDigest> differing = new TreeMap<>(own);
    differing
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().digest()
                    == other.getOrDefault(entry.getKey(), RowDigest.EMPTY).digest());
    return differing;
  }

  private boolean mayHaveDifferingRows(SegmentMetadata metadata) {
    long firstBucket = buckets.getIndex(metadata.minSavedAtMs());
    Long differingBucket = differingBuckets.ceilingKey(firstBucket);
    Long differingHour = differingHours.ceilingKey(Grain.HOUR.getCellStart(metadata.minTimeMs()));
    return (differingBucket != null && differingBucket <= buckets.getIndex(metadata.maxSavedAtMs()))
        || (firstBucket == Buckets.NONE
            && differingHour != null
            && differingHour <= metadata.maxTimeMs());
  }

  private boolean isDiffering(long eventTimeMs, long savedAtMs) {
    long bucket = buckets.getIndex(savedAtMs);
    return bucket == Buckets.NONE
        ? differingHours.containsKey(Grain.HOUR.getCellStart(eventTimeMs))
        : bucketMask.get((int) bucket);
  }

  private final class Cursor extends RunExport {
    private final long[] eventTimesMs = new long[Table.BLOCK_ROW_COUNT];
    private final long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];

    Cursor() {
      super(retention);
    }

    @Override
    @Nullable List<RowRun> loadNextRuns() {
      Supplier<List<RowRun>> source = sources.poll();
      return source == null ? null : source.get();
    }

    @Override
    void exportBlock(RowRun run) {
      run.source().readTimes(run.startRow(), run.getRowCount(), eventTimesMs, savedTimesMs);
      long advertiser = run.getAdvertiser();
      RowBuffer rows = null;
      for (int row = 0; row < run.getRowCount(); row++) {
        if (isDiffering(eventTimesMs[row], savedTimesMs[row])) {
          rows = rows == null ? readBlock(run) : rows;
          if (RowCodec.isInHashRange(rows, row, advertiser, range)) {
            addRow(run, row);
          }
        }
      }
    }
  }
}
