package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.prune.Execution;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.engine.schedule.MorselScheduler;
import com.caravel.adrollup.engine.schedule.Priority;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Executes report queries on store snapshots, and merges the shards' results. One instance serves a
 * node. All methods are thread-safe and return at once. Their futures complete on the event loop,
 * after the last task that reads the snapshot has ended.
 */
public final class ShardEngine {
  private final EventLoop loop;
  private final MorselScheduler scheduler;
  private final MorselScheduler lowPriorityScheduler;

  /** Runs the queries that may wait for the archive. It leaves half of that pool to folds. */
  private final MorselScheduler archiveScheduler;

  private final ShardPlanner planner;
  private final Resources resources;
  private final ReportGatherer gatherer;

  /**
   * Creates an engine.
   *
   * @param memoryBudgetBytes the memory for the hash tables and buffers of all running queries. A
   *     query waits for its share, and makes several passes if that is too small.
   */
  public ShardEngine(EventLoop loop, long memoryBudgetBytes) {
    this(loop, new Resources(memoryBudgetBytes, Tuning.DEFAULT), new ReportGatherer(loop));
  }

  /** Creates an engine with the sizes of {@code resources} and {@code gatherer}. */
  public ShardEngine(EventLoop loop, Resources resources, ReportGatherer gatherer) {
    this.loop = loop;
    int threadCount = loop.getParallelism(WorkerPool.QUERY);
    scheduler = new MorselScheduler(loop, WorkerPool.QUERY, threadCount);
    lowPriorityScheduler = new MorselScheduler(loop, WorkerPool.LOW_PRIORITY_QUERY, threadCount);
    archiveScheduler =
        new MorselScheduler(
            loop, WorkerPool.ARCHIVE, Math.ceilDiv(loop.getParallelism(WorkerPool.ARCHIVE), 2));
    this.resources = resources;
    planner = new ShardPlanner(resources);
    this.gatherer = gatherer;
  }

  /**
   * Selects the rows that {@code query} reads, from which its cost is known. The caller closes the
   * plan.
   */
  public CompletableFuture<ShardPlan> planQuery(ReportQuery query, ScanSource snapshot) {
    return planQuery(query, snapshot, Priority.NORMAL);
  }

  /** Like {@link #planQuery(ReportQuery, ScanSource)}, under {@code control}. */
  public CompletableFuture<ShardPlan> planQuery(
      ReportQuery query, ScanSource snapshot, JobControl control) {
    Job job =
        snapshot.hasArchivedRows(query.fromMs(), query.toMs())
            ? archiveScheduler.createJob(new Cancellation())
            : createJob(new Cancellation(), control);
    return completeOnLoop(planner.planQuery(query, snapshot, job));
  }

  /**
   * Like {@link #planQuery(ReportQuery, ScanSource)}, as a step of {@code job}. The result
   * completes on its thread, so that the next step needs no hand-off.
   */
  public CompletableFuture<ShardPlan> planInJob(ReportQuery query, ScanSource snapshot, Job job) {
    return planner.planQuery(query, snapshot, job);
  }

  /** Like {@link #runJob}, on threads that may wait for the archive if {@code mayReadArchive}. */
  public <T> CompletableFuture<T> runReadingJob(
      boolean mayReadArchive,
      Cancellation cancellation,
      JobControl control,
      Function<Job, CompletableFuture<T>> work) {
    return completeOnLoop(
        work.apply(
            mayReadArchive
                ? archiveScheduler.createJob(cancellation, control, archiveScheduler)
                : createJob(cancellation, control)));
  }

  /** Runs {@code work} of another executor as a job of this engine's scheduler. */
  public <T> CompletableFuture<T> runJob(
      Cancellation cancellation, JobControl control, Function<Job, CompletableFuture<T>> work) {
    return completeOnLoop(work.apply(createJob(cancellation, control)));
  }

  /** Returns the memory that such work shares with this engine's queries. */
  public Resources getResources() {
    return resources;
  }

  /** Returns the limits of this node's merges. */
  public ReportGatherer getGatherer() {
    return gatherer;
  }

  /** Runs a short {@code task} on the query pool, ahead of the tasks of running queries. */
  public <T> CompletableFuture<T> runTask(Supplier<T> task) {
    return completeOnLoop(scheduler.createJob(new Cancellation()).runTask(task));
  }

  /**
   * Computes {@code selection} of the plan's groups. A plan may be executed any number of times.
   */
  public CompletableFuture<PartialResult> execute(
      ShardPlan plan, GroupSelection selection, Cancellation cancellation) {
    return execute(plan, selection, cancellation, Priority.NORMAL);
  }

  /** Like {@link #execute(ShardPlan, GroupSelection, Cancellation)}, under {@code control}. */
  public CompletableFuture<PartialResult> execute(
      ShardPlan plan, GroupSelection selection, Cancellation cancellation, JobControl control) {
    return runReadingJob(
        plan.mayReadArchive, cancellation, control, job -> executeInJob(plan, selection, job));
  }

  /** Like {@link #execute(ShardPlan, GroupSelection, Cancellation)}, as a step of {@code job}. */
  public CompletableFuture<PartialResult> executeInJob(
      ShardPlan plan, GroupSelection selection, Job job) {
    return plan.prefetcher
        .findGroups(selection, job)
        .thenCompose(
            prefetched ->
                prefetched
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> computeGroups(plan, selection, job)));
  }

  private CompletableFuture<PartialResult> computeGroups(
      ShardPlan plan, GroupSelection selection, Job job) {
    ReportQuery query = selection.adaptQuery(plan.query);
    MemoryQuota.Account memory = plan.scanSet.getMemory().openSibling();
    Execution execution =
        new Execution(
            plan.planner,
            job,
            resources,
            Math.min(loop.getParallelism(WorkerPool.QUERY), resources.getMaxWorkerCount()),
            selection.scope().nonZeroSums(),
            memory);
    Function<ReportQuery, CompletableFuture<PartialResult>> aggregator =
        part -> execution.computeGroups(part, selection, plan.scanSet, plan.prefetcher);
    CompletableFuture<PartialResult> groups =
        query.groupBy().isEmpty()
            ? aggregator
                .apply(query.toBuilder().having(List.of()).build())
                .thenApply(total -> finishTotal(query, total))
            : aggregator.apply(query);
    return groups.whenComplete((_, _) -> memory.close());
  }

  /**
   * Computes the rows of a report from {@code shardCount} shards, with {@code having}, order and
   * {@code limit} applied. Fails with {@code result_too_large} beyond {@code maxRowCount} rows.
   */
  public CompletableFuture<PartialResult> gatherReport(
      Subquery report,
      int maxRowCount,
      int shardCount,
      ShardFetcher fetcher,
      Cancellation cancellation,
      JobControl control) {
    return completeOnLoop(
        gatherer.gatherReport(
            report, maxRowCount, shardCount, fetcher, createJob(cancellation, control)));
  }

  /** Computes {@link GroupSelection#rankGroups} on a pool thread. */
  public CompletableFuture<PartialResult> rankGroups(
      ReportQuery query,
      GroupSelection selection,
      List<PartialResult> parts,
      Cancellation cancellation,
      JobControl control) {
    return completeOnLoop(
        createJob(cancellation, control).runTask(() -> selection.rankGroups(query, parts)));
  }

  /**
   * Holds {@code byteCount} of the quota of plans and results until {@code action} completes, or
   * fails at once.
   */
  public <T> CompletableFuture<T> runWithMemory(
      long byteCount, Supplier<CompletableFuture<T>> action) {
    MemoryQuota.Account memory = resources.openAccount();
    return Futures.invokeSafely(
            () -> {
              memory.reserve(byteCount);
              memory.markFixed();
              return action.get();
            })
        .whenComplete((_, _) -> memory.close());
  }

  /** Returns the memory that running queries have reserved. */
  public long getReservedBytes() {
    return resources.getReservedBytes();
  }

  /** A report without keys has a row of zeros if no event matches, unless having removes it. */
  private static PartialResult finishTotal(ReportQuery query, PartialResult total) {
    return ResultFinisher.finishReport(
        query, total.getRowCount() == 0 ? PartialResult.createEmpty(query) : total);
  }

  private Job createJob(Cancellation cancellation, JobControl control) {
    return scheduler.createJob(cancellation, control, lowPriorityScheduler);
  }

  private <T> CompletableFuture<T> completeOnLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, loop);
  }
}
