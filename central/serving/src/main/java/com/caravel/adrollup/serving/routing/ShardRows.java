package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.report.RangeSource;
import com.caravel.adrollup.query.session.DayStripe;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.shard.SourceUnion;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.serving.shard.UncoveredRows;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot's rows of a query that the tables of some spans lack. Its <i>ordinary</i> rows are
 * real events: all of the other times, and the spans' added rows.
 */
record ShardRows(
    ShardEngine engine,
    SealIndex index,
    ReportQuery query,
    StoreSnapshot snapshot,
    DayStripe stripe) {
  /** A delta without rows needs no columns. */
  static final PartialResult NO_DELTA = new PartialResult(0, List.of(), Map.of());

  /** Returns the uncovered rows of each layer's spans. Call it on the event loop. */
  CompletableFuture<List<UncoveredRows>> selectUncoveredRows(
      List<List<TableSpan>> spansByLayer, JobControl control) {
    return engine.runJob(
        new Cancellation(), control, job -> job.runTask(() -> listUncoveredRows(spansByLayer)));
  }

  /** Works like {@link #selectUncoveredRows} on a worker. */
  List<UncoveredRows> listUncoveredRows(List<List<TableSpan>> spansByLayer) {
    return spansByLayer.stream()
        .map(
            spans ->
                UncoveredRows.selectRows(
                    index,
                    snapshot,
                    TablePlan.getAdvertiser(query),
                    !TableSlot.fitsSummary(query),
                    TablePlan.getWholeCells(query),
                    spans,
                    stripe))
        .toList();
  }

  /** Returns the ordinary rows beside {@code uncovered}, which is of {@code spansByLayer}. */
  SourceUnion selectOrdinaryRows(
      List<List<TableSpan>> spansByLayer, List<UncoveredRows> uncovered) {
    TimeRange cells = TablePlan.getWholeCells(query);
    List<TimeRange> otherTimes =
        new TimeRange(query.fromMs(), query.toMs())
            .subtractRanges(
                RangeSource.joinRanges(
                    spansByLayer.stream()
                        .flatMap(List::stream)
                        .map(span -> span.clipRange(cells))));
    List<ScanSource> sources = new ArrayList<>();
    if (!otherTimes.isEmpty()) {
      sources.add(stripe.restrictSource(new RangeSource(snapshot, otherTimes)));
    }
    uncovered.stream().map(UncoveredRows::addedRows).filter(Objects::nonNull).forEach(sources::add);
    return new SourceUnion(sources);
  }

  /** Returns the groups of {@code signedRows}, or none and their number beyond {@code maxCount}. */
  CompletableFuture<PartialResult> computeDelta(
      @Nullable ScanSource signedRows, int maxCount, Job job) {
    if (signedRows == null) {
      return CompletableFuture.completedFuture(NO_DELTA);
    }
    List<Metric> sums =
        Stream.of(Metric.SUMS, List.of(Metric.EVENTS), query.getRequiredSums())
            .flatMap(Collection::stream)
            .distinct()
            .toList();
    ReportQuery deltaQuery =
        query.toBuilder()
            .metrics(sums)
            .having(List.of())
            .orderBy(List.of())
            .limit(ReportQuery.NO_LIMIT)
            .build();

    return engine
        .planInJob(deltaQuery, signedRows, job)
        .thenCompose(
            plan ->
                (plan.getStats().getTotalRowCount() == 0
                        ? CompletableFuture.completedFuture(NO_DELTA)
                        : executeDelta(plan, GroupSelection.ofSignedGroups(sums, maxCount), job))
                    .whenComplete((_, _) -> plan.close()));
  }

  private CompletableFuture<PartialResult> executeDelta(
      ShardPlan plan, GroupSelection selection, Job job) {
    return engine
        .executeInJob(plan, selection, job)
        .thenCompose(
            groups ->
                engine
                    .executeInJob(plan, GroupSelection.ofAmountProbe(), job)
                    .thenApply(probe -> groups.withProfile(probe.getProfile())));
  }
}
