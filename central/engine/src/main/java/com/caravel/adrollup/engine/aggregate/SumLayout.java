package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The columns of a group's running sums, which are stored row by row in a {@code long[]}: three
 * counts, indexed by the built-in event types; the built-in amounts that the query needs; one count
 * for the declared types that it does not name, if the rows have any; and its declared counts and
 * amounts. In a wide layout an amount is three limbs of 21, 21 and 22 bits that are summed
 * separately, so plain additions stay exact for 2^41 rows. Immutable.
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

  /** The built-in amounts, which the kernels add together with the counts. */
  private final Measure[] amounts;

  /** The declared amounts, which follow all other columns. */
  final Measure[] declaredAmounts;

  /** The counts of declared types are in the columns [firstDeclaredCount, firstDeclaredAmount). */
  final int firstDeclaredCount;

  private final int firstDeclaredAmount;
  private final int limbCount;

  /** By type code, the column of its count. */
  private final int[] countColumns = new int[EventType.MAX_COUNT];

  /** Creates the layout for rows that have only the types with bits in {@code typeMask}. */
  SumLayout(ReportQuery query, int typeMask, boolean wide) {
    this.wide = wide;
    limbCount = wide ? LIMB_COUNT : 1;
    requiredSums = query.getRequiredSums();
    List<Measure> measures =
        requiredSums.stream().filter(Metric::hasMeasure).map(Metric::getMeasure).sorted().toList();
    amounts =
        measures.stream()
            .filter(sum -> !sum.isCount() && !sum.isDeclared())
            .toArray(Measure[]::new);
    declaredAmounts =
        measures.stream().filter(sum -> !sum.isCount() && sum.isDeclared()).toArray(Measure[]::new);
    List<Measure> declaredCounts =
        measures.stream().filter(sum -> sum.isCount() && sum.isDeclared()).toList();
    int namedMask =
        declaredCounts.stream()
            .mapToInt(count -> 1 << count.getTypeCode())
            .reduce(EventType.BUILT_IN_MASK, (first, second) -> first | second);
    firstDeclaredCount = COUNT_COLUMNS + Math.max(1, amounts.length * limbCount);
    Arrays.setAll(countColumns, code -> code < COUNT_COLUMNS ? code : firstDeclaredCount);
    int column = firstDeclaredCount + ((typeMask & ~namedMask) == 0 ? 0 : 1);
    for (Measure count : declaredCounts) {
      countColumns[count.getTypeCode()] = column++;
    }
    firstDeclaredAmount = column;
    stride = firstDeclaredAmount + declaredAmounts.length * limbCount;
  }

  /** Reads a result of {@link #getColumn} in the group at {@code offset}. */
  long readSum(long[] sums, int offset, int column) {
    if (column != EVENTS_COLUMN) {
      return sums[offset + column];
    }
    long total = sums[offset] + sums[offset + 1] + sums[offset + 2];
    for (int count = firstDeclaredCount; count < firstDeclaredAmount; count++) {
      total += sums[offset + count];
    }
    return total;
  }

  /** Returns the column of a required sum, or of its lowest limb. */
  int getColumn(Metric sum) {
    return sum == Metric.EVENTS ? EVENTS_COLUMN : getColumn(sum.getMeasure());
  }

  int getColumn(Measure measure) {
    if (measure.isCount()) {
      return countColumns[measure.getTypeCode()];
    }
    return measure.isDeclared()
        ? firstDeclaredAmount + Arrays.binarySearch(declaredAmounts, measure) * limbCount
        : FIRST_AMOUNT_COLUMN + Arrays.binarySearch(amounts, measure) * limbCount;
  }

  /** Returns the number of columns that count declared types. */
  int getDeclaredCountCount() {
    return firstDeclaredAmount - firstDeclaredCount;
  }

  /** Returns the column that receives the second built-in amount, which is 0 if there is none. */
  int getSecondAmountColumn() {
    return firstDeclaredCount - 1;
  }

  /** Reads the column of each raw or clustered row's count. */
  int[] readCountColumns(RowBatch batch) {
    return batch.mayHaveDeclaredTypes() ? batch.mapTypeCodes(countColumns) : batch.readTypeCodes();
  }

  /** Returns whether {@code sum} is not 0 in the group at {@code offset}. */
  boolean isNonZero(Metric sum, long[] sums, int offset) {
    if (sum == Metric.EVENTS) {
      return readSum(sums, offset, EVENTS_COLUMN) != 0;
    }
    int column = getColumn(sum);
    int limbs = countLimbs(sum);
    long value = sums[offset + column];
    for (int limb = 1; limb < limbs && Long.numberOfTrailingZeros(value) >= LIMB_BITS; limb++) {
      value = (value >> LIMB_BITS) + sums[offset + column + limb];
    }
    return value != 0;
  }

  int getAmountCount() {
    return amounts.length;
  }

  /** Returns whether the layout has both amounts, and {@code batch} may have the second. */
  boolean hasSecondAmount(RowBatch batch) {
    return getAmountCount() > 1 && batch.mayHaveRevenue();
  }

  /** Reads the amount at {@code amountIndex}, or zeros if the layout has no such amount. */
  long[] readAmount(RowBatch batch, int amountIndex) {
    return amountIndex < amounts.length ? batch.readMeasure(amounts[amountIndex]) : ZEROS;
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

  boolean hasEvents(long[] sums, int offset) {
    long bits = sums[offset] | sums[offset + 1] | sums[offset + 2];
    for (int count = firstDeclaredCount; count < firstDeclaredAmount; count++) {
      bits |= sums[offset + count];
    }
    return bits != 0;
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
    addAmounts(batch, declaredAmounts, offsets, sums, sign);
    if (addsPlainEvents(batch) || (!wide && batch.isClustered())) {
      if (batch.isClustered()) {
        addTypedRows(
            sums,
            offsets,
            countColumns[batch.getScan().getTypeCode()],
            batch.readCounts(),
            readAmount(batch, 0),
            count,
            sign);
      } else {
        addEvents(sums, offsets, readCountColumns(batch), readAmount(batch, 0), count);
      }
      if (hasSecondAmount(batch)) {
        addSparseColumn(sums, offsets, FIRST_AMOUNT_COLUMN + 1, readAmount(batch, 1), count, sign);
      }
      return;
    }
    int typeMask = batch.getScan().getTypeMask();
    if (!wide && sign > 0) {
      addRollupRows(batch, offsets, sums);
      typeMask &= ~EventType.BUILT_IN_MASK;
    } else {
      addAmounts(batch, amounts, offsets, sums, sign);
    }
    for (; typeMask != 0; typeMask &= typeMask - 1) {
      Measure counts = Measure.ofCount(EventType.fromCode(Integer.numberOfTrailingZeros(typeMask)));
      addColumn(sums, offsets, getColumn(counts), batch.readMeasure(counts), count, sign);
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
      for (int limb = 1; limb < countLimbs(metric); limb++) {
        for (int group = 0; group < groupCount; group++) {
          result.addShifted(group, sums[group * stride + column + limb], limb * LIMB_BITS);
        }
      }
      columns.put(metric, result);
    }
    return columns;
  }

  private int countLimbs(Metric sum) {
    return sum.hasMeasure() && !sum.getMeasure().isCount() ? limbCount : 1;
  }

  private void addAmounts(
      RowBatch batch, Measure[] measures, int[] offsets, long[] sums, long sign) {
    int count = batch.getSelectedCount();
    for (Measure measure : measures) {
      long[] values = batch.readMeasure(measure);
      for (int limb = 0; limb < limbCount; limb++) {
        addColumn(
            sums,
            offsets,
            getColumn(measure) + limb,
            wide ? extractLimbs(values, count, limb) : values,
            count,
            sign);
      }
    }
  }

  private static void multiplyInts(int[] values, int factor, int count) {
    for (int row = 0; row < count; row++) {
      values[row] *= factor;
    }
  }

  private void addRollupRows(RowBatch batch, int[] offsets, long[] sums) {
    long[] impressions = batch.readMeasure(Measure.IMPRESSIONS);
    long[] clicks = batch.readMeasure(Measure.CLICKS);
    long[] conversions = batch.readMeasure(Measure.CONVERSIONS);
    long[] firstAmounts = readAmount(batch, 0);
    long[] secondAmounts = readAmount(batch, 1);
    int lastColumn = getSecondAmountColumn();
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
      long[] sums, int[] offsets, int[] columns, long[] amounts, int count) {
    for (int row = 0; row < count; row++) {
      int offset = offsets[row];
      sums[offset + columns[row]]++;
      sums[offset + FIRST_AMOUNT_COLUMN] += amounts[row];
    }
  }

  private static void addTypedRows(
      long[] sums,
      int[] offsets,
      int countColumn,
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
      addTypedRow(sums, first, countColumn, sign * counts[row], sign * amounts[row]);
      addTypedRow(sums, second, countColumn, sign * counts[row + 1], sign * amounts[row + 1]);
      addTypedRow(sums, third, countColumn, sign * counts[row + 2], sign * amounts[row + 2]);
      addTypedRow(sums, fourth, countColumn, sign * counts[row + 3], sign * amounts[row + 3]);
    }
    for (; row < count; row++) {
      addTypedRow(sums, offsets[row], countColumn, sign * counts[row], sign * amounts[row]);
    }
  }

  private static void addTypedRow(
      long[] sums, int offset, int countColumn, long count, long amount) {
    sums[offset + countColumn] += count;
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
