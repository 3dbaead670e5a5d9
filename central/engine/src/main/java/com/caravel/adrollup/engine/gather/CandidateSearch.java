package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashFilter;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Lists every group that can be in a report, and merges only those. Few candidates are looked up by
 * their keys. More become a {@link HashFilter}, so that the shards aggregate and send little else.
 */
record CandidateSearch(ReportSearch search, Subquery subquery) {
  /** Each shard names up to this share of a round's groups by their keys. */
  private static final int LOOKUP_DIVISOR = 8;

  /** The candidates have a part that satisfies {@link PartConditions}. */
  CompletableFuture<Optional<PartialResult>> findByPartConditions() {
    List<MetricCondition> conditions =
        PartConditions.deriveConditions(subquery.query(), search.rounds());
    boolean isSparse =
        conditions.stream().allMatch(condition -> SemiJoin.isSparse(condition.metric()))
            && !conditions.stream().allMatch(PartConditions::acceptsZero);
    // A semi-join names its candidates without a scan of the impressions.
    if (conditions.isEmpty()
        || (!isSparse && SemiJoin.findFor(subquery).filter(SemiJoin::isCertain).isPresent())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Subquery parts =
        subquery
            .changeQuery(
                builder ->
                    builder
                        .metrics(subquery.scope().nonZeroSums())
                        .having(conditions)
                        .orderBy(List.of()))
            .changeQuery(builder -> builder.having(List.of()));
    return mergeCandidates(
            isSparse ? parts.withNonZeroSums(parts.query().getRequiredSums()) : parts,
            conditions,
            0)
        .thenApply(report -> recordOutcome(Shortcut.PART_CONDITIONS, report));
  }

  /**
   * A maximum of {@code cpc_micros} also holds for some part without the cost of its impressions.
   * The candidates are the groups with such a part, if they are few.
   */
  CompletableFuture<Optional<PartialResult>> findByClickCost() {
    ShardRounds rounds = search.rounds();
    List<MetricCondition> conditions =
        subquery.query().having().stream()
            .filter(condition -> condition.metric() == Metric.CPC_MICROS)
            .flatMap(condition -> PartConditions.deriveForRatio(condition, rounds).stream())
            .limit(1)
            .toList();
    if (conditions.isEmpty() || !subquery.scope().nonZeroSums().isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Subquery clicks =
        subquery
            .changeQuery(
                builder ->
                    builder
                        .metrics(List.of(Metric.CPC_MICROS))
                        .having(List.of())
                        .orderBy(List.of()))
            .withNonZeroSums(Set.of(Metric.CLICKS));
    return rounds
        .<Optional<PartialResult>>runRound(
            clicks.selectAllGroups(rounds.maxFetchRowCount / LOOKUP_DIVISOR, conditions),
            results ->
                results.stream().anyMatch(PartialResult::isTruncated)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : lookUpReport(ResultMerger.mergeResults(results)))
        .thenApply(report -> recordOutcome(Shortcut.CLICK_COST, report));
  }

  /** The candidates have the sum of a {@link SemiJoin}, and satisfy its conditions. */
  CompletableFuture<Optional<PartialResult>> findBySemiJoin() {
    SemiJoin join = SemiJoin.findFor(subquery).orElse(null);
    if (join == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Subquery sparse =
        subquery
            .changeQuery(
                builder ->
                    builder
                        .metrics(List.of(join.sum()))
                        .having(join.getSparseConditions())
                        .orderBy(List.of()))
            .withNonZeroSums(join.getSums());
    return mergeCandidates(sparse, List.of(), join.isCertain() ? 0 : subquery.query().limit() + 1)
        .thenApply(
            report ->
                recordOutcome(
                    Shortcut.SEMI_JOIN,
                    report.filter(rows -> join.provesReport(rows, search.rounds()))));
  }

  /**
   * Returns the report over at least the groups of {@code source}, unless those are too many or
   * fewer than {@code minCount}.
   */
  private CompletableFuture<Optional<PartialResult>> mergeCandidates(
      Subquery source, List<MetricCondition> partConditions, int minCount) {
    ShardRounds rounds = search.rounds();
    GroupSelection selection =
        source.selectAllGroups(rounds.maxFetchRowCount / LOOKUP_DIVISOR, partConditions);
    return rounds.runRound(
        selection,
        results -> {
          if (results.stream().anyMatch(PartialResult::isTruncated)) {
            return mergeFilteredGroups(source.query(), selection, results, minCount);
          }
          PartialResult candidates =
              ResultFinisher.applyHaving(source.query(), ResultMerger.mergeResults(results));
          return candidates.getRowCount() < minCount
              ? CompletableFuture.completedFuture(Optional.empty())
              : lookUpReport(candidates);
        });
  }

  private CompletableFuture<Optional<PartialResult>> lookUpReport(PartialResult candidates) {
    return search
        .rounds()
        .lookUpGroups(subquery, candidates)
        .thenApply(groups -> Optional.of(search.finishReport(subquery, groups)));
  }

  private CompletableFuture<Optional<PartialResult>> mergeFilteredGroups(
      ReportQuery source, GroupSelection selection, List<PartialResult> counts, int minCount) {
    ShardRounds rounds = search.rounds();
    // The filter travels in every request, with a byte per candidate.
    int maxCount = rounds.limits.maxRoundRowCount();
    HashRanges ranges = new HashRanges(rounds, source, selection, counts);
    // Ranking all groups in place is faster than passing many candidates through this node.
    if (rounds.mayFinishAtSources()
        || (source.having().isEmpty() && HashRanges.findMaxGroupCount(counts) > maxCount)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Queue<int[]> hashes = new ConcurrentLinkedQueue<>();
    AtomicInteger candidateCount = new AtomicInteger();
    return rounds.continueOnPool(
        ranges.forEachRange(
            range ->
                ranges.rankRange(
                    range,
                    source,
                    candidates -> {
                      hashes.add(
                          IntStream.range(0, candidates.getRowCount())
                              .map(row -> GroupHash.hashRow(candidates, row))
                              .toArray());
                      if (candidateCount.addAndGet(candidates.getRowCount()) > maxCount) {
                        ranges.skipRemainingRanges();
                      }
                      return CompletableFuture.completedFuture(true);
                    })),
        _ -> {
          if (candidateCount.get() > maxCount || candidateCount.get() < minCount) {
            return CompletableFuture.completedFuture(Optional.empty());
          }
          if (candidateCount.get() == 0) {
            return CompletableFuture.completedFuture(
                Optional.of(PartialResult.createEmpty(subquery.query())));
          }
          HashFilter filter = new HashFilter(Math.min(maxCount, 4 * candidateCount.get()));
          hashes.stream().flatMapToInt(Arrays::stream).forEach(filter::addHash);
          return search.mergeAllGroups(subquery.withHashFilter(filter)).thenApply(Optional::of);
        });
  }

  private Optional<PartialResult> recordOutcome(Shortcut shortcut, Optional<PartialResult> report) {
    search.rounds().limits.listener().recordOutcome(shortcut, report.isPresent());
    return report;
  }
}
