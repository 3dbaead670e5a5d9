package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies a query's {@code having}, order and {@code limit} to completely merged groups. */
public final class ResultFinisher {
  private static final int PRESELECTION_FACTOR = 8;

  private ResultFinisher() {}

  /** Returns the rows of the report. */
  public static PartialResult finishReport(ReportQuery query, PartialResult groups) {
    return sortRows(query, applyHaving(query, groups), query.limit());
  }

  /**
   * Returns the report of the events of all {@code reports}, no two of which share a group. Fails
   * with {@code result_too_large} beyond {@code maxRowCount} rows.
   */
  public static PartialResult combineDisjointReports(
      ReportQuery query, List<PartialResult> reports, int maxRowCount) {
    if (reports.size() == 1) {
      return reports.getFirst();
    }
    PartialResult groups =
        ResultMerger.mergeResults(reports)
            .withOmittedGroupCount(
                reports.stream().mapToLong(PartialResult::getOmittedGroupCount).sum())
            .withStats(ScanStats.sumStats(reports));
    if (Math.min(groups.getRowCount(), query.limit()) > maxRowCount) {
      throw createTooLargeError(maxRowCount);
    }
    return sortRows(query, groups, query.limit());
  }

  public static PartialResult applyHaving(ReportQuery query, PartialResult groups) {
    return query.having().isEmpty()
        ? groups
        : groups.filterRows(createHavingPredicate(query, groups));
  }

  /** Returns a test of whether a row of {@code groups} satisfies {@code having}. */
  public static IntPredicate createHavingPredicate(ReportQuery query, PartialResult groups) {
    return query.having().stream()
        .map(condition -> createPredicate(new CompiledCondition(condition), groups))
        .reduce(_ -> true, IntPredicate::and);
  }

  /**
   * Returns the first {@code limit} rows in the query's total order, and counts the rest as
   * omitted.
   */
  public static PartialResult sortRows(ReportQuery query, PartialResult groups, int limit) {
    int[] rows = findLeadingRows(query, groups, limit);
    return groups
        .selectRows(rows)
        .withOmittedGroupCount(groups.getOmittedGroupCount() + groups.getRowCount() - rows.length);
  }

  /** Returns the indexes of the first {@code limit} rows in the query's total order. */
  public static int[] findLeadingRows(ReportQuery query, PartialResult groups, int limit) {
    List<SortKey> order = query.getTotalOrder();
    if (limit == 0
        || groups.getRowCount() / PRESELECTION_FACTOR <= limit
        || !(order.getFirst().field() instanceof Metric)) {
      return sortByAllKeys(query, groups, limit);
    }
    // Only the rows that reach the limit-th value of the first metric need their strings ranked.
    int[] candidates = findLeadingRowsWithTies(query, groups, order.subList(0, 1), limit);
    return Arrays.stream(sortByAllKeys(query, groups.selectRows(candidates), limit))
        .map(index -> candidates[index])
        .toArray();
  }

  /**
   * Returns, ascending, the rows that do not follow the {@code limit}-th in {@code order}. {@code
   * limit} is positive.
   */
  public static int[] findLeadingRowsWithTies(
      ReportQuery query, PartialResult groups, List<SortKey> order, int limit) {
    int[] rows = preselectRows(groups, order.getFirst(), limit);
    if (rows.length <= limit) {
      return rows;
    }
    List<IntUnaryOperator> digits = createDigits(query, groups.selectRows(rows), order);
    int lastIndex = DigitSorter.sortItems(rows.length, digits, limit)[limit - 1];
    return IntStream.range(0, rows.length)
        .filter(index -> DigitSorter.compareItems(digits, index, lastIndex) <= 0)
        .map(index -> rows[index])
        .toArray();
  }

  /**
   * Returns, ascending, at least the rows that reach the {@code limit}-th value of {@code first}.
   */
  private static int[] preselectRows(PartialResult groups, SortKey first, int limit) {
    IntStream rows = IntStream.range(0, groups.getRowCount());
    if (!(first.field() instanceof Metric metric)
        || groups.getRowCount() / PRESELECTION_FACTOR <= limit) {
      return rows.toArray();
    }
    // Rounding a sum to a double can only add ties.
    IntToDoubleFunction values = groups.createReader(metric);
    IntToLongFunction ranks =
        row ->
            encodeRatio(values.applyAsDouble(row), first.descending())
                ^ (first.descending() ? -1 : 0);
    // The limit-th rank of any subset is an upper bound. This size balances its sort with that of
    // the remaining rows.
    int step = (int) Math.sqrt((double) groups.getRowCount() / limit);
    long maxRank =
        IntStream.range(0, groups.getRowCount() / step)
            .mapToLong(index -> ranks.applyAsLong(index * step))
            .sorted()
            .toArray()[limit - 1];
    IntStream.Builder selected = IntStream.builder();
    for (int row = 0; row < groups.getRowCount(); row++) {
      if (ranks.applyAsLong(row) <= maxRank) {
        selected.add(row);
      }
    }
    return selected.build().toArray();
  }

  private static int[] sortByAllKeys(ReportQuery query, PartialResult groups, int limit) {
    return DigitSorter.sortItems(
        groups.getRowCount(), createDigits(query, groups, query.getTotalOrder()), limit);
  }

  private static List<IntUnaryOperator> createDigits(
      ReportQuery query, PartialResult groups, List<SortKey> order) {
    List<IntUnaryOperator> digits = new ArrayList<>();
    for (SortKey sortKey : order) {
      for (IntUnaryOperator digit : createAscendingDigits(query, groups, sortKey)) {
        digits.add(sortKey.descending() ? row -> ~digit.applyAsInt(row) : digit);
      }
    }
    return digits;
  }

  /** Maps a ratio to a long with the same order, in which null (NaN) is last in that direction. */
  public static long encodeRatio(double ratio, boolean descending) {
    if (Double.isNaN(ratio)) {
      return descending ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long bits = Double.doubleToRawLongBits(ratio);
    return bits ^ ((bits >> (Long.SIZE - 1)) & Long.MAX_VALUE);
  }

  /** Returns the refusal of a report with more than {@code maxRowCount} rows. */
  public static ServiceException createTooLargeError(int maxRowCount) {
    return new ServiceException(
        ErrorCategory.TOO_LARGE,
        "result_too_large",
        "The result has more than "
            + maxRowCount
            + " rows. Set limit, add filters, remove group_by keys, or request an asynchronous report.");
  }

  private static IntPredicate createPredicate(CompiledCondition condition, PartialResult groups) {
    Metric metric = condition.getMetric();
    if (metric.isRatio()) {
      IntToDoubleFunction ratios = groups.createReader(metric);
      return row -> condition.acceptsRatio(ratios.applyAsDouble(row));
    }
    SumColumn sums = groups.getSums(metric);
    return row ->
        sums.fitsInLong(row)
            ? condition.acceptsSum(sums.getLong(row))
            : condition.acceptsSum(sums.getBigInteger(row));
  }

  private static List<IntUnaryOperator> createAscendingDigits(
      ReportQuery query, PartialResult groups, SortKey sortKey) {
    return switch (sortKey.field()) {
      case Metric metric when metric.isRatio() -> {
        IntToDoubleFunction ratios = groups.createReader(metric);
        yield DigitSorter.createLongDigits(
            row -> encodeRatio(ratios.applyAsDouble(row), sortKey.descending()));
      }
      case Metric metric -> createSumDigits(groups.getSums(metric));
      case GroupKey key ->
          switch (groups.keys.get(query.groupBy().indexOf(key))) {
            case LongColumn longs -> DigitSorter.createLongDigits(row -> longs.values[row]);
            case TextColumn text -> List.of(new TextRanks(text));
          };
    };
  }

  private static List<IntUnaryOperator> createSumDigits(SumColumn sums) {
    List<IntUnaryOperator> digits = new ArrayList<>();
    if (sums.carries != null) {
      digits.addAll(DigitSorter.createLongDigits(sums::getCarry));
    }
    digits.addAll(DigitSorter.createLongDigits(sums::getLong));
    return digits;
  }

  /** Maps a row to its string's rank. The strings are sorted only if the order depends on them. */
  private static final class TextRanks implements IntUnaryOperator {
    private final TextColumn column;
    private int @Nullable [] ranks;

    TextRanks(TextColumn column) {
      this.column = column;
    }

    @Override
    public int applyAsInt(int row) {
      if (ranks == null) {
        int[] sortedCodes = DigitSorter.sortTexts(column.values);
        ranks = new int[sortedCodes.length];
        for (int rank = 0; rank < sortedCodes.length; rank++) {
          ranks[sortedCodes[rank]] = rank;
        }
      }
      return ranks[column.codes[row]];
    }
  }
}
