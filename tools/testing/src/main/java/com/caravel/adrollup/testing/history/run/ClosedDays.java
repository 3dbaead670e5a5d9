package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.testing.history.record.Block;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * The 14 closed UTC days of a run. The middle six are <i>constant</i>: they are loaded before the
 * faults, so every later report of them has one right answer. The others receive backfills. The
 * oldest five move to the archive, three of them with their cubes.
 */
record ClosedDays(long fromMs) {
  static final long DAY_MS = Duration.ofDays(1).toMillis();
  static final int DAY_COUNT = 14;
  static final List<Integer> CONSTANT_DAYS = List.of(4, 5, 6, 7, 8, 9);
  static final List<Integer> BACKFILLED_DAYS = List.of(0, 1, 2, 3, 10, 11, 12, 13);
  static final Duration ARCHIVE_AFTER = Duration.ofDays(12);
  static final Duration ARCHIVE_CUBES_AFTER = Duration.ofDays(14);

  /** Lets a day be sealed about 15 s after its last backfill. */
  static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);

  private static final int FIRST_DAY_AGE = 17;

  static ClosedDays createAt(long nowMs) {
    return new ClosedDays((nowMs / DAY_MS - FIRST_DAY_AGE) * DAY_MS);
  }

  long getStartMs(int dayIndex) {
    return fromMs + dayIndex * DAY_MS;
  }

  /** Returns a block whose slices are all in the day with dayIndex. */
  Block createBlock(int id, int dayIndex, int sliceSize, Random random) {
    long offsetMs = random.nextLong(2 * Block.SLICE_COUNT, DAY_MS);
    long timeStepMs = random.nextLong(1, offsetMs / Block.SLICE_COUNT);
    return new Block(id, random.nextLong(), sliceSize, getStartMs(dayIndex) + offsetMs, timeStepMs);
  }
}
