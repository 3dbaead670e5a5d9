package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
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
  private static final int GROWTH_FACTOR = 8;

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
              return report.getRowCount() > 0
                      && (long) fetchRowCount * GROWTH_FACTOR
                          <= rounds.maxFetchRowCount / MAX_FETCH_DIVISOR
                      && rounds.mayGuessAgain()
                  ? searchLeadingGroups(fetchRowCount * GROWTH_FACTOR)
                  : CompletableFuture.completedFuture(Optional.empty());
            });
  }
}
