package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums {@link HourDigest}s of rows and of other digests. Not thread-safe. */
public final class DigestAccumulator {
  /** The row count and the digest of each hour. */
  private final NavigableMap<Long, long[]> sumsByHour = new TreeMap<>();

  public void addDigests(List<HourDigest> digests) {
    digests.forEach(digest -> addSums(digest.hourStartMs(), digest.rowCount(), digest.digest()));
  }

  /**
   * Adds rows, which ascend in time, with a weight of 1 or -1.
   *
   * @param hashes the rows' identity hashes, which are overwritten
   */
  public void addRows(RowBuffer rows, long[] hashes, Dictionary dictionary, int weight) {
    int rowCount = rows.getRowCount();
    BodyHasher.hashRows(rows, dictionary, hashes);
    for (int row = 0; row < rowCount; ) {
      long hourStartMs = Grain.HOUR.getCellStart(rows.getTimeMs(row));
      long hourEndMs = hourStartMs + Grain.HOUR.getWidthMs();
      long firstRow = row;
      long digest = 0;
      for (; row < rowCount && rows.getTimeMs(row) < hourEndMs; row++) {
        digest += hashes[row];
      }
      addSums(hourStartMs, weight * (row - firstRow), weight * digest);
    }
  }

  /** Adds all rows of runs, with the weights of their sections. */
  public void addRuns(List<RowRun> runs) {
    addWeightedRuns(runs, 1);
  }

  /** Reverses {@link #addRuns}. */
  public void subtractRuns(List<RowRun> runs) {
    addWeightedRuns(runs, -1);
  }

  private void addWeightedRuns(List<RowRun> runs, int weight) {
    RowBuffer block = new RowBuffer(RowRun.getMaxIdWordCount(runs), 0);
    long[] hashes = new long[Table.BLOCK_ROW_COUNT];
    for (RowRun run : runs) {
      for (int row = run.startRow(); row < run.endRow(); row += block.getRowCount()) {
        run.source().readRows(row, Math.min(Table.BLOCK_ROW_COUNT, run.endRow() - row), block);
        block.computeIdentityHashes(run.getAdvertiser(), hashes);
        addRows(
            block,
            hashes,
            run.source().getDictionary(),
            weight * Sections.getRowWeight(run.sectionId()));
      }
    }
  }

  /** Returns the digests that are not empty, in ascending order. */
  public List<HourDigest> getDigests() {
    return sumsByHour.entrySet().stream()
        .map(entry -> new HourDigest(entry.getKey(), entry.getValue()[0], entry.getValue()[1]))
        .filter(digest -> digest.rowCount() != 0 || digest.digest() != 0)
        .toList();
  }

  private void addSums(long hourStartMs, long rowCount, long digest) {
    long[] sums = sumsByHour.computeIfAbsent(hourStartMs, _ -> new long[2]);
    sums[0] += rowCount;
    sums[1] += digest;
  }
}
