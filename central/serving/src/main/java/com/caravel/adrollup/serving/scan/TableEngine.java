package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.dictionary.UnionCache;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Plans and runs reports on {@link TableFile}s. One instance serves a node. */
public final class TableEngine implements TableScanner {
  /** Each failed guess of a cutoff is followed by one with this many times the groups. */
  private static final int GUESS_GROWTH_FACTOR = 16;

  /** Guessing ends once it has read this share of the plan's rows. */
  private static final int GUESS_BUDGET_DIVISOR = 4;

  private static final int GROUP_SHARE_DIVISOR = 4;

  private final Resources resources;
  private final int parallelism;
  private final UnionCache unions;
  private final GroupCache groupCache;
  private final ObjectPool<LeafScanner> scanners = new ObjectPool<>(LeafScanner::new);

  /**
   * The groups of a scan, unless it gave up, and what it has read.
   *
   * @param allGroups also those beyond the limit, if the scan has kept them
   */
  record Attempt(
      Optional<PartialResult> groups, Optional<PartialResult> allGroups, ScanStats stats) {}

  /**
   * What a scan does if no shortcut applies.
   *
   * @param maxRowCount it gives up if its leaves have more rows
   * @param maxKeptCount a top-N without conditions keeps all groups, up to this many
   */
  record FullScan(long maxRowCount, int maxKeptCount) {
    static final FullScan UNLIMITED = new FullScan(Long.MAX_VALUE, 0);
  }

  /** Creates an engine whose caches take the node's budget for them. */
  public TableEngine(Resources resources, int parallelism) {
    this(resources, parallelism, MemoryBudget.TABLE_CACHES.getBytes());
  }

  /**
   * Creates an engine.
   *
   * @param parallelism the most threads of one report
   * @param cacheBytes the heap for merged dictionaries, and for the groups that later rounds may
   *     request
   */
  public TableEngine(Resources resources, int parallelism, long cacheBytes) {
    this.resources = resources;
    this.parallelism = parallelism;
    unions = new UnionCache(cacheBytes - cacheBytes / GROUP_SHARE_DIVISOR);
    groupCache = new GroupCache(cacheBytes / GROUP_SHARE_DIVISOR);
  }

  /** Returns whether sums by quarter hour can answer the whole quarter hours of {@code query}. */
  public static boolean supportsQuery(ReportQuery query) {
    return !query.rawOnly()
        && query.currencyPeriods().isEmpty()
        && CellRuns.hasAlignedBuckets(query);
  }

  /** Returns about how many rows {@code query} reads, before any pruning. Call it on a worker. */
  public static long estimateRowCount(ReportQuery query, TableRead read) {
    GroupSelection all = new Subquery(query).selectReport(Integer.MAX_VALUE);
    return Source.estimateRowCount(
        Source.listSources(new ScanInput(query, all, List.of(read), List.of(), false)));
  }

  /** Merges the dictionaries of new tables before a report needs them. Call it on a worker. */
  public void prepareTables(List<ServingTable> tables) {
    unions.prepareUnions(tables.stream().map(TableFile.class::cast).toList());
  }

  /** Returns the heap size of the cached dictionaries. */
  public long getDictionaryBytes() {
    return unions.getByteCount();
  }

  @Override
  public CompletableFuture<PartialResult> computeGroups(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      long searchId,
      Job job) {
    if (query.rawOnly() || !query.currencyPeriods().isEmpty()) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException(
              "Serving tables have neither raw rows nor currency periods"));
    }
    ScanInput input = new ScanInput(selection.adaptQuery(query), selection, reads, deltas, false);
    return job.composeTask(
        () ->
            searchId == NO_SEARCH || reads.isEmpty() || query.groupBy().isEmpty()
                ? runScan(input, job)
                : new SearchScanner(
                        this,
                        groupCache,
                        groupCache.findSearch(searchId, reads, deltas),
                        query,
                        job)
                    .computeGroups(input));
  }

  @Override
  public CompletableFuture<PartialResult> countGroups(
      ReportQuery query,
      GroupSelection selection,
      List<TableRead> reads,
      List<PartialResult> deltas,
      Job job) {
    ScanInput input = new ScanInput(selection.adaptQuery(query), selection, reads, deltas, false);
    ScanContext context = new ScanContext(job, parallelism, resources, unions, scanners);
    return job.composeTask(
            () -> new ScanPass(new ScanPlan(input, context), context, null, null).countGroups())
        .thenApply(counts -> counts.withStats(context.getStats()))
        .whenComplete((_, _) -> context.releaseMemory());
  }

  @Override
  public Optional<long[]> hashValues(
      ReportQuery query, int keyIndex, List<TableRead> reads, int maxCount) {
    return KeyValues.hashValues(query, keyIndex, reads, maxCount, unions);
  }

  Tuning getTuning() {
    return resources.getTuning();
  }

  /** Runs on a pool thread. */
  CompletableFuture<PartialResult> runScan(ScanInput input, Job job) {
    return tryScan(input, job, _ -> FullScan.UNLIMITED)
        .thenApply(attempt -> attempt.groups().orElseThrow());
  }

  /** Works like {@link #runScan}, within the limits that {@code fullScans} gives for the plan. */
  CompletableFuture<Attempt> tryScan(
      ScanInput input, Job job, Function<ScanPlan, FullScan> fullScans) {
    ReportQuery adapted = input.query();
    boolean isTotal = adapted.groupBy().isEmpty();
    ReportQuery scanned =
        isTotal
            ? new Subquery(adapted)
                .changeQuery(builder -> builder.having(List.of()).limit(1))
                .query()
            : adapted;
    ScanContext context = new ScanContext(job, parallelism, resources, unions, scanners);
    return Futures.invokeSafely(
            () -> {
              ScanPlan plan =
                  new ScanPlan(input.withSelection(scanned, input.selection()), context);
              return runPlan(plan, context, fullScans.apply(plan))
                  .thenApply(
                      found ->
                          new Attempt(
                              found
                                  .map(groups -> isTotal ? finishTotal(adapted, groups) : groups)
                                  .map(
                                      groups ->
                                          groups
                                              .withStats(context.getStats())
                                              .withProfile(plan.profile)),
                              context
                                  .getAllGroups()
                                  .map(groups -> groups.withProfile(plan.profile)),
                              context.getStats()));
            })
        .whenComplete((_, _) -> context.releaseMemory());
  }

  /** A report without keys has a row of zeros if no event matches, unless having removes it. */
  private static PartialResult finishTotal(ReportQuery query, PartialResult total) {
    return ResultFinisher.finishReport(
        query, total.getRowCount() == 0 ? PartialResult.createEmpty(query) : total);
  }

  private static CompletableFuture<Optional<PartialResult>> runPlan(
      ScanPlan plan, ScanContext context, FullScan fullScan) {
    if (plan.selection.kind() == GroupSelection.Kind.PROBE
        && !plan.query.groupBy().isEmpty()
        && plan.countMaxGroups() > plan.selection.maxRowCount()) {
      return CompletableFuture.completedFuture(
          Optional.of(PartialResult.createEmpty(plan.query).withOmittedGroupCount(1)));
    }
    return IcebergSearch.createFor(plan, context)
        .map(IcebergSearch::findGroups)
        .orElse(CompletableFuture.completedFuture(Optional.empty()))
        .thenCompose(
            found ->
                found.isPresent()
                    ? CompletableFuture.completedFuture(found)
                    : runPasses(plan, context, CutoffGuesser.createFor(plan), fullScan));
  }

  private static CompletableFuture<Optional<PartialResult>> runPasses(
      ScanPlan plan, ScanContext context, Optional<CutoffGuesser> guesser, FullScan fullScan) {
    long rowCount = plan.profile.rowCount();
    Optional<CutoffGuesser> useful =
        guesser.filter(
            candidate ->
                candidate.getGroupCount() < plan.keys.countCombinations()
                    && GUESS_BUDGET_DIVISOR
                            * Math.max(
                                candidate.getGroupCount(), context.getStats().getTotalRowCount())
                        < rowCount);
    ScanPass pass = new ScanPass(plan, context, useful.orElse(null), plan.points);
    if (useful.isEmpty()) {
      pass.keepAllGroups(fullScan.maxKeptCount());
      return pass.runWithin(fullScan.maxRowCount())
          .thenApply(
              collector -> {
                collector.flatMap(GroupCollector::buildAllGroups).ifPresent(context::setAllGroups);
                return collector.map(GroupCollector::buildResult);
              });
    }
    return pass.runPass()
        .thenCompose(
            collector ->
                collector.isProven()
                    ? CompletableFuture.completedFuture(Optional.of(collector.buildResult()))
                    : runPasses(
                        plan,
                        context,
                        useful.map(failed -> failed.widenBy(GUESS_GROWTH_FACTOR)),
                        fullScan));
  }
}
