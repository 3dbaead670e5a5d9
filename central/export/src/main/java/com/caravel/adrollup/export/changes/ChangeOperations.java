package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.export.StepLoop;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SavedTimeScan;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/** The reads that the change feed makes on every shard. */
final class ChangeOperations {
  private static final long MIN_COST_MICROS = 1_000;
  private static final int ROWS_PER_MICROSECOND = 50;

  /**
   * The progress of a set of snapshots.
   *
   * @param coverage the batches that any of them has
   * @param retention what all of them have dropped
   * @param knownAdvertisers also has advertisers without rows; empty unless the request is true
   */
  record StoreProgress(
      Coverage coverage, Retention retention, Set<Long> dayStartsMs, Set<Long> knownAdvertisers) {
    private StoreProgress merge(StoreProgress other) {
      Set<Long> purged = new HashSet<>(retention.purgedAdvertisers());
      purged.retainAll(other.retention.purgedAdvertisers());
      return new StoreProgress(
          coverage.union(other.coverage),
          new Retention(
              Math.min(retention.rawFloorMs(), other.retention.rawFloorMs()),
              Math.min(retention.rollupFloorMs(), other.retention.rollupFloorMs()),
              purged),
          unionSets(dayStartsMs, other.dayStartsMs),
          unionSets(knownAdvertisers, other.knownAdvertisers));
    }
  }

  record Cutoffs(long previousMs, long nextMs) {}

  record ScannedHours(Map<Long, SavedTimeScan.Hour> hoursByStart) {
    private ScannedHours merge(ScannedHours other) {
      return new ScannedHours(
          mergeMaps(
              hoursByStart,
              other.hoursByStart,
              (left, right) ->
                  new SavedTimeScan.Hour(
                      left.previousDigest() + right.previousDigest(),
                      left.nextDigest() + right.nextDigest(),
                      unionSets(left.advertisers(), right.advertisers()))));
    }
  }

  record AdvertiserRequest(List<Long> hourStartsMs, int pairLimit) {}

  /**
   * The answer to an {@link AdvertiserRequest}.
   *
   * @param byHour is complete for the requested hours before endMs
   */
  record Advertisers(Map<Long, Set<Long>> byHour, long endMs) {
    static final Advertisers NONE = new Advertisers(Map.of(), Long.MAX_VALUE);

    private Advertisers merge(Advertisers other) {
      return new Advertisers(
          mergeMaps(byHour, other.byHour, ChangeOperations::unionSets),
          Math.min(endMs, other.endMs));
    }
  }

  final ShardOperation<Boolean, StoreProgress> progress;
  final ShardOperation<Boolean, LogPosition> position;
  final ShardOperation<Cutoffs, ScannedHours> savedTimes;
  final ShardOperation<AdvertiserRequest, Advertisers> advertisers;
  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final QueryService queries;

  ChangeOperations(NodeEnvironment environment, QueryService queries) {
    this.environment = environment;
    loop = environment.loop();
    this.queries = queries;
    progress =
        registerOperation(
            "change_progress",
            Boolean.class,
            StoreProgress.class,
            (listsAdvertisers, snapshot) ->
                createTask(
                    () ->
                        new StoreProgress(
                            snapshot.getCoverage(),
                            snapshot.getRetention(),
                            snapshot.listFlushedDays(),
                            listsAdvertisers ? snapshot.listKnownAdvertisers() : Set.of())),
            StoreProgress::merge);
    position =
        registerOperation(
            "change_position",
            Boolean.class,
            LogPosition.class,
            (_, snapshot) -> createTask(() -> readPosition(snapshot)),
            (left, right) -> LogPosition.mergePositions(List.of(left, right)));
    savedTimes =
        registerOperation(
            "change_saved_times",
            Cutoffs.class,
            ScannedHours.class,
            this::planScan,
            ScannedHours::merge);
    advertisers =
        registerOperation(
            "change_advertisers",
            AdvertiserRequest.class,
            Advertisers.class,
            (request, snapshot) -> createTask(() -> listAdvertisers(request, snapshot)),
            Advertisers::merge);
  }

  private <P, R> ShardOperation<P, R> registerOperation(
      String name,
      Class<P> parameterType,
      Class<R> resultType,
      BiFunction<P, StoreSnapshot, ShardTask<R>> planner,
      BinaryOperator<R> merger) {
    ShardOperation<P, R> operation =
        new ShardOperation<>(name, parameterType, Codec.ofJson(resultType)) {
          @Override
          public CompletableFuture<ShardTask<R>> planTask(
              ShardRequest<P> request, StoreSnapshot snapshot) {
            return loop.offload(
                WorkerPool.QUERY, () -> planner.apply(request.parameters(), snapshot));
          }

          @Override
          public CompletableFuture<R> gatherResult(
              ShardRequest<P> request, ClusterSession session) {
            return session
                .callAllTargets(this, request)
                .thenCompose(
                    results ->
                        loop.offload(
                            WorkerPool.QUERY, () -> results.stream().reduce(merger).orElseThrow()));
          }
        };
    queries.registerOperation(operation);
    return operation;
  }

  private <R> ShardTask<R> createTask(Callable<R> reader) {
    return new ShardTask<>(MIN_COST_MICROS, _ -> loop.offload(WorkerPool.QUERY, reader));
  }

  private LogPosition readPosition(StoreSnapshot snapshot) {
    return LogPosition.ofShard(
        environment.topology().getShardOfNode(environment.nodeName()).range(),
        snapshot.getCoverage());
  }

  private ShardTask<ScannedHours> planScan(Cutoffs cutoffs, StoreSnapshot snapshot) {
    SavedTimeScan scan =
        snapshot.scanSavedTimes(
            cutoffs.previousMs(),
            cutoffs.nextMs(),
            environment.settings().get(StoreSettings.SEGMENT_ROWS));
    WorkerPool pool = scan.readsArchive() ? WorkerPool.ARCHIVE : WorkerPool.QUERY;
    return new ShardTask<>(
        MIN_COST_MICROS + scan.estimateRowCount() / ROWS_PER_MICROSECOND,
        cancellation ->
            StepLoop.repeatStep(loop, pool, cancellation, scan::scanNextRows)
                .thenApply(_ -> new ScannedHours(scan.getHours())));
  }

  private static Advertisers listAdvertisers(AdvertiserRequest request, StoreSnapshot snapshot) {
    Map<Long, Set<Long>> byHour = new HashMap<>();
    int pairCount = 0;
    for (long hourStartMs : request.hourStartsMs()) {
      if (pairCount >= request.pairLimit()) {
        return new Advertisers(byHour, hourStartMs);
      }
      Set<Long> advertisers =
          snapshot.listAdvertisers(hourStartMs, hourStartMs + ChangeListing.HOUR_MS);
      byHour.put(hourStartMs, advertisers);
      pairCount += advertisers.size();
    }
    return new Advertisers(byHour, Long.MAX_VALUE);
  }

  static Set<Long> unionSets(Set<Long> left, Set<Long> right) {
    Set<Long> union = new HashSet<>(left);
    union.addAll(right);
    return union;
  }

  private static <V> Map<Long, V> mergeMaps(
      Map<Long, V> left, Map<Long, V> right, BinaryOperator<V> merger) {
    Map<Long, V> merged = new HashMap<>(left);
    right.forEach((key, value) -> merged.merge(key, value, merger));
    return merged;
  }
}
