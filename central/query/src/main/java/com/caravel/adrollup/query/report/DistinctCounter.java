package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts a dimension's distinct values in each row of a report, as the number of groups that the
 * row has when it is also grouped by that dimension. Those groups are never all in memory.
 *
 * @param query has the rows' keys, and is not composite
 */
record DistinctCounter(GroupReader reader, ReportQuery query) {
  /** Up to this many rows, filters on their keys spare the scan of other groups. */
  private static final int MAX_FILTERED_ROW_COUNT = 10_000;

  /** Returns rows with the column of each of metrics, and with the further scans in its stats. */
  CompletableFuture<GroupTable> addCounts(GroupTable rows, List<Metric> metrics) {
    CompletableFuture<GroupTable> result = CompletableFuture.completedFuture(rows);
    List<Metric> sums = new ArrayList<>(query.getRequiredSums());
    for (Metric metric : metrics) {
      List<Metric> presentSums = List.copyOf(sums);
      result = result.thenCompose(table -> addCount(table, presentSums, metric));
      sums.add(metric);
    }
    return result;
  }

  private CompletableFuture<GroupTable> addCount(
      GroupTable rows, List<Metric> presentSums, Metric metric) {
    GroupKey key =
        Objects.requireNonNull(
            FieldNames.of(query.schema()).getDimensions().get(metric.getDistinctKeyName()));
    ReportQuery valueQuery =
        query.toBuilder()
            .groupBy(Stream.concat(query.groupBy().stream(), Stream.of(key)).distinct().toList())
            .filter(restrictFilter(rows.current()))
            .metrics(List.of(Metric.EVENTS))
            .having(List.of())
            .orderBy(List.of())
            .limit(ReportQuery.NO_LIMIT)
            .build();
    long[] counts = new long[rows.getRowCount()];
    long[] previousCounts = new long[rows.getRowCount()];
    Consumer<PartialResult> batchConsumer =
        batch ->
            countValues(
                rows, GroupTable.fromRows(valueQuery, batch), Long::signum, counts, previousCounts);
    return (mayCountAtSources(rows.current(), key)
            ? reader.countGroups(
                valueQuery,
                rows.getRowCount(),
                totals ->
                    countValues(
                        rows, new GroupTable(totals, null), count -> count, counts, previousCounts),
                batchConsumer)
            : reader.forEachBatch(valueQuery, batchConsumer))
        .thenApply(
            stats -> {
              GroupTable table = rows.addSums(presentSums, metric, counts, previousCounts);
              return new GroupTable(
                  table.current().withStats(table.current().getStats().plus(stats)),
                  table.previous());
            });
  }

  /** Returns whether the values' groups, without key, are just the report's rows. */
  private boolean mayCountAtSources(PartialResult rows, GroupKey key) {
    boolean hasOneFilteredKey =
        rows.getRowCount() <= MAX_FILTERED_ROW_COUNT
            && query.groupBy().size() == 1
            && query.getGroupDimensions().size() == 1;
    return query.options().comparisonRange() == null
        && !query.groupBy().contains(key)
        && (hasAllGroups(rows) || hasOneFilteredKey);
  }

  private boolean hasAllGroups(PartialResult rows) {
    return !rows.isTruncated() && query.having().isEmpty();
  }

  /** valueCounts maps the {@code events} of one of values to the number of values it stands for. */
  private void countValues(
      GroupTable rows,
      GroupTable values,
      LongUnaryOperator valueCounts,
      long[] counts,
      long[] previousCounts) {
    List<Integer> keyIndexes = IntStream.range(0, query.groupBy().size()).boxed().toList();
    // Merged rows are numbered in order of first occurrence, so the report's rows keep theirs.
    ResultMerger merger =
        new ResultMerger(
            List.of(
                GroupTable.selectKeys(rows.current(), keyIndexes),
                GroupTable.selectKeys(values.current(), keyIndexes)));
    SumColumn events = values.current().getSums(Metric.EVENTS);
    SumColumn previousEvents =
        values.previous() == null ? null : values.previous().getSums(Metric.EVENTS);
    for (int value = 0; value < values.getRowCount(); value++) {
      int row = merger.getMergedRow(counts.length + value);
      if (row < counts.length) {
        counts[row] += valueCounts.applyAsLong(events.getLong(value));
        previousCounts[row] +=
            previousEvents == null ? 0 : Long.signum(previousEvents.getLong(value));
      }
    }
  }

  private Filter restrictFilter(PartialResult rows) {
    Filter filter = query.filter();
    if (rows.getRowCount() > MAX_FILTERED_ROW_COUNT || hasAllGroups(rows)) {
      return filter;
    }
    for (Dimension dimension : query.getGroupDimensions()) {
      int keyIndex = query.groupBy().indexOf(new DimensionKey(dimension));
      IntStream rowIndexes = IntStream.range(0, rows.getRowCount());
      filter =
          filter.and(
              dimension.isNumeric()
                  ? new Filter.IdIn(
                      dimension,
                      rowIndexes.mapToObj(row -> rows.getLongKey(keyIndex, row)).toList())
                  : new Filter.TextIn(
                      dimension,
                      rowIndexes
                          .mapToObj(
                              row ->
                                  new String(
                                      rows.getTextKey(keyIndex, row), StandardCharsets.UTF_8))
                          .toList()));
    }
    return filter;
  }
}
