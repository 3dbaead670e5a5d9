package com.caravel.adrollup.engine.prune;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.scan.KeyConditions;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.store.RowCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes a top-N that group keys decide. The N-th key of a sample is a cutoff, and the rows up to
 * it form a prefix of the order. That is the result if it has more than N groups. While skipping
 * the other rows pays off, a larger sample of the remaining ones gives a lower cutoff.
 *
 * <p>Keys also decide an order that starts with ascending metrics, if these are 0 in the whole
 * top-N and cannot be negative. That is the usual outcome of "fewest clicks" over many groups. A
 * sample cannot tell which groups are at 0 or satisfy {@code having}, so the cutoffs are tried from
 * the lowest until one has enough of them.
 */
final class KeyCutoff {
  private static final int FIRST_SAMPLE_ROWS_PER_GROUP = 32;
  private static final int SAMPLE_GROWTH_FACTOR = 8;
  private static final int MIN_SAMPLE_DIVISOR = 6;

  /** How many times more groups a prefix gets if only some of them qualify. */
  private static final int UNCERTAINTY_FACTOR = 4;

  private final Execution execution;
  private final ReportQuery query;
  private final GroupSelection selection;
  private final ScanSet allRows;
  private final boolean hasFewGroups;
  private final List<Metric> leadingMetrics;
  private final List<SortKey> leadingKeys;

  /** The plans of ever shorter prefixes. */
  private final List<ScanSet> prefixes = new ArrayList<>();

  KeyCutoff(
      Execution execution,
      ReportQuery query,
      GroupSelection selection,
      ScanSet allRows,
      long keySpace) {
    hasFewGroups = keySpace < execution.tuning.minPruningRowCount();
    this.execution = execution;
    this.query = query;
    this.selection = selection;
    this.allRows = allRows;
    List<SortKey> order = query.getTotalOrder();
    leadingMetrics =
        order.stream()
            .takeWhile(sortKey -> sortKey.field() instanceof Metric && !sortKey.descending())
            .map(sortKey -> (Metric) sortKey.field())
            .toList();
    leadingKeys =
        order.stream()
            .skip(leadingMetrics.size())
            .takeWhile(sortKey -> KeyConditions.supportsKey(sortKey.field()))
            .toList();
  }

  boolean isApplicable() {
    return !leadingKeys.isEmpty();
  }

  CompletableFuture<PartialResult> computeTopGroups() {
    long sampleRowCount =
        Math.max(
            execution.tuning.minPruningRowCount() / 32,
            Math.min(
                FIRST_SAMPLE_ROWS_PER_GROUP * countPrefixGroups(), allRows.getRowCount() / 32));
    return execution
        .checkNonNegative(leadingMetrics, allRows)
        .thenCompose(
            isNonNegative ->
                isNonNegative
                    ? findPrefixes(allRows, sampleRowCount, 0)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(_ -> tryPrefixes());
  }

  private long countPrefixGroups() {
    return (query.limit() + 1L) * (isUncertain() ? UNCERTAINTY_FACTOR : 1);
  }

  private boolean isUncertain() {
    return !leadingMetrics.isEmpty() || !query.having().isEmpty();
  }

  private CompletableFuture<Boolean> findPrefixes(
      ScanSet rows, long sampleRowCount, int previousGroupCount) {
    long divisor = rows.getRowCount() / sampleRowCount;
    // Where the last cutoff skipped few further rows, the next one is unlikely to repay a large
    // sample.
    boolean hasStalled =
        !prefixes.isEmpty()
            && rows.getRowCount()
                > (prefixes.size() == 1 ? allRows : prefixes.get(prefixes.size() - 2)).getRowCount()
                    * 3
                    / 4;
    if (divisor < MIN_SAMPLE_DIVISOR * (hasStalled ? 3L : 1L)) {
      return CompletableFuture.completedFuture(true);
    }
    int groupCount = (int) Math.min(countPrefixGroups(), Integer.MAX_VALUE / 2);
    ReportQuery sampleQuery =
        query.toBuilder()
            .metrics(List.of(Metric.IMPRESSIONS))
            .having(List.of())
            .orderBy(leadingKeys)
            .limit(groupCount)
            .build();
    return execution
        .aggregateSample(sampleQuery, GroupSelection.ofLeadingGroups(groupCount), rows, divisor)
        .thenCompose(
            sample -> {
              long nextRowCount = sampleRowCount * SAMPLE_GROWTH_FACTOR;
              if (!sample.isTruncated()) {
                boolean hasAllGroups =
                    previousGroupCount > 0
                        && sample.getRowCount() < previousGroupCount * 5L / 4 + 1;
                return hasAllGroups
                    ? CompletableFuture.completedFuture(true)
                    : findPrefixes(rows, nextRowCount, sample.getRowCount());
              }
              RowCondition cutoff =
                  new KeyConditions(execution.conditions, query)
                      .matchKeysUpTo(listDecidingKeys(sample), sample, groupCount - 1);
              return execution
                  .planRows(query, cutoff.and(allRows.getCondition()))
                  .thenCompose(
                      prefix -> {
                        prefixes.add(prefix);
                        boolean canSkipMore =
                            prefix.getStats().rollupRowCount()
                                > prefix.getStats().rawRowCount() / 2;
                        return canSkipMore
                            ? findPrefixes(prefix, nextRowCount, 0)
                            : CompletableFuture.completedFuture(true);
                      });
            });
  }

  /** Leaves out the later keys, on which the last group ties with few others of {@code sample}. */
  private List<SortKey> listDecidingKeys(PartialResult sample) {
    int lastRow = sample.getRowCount() - 1;
    int keyCount = 0;
    for (boolean isTied = true; isTied && keyCount < leadingKeys.size(); keyCount++) {
      KeyColumn column =
          sample.getKeyColumn(
              query.groupBy().indexOf((GroupKey) leadingKeys.get(keyCount).field()));
      isTied = column.compareValues(lastRow, column, Math.max(0, lastRow - 1)) == 0;
    }
    // The last value may still be a frequent one.
    return leadingKeys.subList(0, Math.min(leadingKeys.size(), keyCount + 1));
  }

  private CompletableFuture<PartialResult> tryPrefixes() {
    // With few groups a prefix saves only the rows that it skips, and it may be read in vain.
    if (prefixes.isEmpty() || (hasFewGroups && isUncertain() && isLargePart(prefixes.getLast()))) {
      return execution.aggregateOrDecline(query, selection, allRows);
    }
    return execution
        .aggregateRows(query, selection, prefixes.removeLast())
        .thenCompose(
            top -> {
              if (isDecidedByKeys(top)) {
                return CompletableFuture.completedFuture(top);
              }
              if (top.isTruncated() && !isAtZero(top, 0)) {
                // A few times more groups will hardly have N at 0.
                prefixes.removeIf(this::isLargePart);
              }
              return tryPrefixes();
            });
  }

  private boolean isDecidedByKeys(PartialResult top) {
    return top.isTruncated() && (top.getRowCount() == 0 || isAtZero(top, top.getRowCount() - 1));
  }

  private boolean isAtZero(PartialResult groups, int row) {
    return leadingMetrics.stream()
        .allMatch(metric -> groups.createReader(metric).applyAsDouble(row) == 0);
  }

  private boolean isLargePart(ScanSet prefix) {
    return prefix.getRowCount() > allRows.getRowCount() / UNCERTAINTY_FACTOR;
  }
}
