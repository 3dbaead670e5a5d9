package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a top-N whose order starts with keys. Each shard returns its leading groups, so all groups
 * up to the earliest of their last rows are known. That range grows until more than N of its groups
 * satisfy {@code having}. If few do, the shards return only the parts that satisfy {@link
 * PartConditions}, and those groups' other parts are looked up.
 */
record KeyRangeTopN(Subquery subquery, ShardRounds rounds) {
  /** The range grows to this many times the size at which N groups are expected to qualify. */
  private static final int SAFETY_FACTOR = 3;

  private static final int MAX_GROWTH_FACTOR = 32;

  CompletableFuture<Optional<PartialResult>> findReport() {
    ReportQuery query = subquery.query();
    return searchRange(
        query.having().isEmpty() ? query.limit() + 1 : rounds.getFirstFetchRowCount(query.limit()),
        List.of());
  }

  private CompletableFuture<Optional<PartialResult>> searchRange(
      int fetchRowCount, List<MetricCondition> partConditions) {
    return rounds.runRound(
        subquery.selectLeadingGroups(fetchRowCount, partConditions),
        results -> {
          OmittedGroupBounds bounds = new OmittedGroupBounds(subquery.query(), results, rounds);
          PartialResult inRange =
              ResultMerger.mergeResults(
                  results.stream().map(bounds::selectCompleteKeyRange).toList());
          boolean hasAllGroups = results.stream().noneMatch(PartialResult::isTruncated);
          return (partConditions.isEmpty()
                  ? CompletableFuture.completedFuture(inRange)
                  : rounds.lookUpGroups(subquery, inRange))
              .thenCompose(
                  groups -> {
                    PartialResult report = ResultFinisher.finishReport(subquery.query(), groups);
                    boolean isProven = hasAllGroups || report.isTruncated();
                    rounds
                        .limits
                        .listener()
                        .recordOutcome(
                            partConditions.isEmpty()
                                ? Shortcut.KEY_RANGE
                                : Shortcut.CONDITIONAL_KEY_RANGE,
                            isProven);
                    return isProven
                        ? CompletableFuture.completedFuture(Optional.of(report))
                        : widenRange(fetchRowCount, partConditions, report.getRowCount());
                  });
        });
  }

  private CompletableFuture<Optional<PartialResult>> widenRange(
      int fetchRowCount, List<MetricCondition> partConditions, int acceptedCount) {
    long factor =
        Math.min(
            MAX_GROWTH_FACTOR,
            SAFETY_FACTOR * (subquery.query().limit() + 1L) / Math.max(1, acceptedCount));
    List<MetricCondition> derivedConditions =
        PartConditions.deriveConditions(subquery.query(), rounds);
    boolean acceptsFewGroups = factor == MAX_GROWTH_FACTOR || acceptedCount == 0;
    if (acceptsFewGroups && partConditions.isEmpty() && !derivedConditions.isEmpty()) {
      return searchRange(fetchRowCount, derivedConditions);
    }
    // Every shard may have a part of each group that is looked up.
    int maxFetchRowCount =
        partConditions.isEmpty()
            ? rounds.maxFetchRowCount
            : rounds.maxFetchRowCount / Math.min(rounds.shardCount, 4);
    int nextRowCount = (int) Math.min(maxFetchRowCount, factor * fetchRowCount);
    return 2L * fetchRowCount <= maxFetchRowCount && rounds.mayGuessAgain(nextRowCount)
        ? searchRange(nextRowCount, partConditions)
        : CompletableFuture.completedFuture(Optional.empty());
  }
}
