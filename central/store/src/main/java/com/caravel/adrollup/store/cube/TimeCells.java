package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.Grain;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A division of a UTC day's quarter hours into cells. At the day level it is cut at the
 * advertiser's midnight, at the hour level at the advertiser's full hours, and at the last level
 * everywhere.
 */
final class TimeCells {
  static final int QUARTER_COUNT = 96;
  static final long QUARTER_MS = Grain.QUARTER_HOUR.getWidthMs();
  static final int LEVEL_COUNT = 3;
  static final int QUARTER_LEVEL = LEVEL_COUNT - 1;
  private static final int[] QUARTERS_PER_CELL = {QUARTER_COUNT, 4, 1};
  private static final List<TimeCells> ALL =
      IntStream.range(0, LEVEL_COUNT * QUARTER_COUNT)
          .mapToObj(index -> new TimeCells(index / QUARTER_COUNT, index % QUARTER_COUNT))
          .toList();

  /** The first quarter hour of each cell, and then the end of the day. */
  private final int[] bounds;

  private TimeCells(int level, int midnightQuarter) {
    bounds =
        IntStream.rangeClosed(0, QUARTER_COUNT)
            .filter(
                quarter ->
                    quarter % QUARTER_COUNT == 0
                        || (quarter - midnightQuarter) % QUARTERS_PER_CELL[level] == 0)
            .toArray();
  }

  /** Returns the cells of level for an advertiser whose day starts in midnightQuarter. */
  static TimeCells of(int level, int midnightQuarter) {
    return ALL.get(level * QUARTER_COUNT + midnightQuarter);
  }

  int getCellCount() {
    return bounds.length - 1;
  }

  /** Returns the first quarter hour of cell, or for {@link #getCellCount} the end of the day. */
  int getStartQuarter(int cell) {
    return bounds[cell];
  }

  /** Returns those of quarters whose whole cell is among them. */
  BitSet selectWholeCells(BitSet quarters) {
    BitSet selected = new BitSet();
    for (int cell = 0; cell < getCellCount(); cell++) {
      if (quarters.nextClearBit(bounds[cell]) >= bounds[cell + 1]) {
        selected.set(bounds[cell], bounds[cell + 1]);
      }
    }
    return selected;
  }

  int findCell(int quarter) {
    int position = Arrays.binarySearch(bounds, quarter);
    return position >= 0 ? position : -position - 2;
  }
}
