package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.KeyRestriction;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.scan.KeyConditions;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a top-N whose order has keys and then a metric. The top-N by keys alone has the same values
 * of the leading keys, and all groups of each value but the last. So only the groups of that last
 * value are ranked by the metric.
 */
record LeadingKeyTopN(ReportSearch search, Subquery subquery) {
  boolean isApplicable() {
    int keyCount = getLeadingKeys().size();
    List<SortKey> order = subquery.query().orderBy();
    return keyCount > 0 && keyCount < order.size() && order.get(keyCount).field() instanceof Metric;
  }

  CompletableFuture<PartialResult> findReport() {
    return search
        .rounds()
        .continueOnPool(
            search.findReport(subquery.changeQuery(builder -> builder.orderBy(getLeadingKeys()))),
            top ->
                top.isTruncated()
                    ? rankLastValue(top)
                    : CompletableFuture.completedFuture(search.finishReport(subquery, top)));
  }

  private CompletableFuture<PartialResult> rankLastValue(PartialResult top) {
    ReportQuery query = subquery.query();
    List<SortKey> keys = getLeadingKeys();
    RowOrder order = new RowOrder(query.groupBy(), keys);
    PartialResult last = top.selectRows(new int[] {top.getRowCount() - 1});
    PartialResult earlier = top.filterRows(row -> order.compareRows(top, row, last, 0) < 0);
    Subquery lastValue =
        subquery
            .addRestrictions(
                KeyRestriction.matchValues(
                    query, keys.stream().map(key -> (GroupKey) key.field()).toList(), last))
            .changeQuery(
                builder ->
                    builder
                        .orderBy(query.orderBy().subList(keys.size(), query.orderBy().size()))
                        .limit(query.limit() - earlier.getRowCount()));
    search.rounds().limits.listener().recordOutcome(Shortcut.LEADING_KEYS, true);
    return search
        .findReport(lastValue)
        .thenCompose(
            ranked ->
                search
                    .rounds()
                    .job
                    .runTask(
                        () ->
                            search
                                .finishReport(
                                    subquery, ResultMerger.mergeResults(List.of(earlier, ranked)))
                                .withOmittedGroupCount(top.getOmittedGroupCount())));
  }

  private List<SortKey> getLeadingKeys() {
    return subquery.query().orderBy().stream()
        .takeWhile(sortKey -> KeyConditions.supportsKey(sortKey.field()))
        .toList();
  }
}
