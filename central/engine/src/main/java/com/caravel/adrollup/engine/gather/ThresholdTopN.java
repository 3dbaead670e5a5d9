package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds an exact top-N over several shards with the threshold algorithm. Every shard returns its
 * leading groups. A second round completes the sums of the candidates that some shard omitted,
 * unless they cannot reach the top. The report stands once its last row provably precedes every
 * group that no shard returned; otherwise the search repeats with more groups per shard.
 */
record ThresholdTopN(Subquery subquery, ShardRounds rounds) {
  private static final int MAX_GROWTH_FACTOR = 8;

  /**
   * Every shard may have a part of each candidate, so one shard names at most this share of a
   * round's groups.
   */
  private static final int MAX_FETCH_DIVISOR = 4;

  /** Returns the report, or nothing if no proof was found within the maximum fetch size. */
  CompletableFuture<Optional<PartialResult>> findReport() {
    return searchLeadingGroups(rounds.getFirstFetchRowCount(subquery.query().limit()));
  }

  private CompletableFuture<Optional<PartialResult>> searchLeadingGroups(int fetchRowCount) {
    return rounds.runRound(
        subquery.selectLeadingGroups(fetchRowCount, List.of()),
        results ->
            results.stream().anyMatch(result -> result.isTruncated() && result.getRowCount() == 0)
                ? CompletableFuture.completedFuture(Optional.empty())
                : proveReport(results, fetchRowCount));
  }

  private CompletableFuture<Optional<PartialResult>> proveReport(
      List<PartialResult> results, int fetchRowCount) {
    return new LeadingCandidates(subquery, rounds, results)
        .rankCandidates()
        .thenCompose(
            report -> {
              boolean isProven =
                  results.stream().noneMatch(PartialResult::isTruncated)
                      || (report.isTruncated()
                          && new OmittedGroupBounds(subquery.query(), results, rounds)
                              .precedesUnseenGroups(report, report.getRowCount() - 1));
              rounds.limits.listener().recordOutcome(Shortcut.THRESHOLD, isProven);
              if (isProven) {
                return CompletableFuture.completedFuture(Optional.of(report));
              }
              int factor = selectGrowthFactor(report, results);
              return report.getRowCount() > 0
                      && (long) fetchRowCount * factor
                          <= rounds.maxFetchRowCount / MAX_FETCH_DIVISOR
                      && rounds.mayGuessAgain((long) fetchRowCount * factor)
                  ? searchLeadingGroups(fetchRowCount * factor)
                  : CompletableFuture.completedFuture(Optional.empty());
            });
  }

  /** Assumes that sums fall at least with the square root of their rank, and doubles the need. */
  private int selectGrowthFactor(PartialResult report, List<PartialResult> results) {
    SortKey first = subquery.query().orderBy().getFirst();
    if (!first.descending() || !report.isTruncated()) {
      return MAX_GROWTH_FACTOR;
    }
    double lastScore =
        OmittedGroupBounds.getScore(report, report.getRowCount() - 1, first).doubleValue();
    double ratio =
        new OmittedGroupBounds(subquery.query(), results, rounds).findMaxScore(first).doubleValue()
            / lastScore;
    // A tie ends only where its run of equal sums does.
    return lastScore > 0 && ratio > 1
        ? Math.clamp(Math.round(2 * ratio * ratio), 2, MAX_GROWTH_FACTOR)
        : MAX_GROWTH_FACTOR;
  }
}
