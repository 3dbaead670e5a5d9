package com.caravel.adrollup.serving.table;

/**
 * One advertiser's part of a table.
 *
 * @param rollupsOffset locates a block with a row for each {@link Rollup}. The first has all axes
 *     at their full depth.
 * @param inputRowCount the number of rows that the builder received
 * @param magnitude the total of the absolute amounts of those rows
 * @param nonNegative true only if no event has a negative cost or revenue
 * @param nonZeroMask has the {@link #getMaskBit} of each sum and type if that sum is not 0 in some
 *     row of that type
 */
public record Section(
    long advertiser,
    long rollupsOffset,
    long eventCount,
    long inputRowCount,
    double magnitude,
    boolean nonNegative,
    long nonZeroMask) {
  /** All declared amounts of a type share one bit. */
  public static long getMaskBit(int typeIndex, int sumNumber) {
    int bitsPerType = StoredSum.BUILT_IN_COUNT + 1;
    return 1L << (typeIndex * bitsPerType + Math.min(sumNumber, bitsPerType - 1));
  }

  public boolean hasCoarseSums() {
    return magnitude >= StoredSum.MIN_COARSE_MAGNITUDE;
  }

  /** Returns a bound on the error of any sum of this section's coarse column, after scaling. */
  public double getMaxCoarseError() {
    return hasCoarseSums()
        ? Math.scalb((double) inputRowCount, StoredSum.COARSE_SHIFT - 1)
        : magnitude;
  }

  public long[] toRow() {
    return new long[] {
      advertiser,
      rollupsOffset,
      eventCount,
      inputRowCount,
      Double.doubleToLongBits(magnitude),
      nonNegative ? 1 : 0,
      nonZeroMask
    };
  }

  static Section readRow(Block block, int row) {
    return new Section(
        block.getValue(0, row),
        block.getValue(1, row),
        block.getValue(2, row),
        block.getValue(3, row),
        Double.longBitsToDouble(block.getValue(4, row)),
        block.getValue(5, row) != 0,
        block.getValue(6, row));
  }
}
