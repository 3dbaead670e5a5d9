package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.CellGrid;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Covers the part of a query's time range in one UTC day with the coarsest cells that fit inside
 * its time buckets, finer cells at their edges, and raw rows for the rest. Not thread-safe.
 */
public final class CellCover {
  /** The times [fromMs, toMs), to be read from cells of grain, or from raw rows if it is null. */
  public record CellRange(@Nullable Grain grain, long fromMs, long toMs) {}

  private final long dayStartMs;
  private final List<Long> bucketBoundsMs = new ArrayList<>();
  private final Map<Integer, List<CellRange>> rangesByKey = new HashMap<>();

  public CellCover(ScanRequest request, long dayStartMs) {
    this.dayStartMs = dayStartMs;
    long endMs = Math.min(request.toMs(), Grain.DAY.getCellEnd(dayStartMs));
    long timeMs = Math.max(request.fromMs(), dayStartMs);
    while (timeMs < endMs) {
      bucketBoundsMs.add(timeMs);
      long bucketEndMs = request.bucketEnd().applyAsLong(timeMs);
      if (bucketEndMs <= timeMs) {
        throw new IllegalArgumentException(
            "bucketEnd=%d does not follow timeMs=%d".formatted(bucketEndMs, timeMs));
      }
      timeMs = bucketEndMs;
    }
    bucketBoundsMs.add(endMs);
  }

  /**
   * Returns adjacent ranges that use only the grains whose index is a set bit of grainMask.
   *
   * @param midnightQuarter as in {@link CellGrid}
   */
  public List<CellRange> getRanges(int grainMask, int midnightQuarter) {
    return rangesByKey.computeIfAbsent(
        (midnightQuarter << Grain.ALL.size()) | grainMask,
        _ -> computeRanges(grainMask, midnightQuarter));
  }

  /** Returns the quarter hour of the first bound after the day's start, or 0 if that is its end. */
  int findFirstCutQuarter() {
    long boundMs =
        bucketBoundsMs.stream()
            .filter(timeMs -> timeMs > dayStartMs)
            .findFirst()
            .orElse(dayStartMs);
    return (int) ((boundMs - Grain.DAY.getCellStart(boundMs)) / Grain.QUARTER_HOUR.getWidthMs());
  }

  private List<CellRange> computeRanges(int grainMask, int midnightQuarter) {
    List<CellRange> ranges = new ArrayList<>();
    for (int bucket = 1; bucket < bucketBoundsMs.size(); bucket++) {
      coverRange(
          grainMask,
          midnightQuarter,
          bucketBoundsMs.get(bucket - 1),
          bucketBoundsMs.get(bucket),
          ranges);
    }
    return ranges;
  }

  private static void coverRange(
      int grainMask, int midnightQuarter, long fromMs, long toMs, List<CellRange> target) {
    if (fromMs >= toMs) {
      return;
    }
    if (grainMask == 0) {
      addRange(null, fromMs, toMs, target);
      return;
    }
    int coarsestBit = Integer.highestOneBit(grainMask);
    Grain grain = Grain.ALL.get(Integer.numberOfTrailingZeros(coarsestBit));
    int finerMask = grainMask ^ coarsestBit;
    CellGrid cells = new CellGrid(grain, midnightQuarter);
    long innerFromMs = cells.getCellEnd(fromMs - 1);
    long innerToMs = cells.getCellStart(toMs);
    if (innerFromMs >= innerToMs) {
      coverRange(finerMask, midnightQuarter, fromMs, toMs, target);
    } else {
      coverRange(finerMask, midnightQuarter, fromMs, innerFromMs, target);
      addRange(grain, innerFromMs, innerToMs, target);
      coverRange(finerMask, midnightQuarter, innerToMs, toMs, target);
    }
  }

  private static void addRange(
      @Nullable Grain grain, long fromMs, long toMs, List<CellRange> target) {
    boolean extendsLast = !target.isEmpty() && target.getLast().grain() == grain;
    long startMs = extendsLast ? target.removeLast().fromMs() : fromMs;
    target.add(new CellRange(grain, startMs, toMs));
  }
}
