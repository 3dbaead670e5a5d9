package com.caravel.adrollup.store.row;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Sums {@link HourDigest}s of rows and of other digests. Not thread-safe. */
public final class DigestAccumulator {
  private static final int CACHED_RANGE_COUNT = 64;
  private static final long HOUR_MS = Grain.HOUR.getWidthMs();

  /** The sums of the rows in [startMs, endMs), which is an hour or a part of one. */
  private static final class RangeSums {
    final long startMs;
    final long endMs;
    long rowCount;
    long digest;

    RangeSums(long startMs, long endMs) {
      this.startMs = startMs;
      this.endMs = endMs;
    }
  }

  /** Receives the arguments of {@link #addRow}. */
  public interface RowListener {
    void acceptRow(long timeMs, long bodyHash, long savedAtMs, int sectionId);
  }

  private final NavigableSet<Long> boundariesMs;
  private @Nullable RowListener listener;
  private final NavigableMap<Long, RangeSums> sumsByEnd = new TreeMap<>();

  /** A cache of sumsByEnd, mapped by hour. */
  private final @Nullable RangeSums[] cachedSums = new RangeSums[CACHED_RANGE_COUNT];

  public DigestAccumulator() {
    this(new TreeSet<>());
  }

  /** Creates an accumulator that keeps the rows on either side of each of boundariesMs apart. */
  public DigestAccumulator(NavigableSet<Long> boundariesMs) {
    this.boundariesMs = boundariesMs;
  }

  public void setListener(RowListener newListener) {
    listener = newListener;
  }

  /** Adds one row of a section, or subtracts it if it is a retraction. */
  public void addRow(long timeMs, long bodyHash, long savedAtMs, int sectionId) {
    if (listener != null) {
      listener.acceptRow(timeMs, bodyHash, savedAtMs, sectionId);
    }
    int weight = Sections.getRowWeight(sectionId);
    boolean isSuperseded = Sections.isSuperseded(sectionId);
    addSums(
        timeMs,
        isSuperseded ? 0 : weight,
        weight * BodyHasher.computeDigestTerm(bodyHash, savedAtMs, isSuperseded));
  }

  public void addDigests(List<HourDigest> digests) {
    digests.forEach(digest -> addSums(digest.hourStartMs(), digest.rowCount(), digest.digest()));
  }

  /**
   * Adds rows of a section, which ascend in time.
   *
   * @param hashes the rows' identity hashes, which are overwritten
   */
  public void addRows(RowBuffer rows, long[] hashes, Dictionary dictionary, int sectionId) {
    int rowCount = rows.getRowCount();
    BodyHasher.hashRows(rows, dictionary, hashes);
    for (int row = 0; row < rowCount; row++) {
      addRow(rows.getTimeMs(row), hashes[row], rows.getSavedAtMs(row), sectionId);
    }
  }

  /** Adds the digests that rows of a superseded section would have as winners, less their own. */
  public void addSupersededAdjustments(
      RowBuffer rows, long[] hashes, Dictionary dictionary, int sectionId) {
    BodyHasher.hashRows(rows, dictionary, hashes);
    for (int row = 0; row < rows.getRowCount(); row++) {
      long savedAtMs = rows.getSavedAtMs(row);
      long difference =
          BodyHasher.computeDigestTerm(hashes[row], savedAtMs, false)
              - BodyHasher.computeDigestTerm(hashes[row], savedAtMs, true);
      addSums(rows.getTimeMs(row), 0, Sections.getRowWeight(sectionId) * difference);
    }
  }

  /** Adds all rows of runs, with the weights of their sections. */
  public void addRuns(List<RowRun> runs) {
    RowBuffer block = new RowBuffer(RowRun.getMaxIdWordCount(runs), 0);
    long[] hashes = new long[Table.BLOCK_ROW_COUNT];
    for (RowRun run : runs) {
      for (int row = run.startRow(); row < run.endRow(); row += block.getRowCount()) {
        run.source().readRows(row, Math.min(Table.BLOCK_ROW_COUNT, run.endRow() - row), block);
        block.computeIdentityHashes(run.getAdvertiser(), hashes);
        addRows(block, hashes, run.source().getDictionary(), run.sectionId());
      }
    }
  }

  /** Reverses {@link #addRuns}. */
  public void subtractRuns(List<RowRun> runs) {
    DigestAccumulator subtracted = new DigestAccumulator();
    subtracted.addRuns(runs);
    subtracted
        .getDigests()
        .forEach(digest -> addSums(digest.hourStartMs(), -digest.rowCount(), -digest.digest()));
  }

  /** Returns the digests that are not empty, in ascending order. */
  public List<HourDigest> getDigests() {
    return getDigests(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public RowDigest sumHours() {
    List<HourDigest> hours = getDigests();
    return new RowDigest(
        hours.stream().mapToLong(HourDigest::rowCount).sum(),
        hours.stream().mapToLong(HourDigest::digest).sum());
  }

  /** Returns those of the ranges that end in (fromMs, toMs]. */
  public List<HourDigest> getDigests(long fromMs, long toMs) {
    return sumsByEnd.subMap(fromMs, false, toMs, true).values().stream()
        .filter(sums -> sums.rowCount != 0 || sums.digest != 0)
        .map(
            sums ->
                new HourDigest(Grain.HOUR.getCellStart(sums.startMs), sums.rowCount, sums.digest))
        .toList();
  }

  private void addSums(long timeMs, long rowCount, long digest) {
    int slot = (int) (timeMs / HOUR_MS) & (CACHED_RANGE_COUNT - 1);
    RangeSums sums = cachedSums[slot];
    if (sums == null || timeMs < sums.startMs || timeMs >= sums.endMs) {
      sums = findSums(timeMs);
      cachedSums[slot] = sums;
    }
    sums.rowCount += rowCount;
    sums.digest += digest;
  }

  private RangeSums findSums(long timeMs) {
    long startMs =
        Math.max(
            Grain.HOUR.getCellStart(timeMs),
            Objects.requireNonNullElse(boundariesMs.floor(timeMs), Long.MIN_VALUE));
    long endMs =
        Math.min(
            Grain.HOUR.getCellEnd(timeMs),
            Objects.requireNonNullElse(boundariesMs.higher(timeMs), Long.MAX_VALUE));
    return sumsByEnd.computeIfAbsent(endMs, _ -> new RangeSums(startMs, endMs));
  }
}
