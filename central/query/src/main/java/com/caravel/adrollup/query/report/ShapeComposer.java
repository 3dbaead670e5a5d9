package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportShape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Computes the rows of a composite query, which has distinct counts, {@code limit_per} or {@code
 * subtotals}, from plain queries on the same snapshots.
 */
record ShapeComposer(GroupReader reader) {
  /**
   * Returns the rows of query in the form of {@link CompositeLayout}, before its offset applies.
   */
  CompletableFuture<PartialResult> computeRows(ReportQuery query) {
    CompletableFuture<List<GroupTable>> subtotals = CompletableFuture.completedFuture(List.of());
    // One at a time, so that the row limit also bounds their memory.
    for (List<GroupKey> keys : query.options().shape().subtotals()) {
      ReportQuery grouping = CompositeLayout.keepColumns(query.selectGrouping(keys), query);
      subtotals =
          subtotals.thenCompose(
              earlier -> computeTables(grouping).thenApply(tables -> joinTables(earlier, tables)));
    }
    return computeTables(query)
        .thenCombine(subtotals, this::joinTables)
        .thenCompose(
            tables ->
                reader.getEngine().runTask(() -> new CompositeLayout(query).encodeRows(tables)));
  }

  static ServiceException createTooLargeError(int maxRowCount) {
    return new ServiceException(
        ErrorCategory.TOO_LARGE,
        "result_too_large",
        "With subtotals, limit_per or distinct counts, a report can have %d rows. Add filters, or remove group_by keys."
            .formatted(maxRowCount));
  }

  /** Returns the groups of query, followed by the others of its partitions if it asks for them. */
  private CompletableFuture<List<GroupTable>> computeTables(ReportQuery query) {
    ReportQuery plain = CompositeLayout.createPlainQuery(query);
    DistinctCounter counter = new DistinctCounter(reader, plain);
    List<Metric> counts = query.listDistinctCounts();
    RowSelector selector = new RowSelector(query, reader.getMaxRowCount());
    if (selectsByDistinctCount(query)) {
      return fetchTable(plain)
          .thenCompose(groups -> counter.addCounts(groups, counts))
          .thenCompose(
              groups ->
                  reader
                      .getEngine()
                      .runTask(
                          () -> {
                            selector.addGroups(groups);
                            return finishTables(query, selector, groups.current().getStats());
                          }));
    }
    CompletableFuture<List<GroupTable>> tables =
        query.options().shape().limitPer() == null
            ? fetchTable(plain).thenApply(List::of)
            : reader
                .forEachBatch(
                    plain,
                    batch -> selector.addGroups(GroupTable.fromRows(plain, batch)),
                    new PartitionSearch(reader, query, plain, selector)::findLeadingRows)
                .thenCompose(
                    stats ->
                        reader.getEngine().runTask(() -> finishTables(query, selector, stats)));
    // A report with a distinct count among these metrics has no others.
    return counts.isEmpty()
        ? tables
        : tables
            .thenCompose(groups -> counter.addCounts(groups.getFirst(), counts))
            .thenApply(List::of);
  }

  static boolean selectsByDistinctCount(ReportQuery query) {
    return !query.toBuilder().metrics(List.of()).build().listDistinctCounts().isEmpty();
  }

  private CompletableFuture<GroupTable> fetchTable(ReportQuery plain) {
    return reader
        .fetchRows(plain)
        .thenCompose(rows -> reader.getEngine().runTask(() -> GroupTable.fromRows(plain, rows)));
  }

  private static List<GroupTable> finishTables(
      ReportQuery query, RowSelector selector, ScanStats stats) {
    GroupTable selected = selector.finishRows();
    GroupTable rows = new GroupTable(selected.current().withStats(stats), selected.previous());
    ReportShape.PartitionLimit limitPer = query.options().shape().limitPer();
    return limitPer != null && limitPer.others()
        ? List.of(
            rows, selector.listOthers(rows.filterRows(row -> row >= query.options().offset())))
        : List.of(rows);
  }

  private List<GroupTable> joinTables(List<GroupTable> first, List<GroupTable> second) {
    List<GroupTable> tables = Stream.concat(first.stream(), second.stream()).toList();
    if (tables.stream().mapToLong(GroupTable::getRowCount).sum() > reader.getMaxRowCount()) {
      throw createTooLargeError(reader.getMaxRowCount());
    }
    return tables;
  }
}
