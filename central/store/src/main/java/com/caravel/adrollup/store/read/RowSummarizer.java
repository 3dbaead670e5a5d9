package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.RowSummary;
import com.caravel.adrollup.store.RowSummary.Buckets;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Computes a {@link RowSummary}. It takes each segment's digests from its footer, and reads only
 * the segments whose times of saving span several buckets. Superseded bodies hash as winners do, so
 * a correction changes only its own bucket. Not thread-safe.
 */
final class RowSummarizer {
  /** The bucket of rows that count nowhere. */
  private static final long UNCOUNTED = Buckets.NONE - 1;

  private final Buckets buckets;
  private final Retention retention;
  private final Map<Long, RowDigest> digestsByHour = new TreeMap<>();
  private final long[] bucketRowCounts;
  private final long[] bucketDigests;
  private final long[] eventTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] hashes = new long[Table.BLOCK_ROW_COUNT];

  private RowSummarizer(Buckets buckets, Retention retention) {
    this.buckets = buckets;
    this.retention = retention;
    bucketRowCounts = new long[Buckets.MAX_INDEX + 1];
    bucketDigests = new long[bucketRowCounts.length];
  }

  static RowSummary summarizeRows(StoreView view, Buckets buckets) {
    Retention retention = view.progress().retention();
    RowSummarizer summarizer = new RowSummarizer(buckets, retention);
    for (List<Partition> day :
        view.version().getDays(retention.rawFloorMs(), Long.MAX_VALUE).values()) {
      for (Partition partition : day) {
        boolean mayHavePurgedRows = partition.purgedCount() < retention.purgedAdvertisers().size();
        partition.segments().forEach(segment -> summarizer.addSegment(segment, mayHavePurgedRows));
      }
    }
    for (MemtableView memtable : view.listMemtables()) {
      memtable
          .createRuns(null, retention.rawFloorMs(), Long.MAX_VALUE)
          .forEach(run -> summarizer.moveRows(run, UNCOUNTED));
    }
    Map<Long, RowDigest> digestsByBucket = new TreeMap<>();
    for (int index = 0; index <= Buckets.MAX_INDEX; index++) {
      if (summarizer.bucketDigests[index] != 0) {
        digestsByBucket.put(
            (long) index,
            new RowDigest(summarizer.bucketRowCounts[index], summarizer.bucketDigests[index]));
      }
    }
    return new RowSummary(buckets, summarizer.digestsByHour, digestsByBucket);
  }

  private void addSegment(Segment segment, boolean mayHavePurgedRows) {
    SegmentMetadata metadata = segment.getMetadata();
    long firstBucket = buckets.getIndex(metadata.minSavedAtMs());
    for (List<HourDigest> digests : List.of(metadata.digests(), metadata.supersededAdjustments())) {
      digests.forEach(
          digest -> addSums(firstBucket, digest.hourStartMs(), digest.rowCount(), digest.digest()));
    }
    boolean spansBuckets = firstBucket < buckets.getIndex(metadata.maxSavedAtMs());
    if (spansBuckets || mayHavePurgedRows) {
      segment.createRuns(null).stream()
          .filter(run -> spansBuckets || retention.isPurged(run.getAdvertiser()))
          .forEach(run -> moveRows(run, firstBucket));
    }
  }

  /** Moves each row of run from countedBucket to its own. */
  private void moveRows(RowRun run, long countedBucket) {
    boolean isPurged = retention.isPurged(run.getAdvertiser());
    RowBuffer rows = new RowBuffer(run.source().getIdWordCount(), 0);
    for (RowRun rest = run; rest.getRowCount() > 0; ) {
      int count = rest.takeBlock(Table.BLOCK_ROW_COUNT).getRowCount();
      run.source().readTimes(rest.startRow(), count, eventTimesMs, savedTimesMs);
      rows.setRowCount(0);
      for (int row = 0; row < count; row++) {
        long bucket = isPurged ? UNCOUNTED : buckets.getIndex(savedTimesMs[row]);
        if (bucket != countedBucket) {
          if (rows.getRowCount() == 0) {
            run.source().readRows(rest.startRow(), count, rows);
            rows.computeIdentityHashes(run.getAdvertiser(), hashes);
            BodyHasher.hashRows(rows, run.source().getDictionary(), hashes);
          }
          long weight = Sections.getRowWeight(run.sectionId());
          long digest =
              weight
                  * BodyHasher.computeDigestTerm(
                      hashes[row], savedTimesMs[row], /* isSuperseded= */ false);
          addSums(countedBucket, eventTimesMs[row], -weight, -digest);
          addSums(bucket, eventTimesMs[row], weight, digest);
        }
      }
      rest = rest.skipRows(count);
    }
  }

  private void addSums(long bucket, long eventTimeMs, long rowCount, long digest) {
    if (bucket == Buckets.NONE) {
      digestsByHour.merge(
          Grain.HOUR.getCellStart(eventTimeMs), new RowDigest(rowCount, digest), RowDigest::plus);
    } else if (bucket != UNCOUNTED) {
      bucketRowCounts[(int) bucket] += rowCount;
      bucketDigests[(int) bucket] += digest;
    }
  }
}
