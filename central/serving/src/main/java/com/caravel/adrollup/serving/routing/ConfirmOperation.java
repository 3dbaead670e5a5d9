package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.shard.SourceUnion;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.shard.UncoveredRows;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
   * @param sealDays the days whose {@link SealStatus} the coordinator asks for, if any
   */
  record Parameters(
      List<List<TableSpan>> spansByLayer,
      int maxDeltaRowCount,
      int keyCount,
      GroupSelection selection,
      @Nullable TimeRange sealDays) {
    Parameters withSpans(List<List<TableSpan>> newSpansByLayer) {
      return new Parameters(newSpansByLayer, maxDeltaRowCount, keyCount, selection, sealDays);
    }

    /** Returns the query of the ordinary groups. */
    ReportQuery selectKeys(ReportQuery keyedQuery) {
      return keyedQuery.toBuilder().groupBy(keyedQuery.groupBy().subList(0, keyCount)).build();
    }

    PartialResult createEmptyGroups(ReportQuery keyedQuery) {
      return PartialResult.createEmpty(selection.adaptQuery(selectKeys(keyedQuery)))
          .selectRows(new int[0]);
    }
  }

  private final ShardEngine engine;
  private final GroupOperation groupOperation;
  private final SealIndex index;
  private final RetainedGroups retainedGroups;
  private final SealStatusReader statusReader = new SealStatusReader();

  ConfirmOperation(QueryService queries, SealIndex index, RetainedGroups retainedGroups) {
    super("confirm_tables", Codec.ofBinary(Parameters.class), Confirmation.CODEC);
    engine = queries.getEngine();
    groupOperation = queries.getGroupOperation();
    this.index = index;
    this.retainedGroups = retainedGroups;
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
    ShardRows rows = new ShardRows(engine, index, request.query(), snapshot, stripe);
    return CompletableFuture.completedFuture(
        new ShardTask<>(
            0,
            true,
            (cancellation, control) -> runCall(request.parameters(), rows, cancellation, control),
            () -> {}));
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

  /** Most calls take less than a hand-off between threads, so all of their steps are one job. */
  private CompletableFuture<Confirmation> runCall(
      Parameters parameters, ShardRows rows, Cancellation cancellation, JobControl control) {
    AtomicReference<@Nullable ShardPlan> plan = new AtomicReference<>();
    return engine
        .runReadingJob(
            rows.snapshot().hasArchivedRows(rows.query().fromMs(), rows.query().toMs()),
            cancellation,
            control,
            job ->
                job.composeTask(() -> confirmSpans(parameters, rows, job, cancellation, plan::set)))
        .whenComplete(
            (confirmation, _) ->
                Optional.ofNullable(plan.get())
                    .ifPresent(
                        used -> {
                          if (confirmation != null && confirmation.groups().isTruncated()) {
                            groupOperation.offerPlan(
                                rows.snapshot(),
                                parameters.selectKeys(rows.query()),
                                parameters.spansByLayer(),
                                used,
                                cancellation);
                            cancellation.addListener(used::close);
                          } else {
                            used.close();
                          }
                        }));
  }

  /**
   * Runs on a worker. {@code planOwner} receives the plan of the ordinary rows, if there is one.
   */
  private CompletableFuture<Confirmation> confirmSpans(
      Parameters parameters,
      ShardRows rows,
      Job job,
      Cancellation sessionEnd,
      Consumer<ShardPlan> planOwner) {
    List<UncoveredRows> uncovered = rows.listUncoveredRows(parameters.spansByLayer());
    Confirmation.Digests digests =
        Confirmation.Digests.sumDigests(
            uncovered.stream()
                .map(
                    layer ->
                        new Confirmation.Digests(
                            layer.digestsByDay(), layer.unconfirmedDays(), layer.changedDays()))
                .toList());
    boolean isConfirmed = digests.unconfirmedDays().isEmpty();
    SealStatus seals =
        parameters.sealDays() == null
            ? SealStatus.EMPTY
            : statusReader.readStatus(rows.snapshot(), parameters.sealDays(), rows.stripe());
    // One after another, so that a failure leaves no other read of the snapshot running.
    List<PartialResult> deltas = new ArrayList<>();
    CompletableFuture<?> previous = CompletableFuture.completedFuture(true);
    for (UncoveredRows layer : uncovered) {
      previous =
          previous
              .thenCompose(
                  _ ->
                      rows.computeDelta(
                          isConfirmed ? layer.signedRows() : null,
                          parameters.maxDeltaRowCount(),
                          job))
              .thenAccept(deltas::add);
    }
    SourceUnion source = rows.selectOrdinaryRows(parameters.spansByLayer(), uncovered);
    return previous
        .thenCompose(
            _ ->
                source.sources().isEmpty() || !isConfirmed
                    ? CompletableFuture.completedFuture(parameters.createEmptyGroups(rows.query()))
                    : engine
                        .planInJob(parameters.selectKeys(rows.query()), source, job)
                        .thenCompose(
                            plan -> {
                              planOwner.accept(plan);
                              return computeGroups(parameters, rows, plan, job, sessionEnd);
                            }))
        .thenApply(groups -> new Confirmation(digests, deltas, groups, seals));
  }

  private CompletableFuture<PartialResult> computeGroups(
      Parameters parameters, ShardRows rows, ShardPlan plan, Job job, Cancellation sessionEnd) {
    GroupSelection selection = parameters.selection();
    RetainedGroups.Key key =
        new RetainedGroups.Key(
            rows.snapshot(), parameters.selectKeys(rows.query()), parameters.spansByLayer());
    return (plan.maySkipRows(selection)
            ? CompletableFuture.completedFuture(true)
            : job.getControl().admitWork(plan.estimateCpuNanos()))
        .thenCompose(_ -> retainedGroups.computeFirstGroups(key, plan, selection, job, sessionEnd));
  }
}
