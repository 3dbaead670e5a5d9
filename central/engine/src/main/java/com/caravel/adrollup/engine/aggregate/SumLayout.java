package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The columns of a group's running sums, which are stored row by row in a {@code long[]}: three
 * counts, indexed by event type, then the amounts that the query needs. In a wide layout an amount
 * is three limbs of 21, 21 and 22 bits that are summed separately, so plain additions stay exact
 * for 2^41 rows. Immutable.
 */
final class SumLayout {
  static final int COUNT_COLUMNS = 3;

  /** Always present, so that kernels can add to it unconditionally. */
  static final int FIRST_AMOUNT_COLUMN = COUNT_COLUMNS;

  /** Stands for the total of the counts in {@link #readSum}. */
  private static final int EVENTS_COLUMN = -1;

  private static final int LIMB_COUNT = 3;
  private static final int LIMB_BITS = 21;
  private static final long[] ZEROS = new long[RowBatch.MAX_CAPACITY];

  final int stride;
  final boolean wide;
  private final Set<Metric> requiredSums;

  /** The index in {@link Metric#SUMS} of each amount. */
  private final int[] amountSumIndexes;

  SumLayout(ReportQuery query, boolean wide) {
    this.wide = wide;
    requiredSums = query.getRequiredSums();
    amountSumIndexes =
        requiredSums.stream()
            .mapToInt(Metric.SUMS::indexOf)
            .filter(index -> index >= COUNT_COLUMNS)
            .sorted()
            .toArray();
    stride = COUNT_COLUMNS + Math.max(1, amountSumIndexes.length * (wide ? LIMB_COUNT : 1));
  }

  /** Reads a result of {@link #getColumn} in the group at {@code offset}. */
  static long readSum(long[] sums, int offset, int column) {
    return column == EVENTS_COLUMN
        ? sums[offset] + sums[offset + 1] + sums[offset + 2]
        : sums[offset + column];
  }

  /** Returns the column of a required sum, or of its lowest limb. */
  int getColumn(Metric sum) {
    if (sum == Metric.EVENTS) {
      return EVENTS_COLUMN;
    }
    int sumIndex = Metric.SUMS.indexOf(sum);
    return sumIndex < COUNT_COLUMNS
        ? sumIndex
        : FIRST_AMOUNT_COLUMN
            + Arrays.binarySearch(amountSumIndexes, sumIndex) * (wide ? LIMB_COUNT : 1);
  }

  /** Returns whether {@code sum} is not 0 in the group at {@code offset}. */
  boolean isNonZero(Metric sum, long[] sums, int offset) {
    int column = getColumn(sum);
    int limbCount = wide && column >= FIRST_AMOUNT_COLUMN ? LIMB_COUNT : 1;
    long value = sums[offset + column];
    for (int limb = 1; limb < limbCount && Long.numberOfTrailingZeros(value) >= LIMB_BITS; limb++) {
      value = (value >> LIMB_BITS) + sums[offset + column + limb];
    }
    return value != 0;
  }

  int getAmountCount() {
    return amountSumIndexes.length;
  }

  /** Returns whether the layout has both amounts, and {@code batch} may have the second. */
  boolean hasSecondAmount(RowBatch batch) {
    return getAmountCount() > 1 && batch.mayHaveRevenue();
  }

  /** Reads the amount at {@code amountIndex}, or zeros if the layout has no such amount. */
  long[] readAmount(RowBatch batch, int amountIndex) {
    return amountIndex < amountSumIndexes.length
        ? batch.readMeasure(amountSumIndexes[amountIndex])
        : ZEROS;
  }

  /** Returns true if each row of {@code batch} adds one event and whole amounts. */
  boolean addsPlainEvents(RowBatch batch) {
    return !wide && !batch.getScan().isRollup() && !batch.getScan().isRetraction();
  }

  /**
   * Returns true if each row of {@code batch} adds events of the scan's one type, and whole
   * amounts.
   */
  boolean addsTypedRows(RowBatch batch) {
    return !wide && batch.isClustered() && !batch.getScan().isRetraction();
  }

  /** Returns the first row in [startRow, count) whose value is not 0, or else {@code count}. */
  static int findNonZero(long[] values, int startRow, int count) {
    int distance = Arrays.mismatch(values, startRow, count, ZEROS, startRow, count);
    return distance < 0 ? count : startRow + distance;
  }

  /**
   * Returns the first group in [start, end) that is not all 0 and has at least {@code minimum} in
   * {@code column}, or else {@code end}.
   */
  static int skipGroups(long[] sums, int stride, int start, int end, int column, long minimum) {
    for (int group = start; group < end; group++) {
      int offset = group * stride;
      if (sums[offset + column] >= minimum) {
        for (int index = offset; index < offset + stride; index++) {
          if (sums[index] != 0) {
            return group;
          }
        }
      }
    }
    return end;
  }

  static boolean hasEvents(long[] sums, int offset) {
    return (sums[offset] | sums[offset + 1] | sums[offset + 2]) != 0;
  }

  /**
   * Adds each selected row i of {@code batch} to group {@code groups[i]}. Overwrites {@code
   * groups}.
   */
  void accumulateBatch(RowBatch batch, int[] groups, long[] sums) {
    int count = batch.getSelectedCount();
    int[] offsets = groups;
    multiplyInts(offsets, stride, count);
    long sign = batch.getScan().isRetraction() ? -1 : 1;
    if (addsPlainEvents(batch) || (!wide && batch.isClustered())) {
      if (batch.isClustered()) {
        int typeCode = batch.getScan().getTypeCode();
        addTypedRows(
            sums,
            offsets,
            typeCode,
            batch.readMeasure(typeCode),
            readAmount(batch, 0),
            count,
            sign);
      } else {
        addEvents(sums, offsets, batch.readTypeCodes(), readAmount(batch, 0), count);
      }
      if (hasSecondAmount(batch)) {
        addSparseColumn(sums, offsets, FIRST_AMOUNT_COLUMN + 1, readAmount(batch, 1), count, sign);
      }
      return;
    }
    if (!wide && sign > 0) {
      addRollupRows(batch, offsets, sums);
      return;
    }
    int column = 0;
    for (; column < COUNT_COLUMNS; column++) {
      addColumn(sums, offsets, column, batch.readMeasure(column), count, sign);
    }
    for (int sumIndex : amountSumIndexes) {
      long[] amounts = batch.readMeasure(sumIndex);
      for (int limb = 0; limb < (wide ? LIMB_COUNT : 1); limb++) {
        addColumn(
            sums,
            offsets,
            column++,
            wide ? extractLimbs(amounts, count, limb) : amounts,
            count,
            sign);
      }
    }
  }

  /** Converts the first {@code groupCount} groups of {@code sums} to result columns. */
  Map<Metric, SumColumn> materializeSums(long[] sums, int groupCount) {
    Map<Metric, SumColumn> columns = new TreeMap<>();
    for (Metric metric : requiredSums) {
      int column = getColumn(metric);
      long[] values = new long[groupCount];
      for (int group = 0; group < groupCount; group++) {
        values[group] = readSum(sums, group * stride, column);
      }
      SumColumn result = new SumColumn(values);
      int limbCount = wide && column >= FIRST_AMOUNT_COLUMN ? LIMB_COUNT : 1;
      for (int limb = 1; limb < limbCount; limb++) {
        for (int group = 0; group < groupCount; group++) {
          result.addShifted(group, sums[group * stride + column + limb], limb * LIMB_BITS);
        }
      }
      columns.put(metric, result);
    }
    return columns;
  }

  private static void multiplyInts(int[] values, int factor, int count) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }

  private void addRollupRows(RowBatch batch, int[] offsets, long[] sums) {
    long[] impressions = batch.readMeasure(0);
    long[] clicks = batch.readMeasure(1);
    long[] conversions = batch.readMeasure(2);
    long[] firstAmounts = readAmount(batch, 0);
    long[] secondAmounts = readAmount(batch, 1);
    int lastColumn = stride - 1;
    int count = batch.getSelectedCount();
    for (int row = 0; row < count; row++) {
      int offset = offsets[row];
      sums[offset] += impressions[row];
      sums[offset + 1] += clicks[row];
      sums[offset + 2] += conversions[row];
      sums[offset + FIRST_AMOUNT_COLUMN] += firstAmounts[row];
      sums[offset + lastColumn] += secondAmounts[row];
    }
  }

  private static long[] extractLimbs(long[] amounts, int count, int limb) {
    long mask = limb == LIMB_COUNT - 1 ? -1 : (1L << LIMB_BITS) - 1;
    return Arrays.stream(amounts, 0, count)
        .map(amount -> (amount >> (limb * LIMB_BITS)) & mask)
        .toArray();
  }

  private static void addEvents(
      long[] sums, int[] offsets, int[] types, long[] amounts, int count) {
    for (int row = 0; row < count; row++) {
      int offset = offsets[row];
      sums[offset + types[row]]++;
      sums[offset + FIRST_AMOUNT_COLUMN] += amounts[row];
    }
  }

  private static void addTypedRows(
      long[] sums,
      int[] offsets,
      int typeCode,
      long[] counts,
      long[] amounts,
      int count,
      long sign) {
    int row = 0;
    // Four offsets are loaded before storing, because a load after a store to a computed index is
    // slow.
    for (; row < count - 3; row += 4) {
      int first = offsets[row];
      int second = offsets[row + 1];
      int third = offsets[row + 2];
      int fourth = offsets[row + 3];
      addTypedRow(sums, first, typeCode, sign * counts[row], sign * amounts[row]);
      addTypedRow(sums, second, typeCode, sign * counts[row + 1], sign * amounts[row + 1]);
      addTypedRow(sums, third, typeCode, sign * counts[row + 2], sign * amounts[row + 2]);
      addTypedRow(sums, fourth, typeCode, sign * counts[row + 3], sign * amounts[row + 3]);
    }
    for (; row < count; row++) {
      addTypedRow(sums, offsets[row], typeCode, sign * counts[row], sign * amounts[row]);
    }
  }

  private static void addTypedRow(long[] sums, int offset, int typeCode, long count, long amount) {
    sums[offset + typeCode] += count;
    sums[offset + FIRST_AMOUNT_COLUMN] += amount;
  }

  static void addSparseColumn(
      long[] sums, int[] offsets, int column, long[] values, int count, long sign) {
    for (int row = findNonZero(values, 0, count);
        row < count;
        row = findNonZero(values, row + 1, count)) {
      sums[offsets[row] + column] += sign * values[row];
    }
  }

  private static void addColumn(
      long[] sums, int[] offsets, int column, long[] values, int count, long sign) {
    for (int row = 0; row < count; row++) {
      sums[offsets[row] + column] += values[row] * sign;
    }
  }
}
