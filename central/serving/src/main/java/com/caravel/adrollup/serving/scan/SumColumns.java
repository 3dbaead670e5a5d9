package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.serving.table.StoredSum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The columns of a group's running sums, which are stored row by row in a {@code long[]}. The
 * counts come first: one for each event type whose count the report needs, and one for all other
 * types. Then come its amounts, and in a <i>wide</i> layout their coarse columns. Immutable.
 */
final class SumColumns {
  final int stride;
  final boolean wide;

  /** What each column sums. {@code events} stands for the other types. */
  private final List<SumSpec> columns = new ArrayList<>();

  private final int countColumnCount;

  /** {@code hasOtherEvents} tells whether there may be events that no count of sums counts. */
  SumColumns(Set<Metric> sums, boolean wide, boolean hasOtherEvents) {
    this.wide = wide;
    sums.stream()
        .filter(sum -> sum.hasMeasure() && sum.getMeasure().isCount())
        .forEach(sum -> columns.add(new SumSpec(sum, false)));
    if (hasOtherEvents) {
      columns.add(new SumSpec(Metric.EVENTS, false));
    }
    countColumnCount = columns.size();
    for (Metric sum : sums) {
      if (sum.dependsOnAmounts()) {
        columns.add(new SumSpec(sum, false));
        if (wide) {
          columns.add(new SumSpec(sum, true));
        }
      }
    }
    stride = columns.size();
  }

  /** Returns whether {@code sum} counts the events of {@code type}, and no others. */
  static boolean countsType(Metric sum, EventType type) {
    return sum.hasMeasure() && sum.getMeasure() == Measure.ofCount(type);
  }

  /** Returns, for each of a table's sums, the column to which events of type add it, or -1. */
  int[] mapSums(List<StoredSum> storedSums, EventType type) {
    int[] targets = new int[storedSums.size()];
    Arrays.fill(targets, -1);
    targets[0] = countColumnCount - 1;
    for (int column = 0; column < stride; column++) {
      SumSpec spec = columns.get(column);
      int sum =
          column < countColumnCount
              ? (countsType(spec.metric(), type) ? 0 : -1)
              : storedSums.indexOf(
                  new StoredSum(StoredSum.findNumber(spec.metric()), spec.coarse()));
      if (sum >= 0) {
        targets[sum] = column;
      }
    }
    return targets;
  }

  /** Writes the sums of a row of {@code rows} to the group at {@code offset}. */
  void copySums(PartialResult rows, int row, long[] sums, int offset) {
    long listedCount = 0;
    for (int column = 0; column < stride; column++) {
      SumSpec spec = columns.get(column);
      long value = spec.readValue(rows, row);
      sums[offset + column] = spec.metric() == Metric.EVENTS ? value - listedCount : value;
      listedCount += value;
    }
  }

  long countEvents(long[] sums, int offset) {
    long count = sums[offset];
    for (int column = 1; column < countColumnCount; column++) {
      count += sums[offset + column];
    }
    return count;
  }

  /** Returns whether a {@link MetricReader} can test and order groups by {@code metric}. */
  boolean readsMetric(Metric metric) {
    return !wide && !metric.isFormula();
  }

  /** Returns a reader of a metric whose sums are in this layout. */
  MetricReader createReader(Metric metric) {
    return new MetricReader(
        metric,
        findColumn(metric.getNumerator()),
        metric.isRatio() ? findColumn(metric.getDenominator()) : -1);
  }

  /** Converts the first {@code groupCount} groups of {@code sums} to result columns. */
  Map<Metric, SumColumn> materializeSums(Collection<Metric> metrics, long[] sums, int groupCount) {
    Map<Metric, SumColumn> result = new TreeMap<>();
    for (Metric metric : metrics) {
      int column = findColumn(metric);
      long[] values = readColumn(column, sums, groupCount);
      result.put(
          metric,
          wide && metric.dependsOnAmounts()
              ? SumSpec.combineColumns(values, readColumn(column + 1, sums, groupCount))
              : new SumColumn(values));
    }
    return result;
  }

  /** Returns the column of a sum, or -1 for {@code events}. */
  private int findColumn(Metric sum) {
    return sum == Metric.EVENTS ? -1 : columns.indexOf(new SumSpec(sum, false));
  }

  private long[] readColumn(int column, long[] sums, int groupCount) {
    long[] values = new long[groupCount];
    Arrays.setAll(values, group -> readSum(column, sums, group * stride));
    return values;
  }

  private long readSum(int column, long[] sums, int offset) {
    return column < 0 ? countEvents(sums, offset) : sums[offset + column];
  }

  /** Reads one metric of groups. In a wide layout, only {@link #isZero} is exact for amounts. */
  final class MetricReader {
    private final Metric metric;
    private final int numeratorColumn;
    private final int denominatorColumn;

    private MetricReader(Metric metric, int numeratorColumn, int denominatorColumn) {
      this.metric = metric;
      this.numeratorColumn = numeratorColumn;
      this.denominatorColumn = denominatorColumn;
    }

    /** Returns whether this metric, which is a sum, is 0. */
    boolean isZero(long[] sums, int offset) {
      // A non-zero multiple of 2^64 exceeds all rounding errors of the coarse column.
      return readSum(numeratorColumn, sums, offset) == 0
          && !(wide
              && metric.dependsOnAmounts()
              && Math.abs(sums[offset + numeratorColumn + 1])
                      >>> (Long.SIZE - 1 - StoredSum.COARSE_SHIFT)
                  != 0);
    }

    /** Returns a number that ascends in the order of the report. */
    long readSortValue(long[] sums, int offset, boolean descending) {
      long value =
          denominatorColumn < 0
              ? readSum(numeratorColumn, sums, offset)
              : ResultFinisher.encodeRatio(readRatio(sums, offset), descending);
      return descending ? ~value : value;
    }

    boolean satisfiesCondition(CompiledCondition condition, long[] sums, int offset) {
      return denominatorColumn < 0
          ? condition.acceptsSum(readSum(numeratorColumn, sums, offset))
          : condition.acceptsRatio(readRatio(sums, offset));
    }

    private double readRatio(long[] sums, int offset) {
      return metric.computeRatio(
          (double) sums[offset + numeratorColumn], (double) sums[offset + denominatorColumn]);
    }
  }
}
