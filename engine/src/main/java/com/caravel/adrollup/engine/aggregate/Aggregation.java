package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Computes a query's groups over the rows of one shard.
 *
 * @param query its {@code having} and {@code limit} are applied, so the caller removes them unless
 *     {@code scans} hold all events
 */
public record Aggregation(
    ReportQuery query,
    GroupSelection selection,
    ScanSet scans,
    Job job,
    Resources resources,
    int maxParallelism) {
  Aggregation withSelection(GroupSelection newSelection) {
    return new Aggregation(query, newSelection, scans, job, resources, maxParallelism);
  }

  public CompletableFuture<PartialResult> run() {
    return run(context -> job.runTask(context.collector::buildResult));
  }

  /**
   * Collects the groups and applies {@code finisher}. Sums in 64 bits first, and starts again with
   * wide sums if the values could overflow that.
   */
  <T> CompletableFuture<T> run(Function<QueryContext, CompletableFuture<T>> finisher) {
    return runWithLayout(false)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ScanPass.SumOverflowException
                    ? runWithLayout(true)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(finisher);
  }

  private CompletableFuture<QueryContext> runWithLayout(boolean wide) {
    return job.runTask(() -> new QueryContext(this, wide))
        .thenCompose(context -> collectGroups(context).thenApply(_ -> context));
  }

  private CompletableFuture<?> collectGroups(QueryContext context) {
    if (!context.layout.wide
        && Math.min(scans.getRowCount(), context.encoder.getKeySpace())
            >= resources.tuning.minPruningRowCount()) {
      SumPruning sumPruning = new SumPruning(context);
      Metric rankedSum = sumPruning.findRankedSum();
      if (rankedSum != null) {
        return sumPruning.collectTopGroups(rankedSum);
      }
      MetricCondition minimum = sumPruning.findMinimumCondition();
      if (minimum != null) {
        return sumPruning.collectGroupsAboveMinimum(minimum);
      }
      KeyPruning keyPruning = new KeyPruning(context);
      if (keyPruning.isApplicable()) {
        return keyPruning.collectTopGroups();
      }
    }
    return context.collectGroups(context.predicates, null);
  }
}
