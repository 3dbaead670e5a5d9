package com.caravel.adrollup.engine.prune;

import com.caravel.adrollup.engine.aggregate.Aggregation;
import com.caravel.adrollup.engine.aggregate.GroupPrefetcher;
import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.scan.ConditionFactory;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.store.RowCondition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Computes groups on one shard. A top-N runs smaller queries first, and turns their results into a
 * condition that lets the store skip rows. Each such shortcut proves its result or falls back.
 */
public final class Execution {
  /**
   * A table must have this share of {@link Tuning#minPruningRowCount} for each group that is
   * located in it.
   */
  private static final int POINT_COST_DIVISOR = 32;

  final ConditionFactory conditions;
  final Job job;
  final Tuning tuning;
  private final RowPlanner planner;
  private final Resources resources;
  private final int maxParallelism;

  /** See {@link RowScope#nonZeroSums}. They apply to every plan and pass of this execution. */
  private final List<Metric> nonZeroSums;

  private ScanStats stats = ScanStats.NONE;

  public Execution(
      RowPlanner planner,
      Job job,
      Resources resources,
      int maxParallelism,
      List<Metric> nonZeroSums,
      MemoryQuota.Account memory) {
    this.nonZeroSums = nonZeroSums;
    this.planner = planner;
    this.job = job;
    this.resources = resources;
    this.maxParallelism = maxParallelism;
    tuning = resources.getTuning();
    conditions = new ConditionFactory(resources.getDictionaries(), memory);
  }

  /** Computes {@code selection} of the groups of {@code query}, whose plan is {@code rows}. */
  public CompletableFuture<PartialResult> computeGroups(
      ReportQuery query, GroupSelection selection, ScanSet rows, GroupPrefetcher prefetcher) {
    return planScope(query, selection.scope(), rows)
        .thenCompose(
            scopeRows ->
                (selection.kind() == GroupSelection.Kind.PROBE
                    ? probeGroups(query, selection, scopeRows)
                    : job.composeTask(() -> chooseMethod(query, selection, scopeRows, prefetcher))
                        .thenApply(result -> result.withProfile(createProfile(scopeRows, false)))))
        .thenApply(result -> result.withStats(addStats(ScanStats.NONE)));
  }

  private CompletableFuture<ScanSet> planScope(ReportQuery query, RowScope scope, ScanSet rows) {
    if (scope.restrictions().isEmpty() && nonZeroSums.isEmpty()) {
      return CompletableFuture.completedFuture(rows);
    }
    return job.composeTask(
        () ->
            planRows(
                query,
                rows.getCondition()
                    .and(
                        RowCondition.allOf(
                            scope.restrictions().stream()
                                .map(
                                    restriction ->
                                        restriction.createCondition(
                                            query,
                                            conditions,
                                            tuning.minPruningRowCount() / POINT_COST_DIVISOR))
                                .toList()))));
  }

  private CompletableFuture<PartialResult> probeGroups(
      ReportQuery query, GroupSelection probe, ScanSet rows) {
    return job.composeTask(
            () ->
                probe.checksAmounts()
                    ? checkNonNegative(query.metrics(), rows)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            isNonNegative ->
                job.composeTask(
                        () ->
                            rows.getRowCount() <= probe.maxRowCount()
                                    || getKeySpace(query, rows) <= probe.maxRowCount()
                                ? aggregateRows(
                                    query,
                                    probe.selectRange(0, GroupHash.LIMIT, probe.maxRowCount()),
                                    rows)
                                : CompletableFuture.completedFuture(
                                    PartialResult.createEmpty(query).withOmittedGroupCount(1)))
                    .thenApply(result -> result.withProfile(createProfile(rows, isNonNegative))));
  }

  private static PlanProfile createProfile(ScanSet rows, boolean isNonNegative) {
    return new PlanProfile(rows.getRowCount(), rows.getStats().rawRowCount(), isNonNegative);
  }

  private long getKeySpace(ReportQuery query, ScanSet rows) {
    return new KeyEncoder(query, rows.withMemory(conditions.memory()), tuning.maxKeySpace(), 0)
        .getKeySpace();
  }

  private CompletableFuture<PartialResult> chooseMethod(
      ReportQuery query, GroupSelection selection, ScanSet rows, GroupPrefetcher prefetcher) {

    if (query.hasLimit()
        && !query.selectsByFormula()
        && query.limit() <= selection.maxRowCount()
        && !query.groupBy().isEmpty()
        && rows.getRowCount() >= tuning.minPruningRowCount()) {
      long keySpace = getKeySpace(query, rows);
      // Unlike raw rows, a cube's rows are worth skipping even if their groups are cheap to sum.
      boolean paysToSkip =
          rows.getStats().rollupRowCount() >= 16L * tuning.minPruningRowCount()
              && keySpace > 2L * query.limit();
      KeyCutoff cutoff = new KeyCutoff(this, query, selection, rows, keySpace);
      if (cutoff.isApplicable() && (paysToSkip || keySpace >= tuning.minPruningRowCount())) {
        return cutoff.computeTopGroups();
      }
      SumBounds bounds = new SumBounds(this, query, selection, rows);
      if (bounds.isApplicable() && paysToSkip) {
        return bounds.computeTopGroups();
      }
    }
    if (mayDecline(query, selection, rows)) {
      return aggregateOrDecline(query, selection, rows);
    }
    addStats(rows.getStats());
    return rows.getRowCount() == 0
        ? CompletableFuture.completedFuture(PartialResult.createEmpty(query))
        : prefetcher.runAggregation(
            createAggregation(query, selection, rows, 1), () -> getKeySpace(query, rows));
  }

  /**
   * Reads all {@code rows}, unless {@link GroupSelection.Kind#LEADING} allows the shard to decline.
   */
  CompletableFuture<PartialResult> aggregateOrDecline(
      ReportQuery query, GroupSelection selection, ScanSet rows) {
    return (mayDecline(query, selection, rows)
            ? checkNonNegative(List.of((Metric) query.orderBy().getFirst().field()), rows)
            : CompletableFuture.completedFuture(false))
        .thenCompose(
            declines ->
                declines
                    ? CompletableFuture.completedFuture(
                        PartialResult.createEmpty(query).withOmittedGroupCount(1))
                    : aggregateRows(query, selection, rows));
  }

  private boolean mayDecline(ReportQuery query, GroupSelection selection, ScanSet rows) {
    return selection.kind() == GroupSelection.Kind.LEADING
        && rows.getRowCount() >= 16L * tuning.minPruningRowCount()
        && query.getTotalOrder().getFirst() instanceof SortKey(Metric metric, boolean descending)
        && !descending
        && metric != Metric.EVENTS;
  }

  CompletableFuture<ScanSet> planRows(ReportQuery query, RowCondition condition) {
    return planner.planRows(query, condition, Set.copyOf(nonZeroSums), job, conditions.memory());
  }

  CompletableFuture<PartialResult> aggregateRows(
      ReportQuery query, GroupSelection selection, ScanSet rows) {
    return aggregateSample(query, selection, rows, 1);
  }

  CompletableFuture<PartialResult> aggregateSample(
      ReportQuery query, GroupSelection selection, ScanSet rows, long divisor) {
    addStats(rows.getStats().dividedBy(divisor));
    return rows.getRowCount() == 0
        ? CompletableFuture.completedFuture(PartialResult.createEmpty(query))
        : createAggregation(query, selection, rows, divisor).run();
  }

  /** Returns true only if no event of {@code rows} lowers a sum that {@code metrics} depend on. */
  CompletableFuture<Boolean> checkNonNegative(List<Metric> metrics, ScanSet rows) {
    if (metrics.stream().anyMatch(Metric::mayBeNegativeUnchecked)) {
      return CompletableFuture.completedFuture(false);
    }
    if (metrics.stream().noneMatch(Metric::dependsOnAmounts)) {
      return CompletableFuture.completedFuture(true);
    }
    // Only raw rows must be read.
    int taskCount = Math.clamp(rows.getStats().rawRowCount() / tuning.morselUnits(), 1, 1024);
    long taskUnits = Math.ceilDiv(rows.getWorkUnits(), taskCount);
    AtomicBoolean isNonNegative = new AtomicBoolean(true);
    return job.runStage(
            taskCount,
            maxParallelism,
            (_, task) -> {
              if (isNonNegative.get()
                  && rows.mayHaveNegativeAmounts(task * taskUnits, (task + 1) * taskUnits)) {
                isNonNegative.set(false);
              }
            })
        .thenApply(_ -> isNonNegative.get());
  }

  private Aggregation createAggregation(
      ReportQuery query, GroupSelection selection, ScanSet rows, long divisor) {
    // The nonZeroSums decide whether a group is present, so every pass computes them.
    List<Metric> metrics =
        Stream.concat(query.metrics().stream(), nonZeroSums.stream()).distinct().toList();
    return new Aggregation(
        query.toBuilder().metrics(metrics).build(),
        selection.withNonZeroSums(nonZeroSums),
        rows,
        job,
        resources,
        maxParallelism,
        divisor);
  }

  private synchronized ScanStats addStats(ScanStats added) {
    stats = stats.plus(added);
    return stats;
  }
}
