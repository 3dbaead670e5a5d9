package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.result.SnapshotWatermarks;
import com.caravel.adrollup.replica.ExpiredDayVerifier;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replica's side of {@link ReconcileProtocol}. Its passes run one after another. */
final class ReplicaReconciler implements AutoCloseable {
  /** A statement recounts this many rows in about half a second, which is faster than a run. */
  private static final long MAX_ROW_COUNT_WITHOUT_RUN = 3_000_000;

  private final NodeEnvironment environment;
  private final Replica replica;
  private final FailureDetector detector;
  private final RepairRecords repairs;
  private final RecountSchedule schedule = new RecountSchedule();
  private final VerifiedSegments segments = new VerifiedSegments();
  private final TaskQueue passes;
  private final TaskQueue audits;

  /** Its queue has at most two requests of each central node. */
  private final ExecutorService lookupExecutor;

  private final ExecutorService recountExecutor;

  private final RepairToken repairToken;
  private final FoldSumHistory foldSums = new FoldSumHistory();
  private long summedRepairCount;
  private volatile VerifiedContents verified;

  /** The range of the last pass that a statement started, unless a difference was found since. */
  private volatile @Nullable TimeRange recountedRange;

  /** Whether a pass for statements has ended since the start, and since the last difference. */
  private volatile boolean hasCleanPass;

  private volatile long lastAuditTimeMs;
  private volatile ServingTableCheck tableCheck = ServingTableCheck.NONE;

  ReplicaReconciler(
      NodeEnvironment environment, Replica replica, FailureDetector detector, RepairRecords repairs)
      throws IOException {
    this.environment = environment;
    this.replica = replica;
    this.detector = detector;
    this.repairs = repairs;
    ThreadFactory threads = Reconciler.createThreadFactory(environment.threads());
    lookupExecutor = Executors.newSingleThreadExecutor(threads);
    recountExecutor = Executors.newSingleThreadExecutor(threads);
    repairToken = new RepairToken(environment.random().nextLong());
    passes = new TaskQueue(environment.loop());
    audits = new TaskQueue(environment.loop());
    verified = VerifiedContents.read(environment.disk());
    recordAuditCall();
    replica.setReplacementRecorder(this::recordDays);
    registerHandler(
        ReconcileProtocol.PASS,
        (_, request) ->
            passes.pollTask(request.body().passId(), state -> runPass(request.body(), state)));
    registerHandler(
        ReconcileProtocol.AUDIT,
        (_, request) ->
            audits.pollTask(request.body().taskId(), state -> runAudit(request.body(), state)));
    registerHandler(ReconcileProtocol.GET_FOLD_SUMS, (_, request) -> listFoldSums(request.body()));
    registerHandler(
        ReconcileProtocol.CONFIRM_FOLD_SUMS,
        (_, request) -> {
          foldSums.confirmIntervals(request.body().intervals());
          return CompletableFuture.completedFuture(Empty.MESSAGE);
        });
    registerHandler(ReconcileProtocol.UNION, (_, request) -> mergeBatch(request));
    registerHandler(
        ReconcileProtocol.FIND_ABSENT,
        (_, request) -> {
          recordAuditCall();
          return runLookup(
              request.body().requiredCoverage(),
              snapshot -> snapshot.findAbsentBodies(ProbeCodec.decodeProbes(request.payload())));
        });
    registerHandler(
        ReconcileProtocol.CHECK,
        (_, request) -> {
          detector.recordStatementPoll(request.body());
          return readSnapshot(snapshot -> checkRanges(snapshot, request.body().ranges()));
        });
    registerHandler(
        ReconcileProtocol.DIGESTS,
        (_, request) ->
            readSnapshot(
                snapshot -> {
                  ReconcileProtocol.checkCoverage(
                      snapshot.getCoverage(), request.body().requiredCoverage());
                  return new ReconcileProtocol.Digests(
                      snapshot.getCoverage(),
                      Hours.listHours(snapshot, request.body().range()),
                      snapshot.getRetention().rawFloorMs());
                }));
  }

  @Override
  public void close() {
    passes.close();
    audits.close();
    lookupExecutor.shutdown();
    recountExecutor.shutdown();
  }

  /**
   * Throws an error that sends a statement's query to another replica, unless the expired days in
   * range are verified.
   */
  void checkExpiredDays(TimeRange range, Set<String> allowedNodes) {
    ExpiredDayVerifier verifier = replica.getExpiredDayVerifier();
    // The verifier describes the current files, but the query's snapshot may precede a repair.
    boolean isAllowed = allowedNodes.contains(environment.nodeName());
    if (verifier.hasExpiredDays(range) && !(isAllowed && verifier.isVerified(range))) {
      throw StatementGate.createError("no peer has confirmed the replica's long-term rollups");
    }
  }

  /** Returns when an audit last called this replica, or its start, by the monotonic clock. */
  long getLastAuditTimeMs() {
    return lastAuditTimeMs;
  }

  /** Blocks until the pass has ended. */
  TaskStatus runBackgroundPass(TimeRange range) throws InterruptedException {
    var request = new ReconcileProtocol.PassRequest(0, range, RunKind.BACKGROUND, false);
    return Futures.await(passes.submitTask(state -> runPass(request, state)));
  }

  void setServingTableCheck(ServingTableCheck check) {
    tableCheck = check;
  }

  VerifiedContents getVerifiedContents() {
    return verified;
  }

  SnapshotOperation<SnapshotRecount, SnapshotRecount.Result> createRecountOperation() {
    return new SnapshotOperation<>(
        "recount_changes",
        SnapshotRecount.class,
        SnapshotRecount.Result.class,
        environment.loop(),
        recountExecutor,
        this::recountSnapshot);
  }

  /** A pass cannot finish on a stalled disk, so runs and statements must omit this replica. */
  private <Q, R> void registerHandler(Endpoint<Q, R> endpoint, Handler<Q, R> handler) {
    environment
        .rpc()
        .register(
            endpoint,
            (caller, request) -> {
              environment.checkDiskNotStalled();
              return handler.handle(caller, request);
            });
  }

  private void recordAuditCall() {
    lastAuditTimeMs = environment.clock().getMonotonicMs();
  }

  private CompletableFuture<Message<ReconcileProtocol.SumResponse>> listFoldSums(
      ReconcileProtocol.SumRequest request) {
    recordAuditCall();
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      ReconcileProtocol.checkCoverage(snapshot.getCoverage(), request.requiredCoverage());
    }
    ReplicaStatus status = replica.getStatus();
    boolean repaired =
        status.repair() != null || status.completedRepairCount() != summedRepairCount;
    summedRepairCount = status.completedRepairCount();
    return replica
        .getStore()
        .takeFoldSums()
        .thenApplyAsync(
            sums -> Message.of(foldSums.addIntervals(sums, repaired, request.audited())),
            environment.loop());
  }

  private SnapshotRecount.Result recountSnapshot(SnapshotRecount recount, StoreSnapshot snapshot) {
    SnapshotCheck.checkNode(environment.nodeName(), recount.nodes());
    checkExpiredDays(recount.range(), recount.expiredDayNodes());
    SnapshotRecount.Result result =
        recount.recountSnapshot(environment, snapshot, verified, segments);
    if (result == null) {
      // The next request for a statement then starts a run, which reports and repairs it.
      recordDifference();
      throw StatementGate.createError("the replica's rows or rollups differ from their recount");
    }
    return result;
  }

  private <T> CompletableFuture<Message<T>> runLookup(
      Coverage requiredCoverage, Function<StoreSnapshot, T> lookup) {
    Callable<Message<T>> task =
        () -> {
          try (StoreSnapshot snapshot = replica.pinSnapshot()) {
            ReconcileProtocol.checkCoverage(snapshot.getCoverage(), requiredCoverage);
            return Message.of(lookup.apply(snapshot));
          }
        };
    return SnapshotOperation.runTask(environment.loop(), lookupExecutor, task);
  }

  private <T> CompletableFuture<Message<T>> readSnapshot(Function<StoreSnapshot, T> reader) {
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              try (StoreSnapshot snapshot = replica.pinSnapshot()) {
                return Message.of(reader.apply(snapshot));
              }
            });
  }

  private CompletableFuture<Message<Long>> mergeBatch(
      Message<ReconcileProtocol.CoveredRequest> request) {
    return readSnapshot(
            snapshot -> {
              ReconcileProtocol.checkCoverage(
                  snapshot.getCoverage(), request.body().requiredCoverage());
              return BatchSplitter.selectRange(
                  BatchCodec.decode(request.payload()),
                  environment.topology().getShardOfNode(environment.nodeName()).range());
            })
        .thenComposeAsync(batch -> foldMissingRows(batch.body()), environment.loop());
  }

  private CompletableFuture<Message<Long>> foldMissingRows(EventBatch batch) {
    repairToken.startFold();
    return SnapshotOperation.runTask(
            environment.loop(),
            lookupExecutor,
            () ->
                repairs.recordFold(
                    listDays(batch),
                    () ->
                        Futures.composeOn(
                            environment.loop(),
                            () ->
                                replica.getStore().fold(List.of(batch), Coverage.EMPTY, Map.of()))))
        .whenComplete(
            (result, failure) ->
                repairToken.finishFold(failure != null || RepairRecords.hasAddedRows(result)))
        .thenCompose(
            result -> {
              Message<Long> missingCount = Message.of(result.addedCount() + result.replacedCount());
              if (!RepairRecords.hasAddedRows(result)) {
                return CompletableFuture.completedFuture(missingCount);
              }
              // No coverage names repaired rows, so no replay would restore them after a crash.
              return replica.getStore().flush().thenApply(_ -> missingCount);
            });
  }

  private static List<Long> listDays(EventBatch batch) {
    return Arrays.stream(batch.getEventTimesMs())
        .map(timeMs -> timeMs - Math.floorMod(timeMs, ReplicaPass.DAY_MS))
        .distinct()
        .boxed()
        .toList();
  }

  private CompletableFuture<Boolean> recordDays(List<Long> dayStartsMs) {
    return SnapshotOperation.runTask(
        environment.loop(),
        lookupExecutor,
        () -> {
          repairToken.recordChange();
          repairs.addRepairs(dayStartsMs);
          return true;
        });
  }

  private void runPass(ReconcileProtocol.PassRequest request, TaskState state)
      throws IOException, InterruptedException {
    var client = new ReplicaClient(environment, detector, request.kind().getNodeTimeoutMs());
    // All nodes start together, so that they share the replicas' reads for an advertiser's
    // partitions.
    CompletableFuture<List<String>> wrongTables =
        (request.kind() == RunKind.FULL ? tableCheck : ServingTableCheck.NONE)
            .recountTables(request.range());
    verified =
        new ReplicaPass(client, replica, request, verified, segments, state, repairs)
            .verifyRange(schedule);
    if (!state.getStatus().differences().isEmpty()) {
      recordDifference();
    } else if (request.kind() == RunKind.STATEMENT) {
      recountedRange = request.range();
      hasCleanPass = true;
    } else if (request.kind() == RunKind.BACKGROUND) {
      hasCleanPass = true;
    }
    VerifiedContents.FILE.write(environment.disk(), verified);
    // Statements read no table, so a wrong one leaves this replica verified.
    for (String detail : Futures.await(wrongTables)) {
      state.addDifference(new Difference(Difference.Kind.ROLLUP, environment.nodeName(), detail));
    }
  }

  private void recordDifference() {
    recountedRange = null;
    hasCleanPass = false;
  }

  private void runAudit(ReconcileProtocol.AuditRequest request, TaskState state)
      throws InterruptedException {
    var client = new ReplicaClient(environment, detector, request.nodeTimeoutMs());
    new LogAudit(client, request.batches(), state).auditBatches();
  }

  private ReconcileProtocol.CheckResponse checkRanges(
      StoreSnapshot snapshot, List<TimeRange> ranges) {
    VerifiedContents contents = verified;
    return new ReconcileProtocol.CheckResponse(
        ranges.stream().allMatch(range -> contents.containsRange(snapshot, range)),
        ranges.stream()
            .allMatch(
                range ->
                    isRecounted(range)
                        || (hasCleanPass
                            && contents.countRowsToRecount(snapshot, range)
                                <= MAX_ROW_COUNT_WITHOUT_RUN)),
        ranges.stream()
            .flatMap(range -> contents.listUnverifiedHours(snapshot, range).stream())
            .mapToLong(HourDigest::rowCount)
            .sum(),
        ranges.stream()
            .flatMap(range -> Hours.listHours(snapshot, range).stream())
            .mapToLong(HourDigest::digest)
            .sum(),
        ranges.stream().allMatch(replica.getExpiredDayVerifier()::isVerified),
        repairToken.readValue(),
        contents.getSourceBatches(snapshot),
        snapshot.getCoverage(),
        new SnapshotWatermarks(environment.clock().getWallTimeMs(), snapshot.getWatermarksMs()));
  }

  private boolean isRecounted(TimeRange range) {
    TimeRange recounted = recountedRange;
    return recounted != null
        && recounted.fromMs() <= range.fromMs()
        && range.toMs() <= recounted.toMs();
  }
}
