package com.caravel.adrollup.engine;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.scan.BucketCache;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.scan.TimeIndex;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ShiftedRange;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Asks a snapshot for the scans of a query. Thread-safe. */
final class ShardPlanner {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int MAX_TASK_COUNT = 1024;
  private static final int ADVERTISER_DAYS_PER_TASK = 4;

  /** A scan, and its entries in the lists and arrays of a {@link ScanSet}. */
  private static final long BYTES_PER_SCAN = 96;

  private final Resources resources;

  ShardPlanner(Resources resources) {
    this.resources = resources;
  }

  /**
   * Plans a query in parallel, by splitting its range at UTC midnights, which no rollup cell
   * crosses. A query of all advertisers has thousands of scans a day. One of a single advertiser
   * has few, but waits for several page faults in each file that is not cached.
   */
  CompletableFuture<ShardPlan> planQuery(ReportQuery query, ScanSource snapshot, Job job) {
    long firstDay = Math.floorDiv(query.fromMs(), DAY_MS);
    long dayCount = Math.ceilDiv(query.toMs(), DAY_MS) - firstDay;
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
    MemoryQuota.Account memory = resources.openAccount();
    return job.runStage(
            taskCount,
            taskCount,
            (_, task) -> {
              BucketCache buckets = task == 0 ? firstBuckets : new BucketCache(query);
              scansByTask.set(
                  task,
                  planScans(
                      query,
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
                      return new ShardPlan(
                          query,
                          new ScanSet(
                              scans,
                              new TimeIndex(firstBuckets, scans),
                              resources.getDictionaries(),
                              memory),
                          snapshot.hasArchivedRows(query.fromMs(), query.toMs()));
                    }))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                memory.close();
              }
            });
  }

  private static List<Scan> planScans(
      ReportQuery query, TimeRange taskRange, BucketCache buckets, ScanSource snapshot) {
    List<TimeRange> ranges =
        query.shift() == null
            ? List.of(taskRange)
            : new ShiftedRange(query).listMatchedRanges(taskRange);
    Set<Dimension> dimensions = query.getRequiredDimensions();
    LongUnaryOperator bucketEnd =
        query.getTimeGrains().isEmpty()
            ? ScanRequest.SINGLE_BUCKET
            : timeMs -> buckets.findBucket(timeMs).endMs();
    // A rollup row adds the amounts of all event types.
    boolean rawOnly = query.rawOnly() || query.readsEventType();
    List<Scan> scans = new ArrayList<>();
    for (Long advertiser : listAdvertisers(query)) {
      for (TimeRange range : ranges) {
        scans.addAll(
            snapshot.planScans(
                new ScanRequest(
                    advertiser,
                    range.fromMs(),
                    range.toMs(),
                    dimensions,
                    bucketEnd,
                    rawOnly,
                    query.filter())));
      }
    }
    return scans;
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
