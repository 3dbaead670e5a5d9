package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.prune.RowPlanner;
import com.caravel.adrollup.engine.scan.BucketCache;
import com.caravel.adrollup.engine.scan.ConditionFactory;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.scan.TimeIndex;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CurrencyPeriod;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks a snapshot for the scans of a query. Thread-safe. */
final class ShardPlanner {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long QUARTER_HOUR_MS = Duration.ofMinutes(15).toMillis();
  private static final int MAX_TASK_COUNT = 1024;
  private static final int ADVERTISER_DAYS_PER_TASK = 4;

  /** A scan, and its entries in the lists and arrays of a {@link ScanSet}. */
  private static final long BYTES_PER_SCAN = 96;

  private final Resources resources;

  ShardPlanner(Resources resources) {
    this.resources = resources;
  }

  CompletableFuture<ShardPlan> planQuery(ReportQuery query, ScanSource snapshot, Job job) {
    MemoryQuota.Account memory = resources.openAccount();
    RowPlanner planner =
        (part, condition, nonZeroSums, partJob, partMemory) ->
            prepareAndPlan(
                new Request(part, condition, nonZeroSums), snapshot, partJob, partMemory);
    ConditionFactory conditions = new ConditionFactory(resources.getDictionaries(), memory);
    return job.composeTask(
            () ->
                planner.planRows(
                    query, conditions.compileFilter(query.filter()), Set.of(), job, memory))
        .thenApply(
            rows ->
                new ShardPlan(
                    query, rows, planner, snapshot.hasArchivedRows(query.fromMs(), query.toMs())))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                memory.close();
              }
            });
  }

  private interface RangePlanner {
    List<Scan> planScans(@Nullable Long advertiser, TimeRange range);
  }

  /** The arguments of {@link RowPlanner#planRows}. */
  private record Request(ReportQuery query, RowCondition condition, Set<Metric> nonZeroSums) {
    ScanRequest toScanRequest(@Nullable Long advertiser, TimeRange range, BucketCache buckets) {
      return new ScanRequest(
          advertiser,
          range.fromMs(),
          range.toMs(),
          Set.copyOf(query.getGroupDimensions()),
          query.getTimeGrains().isEmpty()
              ? ScanRequest.SINGLE_BUCKET
              : timeMs -> buckets.findBucket(timeMs).endMs(),
          query.rawOnly()
              ? ScanRequest.Detail.EVENTS
              : query.readsEventType() ? ScanRequest.Detail.SUMS_BY_TYPE : ScanRequest.Detail.SUMS,
          condition,
          nonZeroSums.contains(Metric.EVENTS)
              ? Set.of()
              : nonZeroSums.stream().map(Metric::getMeasure).collect(Collectors.toSet()));
    }
  }

  /** Only a query of all advertisers has {@linkplain ScanSource#listPreparations preparations}. */
  private CompletableFuture<ScanSet> prepareAndPlan(
      Request request, ScanSource snapshot, Job job, MemoryQuota.Account memory) {
    ReportQuery query = request.query();
    List<Runnable> tasks =
        query.advertiser() == null
            ? snapshot.listPreparations(
                request.toScanRequest(
                    null, new TimeRange(query.fromMs(), query.toMs()), new BucketCache(query)))
            : List.of();
    return tasks.isEmpty()
        ? planRows(request, snapshot, job, memory)
        : job.runStage(tasks.size(), tasks.size(), (_, task) -> tasks.get(task).run())
            .thenCompose(_ -> planRows(request, snapshot, job, memory));
  }

  /**
   * Plans a query in parallel, by splitting its range at UTC midnights, which no rollup cell
   * crosses. A query of all advertisers has thousands of scans a day. One of a single advertiser
   * has few, but waits for several page faults in each file that is not cached.
   */
  private CompletableFuture<ScanSet> planRows(
      Request request, ScanSource snapshot, Job job, MemoryQuota.Account memory) {
    ReportQuery query = request.query();
    TimeRange range = snapshot.narrowRange(new TimeRange(query.fromMs(), query.toMs()));
    long firstDay = Math.floorDiv(range.fromMs(), DAY_MS);
    long dayCount = Math.ceilDiv(range.toMs(), DAY_MS) - firstDay;
    int daysPerTask = query.advertiser() == null ? 1 : ADVERTISER_DAYS_PER_TASK;
    int taskCount = Math.clamp(Math.ceilDiv(dayCount, daysPerTask), 1, MAX_TASK_COUNT);
    IntToLongFunction startMs =
        task ->
            task == 0
                ? query.fromMs()
                : task == taskCount
                    ? query.toMs()
                    : (firstDay + dayCount * task / taskCount) * DAY_MS;
    BucketCache firstBuckets = new BucketCache(query);
    List<List<Scan>> scansByTask = new ArrayList<>(Collections.nCopies(taskCount, List.of()));
    return job.runStage(
            taskCount,
            taskCount,
            (_, task) -> {
              BucketCache buckets = task == 0 ? firstBuckets : new BucketCache(query);
              scansByTask.set(
                  task,
                  planScans(
                      request,
                      new TimeRange(startMs.applyAsLong(task), startMs.applyAsLong(task + 1)),
                      buckets,
                      snapshot));

              memory.reserve(BYTES_PER_SCAN * scansByTask.get(task).size());
            })
        .thenCompose(
            _ ->
                job.runTask(
                    () -> {
                      List<Scan> scans = new ArrayList<>();
                      scansByTask.forEach(scans::addAll);
                      return new ScanSet(
                          scans,
                          request.condition(),
                          new TimeIndex(firstBuckets, scans),
                          resources.getDictionaries(),
                          memory);
                    }));
  }

  private static List<Scan> planScans(
      Request request, TimeRange taskRange, BucketCache buckets, ScanSource snapshot) {
    ReportQuery query = request.query();
    List<TimeRange> ranges = query.listSelectedRanges(taskRange);

    List<Scan> scans = new ArrayList<>();
    for (Long advertiser : listAdvertisers(query)) {
      for (TimeRange range : ranges) {
        addScans(
            query,
            advertiser,
            range,
            (id, part) -> snapshot.planScans(request.toScanRequest(id, part, buckets)),
            scans);
      }
    }
    return scans;
  }

  /** Adds the scans of range, divided at each change of an advertiser's currency. */
  private static void addScans(
      ReportQuery query,
      @Nullable Long advertiser,
      TimeRange range,
      RangePlanner planner,
      List<Scan> scans) {
    Map<Long, List<CurrencyPeriod>> periodsByAdvertiser = query.currencyPeriods();
    if (advertiser == null || !periodsByAdvertiser.containsKey(advertiser)) {
      for (Scan scan : planner.planScans(advertiser, range)) {
        if (periodsByAdvertiser.isEmpty()
            || !periodsByAdvertiser.containsKey(scan.getAdvertiser())) {
          scans.add(scan);
        }
      }
    }
    for (long id :
        advertiser == null ? new TreeSet<>(periodsByAdvertiser.keySet()) : Set.of(advertiser)) {
      for (CurrencyPeriod period : periodsByAdvertiser.getOrDefault(id, List.of())) {
        if (!period.excluded() && period.overlapsRange(range)) {
          TimeRange part = period.clipRange(range);
          long fromMs = alignChangeMs(id, part.fromMs(), range, planner);
          long toMs = alignChangeMs(id, part.toMs(), range, planner);
          if (fromMs < toMs) {
            scans.addAll(planner.planScans(id, new TimeRange(fromMs, toMs)));
          }
        }
      }
    }
  }

  /**
   * Returns the end of the quarter hour around changeMs if advertiser has no event in it, and else
   * changeMs. Only raw rows, which may have expired, can divide a quarter hour.
   */
  private static long alignChangeMs(
      long advertiser, long changeMs, TimeRange range, RangePlanner planner) {
    long fromMs = changeMs - Math.floorMod(changeMs, QUARTER_HOUR_MS);
    long toMs = fromMs + QUARTER_HOUR_MS;
    boolean dividesQuarterHour =
        fromMs < changeMs && fromMs >= range.fromMs() && toMs <= range.toMs();
    return dividesQuarterHour
            && planner.planScans(advertiser, new TimeRange(fromMs, toMs)).isEmpty()
        ? toMs
        : changeMs;
  }

  /** Returns the only advertisers that can match {@code query}, or a single null for all. */
  private static List<? extends @Nullable Long> listAdvertisers(ReportQuery query) {
    if (query.advertiser() == null) {
      for (Filter conjunct : query.filter().getConjuncts()) {
        if (conjunct instanceof Filter.IdIn ids
            && ids.dimension() == Dimension.ADVERTISER
            && ids.values().size() <= QueryLimits.MAX_ADVERTISERS) {
          return ids.values();
        }
      }
    }
    return Collections.<@Nullable Long>singletonList(query.advertiser());
  }
}
