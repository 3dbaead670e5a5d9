package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.CostModel;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.model.query.ReportOptions;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.exchange.ValueDirectory;
import com.caravel.adrollup.serving.lifecycle.ScanTables;
import com.caravel.adrollup.serving.lifecycle.StoredTable;
import com.caravel.adrollup.serving.routing.TableProtocol.Action;
import com.caravel.adrollup.serving.routing.TableProtocol.ScanParameters;
import com.caravel.adrollup.serving.scan.TableEngine;
import com.caravel.adrollup.serving.scan.TableRead;
import com.caravel.adrollup.serving.scan.TableScanner;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One admitted scan on its node. Methods are called, and futures complete, on the event loop.
 *
 * @param deltas the decoded deltas and chunks
 * @param searchId see {@link TableScanner#computeGroups}
 */
record ScanExecution(
    ShardEngine engine,
    TableScanner scanner,
    ReportQuery query,
    Set<Long> purgedAdvertisers,
    ScanTables tables,
    List<PartialResult> deltas,
    long searchId,
    Cancellation cancellation,
    JobControl control) {
  private static final int ROUND_DIVISOR = 128;

  /** Runs the action of {@code parameters} on the tables and deltas. */
  CompletableFuture<SourceOutput> scanTables(
      ScanParameters parameters, ChunkStore chunks, long outputId) {
    GroupSelection selection = parameters.selection();
    return switch (parameters.action()) {
      case SELECT -> selectGroups(selection, parameters.maxLimit()).thenApply(SourceOutput::new);
      case STORE ->
          selectGroups(selection)
              .thenCompose(
                  groups ->
                      chunks.storeGroups(
                          outputId,
                          groups,
                          Objects.requireNonNull(parameters.partitioner()),
                          cancellation,
                          control));
      case FINISH, FINISH_AND_COUNT ->
          finishReport(selection, parameters.action() == Action.FINISH_AND_COUNT)
              .thenApply(SourceOutput::new);
      case COUNT_GROUPS ->
          runScan((reads, job) -> scanner.countGroups(query, selection, reads, deltas, job))
              .thenApply(SourceOutput::new);
      case HASH_VALUES ->
          runTask(
              () ->
                  hashValues(
                      Objects.requireNonNull(parameters.partitioner()).keyIndex(),
                      selection.maxRowCount()));
    };
  }

  /** Returns the report of the deltas alone, which are the complete parts of some groups. */
  CompletableFuture<SourceOutput> mergeDeltas(GroupSelection selection) {
    ReportQuery report = selection.adaptQuery(query);
    long rowCount = deltas.stream().mapToLong(PartialResult::getRowCount).sum();
    return control
        .admitResult(CostModel.estimateResultNanos(rowCount))
        .thenCompose(
            _ ->
                runTask(
                    () -> {
                      PartialResult groups = ResultMerger.mergeResults(deltas);
                      control.recordWork(CostModel.estimateResultNanos(rowCount));
                      return new SourceOutput(
                          ResultFinisher.finishReport(
                              report, groups.withSums(report.getRequiredSums(), groups::getSums)));
                    }));
  }

  /** The search's rounds stay on this node, which has all events of its groups. */
  private CompletableFuture<PartialResult> finishReport(
      GroupSelection selection, boolean countsGroups) {
    ReportQuery report =
        selection.adaptQuery(query).toBuilder()
            .options(countsGroups ? ReportOptions.COUNTING_ROWS : ReportOptions.DEFAULT)
            .build();
    return engine.gatherReport(
        new Subquery(report, selection.scope()),
        selection.maxRowCount(),
        1,
        (_, round) ->
            selectGroups(round.intersectHashRange(selection.hashStart(), selection.hashEnd())),
        cancellation,
        control);
  }

  private CompletableFuture<PartialResult> selectGroups(GroupSelection selection) {
    return selectGroups(selection, 0);
  }

  private CompletableFuture<PartialResult> selectGroups(GroupSelection selection, int maxLimit) {
    return runScan(
        (reads, job) ->
            scanner.computeGroups(
                query, raiseLimit(selection, maxLimit, reads), reads, deltas, searchId, job));
  }

  private CompletableFuture<PartialResult> runScan(
      BiFunction<List<TableRead>, Job, CompletableFuture<PartialResult>> scan) {
    return engine.runJob(
        cancellation,
        control,
        job -> job.composeTask(() -> readTables(reads -> scan.apply(reads, job))));
  }

  private <T> CompletableFuture<T> runTask(Supplier<T> task) {
    return engine.runJob(cancellation, control, job -> job.runTask(task));
  }

  /** Runs on a worker. */
  private CompletableFuture<PartialResult> readTables(
      Function<List<TableRead>, CompletableFuture<PartialResult>> scan) {
    List<StoredTable> acquired = new ArrayList<>();
    return Futures.invokeSafely(
            () -> {
              List<TableRead> reads = acquireReads(acquired);
              return scan.apply(reads)
                  .thenApply(
                      groups ->
                          groups.withStats(
                              new ScanStats(
                                  0,
                                  0,
                                  groups.getStats().getTotalRowCount(),
                                  groups.getStats().byteCount())));
            })
        .whenComplete((_, _) -> acquired.forEach(StoredTable::release));
  }

  /** The largest slots have most of the leading groups, and repeating their scans costs most. */
  private GroupSelection raiseLimit(GroupSelection selection, int maxLimit, List<TableRead> reads) {
    if (maxLimit == 0 || !selection.scope().nonZeroSums().isEmpty()) {
      return selection;
    }
    ReportQuery share = selection.adaptQuery(query);
    long rowCount =
        reads.stream().mapToLong(read -> TableEngine.estimateRowCount(share, read)).sum();
    int limit = (int) Math.min(maxLimit, rowCount / getScannedRowsPerResultRow());
    return limit > share.limit()
        ? selection.withShapeOf(share.toBuilder().limit(limit).build())
        : selection;
  }

  /** Returns 8,192 for the largest rounds. */
  private int getScannedRowsPerResultRow() {
    return Math.max(1, engine.getGatherer().maxRoundRowCount() / ROUND_DIVISOR);
  }

  /** Runs on a worker. Beyond {@code maxCount} hashes, it omits them all. */
  private SourceOutput hashValues(int keyIndex, int maxCount) {
    List<StoredTable> acquired = new ArrayList<>();
    Optional<long[]> stored;
    try {
      stored = scanner.hashValues(query, keyIndex, acquireReads(acquired), maxCount);
    } finally {
      acquired.forEach(StoredTable::release);
    }
    LongStream added =
        deltas.stream()
            .flatMapToLong(delta -> LongStream.of(ValueDirectory.hashValues(delta, keyIndex)))
            .distinct();
    Optional<long[]> hashes =
        stored
            .map(values -> LongStream.concat(LongStream.of(values), added).toArray())
            .filter(values -> values.length <= maxCount);
    long[] column = hashes.orElse(new long[0]);
    return new SourceOutput(
        new PartialResult(column.length, List.of(new LongColumn(column)), Map.of())
            .withOmittedGroupCount(hashes.isPresent() ? 0 : 1));
  }

  /** Adds the tables to {@code acquired}, which the caller releases even after a failure. */
  private List<TableRead> acquireReads(List<StoredTable> acquired) {
    Long advertiser = query.advertiser();
    LongPredicate advertisers =
        advertiser == null ? id -> !purgedAdvertisers.contains(id) : id -> id == advertiser;
    return tables.acquireReads(query, advertisers, acquired);
  }
}
