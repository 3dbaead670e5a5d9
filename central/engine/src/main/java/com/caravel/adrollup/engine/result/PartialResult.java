package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Distinct groups with their key values and exact sums, in columns. It refers to no snapshot or
 * store dictionary. Immutable.
 */
public final class PartialResult {
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  final List<KeyColumn> keys;
  final Map<Metric, SumColumn> sums;
  private final int rowCount;
  private final long omittedGroupCount;
  private final ScanStats stats;
  private final PlanProfile profile;

  /** The values of the integer formulas that have been read. */
  private final Map<Metric, SumColumn> formulaValues = new ConcurrentHashMap<>();

  /**
   * Creates a result that is not truncated.
   *
   * @param keys one column for each element of {@code group_by}
   * @param sums one column for each of {@link ReportQuery#getRequiredSums}
   */
  public PartialResult(int rowCount, List<KeyColumn> keys, Map<Metric, SumColumn> sums) {
    this(rowCount, keys, sums, 0, ScanStats.NONE, PlanProfile.UNKNOWN);
  }

  private PartialResult(
      int rowCount,
      List<KeyColumn> keys,
      Map<Metric, SumColumn> sums,
      long omittedGroupCount,
      ScanStats stats,
      PlanProfile profile) {
    this.rowCount = rowCount;
    this.keys = List.copyOf(keys);
    this.sums = new TreeMap<>();
    this.sums.putAll(sums);
    this.omittedGroupCount = omittedGroupCount;
    this.stats = stats;
    this.profile = profile;
  }

  /** Returns the groups of no events: none, or one row of zeros if there is no {@code group_by}. */
  public static PartialResult createEmpty(ReportQuery query) {
    int rowCount = query.groupBy().isEmpty() ? 1 : 0;
    List<KeyColumn> keys = new ArrayList<>();
    for (GroupKey key : query.groupBy()) {
      boolean isText =
          key instanceof DerivedKey
              || (key instanceof DimensionKey(Dimension dimension) && !dimension.isNumeric());
      keys.add(isText ? new TextColumn(new int[0], new byte[0][]) : new LongColumn(new long[0]));
    }
    Map<Metric, SumColumn> sums = new TreeMap<>();
    query.getRequiredSums().forEach(metric -> sums.put(metric, new SumColumn(new long[rowCount])));
    return new PartialResult(rowCount, keys, sums);
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns true if a limit left groups out. */
  public boolean isTruncated() {
    return omittedGroupCount > 0;
  }

  /** Returns a lower bound of the number of groups that a limit left out. */
  public long getOmittedGroupCount() {
    return omittedGroupCount;
  }

  public ScanStats getStats() {
    return stats;
  }

  public PlanProfile getProfile() {
    return profile;
  }

  public KeyColumn getKeyColumn(int keyIndex) {
    return keys.get(keyIndex);
  }

  /** Returns an id, or a time grain's value, of the key at {@code keyIndex} of {@code group_by}. */
  public long getLongKey(int keyIndex, int row) {
    return ((LongColumn) keys.get(keyIndex)).values[row];
  }

  /** Returns a string key's UTF-8 bytes, which the caller must not modify. */
  public byte[] getTextKey(int keyIndex, int row) {
    return ((TextColumn) keys.get(keyIndex)).getValue(row);
  }

  /**
   * Returns the column of one of the query's {@link ReportQuery#getRequiredSums}, or of an integer
   * formula over them.
   */
  public SumColumn getSums(Metric metric) {
    if (metric.isFormula()) {
      return formulaValues.computeIfAbsent(metric, _ -> computeIntegers(metric));
    }
    SumColumn column = sums.get(metric);
    if (column == null) {
      throw new IllegalArgumentException(
          "metric=%s is not among the computed sums %s".formatted(metric, sums.keySet()));
    }
    return column;
  }

  public boolean hasNegativeSums() {
    return sums.values().stream()
        .anyMatch(
            column -> IntStream.range(0, rowCount).anyMatch(row -> column.getDouble(row) < 0));
  }

  private SumColumn computeIntegers(Metric formula) {
    IntToLongFunction integers = formula.bindInteger(sum -> getSums(sum)::getLongExact);
    try {
      long[] values = new long[rowCount];
      Arrays.setAll(values, integers);
      return new SumColumn(values);
    } catch (ArithmeticException _) {
      return SumColumn.computeValues(
          rowCount, row -> formula.computeInteger(sum -> getSums(sum).getBigInteger(row)));
    }
  }

  /** Returns a ratio metric's value, or NaN for null. */
  public double getRatio(Metric metric, int row) {
    return metric.isFormula()
        ? metric.computeValue(sum -> getSums(sum).getBigInteger(row))
        : metric.computeRatio(
            getSums(metric.getNumerator()).getDouble(row),
            getSums(metric.getDenominator()).getDouble(row));
  }

  /** Returns a function from a row to the double nearest to {@code metric}, or NaN for null. */
  public IntToDoubleFunction createReader(Metric metric) {
    if (!metric.isRatio()) {
      return getSums(metric)::getDouble;
    }
    if (metric.isFormula()) {
      IntToDoubleFunction values = metric.bindValue(sum -> getSums(sum)::getLongExact);
      return row -> {
        try {
          return values.applyAsDouble(row);
        } catch (ArithmeticException _) {
          return getRatio(metric, row);
        }
      };
    }
    SumColumn numerators = getSums(metric.getNumerator());
    SumColumn denominators = getSums(metric.getDenominator());
    return row -> metric.computeRatio(numerators.getDouble(row), denominators.getDouble(row));
  }

  /** Returns the approximate heap size, in time proportional to the number of distinct strings. */
  public long estimateByteSize() {
    long bytes = (long) rowCount * Long.BYTES * (keys.size() + sums.size());
    for (KeyColumn key : keys) {
      if (key instanceof TextColumn text) {
        bytes += text.countValueBytes() + (long) text.values.length * ARRAY_OVERHEAD_BYTES;
      }
    }
    return bytes;
  }

  /** Returns the distinct {@code rows}, in that order. */
  public PartialResult selectRows(int[] rows) {
    Map<Metric, SumColumn> selectedSums = new TreeMap<>();
    sums.forEach((metric, column) -> selectedSums.put(metric, column.selectRows(rows)));
    List<KeyColumn> selectedKeys = keys.stream().map(key -> key.selectRows(rows)).toList();
    return new PartialResult(
        rows.length, selectedKeys, selectedSums, omittedGroupCount, stats, profile);
  }

  /** Returns the rows that satisfy {@code predicate}. */
  public PartialResult filterRows(IntPredicate predicate) {
    return selectRows(IntStream.range(0, rowCount).filter(predicate).toArray());
  }

  public PartialResult withOmittedGroupCount(long count) {
    return new PartialResult(rowCount, keys, sums, count, stats, profile);
  }

  public PartialResult withStats(ScanStats newStats) {
    return new PartialResult(rowCount, keys, sums, omittedGroupCount, newStats, profile);
  }

  public PartialResult withProfile(PlanProfile newProfile) {
    return new PartialResult(rowCount, keys, sums, omittedGroupCount, stats, newProfile);
  }

  public PartialResult withKeys(List<KeyColumn> newKeys) {
    return new PartialResult(rowCount, newKeys, sums, omittedGroupCount, stats, profile);
  }

  /**
   * Returns these groups with only the sums of {@code metrics}, which come from {@code columns}.
   */
  public PartialResult withSums(Collection<Metric> metrics, Function<Metric, SumColumn> columns) {
    return new PartialResult(
        rowCount,
        keys,
        metrics.stream().collect(Collectors.toMap(metric -> metric, columns)),
        omittedGroupCount,
        stats,
        profile);
  }
}
