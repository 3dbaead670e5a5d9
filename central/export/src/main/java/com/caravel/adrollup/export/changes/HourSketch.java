package com.caravel.adrollup.export.changes;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Sums the digests of any number of hours in a fixed number of cells. If two sketches agree in one
 * of an hour's cells, that hour's digests are equal, except with probability 2^-64.
 *
 * <p>Each hour that live events can reach at the cutoff has a cell of its own. Any other hour is in
 * three shared cells: one for its hour of the day, one for its day, and one for its run of 32 days.
 * Not thread-safe.
 */
final class HourSketch {
  private static final int RECENT_HOUR_COUNT = 56;
  private static final int HOURS_PER_DAY = 24;
  private static final int DAY_CELL_COUNT = 32;
  private static final int RUN_CELL_COUNT = 16;
  private static final int FIRST_DAY_CELL = RECENT_HOUR_COUNT + HOURS_PER_DAY;
  private static final int FIRST_RUN_CELL = FIRST_DAY_CELL + DAY_CELL_COUNT;

  static final int CELL_COUNT = FIRST_RUN_CELL + RUN_CELL_COUNT;
  static final int ENCODED_BYTES = Long.BYTES * (1 + CELL_COUNT);

  /** Any constant but 0, which is the sum of no rows. */
  private static final long INVALID_SUM = 1;

  private final long cutoffMs;
  private final long[] cells = new long[CELL_COUNT];

  /** Creates an empty sketch for the bodies that were saved before cutoffMs. */
  HourSketch(long cutoffMs) {
    this.cutoffMs = cutoffMs;
  }

  static HourSketch readFrom(ByteBuffer source) {
    HourSketch sketch = new HourSketch(source.getLong());
    Arrays.setAll(sketch.cells, _ -> source.getLong());
    return sketch;
  }

  void writeTo(ByteBuffer target) {
    target.putLong(cutoffMs);
    Arrays.stream(cells).forEach(target::putLong);
  }

  long getCutoffMs() {
    return cutoffMs;
  }

  HourSketch copy() {
    HourSketch copy = new HourSketch(cutoffMs);
    System.arraycopy(cells, 0, copy.cells, 0, cells.length);
    return copy;
  }

  void addDigest(long hourStartMs, long digest) {
    listCells(hourStartMs).forEach(index -> cells[index] += digest);
  }

  /** Makes the hour differ from that of every other sketch. No digest may be added afterwards. */
  void invalidateHour(long hourStartMs) {
    listCells(hourStartMs).forEach(index -> cells[index] = INVALID_SUM);
  }

  void invalidateAllHours() {
    Arrays.fill(cells, INVALID_SUM);
  }

  /** Returns whether the hour may have another digest in other, which has the same cutoff. */
  boolean mayDiffer(long hourStartMs, HourSketch other) {
    return listCells(hourStartMs).allMatch(index -> cells[index] != other.cells[index]);
  }

  IntStream listDifferingCells(HourSketch other) {
    return IntStream.range(0, CELL_COUNT).filter(index -> cells[index] != other.cells[index]);
  }

  boolean isRecent(long hourStartMs) {
    return getAgeHours(hourStartMs) >= 0 && getAgeHours(hourStartMs) < RECENT_HOUR_COUNT;
  }

  /** The hour after the cutoff's has age 0, because an event time may be slightly in the future. */
  private long getAgeHours(long hourStartMs) {
    return toEpochHour(cutoffMs) + 1 - toEpochHour(hourStartMs);
  }

  IntStream listCells(long hourStartMs) {
    if (isRecent(hourStartMs)) {
      return IntStream.of((int) getAgeHours(hourStartMs));
    }
    long hour = toEpochHour(hourStartMs);
    long day = Math.floorDiv(hour, HOURS_PER_DAY);
    return IntStream.of(
        RECENT_HOUR_COUNT + Math.floorMod(hour, HOURS_PER_DAY),
        FIRST_DAY_CELL + Math.floorMod(day, DAY_CELL_COUNT),
        FIRST_RUN_CELL + Math.floorMod(Math.floorDiv(day, DAY_CELL_COUNT), RUN_CELL_COUNT));
  }

  private static long toEpochHour(long timeMs) {
    return Math.floorDiv(timeMs, ChangeListing.HOUR_MS);
  }
}
