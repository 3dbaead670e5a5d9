package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.transport.Futures;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The groups that some shard has returned among its leading ones. It looks up the parts that other
 * shards omitted, but only of the candidates that can reach the top. Its steps run one at a time.
 */
final class LeadingCandidates {
  /**
   * A shard that omitted at most this share of the looked-up candidates is asked only for those.
   */
  private static final int OWN_LOOKUP_DIVISOR = 4;

  private final Subquery subquery;
  private final ReportQuery query;
  private final SortKey first;
  private final ShardRounds rounds;
  private final List<PartialResult> results;
  private final ResultMerger merger;

  /** The sums of the returned parts. */
  private final PartialResult candidates;

  /** For each shard, the candidates that it may hold but did not return. */
  private final List<BitSet> omittedRows = new ArrayList<>();

  /** The candidates that have omitted parts, and have not been looked up. */
  private final BitSet inexactRows = new BitSet();

  LeadingCandidates(Subquery subquery, ShardRounds rounds, List<PartialResult> results) {
    this.subquery = subquery;
    this.rounds = rounds;
    this.results = results;
    query = subquery.query();
    first = query.orderBy().getFirst();
    merger = new ResultMerger(results);
    candidates = merger.buildResult();
    int inputRow = 0;
    for (PartialResult result : results) {
      BitSet omitted = new BitSet();
      omitted.set(0, candidates.getRowCount(), result.isTruncated());
      for (int row = 0; row < result.getRowCount(); row++) {
        omitted.clear(merger.getMergedRow(inputRow++));
      }
      omittedRows.add(omitted);
      inexactRows.or(omitted);
    }
  }

  /**
   * Returns the report over all candidates. The first lookup assumes that no omitted part is
   * negative. If one is, the exact sums give a lower threshold, and a second lookup follows.
   */
  CompletableFuture<PartialResult> rankCandidates() {
    return rankGroups(candidates.filterRows(row -> !inexactRows.get(row)), guessRequiredScore());
  }

  private CompletableFuture<PartialResult> rankGroups(
      PartialResult exactGroups, Optional<BigInteger> guessedScore) {
    PartialResult report = ResultFinisher.finishReport(query, exactGroups);
    Optional<BigInteger> provenScore =
        report.isTruncated() && !((Metric) first.field()).isRatio()
            ? Optional.of(OmittedGroupBounds.getScore(report, report.getRowCount() - 1, first))
            : Optional.empty();
    BitSet selectedRows =
        Stream.concat(provenScore.stream(), guessedScore.stream())
            .max(Comparator.naturalOrder())
            .map(this::selectInexactRows)
            .orElseGet(() -> (BitSet) inexactRows.clone());
    if (selectedRows.isEmpty()) {
      return guessedScore.isEmpty() || inexactRows.isEmpty()
          ? CompletableFuture.completedFuture(report)
          : rankGroups(exactGroups, Optional.empty());
    }
    inexactRows.andNot(selectedRows);
    return rounds.continueOnPool(
        lookUpParts(selectedRows),
        parts ->
            rankGroups(
                ResultMerger.mergeResults(
                    Stream.concat(Stream.of(exactGroups), parts.stream()).toList()),
                Optional.empty()));
  }

  /** Returns the returned sum of the first candidate beyond the limit, if it is a fair guess. */
  private Optional<BigInteger> guessRequiredScore() {
    if (!first.descending()
        || !query.having().isEmpty()
        || inexactRows.isEmpty()
        || candidates.getRowCount() <= query.limit()) {
      return Optional.empty();
    }
    int[] rows =
        ResultFinisher.findLeadingRowsWithTies(
            query, candidates, List.of(first), query.limit() + 1);
    return Arrays.stream(rows)
        .mapToObj(row -> OmittedGroupBounds.getScore(candidates, row, first))
        .min(Comparator.naturalOrder());
  }

  /** Returns the inexact candidates that their omitted parts can lift to {@code requiredScore}. */
  private BitSet selectInexactRows(BigInteger requiredScore) {
    List<BigInteger> maxPartScores =
        results.stream()
            .map(
                result ->
                    result.isTruncated()
                        ? OmittedGroupBounds.getScore(result, result.getRowCount() - 1, first)
                            .max(BigInteger.ZERO)
                        : BigInteger.ZERO)
            .toList();
    BigInteger minScore =
        maxPartScores.stream()
            .sorted(Comparator.reverseOrder())
            .limit(rounds.getMaxPartCount(query))
            .reduce(requiredScore, BigInteger::subtract);
    BitSet selectedRows = new BitSet();
    for (int row = inexactRows.nextSetBit(0); row >= 0; row = inexactRows.nextSetBit(row + 1)) {
      BigInteger maxScore = OmittedGroupBounds.getScore(candidates, row, first);
      if (maxScore.compareTo(minScore) < 0) {
        continue;
      }
      for (int shardIndex = 0;
          shardIndex < results.size() && maxScore.compareTo(requiredScore) < 0;
          shardIndex++) {
        if (omittedRows.get(shardIndex).get(row)) {
          maxScore = maxScore.add(maxPartScores.get(shardIndex));
        }
      }
      selectedRows.set(row, maxScore.compareTo(requiredScore) >= 0);
    }
    return selectedRows;
  }

  /** Returns results whose sum has exactly the complete groups of {@code selectedRows}. */
  private CompletableFuture<List<PartialResult>> lookUpParts(BitSet selectedRows) {
    List<CompletableFuture<PartialResult>> parts = new ArrayList<>();
    List<Integer> sharingShards = new ArrayList<>();
    int firstInputRow = 0;
    for (int shardIndex = 0; shardIndex < results.size(); shardIndex++) {
      PartialResult result = results.get(shardIndex);
      BitSet missingRows = (BitSet) omittedRows.get(shardIndex).clone();
      missingRows.and(selectedRows);
      int offset = firstInputRow;
      firstInputRow += result.getRowCount();
      if (OWN_LOOKUP_DIVISOR * missingRows.cardinality() > selectedRows.cardinality()) {
        sharingShards.add(shardIndex);
        continue;
      }
      parts.add(
          CompletableFuture.completedFuture(
              result.filterRows(row -> selectedRows.get(merger.getMergedRow(offset + row)))));
      if (!missingRows.isEmpty()) {
        parts.add(lookUpRows(missingRows, List.of(shardIndex)));
      }
    }
    if (!sharingShards.isEmpty()) {
      parts.add(lookUpRows(selectedRows, sharingShards));
    }
    return Futures.collectAll(parts);
  }

  private CompletableFuture<PartialResult> lookUpRows(BitSet rows, List<Integer> shardIndexes) {
    return rounds.lookUpGroups(
        subquery, candidates.selectRows(rows.stream().toArray()), shardIndexes);
  }
}
