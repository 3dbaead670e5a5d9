package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.query.TimeShift;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * Computes the rows of a report that has a comparison range. That range's groups enter the merge as
 * further shards whose sums are zero, so {@code having}, order and {@code limit} apply to the
 * groups of both ranges. Their real sums are then attached to the rows that remain.
 */
public final class ComparisonJoin {
  private static final int MAX_HASHES_PER_ROUND = 100_000;

  /** Leaves room for other groups whose hashes collide with the requested ones. */
  private static final int MAX_ROWS_PER_ROUND = 4 * MAX_HASHES_PER_ROUND;

  private final ShardEngine engine;
  private final GroupOperation operation;
  private final ClusterSession session;
  private final ReportQuery query;
  private final ReportQuery previousQuery;

  /** The comparison range's groups on each target that has returned all of them. */
  private final Map<Integer, PartialResult> previousGroupsByTarget = new ConcurrentSkipListMap<>();

  ComparisonJoin(
      ShardEngine engine, GroupOperation operation, ClusterSession session, ReportQuery query) {
    this.engine = engine;
    this.operation = operation;
    this.session = session;
    this.query = query;
    previousQuery = createPreviousQuery(query);
  }

  /**
   * Returns the query for the groups of the comparison range, with the time keys of their
   * counterparts, in the order that {@code query} gives to rows of zeros.
   */
  public static ReportQuery createPreviousQuery(ReportQuery query) {
    TimeRange range = Objects.requireNonNull(query.options().comparisonRange());
    return query.toBuilder()
        .range(range.fromMs(), range.toMs())
        .shift(
            query.getTimeGrains().isEmpty()
                ? null
                : TimeShift.between(
                    range, new TimeRange(query.fromMs(), query.toMs()), query.timeZone()))
        .metrics(List.copyOf(query.getRequiredSums()))
        .having(List.of())
        .orderBy(
            query.orderBy().stream()
                .filter(sortKey -> sortKey.field() instanceof GroupKey)
                .toList())
        .options(ReportOptions.DEFAULT)
        .build();
  }

  /** Returns the full outer join of the two ranges' groups, in the form of {@link PreviousSums}. */
  public static PartialResult joinGroups(
      ReportQuery query, PartialResult groups, PartialResult previousGroups) {
    PartialResult union =
        ResultMerger.mergeResults(List.of(groups, PreviousSums.clearSums(query, previousGroups)));
    return PreviousSums.attachSums(query, union, List.of(previousGroups));
  }

  CompletableFuture<PartialResult> gatherRows() {
    int targetCount = session.getTargetCount();
    return operation
        .gatherRows(
            query,
            2 * targetCount,
            (index, selection) ->
                index < targetCount
                    ? session.callTarget(index, operation, new ShardRequest<>(query, selection))
                    : fetchPreviousKeys(index - targetCount, selection),
            session)
        .thenCompose(
            rows ->
                findPreviousGroups(rows)
                    .thenCompose(
                        groups ->
                            engine.runTask(() -> PreviousSums.attachSums(query, rows, groups))));
  }

  private CompletableFuture<PartialResult> fetchPreviousKeys(
      int targetIndex, GroupSelection selection) {
    if (selection.nonZeroSum() != null) {
      return CompletableFuture.completedFuture(PartialResult.createEmpty(query));
    }
    return session
        .callTarget(targetIndex, operation, new ShardRequest<>(previousQuery, selection))
        .thenApply(
            groups -> {
              if (!selection.restrictsHashes() && !groups.isTruncated()) {
                previousGroupsByTarget.put(targetIndex, groups);
              }
              return PreviousSums.clearSums(query, groups);
            });
  }

  /**
   * Returns at least all parts of the comparison range's groups that have the keys of {@code rows}.
   */
  private CompletableFuture<List<PartialResult>> findPreviousGroups(PartialResult rows) {
    if (previousGroupsByTarget.size() == session.getTargetCount()) {
      return CompletableFuture.completedFuture(List.copyOf(previousGroupsByTarget.values()));
    }
    return engine
        .runTask(
            () ->
                IntStream.range(0, rows.getRowCount())
                    .map(row -> GroupHash.hashRow(rows, row))
                    .distinct()
                    .boxed()
                    .toList())
        .thenCompose(hashes -> fetchGroups(hashes, new ArrayList<>()));
  }

  private CompletableFuture<List<PartialResult>> fetchGroups(
      List<Integer> hashes, List<PartialResult> fetchedGroups) {
    if (hashes.isEmpty()) {
      return CompletableFuture.completedFuture(fetchedGroups);
    }
    int hashCount = Math.min(hashes.size(), MAX_HASHES_PER_ROUND);
    return operation
        .gatherGroups(
            previousQuery,
            GroupSelection.ofHashes(hashes.subList(0, hashCount), MAX_ROWS_PER_ROUND),
            session)
        .thenCompose(
            groups -> {
              if (groups.isTruncated()) {
                throw ResultFinisher.createTooLargeError(MAX_ROWS_PER_ROUND);
              }
              fetchedGroups.add(groups);
              return fetchGroups(hashes.subList(hashCount, hashes.size()), fetchedGroups);
            });
  }
}
