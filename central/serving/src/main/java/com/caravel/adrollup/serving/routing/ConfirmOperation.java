package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.shard.SourceUnion;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.shard.UncoveredRows;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A shard's first call in a report that reads tables. It returns a {@link Confirmation} from one
 * snapshot. The request's query has the keys of the deltas.
 */
final class ConfirmOperation extends ShardOperation<ConfirmOperation.Parameters, Confirmation> {
  private static final int TYPICAL_ROW_BYTES = 96;

  /**
   * The spans that the report reads from tables, and what it needs of all other rows.
   *
   * @param maxDeltaRowCount the most groups of one shard's delta in one layer
   * @param keyCount the number of the query's leading keys that the ordinary groups have
   * @param selection of the ordinary groups
   */
  record Parameters(
      List<List<TableSpan>> spansByLayer,
      int maxDeltaRowCount,
      int keyCount,
      GroupSelection selection) {
    Parameters withSpans(List<List<TableSpan>> newSpansByLayer) {
      return new Parameters(newSpansByLayer, maxDeltaRowCount, keyCount, selection);
    }
  }

  private final ShardEngine engine;
  private final GroupOperation groupOperation;
  private final SealIndex index;

  ConfirmOperation(QueryService queries, SealIndex index) {
    super("confirm_tables", Parameters.class, Confirmation.CODEC);
    engine = queries.getEngine();
    groupOperation = queries.getGroupOperation();
    this.index = index;
  }

  @Override
  public CompletableFuture<ShardTask<Confirmation>> planTask(
      ShardRequest<Parameters> request, StoreSnapshot snapshot) {
    return planStripeTask(request, snapshot, DayStripe.ALL, Priority.NORMAL);
  }

  @Override
  public CompletableFuture<ShardTask<Confirmation>> planStripeTask(
      ShardRequest<Parameters> request,
      StoreSnapshot snapshot,
      DayStripe stripe,
      JobControl planningControl) {
    Parameters parameters = request.parameters();
    ShardRows rows = new ShardRows(engine, index, request.query(), snapshot, stripe);
    return rows.selectUncoveredRows(parameters.spansByLayer(), planningControl)
        .thenCompose(
            uncovered ->
                planGroups(parameters, rows, uncovered, planningControl)
                    .thenApply(task -> addDeltas(task, parameters, rows, uncovered)));
  }

  @Override
  public boolean isPreemptible() {
    return true;
  }

  @Override
  public CompletableFuture<Confirmation> gatherResult(
      ShardRequest<Parameters> request, ClusterSession subtree) {
    return subtree
        .callAllTargets(this, request)
        .thenCompose(parts -> engine.runTask(() -> Confirmation.sumConfirmations(parts)));
  }

  @Override
  public boolean needsFurtherCalls(ShardRequest<Parameters> request, Confirmation result) {
    return result.groups().isTruncated();
  }

  @Override
  public long estimateResultBytes(Confirmation result) {
    return TYPICAL_ROW_BYTES * result.countRows();
  }

  private CompletableFuture<ShardTask<PartialResult>> planGroups(
      Parameters parameters, ShardRows rows, List<UncoveredRows> uncovered, JobControl control) {
    ReportQuery query =
        rows.query().toBuilder()
            .groupBy(rows.query().groupBy().subList(0, parameters.keyCount()))
            .build();
    SourceUnion source = rows.selectOrdinaryRows(parameters.spansByLayer(), uncovered);
    if (source.sources().isEmpty()
        || uncovered.stream().anyMatch(layer -> !layer.unconfirmedDays().isEmpty())) {
      PartialResult noGroups =
          PartialResult.createEmpty(parameters.selection().adaptQuery(query))
              .selectRows(new int[0]);
      return CompletableFuture.completedFuture(
          new ShardTask<>(
              0, true, (_, _) -> CompletableFuture.completedFuture(noGroups), () -> {}));
    }
    return groupOperation.planSourceTask(
        new ShardRequest<>(query, parameters.selection()),
        rows.snapshot(),
        parameters.spansByLayer(),
        () -> CompletableFuture.completedFuture(source),
        control);
  }

  /** Returns a task that computes the deltas, and then runs {@code groupTask}. */
  private static ShardTask<Confirmation> addDeltas(
      ShardTask<PartialResult> groupTask,
      Parameters parameters,
      ShardRows rows,
      List<UncoveredRows> uncovered) {
    Confirmation.Digests digests =
        Confirmation.Digests.sumDigests(
            uncovered.stream()
                .map(
                    layer ->
                        new Confirmation.Digests(
                            layer.digestsByDay(), layer.unconfirmedDays(), layer.changedDays()))
                .toList());
    return new ShardTask<>(
        groupTask.costMicros(),
        groupTask.maySkipRows(),
        (cancellation, control) -> {
          // One after another, so that a failure leaves no other read of the snapshot running.
          List<PartialResult> deltas = new ArrayList<>();
          CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
          for (UncoveredRows layer : uncovered) {
            ScanSource signedRows = digests.unconfirmedDays().isEmpty() ? layer.signedRows() : null;
            previous =
                previous
                    .thenCompose(
                        _ ->
                            rows.computeDelta(
                                signedRows, parameters.maxDeltaRowCount(), cancellation, control))
                    .thenAccept(deltas::add);
          }
          return previous
              .thenCompose(_ -> groupTask.action().apply(cancellation, control))
              .thenApply(groups -> new Confirmation(digests, deltas, groups));
        },
        groupTask.release());
  }
}
