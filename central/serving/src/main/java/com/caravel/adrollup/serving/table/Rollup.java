package com.caravel.adrollup.serving.table;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A section's sums by the cells of {@code grid}, event type and a prefix of each axis. An
 * <i>iceberg</i> is a copy of the heaviest keys of the rollup before it, with bounds on the others.
 *
 * @param indexOffset locates the {@link LeafIndex}
 * @param keyCount the number of distinct combinations of tuples
 * @param entryCount the number of distinct combinations of key, quarter hour and type
 * @param omittedTypeMask has the bit of each event type's index that this rollup leaves out
 * @param maxOmittedSums for the count, cost and revenue, the largest total of a key that an iceberg
 *     leaves out; all 0 for other rollups
 * @param depths the length of the prefix of each of the table's axes
 */
public record Rollup(
    long indexOffset,
    long keyCount,
    long entryCount,
    long omittedTypeMask,
    List<Long> maxOmittedSums,
    List<Integer> depths,
    TimeGrid grid) {
  public static final List<Long> NO_OMITTED_SUMS =
      Collections.nCopies(StoredSum.BUILT_IN_COUNT, 0L);

  /**
   * A row has the first four fields, then the depths, then the omitted sums, and then a daily
   * grid's midnight plus 1.
   */
  private static final int FIRST_DEPTH_COLUMN = 4;

  /** Creates a rollup by quarter hour. */
  public Rollup(
      long indexOffset,
      long keyCount,
      long entryCount,
      long omittedTypeMask,
      List<Long> maxOmittedSums,
      List<Integer> depths) {
    this(
        indexOffset,
        keyCount,
        entryCount,
        omittedTypeMask,
        maxOmittedSums,
        depths,
        TimeGrid.QUARTER_HOURS);
  }

  /** Returns about how many values a typical report reads of a rollup of this size. */
  public static double estimateReadCost(double keyCount, double entryCount) {
    // Checkpoints replace most entries, except in the reports that group by hours.
    return 3 * keyCount + Math.min(entryCount, 3 * keyCount) + entryCount / 8;
  }

  public double estimateReadCost() {
    return estimateReadCost((double) keyCount, (double) entryCount);
  }

  public boolean isIceberg() {
    return maxOmittedSums.getFirst() > 0;
  }

  public boolean hasType(int typeIndex) {
    return ((omittedTypeMask >>> typeIndex) & 1) == 0;
  }

  /** Returns whether this rollup's rows can be summed to those of {@code other}. */
  public boolean coversRollup(Rollup other) {
    return !isIceberg()
        && grid.coversGrid(other.grid)
        && (omittedTypeMask & ~other.omittedTypeMask) == 0
        && IntStream.range(0, depths.size())
            .allMatch(axis -> depths.get(axis) >= other.depths.get(axis));
  }

  public Rollup withOmissions(long typeMask, List<Long> sums) {
    return new Rollup(indexOffset, keyCount, entryCount, typeMask, sums, depths, grid);
  }

  public Rollup withGrid(TimeGrid newGrid) {
    return new Rollup(
        indexOffset, keyCount, entryCount, omittedTypeMask, maxOmittedSums, depths, newGrid);
  }

  public long[] toRow() {
    return Stream.of(
            List.of(indexOffset, keyCount, entryCount, omittedTypeMask),
            depths,
            maxOmittedSums,
            List.of(grid.midnightQuarter() + 1))
        .flatMap(List::stream)
        .mapToLong(Number::longValue)
        .toArray();
  }

  static Rollup readRow(Block block, int row, int axisCount) {
    Integer[] depths = new Integer[axisCount];
    for (int axis = 0; axis < axisCount; axis++) {
      depths[axis] = (int) block.getValue(FIRST_DEPTH_COLUMN + axis, row);
    }
    int firstSumColumn = FIRST_DEPTH_COLUMN + axisCount;
    int gridColumn = firstSumColumn + NO_OMITTED_SUMS.size();
    return new Rollup(
        block.getValue(0, row),
        block.getValue(1, row),
        block.getValue(2, row),
        block.getValue(3, row),
        block.getValue(firstSumColumn, row) == 0
            ? NO_OMITTED_SUMS
            : IntStream.range(0, NO_OMITTED_SUMS.size())
                .mapToObj(sum -> block.getValue(firstSumColumn + sum, row))
                .toList(),
        List.of(depths),
        gridColumn < block.getColumnCount()
            ? new TimeGrid((int) block.getValue(gridColumn, row) - 1)
            : TimeGrid.QUARTER_HOURS);
  }
}
