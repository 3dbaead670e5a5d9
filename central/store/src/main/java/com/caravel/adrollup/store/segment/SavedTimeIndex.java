package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides one segment's rows at cutoffs in their times of saving. The footer decides most cutoffs.
 * For one inside the segment's range the rows are read, and the result is cached. Thread-safe.
 */
public final class SavedTimeIndex {
  /** A report may ask for the cutoff of each table of a day. */
  private static final int MAX_DIVISION_COUNT = 32;

  private static final int RECENT_CUTOFF_COUNT = 3;

  /**
   * Takes one row, which is at {@code row} in {@code block} and at {@code position} in a selection.
   */
  public interface RowVisitor {
    /** The {@code term} is the row's unsigned term of a checksum, as if it were a winner. */
    void visitRow(int position, RowBuffer block, int row, long term);
  }

  private final Segment segment;
  private final SegmentMetadata metadata;
  private final long totalChecksum;

  /** From the least recently used. Guarded by itself. */
  private final SequencedMap<Long, Division> divisionsByCutoff = new LinkedHashMap<>();

  /**
   * Those of the last checksums, newest first. Concurrent updates may lose one, which costs only
   * time.
   */
  private volatile List<Long> recentCutoffsMs = List.of();

  private @Nullable BitSet supersededVoids;

  SavedTimeIndex(Segment segment) {
    this.segment = segment;
    metadata = segment.getMetadata();
    totalChecksum =
        Stream.concat(metadata.digests().stream(), metadata.supersededAdjustments().stream())
            .mapToLong(HourDigest::digest)
            .sum();
  }

  /**
   * Reads those rows of {@code run} whose distances from {@code firstRow} are in {@code selection}.
   */
  public static void visitRows(RowRun run, BitSet selection, int firstRow, RowVisitor visitor) {
    RowBuffer block = new RowBuffer(run.source().getIdWordCount(), 0);
    long[] hashes = new long[Math.min(run.getRowCount(), Table.BLOCK_ROW_COUNT)];
    for (int start = selection.nextSetBit(run.startRow() - firstRow);
        start >= 0 && firstRow + start < run.endRow();
        start = selection.nextSetBit(start + block.getRowCount())) {
      int last =
          selection.previousSetBit(findBlockEnd(firstRow + start, run.endRow()) - firstRow - 1);
      run.source().readRows(firstRow + start, last + 1 - start, block);
      block.computeIdentityHashes(run.getAdvertiser(), hashes);
      BodyHasher.hashRows(block, run.source().getDictionary(), hashes);
      for (int row = 0; row < block.getRowCount(); row++) {
        if (selection.get(start + row)) {
          visitor.visitRow(
              start + row,
              block,
              row,
              BodyHasher.computeDigestTerm(hashes[row], block.getSavedAtMs(row), false));
        }
      }
    }
  }

  /**
   * Divides the {@code outputs} of a merge at the cutoffs in use on its {@code inputs}, so that no
   * report waits for that.
   */
  public static void prepareOutputs(List<Segment> inputs, List<Segment> outputs) {
    for (long cutoffMs :
        inputs.stream()
            .flatMap(input -> input.getSavedTimeIndex().recentCutoffsMs.stream())
            .distinct()
            .sorted()
            .toList()) {
      outputs.forEach(
          output -> {
            var _ = output.getSavedTimeIndex().computeChecksum(cutoffMs);
          });
    }
  }

  public boolean hasEarlierRows(long cutoffMs) {
    return metadata.minSavedAtMs() < cutoffMs;
  }

  public boolean hasLaterRows(long cutoffMs) {
    return metadata.maxSavedAtMs() >= cutoffMs;
  }

  /** Returns whether the rows and the checksum before {@code cutoffMs} are known without a read. */
  public boolean isDivided(long cutoffMs) {
    if (!hasEarlierRows(cutoffMs) || !hasLaterRows(cutoffMs)) {
      return true;
    }
    synchronized (divisionsByCutoff) {
      Division division = divisionsByCutoff.get(cutoffMs);
      return division != null && division.earlierChecksum != null;
    }
  }

  public int countLaterRows(long cutoffMs) {
    if (!hasLaterRows(cutoffMs)) {
      return 0;
    }
    return hasEarlierRows(cutoffMs)
        ? findDivision(cutoffMs).countLaterRows()
        : metadata.rows().rowCount();
  }

  public boolean hasSupersededRows() {
    return Sections.isSuperseded(metadata.maxSectionId());
  }

  /** Works like {@link #selectLaterRows} for the rows that were saved in {@code range}. */
  public BitSet selectRows(SavedRange range, int startRow, int endRow) {
    BitSet rows = selectLaterRows(range.fromMs(), startRow, endRow);
    rows.andNot(selectLaterRows(range.toMs(), startRow, endRow));
    return rows;
  }

  /**
   * Returns those of the rows [startRow, endRow) that were saved from {@code cutoffMs} on, numbered
   * from {@code startRow}.
   */
  public BitSet selectLaterRows(long cutoffMs, int startRow, int endRow) {
    if (hasEarlierRows(cutoffMs) && hasLaterRows(cutoffMs)) {
      return findDivision(cutoffMs).getLaterRows().get(startRow, endRow);
    }
    return createFullSet(hasLaterRows(cutoffMs) ? endRow - startRow : 0);
  }

  /**
   * Returns the voids among the superseded rows [startRow, endRow), numbered from {@code startRow}.
   */
  public synchronized BitSet selectSupersededVoids(int startRow, int endRow) {
    if (supersededVoids == null) {
      BitSet voids = new BitSet();
      for (RowRun run : RowRun.selectRuns(segment.createRuns(null), Sections::isSuperseded)) {
        visitRows(
            run,
            createFullSet(run.getRowCount()),
            run.startRow(),
            (position, block, row, _) -> voids.set(run.startRow() + position, block.isVoid(row)));
      }
      supersededVoids = voids;
    }
    return supersededVoids.get(startRow, endRow);
  }

  /** Returns the signed sum of the terms of the rows that were saved before {@code cutoffMs}. */
  public long computeChecksum(long cutoffMs) {
    if (!recentCutoffsMs.contains(cutoffMs)) {
      recentCutoffsMs =
          Stream.concat(Stream.of(cutoffMs), recentCutoffsMs.stream())
              .limit(RECENT_CUTOFF_COUNT)
              .toList();
    }
    if (!hasEarlierRows(cutoffMs)) {
      return 0;
    }
    return hasLaterRows(cutoffMs) || !hasTotalChecksum()
        ? findDivision(cutoffMs).getEarlierChecksum()
        : totalChecksum;
  }

  /** Footers lack the superseded adjustments before the version that added the advertisers. */
  private boolean hasTotalChecksum() {
    return metadata.advertisers() != null || !hasSupersededRows();
  }

  private static BitSet createFullSet(int size) {
    BitSet set = new BitSet(size);
    set.set(0, size);
    return set;
  }

  private Division findDivision(long cutoffMs) {
    synchronized (divisionsByCutoff) {
      Division division = divisionsByCutoff.computeIfAbsent(cutoffMs, Division::new);
      divisionsByCutoff.putLast(cutoffMs, division);
      if (divisionsByCutoff.size() > MAX_DIVISION_COUNT) {
        divisionsByCutoff.pollFirstEntry();
      }
      return division;
    }
  }

  private static int findBlockEnd(int row, int endRow) {
    return Math.min(endRow, (row | (Table.BLOCK_ROW_COUNT - 1)) + 1);
  }

  /** The first reader of a cutoff computes it, while the others wait. */
  private final class Division {
    private final long cutoffMs;
    private @Nullable BitSet laterRows;
    private int laterRowCount;
    private volatile @Nullable Long earlierChecksum;

    Division(long cutoffMs) {
      this.cutoffMs = cutoffMs;
    }

    /** The caller must not change the result. */
    synchronized BitSet getLaterRows() {
      if (laterRows == null) {
        laterRows = readLaterRows();
        laterRowCount = laterRows.cardinality();
      }
      return laterRows;
    }

    synchronized int countLaterRows() {
      var _ = getLaterRows();
      return laterRowCount;
    }

    /** Hashes the side with fewer rows, because the footer has the sum of both. */
    synchronized long getEarlierChecksum() {
      if (earlierChecksum == null) {
        int rowCount = metadata.rows().rowCount();
        BitSet rows = getLaterRows().get(0, rowCount);
        if (hasTotalChecksum() && rows.cardinality() < rowCount / 2) {
          earlierChecksum = totalChecksum - sumTerms(rows);
        } else {
          rows.flip(0, rowCount);
          earlierChecksum = sumTerms(rows);
        }
      }
      return earlierChecksum;
    }

    private BitSet readLaterRows() {
      int rowCount = metadata.rows().rowCount();
      SortedRows source = segment.createReader(new ReadBuffers());
      long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
      long[] eventTimesMs = new long[Table.BLOCK_ROW_COUNT];
      long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];
      for (int start = 0; start < rowCount; start += Table.BLOCK_ROW_COUNT) {
        int count = findBlockEnd(start, rowCount) - start;
        source.readTimes(start, count, eventTimesMs, savedTimesMs);
        for (int index = 0; index < count; index++) {
          words[(start + index) / Long.SIZE] |=
              (savedTimesMs[index] >= cutoffMs ? 1L : 0L) << index;
        }
      }
      return BitSet.valueOf(words);
    }

    private long sumTerms(BitSet selectedRows) {
      long[] sum = {0};
      for (RowRun run : segment.createRuns(null)) {
        int weight = Sections.getRowWeight(run.sectionId());
        visitRows(run, selectedRows, 0, (_, _, _, term) -> sum[0] += weight * term);
      }
      return sum[0];
    }
  }
}
