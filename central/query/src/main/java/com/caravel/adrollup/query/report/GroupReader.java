package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the groups of queries that are not composite, from the snapshots of one session. */
record GroupReader(ReportComposer composer, ClusterSession session) {
  /** The rows that all sources together return for one batch. */
  private static final int BATCH_ROW_COUNT = 1 << 19;

  private static final Alternative NO_ALTERNATIVE =
      _ -> CompletableFuture.completedFuture(Optional.empty());

  /** Another way to process about groupCount groups. It returns nothing if it declines. */
  interface Alternative {
    CompletableFuture<Optional<ScanStats>> processGroups(long groupCount);
  }

  /** The statistics of a range, and the most groups that it omitted of one source. */
  private record Outcome(ScanStats stats, long omittedCount) {}

  /** Returns the rows of query, with its comparison, before its offset is applied. */
  CompletableFuture<PartialResult> fetchRows(ReportQuery query) {
    return composer.computeRows(query, session);
  }

  /**
   * Passes all groups of query, with its comparison, to consumer in at least one batch. Each is a
   * range of group hashes. One call of consumer runs at a time, on a query thread.
   */
  CompletableFuture<ScanStats> forEachBatch(ReportQuery query, Consumer<PartialResult> consumer) {
    return forEachBatch(query, consumer, NO_ALTERNATIVE);
  }

  /** Works like the other overload, but first offers alternative a query of several batches. */
  CompletableFuture<ScanStats> forEachBatch(
      ReportQuery query, Consumer<PartialResult> consumer, Alternative alternative) {
    List<ReportQuery> rangeQueries =
        query.options().comparisonRange() == null
            ? List.of(query)
            : List.of(query, ComparisonJoin.createPreviousQuery(query));
    return Futures.collectAll(
            rangeQueries.stream()
                .map(part -> composer.planner().planSources(part, session))
                .toList())
        .thenCompose(sources -> visitSources(query, sources, consumer, alternative));
  }

  /**
   * Passes {@link GroupSources#countAtSources} of query, which has no comparison, to countConsumer,
   * or else its groups to batchConsumer like {@link #forEachBatch}.
   */
  CompletableFuture<ScanStats> countGroups(
      ReportQuery query,
      int rowCount,
      Consumer<PartialResult> countConsumer,
      Consumer<PartialResult> batchConsumer) {
    return composer
        .planner()
        .planSources(query, session)
        .thenCompose(GroupSources::prepareSearch)
        .thenCompose(
            sources ->
                sources
                    .countAtSources(rowCount)
                    .thenCompose(
                        counts ->
                            counts.isEmpty()
                                ? visitSources(
                                    query, List.of(sources), batchConsumer, NO_ALTERNATIVE)
                                : getEngine()
                                    .runTask(
                                        () -> {
                                          countConsumer.accept(counts.get());
                                          return counts.get().getStats();
                                        })));
  }

  private CompletableFuture<ScanStats> visitSources(
      ReportQuery query,
      List<GroupSources> sources,
      Consumer<PartialResult> consumer,
      Alternative alternative) {
    int sourceCount = sources.stream().mapToInt(GroupSources::getSourceCount).sum();
    int rowCount = Math.ceilDiv(getBatchRowCount(), sourceCount);
    Deque<GroupSelection> ranges =
        new ArrayDeque<>(List.of(GroupSelection.ofHashRange(0, GroupHash.LIMIT, rowCount)));
    return visitRanges(query, sources, ranges, consumer, alternative);
  }

  /** Returns the most rows that an answer may have. */
  int getMaxRowCount() {
    return composer.operation().getMaxRowCount();
  }

  int getBatchRowCount() {
    return Math.min(BATCH_ROW_COUNT, getMaxRowCount());
  }

  ShardEngine getEngine() {
    return composer.engine();
  }

  private CompletableFuture<ScanStats> visitRanges(
      ReportQuery query,
      List<GroupSources> sources,
      Deque<GroupSelection> ranges,
      Consumer<PartialResult> consumer,
      Alternative alternative) {
    GroupSelection range = ranges.removeFirst();
    return Futures.collectAll(
            sources.stream()
                .map(source -> composer.operation().gatherGroups(source, range))
                .toList())
        .thenCompose(
            results ->
                getEngine()
                    .runTask(
                        () -> {
                          long omittedCount =
                              results.stream()
                                  .mapToLong(PartialResult::getOmittedGroupCount)
                                  .max()
                                  .orElseThrow();
                          if (omittedCount > 0) {
                            range.splitRange(omittedCount).reversed().forEach(ranges::addFirst);
                          } else {
                            consumer.accept(
                                results.size() == 1
                                    ? results.getFirst()
                                    : ComparisonJoin.joinGroups(
                                        query, results.getFirst(), results.getLast()));
                          }
                          // Every range has the statistics of the whole scan.
                          return new Outcome(ScanStats.sumStats(results), omittedCount);
                        }))
        .thenCompose(
            outcome ->
                ranges.isEmpty()
                    ? CompletableFuture.completedFuture(outcome.stats())
                    : alternative
                        .processGroups(outcome.omittedCount())
                        .thenCompose(
                            stats ->
                                stats
                                    .map(CompletableFuture::completedFuture)
                                    .orElseGet(
                                        () ->
                                            visitRanges(
                                                query,
                                                sources,
                                                ranges,
                                                consumer,
                                                NO_ALTERNATIVE))));
  }
}
