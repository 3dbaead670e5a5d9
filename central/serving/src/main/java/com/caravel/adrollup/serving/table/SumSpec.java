package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import java.util.List;
import java.util.stream.Stream;

/**
 * A column of sums in a table. All columns add modulo 2^64. An amount whose sums may not fit has a
 * second, <i>coarse</i> column, in which each row adds its value divided by 2^{@link #COARSE_SHIFT}
 * and rounded. The two give the exact sum while the rounding errors total less than 2^63.
 */
public record SumSpec(Metric metric, boolean coarse) {
  public static final int COARSE_SHIFT = 24;

  /** The total of absolute amounts from which an advertiser's coarse columns are filled. */
  public static final double MIN_COARSE_MAGNITUDE = 0x1p52;

  /** The total of absolute amounts up to which a coarse column cannot overflow. */
  public static final double MAX_MAGNITUDE = 0x1p86;

  /** The sums that rows bring to a table. The first counts the events of the row's type. */
  public static final List<Metric> INPUT_SUMS =
      Stream.concat(Stream.of(Metric.EVENTS), Metric.SUMS.stream().filter(Metric::isAmount))
          .toList();

  public static final int COST_INDEX = INPUT_SUMS.indexOf(Metric.COST_MICROS);

  /** Returns what {@code row} of {@code rows} adds to this column. */
  public long readValue(PartialResult rows, int row) {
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

  /** Returns what an amount adds to its coarse column. */
  public static long toCoarseValue(long amount) {
    return (amount >> COARSE_SHIFT) + ((amount >>> (COARSE_SHIFT - 1)) & 1);
  }

  /** Returns the exact sums, given both columns of an amount. Takes ownership of {@code values}. */
  public static SumColumn combineColumns(long[] values, long[] coarseValues) {
    SumColumn sums = new SumColumn(values);
    for (int row = 0; row < values.length; row++) {
      values[row] -= coarseValues[row] << COARSE_SHIFT;
      sums.addShifted(row, coarseValues[row], COARSE_SHIFT);
    }
    return sums;
  }
}
