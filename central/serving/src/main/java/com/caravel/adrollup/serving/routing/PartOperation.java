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
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.serving.exchange.ChunkStore;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.exchange.SourceOutput;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's further calls in a report that reads tables. It selects groups of the {@link ShardRows
 * ordinary rows}, and returns them or keeps them for other nodes.
 */
final class PartOperation extends ShardOperation<PartOperation.Parameters, SourceOutput> {
  /** With a {@code partitioner}, the groups stay on the shard's node as chunks. */
  record Parameters(
      List<List<TableSpan>> spansByLayer,
      GroupSelection selection,
      @Nullable Partitioner partitioner) {
    Parameters withSpans(List<List<TableSpan>> newSpansByLayer) {
      return new Parameters(newSpansByLayer, selection, partitioner);
    }
  }

  private final ShardEngine engine;
  private final GroupOperation groupOperation;
  private final SealIndex index;
  private final RetainedGroups retainedGroups;
  private final ChunkStore chunks;
  private final RandomGenerator random;

  PartOperation(
      QueryService queries, SealIndex index, ChunkStore chunks, RetainedGroups retainedGroups) {
    super("uncovered_groups", Codec.ofBinary(Parameters.class), SourceOutput.CODEC);
    engine = queries.getEngine();
    groupOperation = queries.getGroupOperation();
    this.index = index;
    this.retainedGroups = retainedGroups;
    this.chunks = chunks;
    random = queries.getEnvironment().random();
  }

  @Override
  public CompletableFuture<ShardTask<SourceOutput>> planTask(
      ShardRequest<Parameters> request, StoreSnapshot snapshot) {
    return planStripeTask(request, snapshot, DayStripe.ALL, Priority.NORMAL);
  }

  @Override
  public CompletableFuture<ShardTask<SourceOutput>> planStripeTask(
      ShardRequest<Parameters> request,
      StoreSnapshot snapshot,
      DayStripe stripe,
      JobControl planningControl) {
    List<List<TableSpan>> spansByLayer = request.parameters().spansByLayer();
    Partitioner partitioner = request.parameters().partitioner();
    ShardRows rows = new ShardRows(engine, index, request.query(), snapshot, stripe);
    return retainedGroups
        .findTask(
            new RetainedGroups.Key(snapshot, request.query(), spansByLayer),
            request.parameters().selection())
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () ->
                groupOperation.planSourceTask(
                    new ShardRequest<>(request.query(), request.parameters().selection()),
                    snapshot,
                    // Without spans, the plan is that of the session's ordinary calls.
                    spansByLayer.isEmpty() ? stripe : spansByLayer,
                    () ->
                        rows.selectUncoveredRows(spansByLayer, planningControl)
                            .thenApply(
                                uncovered -> rows.selectOrdinaryRows(spansByLayer, uncovered)),
                    planningControl))
        .thenApply(
            task ->
                new ShardTask<>(
                    task.costMicros(),
                    task.maySkipRows(),
                    (cancellation, control) ->
                        task.action()
                            .apply(cancellation, control)
                            .thenCompose(
                                groups ->
                                    partitioner == null
                                        ? CompletableFuture.completedFuture(
                                            new SourceOutput(groups))
                                        : chunks.storeGroups(
                                            random.nextLong(),
                                            groups,
                                            partitioner,
                                            cancellation,
                                            control)),
                    task.release()));
  }

  @Override
  public boolean isPreemptible() {
    return true;
  }

  @Override
  public CompletableFuture<SourceOutput> gatherResult(
      ShardRequest<Parameters> request, ClusterSession subtree) {
    Parameters parameters = request.parameters();
    if (parameters.partitioner() != null) {
      return subtree.callAllTargets(this, request).thenApply(SourceOutput::joinChunks);
    }
    GroupSources targets =
        new GroupSources() {
          @Override
          public int getSourceCount() {
            return subtree.getTargetCount();
          }

          @Override
          public CompletableFuture<PartialResult> fetchGroups(int index, GroupSelection selection) {
            return subtree
                .callTarget(
                    index,
                    PartOperation.this,
                    new ShardRequest<>(
                        request.query(),
                        new Parameters(parameters.spansByLayer(), selection, null)))
                .thenApply(SourceOutput::groups);
          }

          @Override
          public int getMaxPartCount(ReportQuery subquery) {
            return subtree.getMaxPartCount(subquery);
          }
        };
    return groupOperation
        .gatherSelection(
            new ShardRequest<>(request.query(), parameters.selection()), targets, subtree)
        .thenApply(SourceOutput::new);
  }

  @Override
  public long estimateResultBytes(SourceOutput result) {
    return groupOperation.estimateResultBytes(result.groups());
  }
}
