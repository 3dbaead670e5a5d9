package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums {@link HourDigest}s of rows and of other digests. Not thread-safe. */
public final class DigestAccumulator {
  /** The row count and the digest of each hour. */
  private final NavigableMap<Long, long[]> sumsByHour = new TreeMap<>();

  private long hourStartMs = Long.MAX_VALUE;
  private long hourEndMs = Long.MAX_VALUE;
  private long[] hourSums = new long[2];

  public void addDigests(List<HourDigest> digests) {
    digests.forEach(digest -> addSums(digest.hourStartMs(), digest.rowCount(), digest.digest()));
  }

  /** Adds all rows, whose codes belong to dictionary, with a weight of 1 or -1. */
  public void addRows(RowBuffer rows, long advertiser, Dictionary dictionary, int weight) {
    MemorySegment adHashes = dictionary.getGroup(DimensionGroup.AD).getTupleHashes();
    MemorySegment inventoryHashes = dictionary.getGroup(DimensionGroup.INVENTORY).getTupleHashes();
    MemorySegment geoHashes = dictionary.getGroup(DimensionGroup.GEO).getTupleHashes();
    MemorySegment clientHashes = dictionary.getGroup(DimensionGroup.CLIENT).getTupleHashes();
    for (int row = 0; row < rows.getRowCount(); row++) {

      long tupleHash =
          getTupleHash(adHashes, rows, row, 0)
              + getTupleHash(inventoryHashes, rows, row, 1)
              + getTupleHash(geoHashes, rows, row, 2)
              + getTupleHash(clientHashes, rows, row, 3);
      long hash = RowBuffer.mixHash(tupleHash, rows.getWord(row, RowBuffer.HEADER_WORD));
      hash = RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.COST_WORD));
      hash = RowBuffer.mixHash(hash, rows.getWord(row, RowBuffer.REVENUE_WORD));
      hash = RowBuffer.mixHash(hash, rows.computeIdentityHash(row, advertiser));
      addSums(rows.getTimeMs(row), weight, weight * hash);
    }
  }

  /** Adds all rows of runs, with the weights of their sections. */
  public void addRuns(List<RowRun> runs) {
    RowBuffer block = new RowBuffer(RowRun.getMaxIdWordCount(runs), 0);
    for (RowRun run : runs) {
      for (int row = run.startRow(); row < run.endRow(); row += block.getRowCount()) {
        run.source().readRows(row, Math.min(Table.BLOCK_ROW_COUNT, run.endRow() - row), block);
        addRows(
            block,
            run.getAdvertiser(),
            run.source().getDictionary(),
            Sections.getRowWeight(run.sectionId()));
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

  private static long getTupleHash(MemorySegment hashes, RowBuffer rows, int row, int groupIndex) {
    return Long.rotateLeft(
        hashes.getAtIndex(LittleEndian.LONG_LAYOUT, rows.getTupleCode(row, groupIndex)),
        13 * groupIndex);
  }

  private void addSums(long timeMs, long rowCount, long digest) {
    if (timeMs < hourStartMs || timeMs >= hourEndMs) {
      hourStartMs = Grain.HOUR.getCellStart(timeMs);
      hourEndMs = hourStartMs + Grain.HOUR.getWidthMs();
      hourSums = sumsByHour.computeIfAbsent(hourStartMs, _ -> new long[2]);
    }
    hourSums[0] += rowCount;
    hourSums[1] += digest;
  }
}
