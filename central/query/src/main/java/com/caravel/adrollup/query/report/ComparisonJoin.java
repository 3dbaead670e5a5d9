package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.session.ClusterSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Adds to each row of a report its sums in the comparison range. The shards return only the groups
 * with those rows' key hashes, so the transfer does not depend on the range's number of groups.
 */
final class ComparisonJoin {
  private static final int MAX_HASHES_PER_ROUND = 100_000;

  /** Leaves room for other groups whose hashes collide with the requested ones. */
  private static final int MAX_ROWS_PER_ROUND = 4 * MAX_HASHES_PER_ROUND;

  private final ShardEngine engine;
  private final GroupOperation operation;
  private final ClusterSession session;
  private final ReportQuery query;
  private final TimeRange comparisonRange;
  private final PartialResult rows;

  /** The rows' keys in the comparison range with zero sums, followed by the fetched groups. */
  private final List<PartialResult> mergeInputs = new ArrayList<>();

  ComparisonJoin(
      ShardEngine engine,
      GroupOperation operation,
      ClusterSession session,
      ReportQuery query,
      PartialResult rows) {
    this.engine = engine;
    this.operation = operation;
    this.session = session;
    this.query = query;
    this.comparisonRange = Objects.requireNonNull(query.options().comparisonRange());
    this.rows = rows;
  }

  CompletableFuture<RowSet> joinRows() {
    return engine
        .runTask(this::alignKeys)
        .thenCompose(this::fetchGroups)
        .thenCompose(_ -> engine.runTask(this::mergeGroups));
  }

  /** Adds the first merge input, and returns the distinct hashes of its keys. */
  private List<Integer> alignKeys() {
    List<KeyColumn> keys =
        IntStream.range(0, query.groupBy().size()).mapToObj(this::alignKeyColumn).toList();
    Map<Metric, SumColumn> zeroSums = new EnumMap<>(Metric.class);
    query
        .getRequiredSums()
        .forEach(sum -> zeroSums.put(sum, new SumColumn(new long[rows.getRowCount()])));
    PartialResult alignedRows = new PartialResult(rows.getRowCount(), keys, zeroSums);
    mergeInputs.add(alignedRows);
    return IntStream.range(0, rows.getRowCount())
        .map(row -> GroupHash.hashRow(alignedRows, row))
        .distinct()
        .boxed()
        .toList();
  }

  private KeyColumn alignKeyColumn(int keyIndex) {
    if (KeyType.of(query.groupBy().get(keyIndex)) != KeyType.INSTANT) {
      return rows.getKeyColumn(keyIndex);
    }
    BucketAlignment alignment = new BucketAlignment(query, comparisonRange);
    Map<Long, Long> alignedKeys = new HashMap<>();
    long[] values = new long[rows.getRowCount()];
    Arrays.setAll(
        values,
        row ->
            alignedKeys.computeIfAbsent(
                rows.getLongKey(keyIndex, row), alignment::findComparisonKey));
    return new LongColumn(values);
  }

  private CompletableFuture<Boolean> fetchGroups(List<Integer> hashes) {
    if (hashes.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    int hashCount = Math.min(hashes.size(), MAX_HASHES_PER_ROUND);
    ReportQuery comparisonQuery =
        query.toBuilder().range(comparisonRange.fromMs(), comparisonRange.toMs()).build();
    return operation
        .gatherGroups(
            comparisonQuery,
            GroupSelection.ofHashes(hashes.subList(0, hashCount), MAX_ROWS_PER_ROUND),
            session)
        .thenCompose(
            groups -> {
              if (groups.isTruncated()) {
                throw ResultFinisher.createTooLargeError(MAX_ROWS_PER_ROUND);
              }
              mergeInputs.add(groups);
              return fetchGroups(hashes.subList(hashCount, hashes.size()));
            });
  }

  private RowSet mergeGroups() {
    ResultMerger merger = new ResultMerger(mergeInputs);
    PartialResult previous = merger.buildResult();
    int[] previousRows = IntStream.range(0, rows.getRowCount()).map(merger::getMergedRow).toArray();
    ScanStats stats =
        mergeInputs.stream().map(PartialResult::getStats).reduce(rows.getStats(), ScanStats::plus);
    mergeInputs.clear();
    return new RowSet(
        ResultRow.createLazyList(
            rows.getRowCount(),
            row -> new ResultRow(rows, row, new ResultRow(previous, previousRows[row], null))),
        rows.isTruncated(),
        stats);
  }
}
