package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.CostModel;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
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
 * @param sampleDivisor above 1, only one in this many rows is read
 */
public record Aggregation(
    ReportQuery query,
    GroupSelection selection,
    ScanSet scans,
    Job job,
    Resources resources,
    int maxParallelism,
    long sampleDivisor) {
  /** With fewer matching rows, hashing them all is cheaper than the risk of a second pass. */
  private static final double MIN_SUM_PRUNING_SELECTIVITY = 0.15;

  Aggregation withSelection(GroupSelection newSelection) {
    return new Aggregation(
        query, newSelection, scans, job, resources, maxParallelism, sampleDivisor);
  }

  public CompletableFuture<PartialResult> run() {
    return run(context -> buildResult(context.collector));
  }

  private CompletableFuture<PartialResult> buildResult(GroupCollector collector) {
    long costNanos = CostModel.estimateResultNanos(collector.estimateResultRowCount());
    return job.getControl()
        .admitResult(costNanos)
        .thenCompose(_ -> job.runTask(collector::buildResult))
        .whenComplete((_, _) -> job.getControl().recordWork(costNanos));
  }

  /**
   * Collects the groups and applies {@code finisher}. Sums in 64 bits first, and starts again with
   * wide sums if the values could overflow that. Only the groups of a wide layout can be tested and
   * ordered by formulas.
   */
  <T> CompletableFuture<T> run(Function<QueryContext, CompletableFuture<T>> finisher) {
    MemoryQuota.Account memory = scans.getMemory().openSibling();
    return runWithLayout(false, memory)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof ScanPass.SumOverflowException
                    ? runWithLayout(true, memory)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(finisher)
        .whenComplete((_, _) -> memory.close());
  }

  private CompletableFuture<QueryContext> runWithLayout(boolean wide, MemoryQuota.Account memory) {
    return job.runTask(() -> new QueryContext(this, wide, memory))
        .thenCompose(context -> collectGroups(context).thenApply(_ -> context));
  }

  private CompletableFuture<?> collectGroups(QueryContext context) {
    if (sampleDivisor > 1) {
      return context.collectGroups(context.predicates, null, 1.0 / sampleDivisor);
    }
    return Math.min(scans.getRowCount(), context.encoder.getKeySpace())
            < resources.tuning.localGroupCount()
        ? context.collectGroups(context.predicates, null, 1)
        : context
            .estimateSelectivity()
            .thenCompose(selectivity -> collectManyGroups(context, selectivity));
  }

  private CompletableFuture<?> collectManyGroups(QueryContext context, double selectivity) {
    boolean mayPrune =
        !context.layout.wide
            && !query.selectsByFormula()
            && Math.min((long) (selectivity * scans.getRowCount()), context.encoder.getKeySpace())
                >= resources.tuning.minPruningRowCount();
    SumPruning sumPruning = new SumPruning(context);
    boolean mayPruneSums =
        mayPrune
            && (selectivity >= MIN_SUM_PRUNING_SELECTIVITY
                || sumPruning.findMinimumCondition() != null)
            && !context.prefersArrays(selectivity);
    MetricCondition minimum = mayPruneSums ? sumPruning.findMinimumCondition() : null;

    TimePartitioning partitioning = new TimePartitioning(context, selectivity);
    if (partitioning.isApplicable()) {
      // Each of its passes announces only one time window.
      return job.getControl()
          .admitWork(scans.estimateScanNanos())
          .thenCompose(_ -> partitioning.collectGroups());
    }
    Metric rankedSum = mayPruneSums ? sumPruning.findRankedSum() : null;
    if (rankedSum != null && (minimum == null || minimum.metric() != rankedSum)) {
      return sumPruning.collectTopGroups(rankedSum);
    }
    return minimum == null
        ? context.collectGroups(context.predicates, null, selectivity)
        : sumPruning.collectGroupsAboveMinimum(minimum);
  }
}
