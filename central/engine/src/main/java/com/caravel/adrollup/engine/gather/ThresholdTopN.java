package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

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
    return rankCandidates(results)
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

  /** Returns the report over the groups that some shard returned. */
  private CompletableFuture<PartialResult> rankCandidates(List<PartialResult> results) {
    ReportQuery query = subquery.query();
    ResultMerger merger = new ResultMerger(results);
    PartialResult candidates = merger.buildResult();
    List<BitSet> omittedRows = findOmittedRows(results, merger, candidates.getRowCount());
    BitSet inexactRows = new BitSet();
    omittedRows.forEach(inexactRows::or);
    PartialResult exactGroups = candidates.filterRows(row -> !inexactRows.get(row));
    PartialResult report = ResultFinisher.finishReport(query, exactGroups);
    IntPredicate mayEnterReport = createBoundPredicate(report, candidates, results, omittedRows);
    PartialResult incompleteGroups =
        candidates.filterRows(row -> inexactRows.get(row) && mayEnterReport.test(row));
    return incompleteGroups.getRowCount() == 0
        ? CompletableFuture.completedFuture(report)
        : rounds
            .lookUpGroups(subquery, incompleteGroups)
            .thenApply(
                found ->
                    ResultFinisher.finishReport(
                        query, ResultMerger.mergeResults(List.of(exactGroups, found))));
  }

  /** Returns, for each shard, the candidates that it may hold but did not return. */
  private static List<BitSet> findOmittedRows(
      List<PartialResult> results, ResultMerger merger, int candidateCount) {
    List<BitSet> omittedRows = new ArrayList<>();
    int inputRow = 0;
    for (PartialResult result : results) {
      BitSet omitted = new BitSet();
      omitted.set(0, candidateCount, result.isTruncated());
      for (int row = 0; row < result.getRowCount(); row++) {
        omitted.clear(merger.getMergedRow(inputRow++));
      }
      omittedRows.add(omitted);
    }
    return omittedRows;
  }

  /**
   * Tests whether the parts that shards omitted can lift a candidate to the last row of {@code
   * report}.
   */
  private IntPredicate createBoundPredicate(
      PartialResult report,
      PartialResult candidates,
      List<PartialResult> results,
      List<BitSet> omittedRows) {
    SortKey first = subquery.query().orderBy().getFirst();
    if (!report.isTruncated() || ((Metric) first.field()).isRatio()) {
      return _ -> true;
    }
    BigInteger requiredScore = OmittedGroupBounds.getScore(report, report.getRowCount() - 1, first);
    List<BigInteger> maxPartScores =
        results.stream()
            .map(
                result ->
                    result.isTruncated()
                        ? OmittedGroupBounds.getScore(result, result.getRowCount() - 1, first)
                            .max(BigInteger.ZERO)
                        : BigInteger.ZERO)
            .toList();
    return row -> {
      BigInteger maxScore = OmittedGroupBounds.getScore(candidates, row, first);
      for (int shardIndex = 0; shardIndex < results.size(); shardIndex++) {
        if (omittedRows.get(shardIndex).get(row)) {
          maxScore = maxScore.add(maxPartScores.get(shardIndex));
        }
      }
      return maxScore.compareTo(requiredScore) >= 0;
    };
  }
}
