package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Chooses how the shards' groups become a report. Each shortcut either proves its result over all
 * shards or gives up; the last resort merges all groups. Some shortcuts reduce the report to
 * simpler ones, which are searched in the same way.
 */
record ReportSearch(ShardRounds rounds, int maxRowCount) {
  /**
   * A probe returns up to this share of a round's rows per shard, if no shortcut would skip rows.
   */
  private static final int PROBE_DIVISOR = 16;

  /** The same, if a shortcut is likely to skip most rows. */
  private static final int SMALL_PROBE_DIVISOR = 2048;

  CompletableFuture<PartialResult> findReport(Subquery requested) {
    if (requested.query().selectsByFormula()) {
      return mergeAllGroups(requested);
    }
    Subquery subquery = simplifyQuery(requested);
    if (!needsProbe(subquery)) {
      return searchGroups(subquery);
    }
    return rounds.runRound(
        subquery.selectProbe(getProbeRowCount(subquery.query())),
        results -> {
          if (results.stream().noneMatch(PartialResult::isTruncated)) {
            return CompletableFuture.completedFuture(
                finishReport(subquery, ResultMerger.mergeResults(results)));
          }
          if (subquery.query().having().stream()
              .anyMatch(
                  condition ->
                      PartConditions.requiresNegativeValue(condition)
                          && rounds.isNonNegative(condition.metric()))) {
            rounds.limits.listener().recordOutcome(Shortcut.UNSATISFIABLE_HAVING, true);
            return CompletableFuture.completedFuture(PartialResult.createEmpty(subquery.query()));
          }
          return searchGroups(simplifyQuery(subquery));
        });
  }

  /** Returns the report of {@code groups}, which are completely merged. */
  PartialResult finishReport(Subquery subquery, PartialResult groups) {
    PartialResult report = ResultFinisher.finishReport(subquery.query(), groups);
    if (report.getRowCount() > maxRowCount) {
      throw ResultFinisher.createTooLargeError(maxRowCount);
    }
    return report;
  }

  CompletableFuture<PartialResult> mergeAllGroups(Subquery subquery) {
    boolean fitsInRound =
        Math.min(subquery.query().limit(), maxRowCount) <= rounds.maxFetchRowCount;
    if (isOnOneShard(subquery.query()) && fitsInRound) {
      return rounds.fetchRound(subquery.selectReport(maxRowCount)).thenApply(List::getFirst);
    }
    PartitionedMerge merge = new PartitionedMerge(subquery, rounds, maxRowCount);
    return rounds.mayFinishAtSources()
        ? rounds.mergeRemotely(
            sources -> sources.finishAtSources(subquery, maxRowCount), merge::mergeReport)
        : merge.mergeReport();
  }

  private CompletableFuture<PartialResult> searchGroups(Subquery subquery) {
    ReportQuery query = subquery.query();
    // Every round reads the raw rows again, and one shard has no merge to avoid.
    if (query.groupBy().isEmpty() || (isOnOneShard(query) && rounds.readsMostlyRawRows())) {
      return mergeAllGroups(subquery);
    }
    List<Supplier<CompletableFuture<Optional<PartialResult>>>> shortcuts = new ArrayList<>();
    CandidateSearch candidates = new CandidateSearch(this, subquery);
    if (isTopN(query)) {
      LeadingKeyTopN leadingKeys = new LeadingKeyTopN(this, subquery);
      if (leadingKeys.isApplicable()) {
        return leadingKeys.findReport();
      }
      Optional<SparseTopN> sparse = SparseTopN.createFor(subquery, rounds);
      sparse.ifPresent(search -> shortcuts.add(search::findReport));
      if (!isOnOneShard(query) && sparse.isEmpty()) {
        if (query.getTotalOrder().getFirst().field() instanceof GroupKey) {
          shortcuts.add(new KeyRangeTopN(subquery, rounds)::findReport);
        } else if (OmittedGroupBounds.supportsOrder(query, rounds)
            && !rejectsLargestGroups(query)) {
          shortcuts.add(new ThresholdTopN(subquery, rounds)::findReport);
        }
      }
    }
    if (subquery.scope().hashFilter().isEmpty()) {
      shortcuts.add(candidates::findByClickCost);
      if (!isOnOneShard(query)) {
        shortcuts.add(candidates::findByPartConditions);
      }
      shortcuts.add(candidates::findBySemiJoin);
    }
    CompletableFuture<Optional<PartialResult>> report =
        CompletableFuture.completedFuture(Optional.empty());
    for (Supplier<CompletableFuture<Optional<PartialResult>>> shortcut : shortcuts) {
      report =
          report.thenCompose(
              found ->
                  found.isPresent() ? CompletableFuture.completedFuture(found) : shortcut.get());
    }
    return report.thenCompose(
        found ->
            found
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> mergeAllGroups(subquery)));
  }

  /**
   * Removes the conditions that every group satisfies, and the sort keys after the last group key.
   */
  private Subquery simplifyQuery(Subquery subquery) {
    ReportQuery query = subquery.query();
    List<SortKey> order = new ArrayList<>();
    int keyCount = 0;
    for (SortKey sortKey : query.orderBy()) {
      if (keyCount < query.groupBy().size()) {
        order.add(sortKey);
        keyCount += sortKey.field() instanceof GroupKey ? 1 : 0;
      }
    }
    List<MetricCondition> having =
        query.having().stream()
            .filter(
                condition ->
                    !(PartConditions.acceptsEveryNonNegativeValue(condition)
                        && rounds.isNonNegative(condition.metric())))
            .toList();
    return subquery.changeQuery(builder -> builder.orderBy(order).having(having));
  }

  /**
   * Returns false if the first round of the search is also the last one where there are few groups.
   */
  private boolean needsProbe(Subquery subquery) {
    ReportQuery query = subquery.query();
    return !query.groupBy().isEmpty()
        && (!query.having().isEmpty()
            || SemiJoin.findFor(subquery).isPresent()
            || (isTopN(query)
                && (new LeadingKeyTopN(this, subquery).isApplicable()
                    || (rounds.shardCount > 1
                        && query.getTotalOrder().getFirst().field() instanceof Metric metric
                        && metric.isRatio()))));
  }

  private int getProbeRowCount(ReportQuery query) {
    if (query.having().stream().anyMatch(PartConditions::requiresNegativeValue)) {
      return 0;
    }
    SortKey first = query.getTotalOrder().getFirst();
    boolean skipsRows =
        isTopN(query)
            && (!(first.field() instanceof Metric metric)
                || metric == Metric.CONVERSION_RATE
                || (first.descending() && !metric.isRatio()));
    int roundRowCount = rounds.limits.maxRoundRowCount();
    return Math.min(
        rounds.maxFetchRowCount,
        skipsRows
            ? Math.max(
                rounds.getFirstFetchRowCount(query.limit()), roundRowCount / SMALL_PROBE_DIVISOR)
            : roundRowCount / PROBE_DIVISOR);
  }

  /**
   * Returns whether the order is descending, and few of the leading groups will satisfy {@code
   * having}.
   */
  private static boolean rejectsLargestGroups(ReportQuery query) {
    return query.orderBy().getFirst().descending()
        && query.having().stream()
            .anyMatch(
                condition ->
                    (condition.operator() == ComparisonOperator.EQ
                            && condition.value().signum() != 0)
                        || (PartConditions.hasMaximum(condition)
                            && condition.metric() == query.orderBy().getFirst().field()));
  }

  /** Only a merge of all groups that satisfy {@code having} counts them. */
  private boolean isTopN(ReportQuery query) {
    return !query.options().rowCount()
        && query.limit() > 0
        && query.limit() <= maxRowCount
        && rounds.getFirstFetchRowCount(query.limit()) <= rounds.maxFetchRowCount;
  }

  private boolean isOnOneShard(ReportQuery query) {
    return rounds.shardCount == 1 && !query.options().rowCount();
  }
}
