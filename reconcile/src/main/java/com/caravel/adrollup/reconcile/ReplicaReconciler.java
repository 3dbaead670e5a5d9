package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's side of {@link ReconcileProtocol}. Its passes run one after another. */
final class ReplicaReconciler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final int MAX_PASS_COUNT = 16;
  private static final ReconcileProtocol.PassStatus QUEUED =
      new ReconcileProtocol.PassStatus(false, 0, 0, List.of(), null);

  private final NodeEnvironment environment;
  private final Replica replica;
  private final RecountSchedule schedule = new RecountSchedule();
  private final ExecutorService passExecutor =
      Executors.newSingleThreadExecutor(Reconciler.THREAD_FACTORY);

  /** Its queue has at most one request of each run's coordinator. */
  private final ExecutorService lookupExecutor =
      Executors.newSingleThreadExecutor(Reconciler.THREAD_FACTORY);

  // For the event loop only.
  private final Map<Long, AtomicReference<Supplier<ReconcileProtocol.PassStatus>>> passesById =
      new LinkedHashMap<>();
  private volatile VerifiedContents verified = VerifiedContents.EMPTY;

  ReplicaReconciler(NodeEnvironment environment, Replica replica) throws IOException {
    this.environment = environment;
    this.replica = replica;
    try {
      verified =
          Objects.requireNonNullElse(
              VerifiedContents.FILE.read(environment.disk()), VerifiedContents.EMPTY);
    } catch (CorruptFileException e) {
      LOGGER.warn("Every hour will be reconciled again", e);
    }
    Rpc rpc = environment.rpc();
    rpc.register(
        ReconcileProtocol.PASS,
        (_, request) -> CompletableFuture.completedFuture(Message.of(pollPass(request.body()))));
    rpc.register(ReconcileProtocol.UNION, (_, request) -> uniteBatch(request));
    rpc.register(
        ReconcileProtocol.FIND_ABSENT,
        (_, request) ->
            CompletableFuture.supplyAsync(() -> findAbsentBodies(request), lookupExecutor)
                .thenApplyAsync(Message::of, environment.loop()));
    rpc.register(
        ReconcileProtocol.IS_RECONCILED,
        (_, request) -> readSnapshot(snapshot -> verified.containsRange(snapshot, request.body())));
    rpc.register(
        ReconcileProtocol.DIGESTS,
        (_, request) ->
            readSnapshot(
                snapshot -> {
                  ReconcileProtocol.checkCoverage(
                      snapshot.getCoverage(), request.body().requiredCoverage());
                  return new ReconcileProtocol.Digests(
                      snapshot.getCoverage(),
                      VerifiedContents.listHours(snapshot, request.body().range()));
                }));
  }

  @Override
  public void close() {
    passExecutor.shutdown();
    lookupExecutor.shutdown();
  }

  private long[] findAbsentBodies(Message<ReconcileProtocol.CoveredRequest> request) {
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      ReconcileProtocol.checkCoverage(snapshot.getCoverage(), request.body().requiredCoverage());
      return snapshot.findAbsentBodies(ProbeCodec.decodeProbes(request.payload()));
    }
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

  private CompletableFuture<Message<Long>> uniteBatch(
      Message<ReconcileProtocol.CoveredRequest> request) {
    return readSnapshot(
            snapshot -> {
              ReconcileProtocol.checkCoverage(
                  snapshot.getCoverage(), request.body().requiredCoverage());
              return BatchSplitter.selectRange(
                  BatchCodec.decode(request.payload()),
                  environment.topology().getShardOfNode(environment.nodeName()).range());
            })
        .thenComposeAsync(
            batch -> replica.getStore().fold(List.of(batch.body()), Coverage.EMPTY, Map.of()),
            environment.loop())
        .thenCompose(
            result -> {
              Message<Long> missingCount = Message.of(result.addedCount() + result.replacedCount());
              // No coverage names repaired rows, so no replay would restore them after a crash.
              return missingCount.body() == 0
                  ? CompletableFuture.completedFuture(missingCount)
                  : replica.getStore().flush().thenApply(_ -> missingCount);
            });
  }

  private ReconcileProtocol.PassStatus pollPass(ReconcileProtocol.PassRequest request) {
    var status = passesById.get(request.passId());
    if (status != null) {
      return getStatus(status);
    }
    if (passesById.size() >= MAX_PASS_COUNT
        && !passesById.values().removeIf(other -> getStatus(other).finished())) {
      throw StatementGate.createError(
          "node=%s has %d passes waiting".formatted(environment.nodeName(), MAX_PASS_COUNT));
    }
    AtomicReference<Supplier<ReconcileProtocol.PassStatus>> newStatus =
        new AtomicReference<>(() -> QUEUED);
    passesById.put(request.passId(), newStatus);
    passExecutor.execute(() -> runPass(request, newStatus));
    return QUEUED;
  }

  private void runPass(
      ReconcileProtocol.PassRequest request,
      AtomicReference<Supplier<ReconcileProtocol.PassStatus>> status) {
    ReplicaPass pass = new ReplicaPass(environment, replica, request, verified);
    status.set(() -> pass.getStatus(false, null));
    try {
      verified = pass.verifyRange(schedule);
      VerifiedContents.FILE.write(environment.disk(), verified);
      status.set(() -> pass.getStatus(true, null));
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOGGER.warn("A reconciliation pass failed", e);
      status.set(() -> pass.getStatus(true, String.valueOf(e.getMessage())));
    }
  }

  private static ReconcileProtocol.PassStatus getStatus(
      AtomicReference<Supplier<ReconcileProtocol.PassStatus>> status) {
    return Objects.requireNonNull(status.get()).get();
  }
}
