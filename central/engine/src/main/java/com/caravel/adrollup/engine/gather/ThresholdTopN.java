package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds an exact top-N over several shards with the threshold algorithm. Every shard returns its
 * leading groups. A second round completes the sums of the candidates that some shard omitted,
 * unless they cannot reach the top. The report stands once its last row provably precedes every
 * group that no shard returned; otherwise the search repeats with more groups per shard.
 */
final class ThresholdTopN {
  private static final int GROWTH_FACTOR = 16;

  /** Room for other groups that have the hash of a candidate. */
  private static final int EXTRA_LOOKUP_ROW_COUNT = 1024;

  private final ReportQuery query;
  private final ShardRounds rounds;
  private final int maxFetchRowCount;

  ThresholdTopN(ReportQuery query, ShardRounds rounds, int maxFetchRowCount) {
    this.query = query;
    this.rounds = rounds;
    this.maxFetchRowCount = maxFetchRowCount;
  }

  /** Returns the report, or nothing if no proof was found within the maximum fetch size. */
  CompletableFuture<Optional<PartialResult>> findReport(int fetchRowCount) {
    return rounds
        .runRound(GroupSelection.ofLeadingGroups(fetchRowCount), this::evaluateCandidates)
        .thenCompose(
            report ->
                report.isPresent() || (long) fetchRowCount * GROWTH_FACTOR > maxFetchRowCount
                    ? CompletableFuture.completedFuture(report)
                    : findReport(fetchRowCount * GROWTH_FACTOR));
  }

  private CompletableFuture<Optional<PartialResult>> evaluateCandidates(
      List<PartialResult> results) {
    ResultMerger merger = new ResultMerger(results);
    PartialResult candidates = merger.buildResult();
    if (results.stream().noneMatch(PartialResult::isTruncated)) {
      return CompletableFuture.completedFuture(
          Optional.of(ResultFinisher.finishReport(query, candidates)));
    }
    OmittedGroupBounds bounds = new OmittedGroupBounds(query, results);
    List<BitSet> omittedRows = findOmittedRows(results, merger, candidates.getRowCount());
    BitSet inexactRows = new BitSet();
    omittedRows.forEach(inexactRows::or);
    // A shard would have returned a group whose keys precede its last row, so it has no such group.
    IntStream.range(0, candidates.getRowCount())
        .filter(row -> bounds.precedesLastRowsByKeys(candidates, row, 0))
        .forEach(inexactRows::clear);

    Optional<PartialResult> report =
        proveReport(candidates.filterRows(row -> !inexactRows.get(row)), bounds);
    if (inexactRows.isEmpty()
        || (report.isPresent()
            && excludesInexactRows(report.get(), candidates, results, omittedRows, inexactRows))) {
      return CompletableFuture.completedFuture(report);
    }
    List<Integer> hashes =
        inexactRows.stream().mapToObj(row -> GroupHash.hashRow(candidates, row)).toList();
    GroupSelection lookup =
        GroupSelection.ofHashes(hashes, 2 * hashes.size() + EXTRA_LOOKUP_ROW_COUNT);
    return rounds.runRound(
        lookup,
        found ->
            CompletableFuture.completedFuture(
                found.stream().anyMatch(PartialResult::isTruncated)
                    ? Optional.empty()
                    : proveReport(replaceGroups(candidates, lookup, found), bounds)));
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
   * Returns true if no candidate with an incomplete sum can reach the last row of {@code report}.
   */
  private boolean excludesInexactRows(
      PartialResult report,
      PartialResult candidates,
      List<PartialResult> results,
      List<BitSet> omittedRows,
      BitSet inexactRows) {
    if (!(query.getTotalOrder().getFirst().field() instanceof Metric metric)) {
      // The report's keys precede every shard's last row, and an inexact candidate's do not.
      return true;
    }
    if (metric.isRatio()) {
      return false;
    }
    OmittedGroupBounds bounds = new OmittedGroupBounds(query, results);
    BigInteger requiredScore = bounds.getScore(report, report.getRowCount() - 1, metric);
    return inexactRows.stream()
        .allMatch(
            row -> {
              BigInteger maxScore = bounds.getScore(candidates, row, metric);
              for (int shardIndex = 0; shardIndex < results.size(); shardIndex++) {
                if (omittedRows.get(shardIndex).get(row)) {
                  PartialResult result = results.get(shardIndex);
                  maxScore =
                      maxScore.add(
                          bounds
                              .getScore(result, result.getRowCount() - 1, metric)
                              .max(BigInteger.ZERO));
                }
              }
              return maxScore.compareTo(requiredScore) < 0;
            });
  }

  /** Replaces the candidates that {@code lookup} selects with the groups that it {@code found}. */
  private static PartialResult replaceGroups(
      PartialResult candidates, GroupSelection lookup, List<PartialResult> found) {
    HashPredicate predicate = new HashPredicate(lookup);
    List<PartialResult> parts = new ArrayList<>(found);
    parts.add(
        candidates.filterRows(row -> !predicate.acceptsHash(GroupHash.hashRow(candidates, row))));
    return ResultMerger.mergeResults(parts);
  }

  private Optional<PartialResult> proveReport(
      PartialResult exactGroups, OmittedGroupBounds bounds) {
    return Optional.of(ResultFinisher.finishReport(query, exactGroups))
        .filter(
            report ->
                report.isTruncated()
                    && bounds.precedesUnseenGroups(report, report.getRowCount() - 1));
  }
}
