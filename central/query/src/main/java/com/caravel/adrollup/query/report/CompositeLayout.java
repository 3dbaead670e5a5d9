package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportShape;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Sums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a composite query's rows in one {@link PartialResult}, which can then be spilled
 * and paged like any other. Its key columns are those of {@code group_by}, the index of the row's
 * grouping, and the low and high bits of each value that is not a stored sum of the report's range.
 */
public final class CompositeLayout {
  /** Stands for a key that a row's grouping lacks. It is no id. */
  private static final long ABSENT_KEY = -1;

  private final ReportQuery query;
  private final List<ReportShape.Grouping> groupings;
  private final List<Metric> storedSums;
  private final List<Metric> distinctCounts;
  private final List<Metric> previousColumns;
  private final int groupingIndex;

  public CompositeLayout(ReportQuery query) {
    this.query = query;
    groupings = query.options().shape().listGroupings(query.groupBy());
    storedSums = listStoredSums(query);
    distinctCounts = query.metrics().stream().filter(Metric::isDistinctCount).toList();
    previousColumns =
        query.options().comparisonRange() == null
            ? List.of()
            : Stream.concat(storedSums.stream(), distinctCounts.stream()).toList();
    groupingIndex = query.groupBy().size();
  }

  /**
   * Returns the query for the stored sums of query, which selects rows unless that is composite.
   */
  static ReportQuery createPlainQuery(ReportQuery query) {
    boolean selectsRows =
        query.options().shape().limitPer() == null && !ShapeComposer.selectsByDistinctCount(query);
    return query.toBuilder()
        .metrics(listStoredSums(query))
        .having(selectsRows ? query.having() : List.of())
        .orderBy(selectsRows ? query.orderBy() : List.of())
        .limit(selectsRows ? query.limit() : ReportQuery.NO_LIMIT)
        .options(query.options().withShape(ReportShape.NONE))
        .build();
  }

  /** Returns grouping with all stored sums of query, including those of its {@code having}. */
  static ReportQuery keepColumns(ReportQuery grouping, ReportQuery query) {
    return grouping.toBuilder()
        .metrics(
            Stream.concat(query.metrics().stream(), listStoredSums(query).stream())
                .distinct()
                .toList())
        .build();
  }

  /** Returns the number of rows that are groups of all keys. They come first. */
  public int countGroups(PartialResult rows) {
    int count = rows.getRowCount();
    while (count > 0 && rows.getLongKey(groupingIndex, count - 1) != 0) {
      count--;
    }
    return count;
  }

  public ReportRow createRow(PartialResult rows, int rowIndex) {
    return new Row(rows, rowIndex);
  }

  /** Concatenates tables, which has one element for each grouping. */
  PartialResult encodeRows(List<GroupTable> tables) {
    List<PartialResult> parts = new ArrayList<>();
    for (int index = 0; index < tables.size(); index++) {
      parts.add(encodeTable(tables.get(index), index));
    }
    return ResultMerger.mergeResults(parts)
        .withOmittedGroupCount(tables.getFirst().current().getOmittedGroupCount())
        .withStats(
            tables.stream()
                .map(table -> table.current().getStats())
                .reduce(ScanStats.NONE, ScanStats::plus));
  }

  private static List<Metric> listStoredSums(ReportQuery query) {
    List<Metric> sums =
        query.getRequiredSums().stream().filter(Predicate.not(Metric::isDistinctCount)).toList();
    return sums.isEmpty() ? List.of(Metric.EVENTS) : sums;
  }

  private PartialResult encodeTable(GroupTable table, int index) {
    PartialResult rows = table.current();
    List<KeyColumn> columns = new ArrayList<>();
    for (GroupKey key : query.groupBy()) {
      int keyIndex = groupings.get(index).keys().indexOf(key);
      columns.add(
          keyIndex >= 0
              ? rows.getKeyColumn(keyIndex)
              : KeyType.of(key) == KeyType.TEXT
                  ? TextColumn.fromCodes(new int[rows.getRowCount()], _ -> new byte[0])
                  : createConstantColumn(rows.getRowCount(), ABSENT_KEY));
    }
    columns.add(createConstantColumn(rows.getRowCount(), index));
    distinctCounts.forEach(metric -> columns.addAll(PreviousSums.splitSums(rows, metric)));
    for (Metric metric : previousColumns) {
      columns.addAll(PreviousSums.splitSums(Objects.requireNonNull(table.previous()), metric));
    }
    return rows.withKeys(columns).withSums(storedSums, rows::getSums);
  }

  private static LongColumn createConstantColumn(int rowCount, long value) {
    long[] values = new long[rowCount];
    Arrays.fill(values, value);
    return new LongColumn(values);
  }

  private final class Row implements ReportRow {
    private final PartialResult rows;
    private final int rowIndex;
    private final ResultRow storedRow;

    Row(PartialResult rows, int rowIndex) {
      this.rows = rows;
      this.rowIndex = rowIndex;
      storedRow = new ResultRow(rows, rowIndex, null);
    }

    @Override
    public ReportShape.Grouping findGrouping() {
      return groupings.get((int) rows.getLongKey(groupingIndex, rowIndex));
    }

    @Override
    public long getLongKey(int keyIndex) {
      return storedRow.getLongKey(keyIndex);
    }

    @Override
    public byte[] getTextKey(int keyIndex) {
      return storedRow.getTextKey(keyIndex);
    }

    @Override
    public long getLowBits(Metric sum) {
      return selectSums(sum).getLowBits(sum);
    }

    @Override
    public long getHighBits(Metric sum) {
      return selectSums(sum).getHighBits(sum);
    }

    @Override
    public @Nullable Sums getPreviousSums() {
      return previousColumns.isEmpty()
          ? null
          : new PreviousSums(
              rows, rowIndex, groupingIndex + 1 + 2 * distinctCounts.size(), previousColumns);
    }

    private Sums selectSums(Metric sum) {
      return sum.isDistinctCount()
          ? new PreviousSums(rows, rowIndex, groupingIndex + 1, distinctCounts)
          : storedRow;
    }
  }
}
