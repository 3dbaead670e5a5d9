package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.serving.table.StoredSum;

/** A column of a report's groups. It is coarse in the sense of {@link StoredSum}. */
record SumSpec(Metric metric, boolean coarse) {
  private static final int COARSE_SHIFT = StoredSum.COARSE_SHIFT;

  /** Returns what {@code row} of {@code rows} adds to this column. */
  long readValue(PartialResult rows, int row) {
    SumColumn sums = rows.getSums(metric);
    long low = sums.getLong(row);
    if (!coarse) {
      return low;
    }
    long quotient =
        sums.fitsInLong(row)
            ? low >> COARSE_SHIFT
            : sums.getBigInteger(row).shiftRight(COARSE_SHIFT).longValue();
    return quotient + ((low >>> (COARSE_SHIFT - 1)) & 1);
  }

  /** Returns the exact sums, given both columns of an amount. Takes ownership of {@code values}. */
  static SumColumn combineColumns(long[] values, long[] coarseValues) {
    SumColumn sums = new SumColumn(values);
    for (int row = 0; row < values.length; row++) {
      values[row] -= coarseValues[row] << COARSE_SHIFT;
      sums.addShifted(row, coarseValues[row], COARSE_SHIFT);
    }
    return sums;
  }
}
