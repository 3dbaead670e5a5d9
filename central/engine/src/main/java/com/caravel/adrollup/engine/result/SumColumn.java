package com.caravel.adrollup.engine.result;

import java.math.BigInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exact 128-bit sums. A value is {@code low + carry * 2^64} with a signed {@code low}, so it fits
 * in a long exactly when its carry is 0, and the carries are allocated only after an overflow. It
 * must not be modified once it is part of a result.
 */
public final class SumColumn {
  final long[] lows;
  long @Nullable [] carries;

  /** Takes ownership of {@code values}. */
  public SumColumn(long[] values) {
    this.lows = values;
  }

  /** Creates a column of {@code values} by row, each of which must fit in 128 bits. */
  static SumColumn computeValues(int rowCount, IntFunction<BigInteger> values) {
    SumColumn column = new SumColumn(new long[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      BigInteger value = values.apply(row);
      long low = value.longValue();
      column.addValue(
          row,
          low,
          value.bitLength() < Long.SIZE
              ? 0
              : value.subtract(BigInteger.valueOf(low)).shiftRight(Long.SIZE).longValueExact());
    }
    return column;
  }

  /** Adds {@code value * 2^shift} to the sum at {@code row}, for a {@code shift} in [1, 63]. */
  public void addShifted(int row, long value, int shift) {
    long low = value << shift;
    addValue(row, low, (value >> (Long.SIZE - shift)) + (low >>> (Long.SIZE - 1)));
  }

  void addValue(int row, long low, long carry) {
    long previous = lows[row];
    long sum = previous + low;
    lows[row] = sum;
    boolean overflowed = ((previous ^ sum) & (low ^ sum)) < 0;
    long totalCarry = overflowed ? carry + Long.signum(low) : carry;
    if (totalCarry != 0) {
      if (carries == null) {
        carries = new long[lows.length];
      }
      carries[row] += totalCarry;
    }
  }

  long getCarry(int row) {
    return carries == null ? 0 : carries[row];
  }

  public boolean fitsInLong(int row) {
    return getCarry(row) == 0;
  }

  /** Returns the sum's low 64 bits, which are the sum if {@link #fitsInLong}. */
  public long getLong(int row) {
    return lows[row];
  }

  /** Returns the sum, or throws {@link ArithmeticException} unless it {@link #fitsInLong}. */
  long getLongExact(int row) {
    if (!fitsInLong(row)) {
      throw new ArithmeticException("The sum of row=%d exceeds 64 bits".formatted(row));
    }
    return lows[row];
  }

  public BigInteger getBigInteger(int row) {
    return BigInteger.valueOf(getCarry(row))
        .shiftLeft(Long.SIZE)
        .add(BigInteger.valueOf(lows[row]));
  }

  /** Returns the double nearest to the sum. */
  public double getDouble(int row) {
    return fitsInLong(row) ? (double) lows[row] : getBigInteger(row).doubleValue();
  }

  public SumColumn negateValues() {
    return computeValues(lows.length, row -> getBigInteger(row).negate());
  }

  int compareValues(int row, SumColumn other, int otherRow) {
    int comparison = Long.compare(getCarry(row), other.getCarry(otherRow));
    return comparison != 0 ? comparison : Long.compare(lows[row], other.lows[otherRow]);
  }

  SumColumn selectRows(int[] rows) {
    SumColumn selected = new SumColumn(LongColumn.gatherValues(lows, rows));
    selected.carries = carries == null ? null : LongColumn.gatherValues(carries, rows);
    return selected;
  }
}
