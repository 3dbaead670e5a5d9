package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Clock;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one run: the log audit, passes on all replicas until one finds nothing, and the audit
 * of the batches that the replicas folded meanwhile.
 */
record ReconciliationRun(
    ReplicaClient client,
    Replica replica,
    DocumentStore documents,
    RunState state,
    TimeRange range,
    RunKind kind) {
  private static final int MAX_PASS_COUNT = 3;
  private static final long MIN_STRAGGLER_WAIT_MS = 3_000;

  private record ShardResult(boolean clean, Coverage sourceBatches) {}

  void reconcileRange() {
    AuditCoordinator auditor = new AuditCoordinator(client.environment(), client, documents, state);
    state.runTask(
        audit ->
            audit.auditLogs(
                getFoldedCoverage(), kind == RunKind.FULL ? AuditKind.FULL : AuditKind.INCREMENTAL),
        auditor);
    List<Shard> shards = client.environment().topology().getActiveShards();
    Queue<ShardResult> results = new ConcurrentLinkedQueue<>();
    state.runInParallel(shards, shard -> results.add(reconcileShard(shard)));
    Coverage sourceBatches =
        results.stream().map(ShardResult::sourceBatches).reduce(Coverage.EMPTY, Coverage::union);
    state.runTask(audit -> audit.auditLogs(sourceBatches, AuditKind.INCREMENTAL), auditor);
    state.finishRun(results.stream().filter(ShardResult::clean).count() == shards.size());
  }

  private Coverage getFoldedCoverage() {
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      return snapshot.getCoverage();
    }
  }

  private ShardResult reconcileShard(Shard shard) {
    Set<String> verifiedReplicas = new HashSet<>();
    for (int passNumber = 1; ; passNumber++) {
      RunKind passKind = kind == RunKind.FULL && passNumber > 1 ? RunKind.INCREMENTAL : kind;
      Map<String, TaskStatus> results = new ConcurrentSkipListMap<>();
      state.runInParallel(
          shard.replicas(),
          name ->
              results.put(
                  name,
                  runPass(
                      name,
                      passKind,
                      verifiedReplicas.containsAll(shard.getPeers(name)),
                      () ->
                          shard.getPeers(name).stream()
                              .allMatch(peer -> hasPassed(results.get(peer))))));
      boolean clean = results.values().stream().allMatch(result -> result.differences().isEmpty());
      results.forEach(
          (name, result) -> {
            boolean hasWrongRows =
                result.differences().stream()
                    .anyMatch(difference -> difference.kind() == Difference.Kind.RAW_ROWS);
            if (result.error() != null) {
              state.addOmission(new Omission(name, "its pass failed: " + result.error()));
            } else if (!hasWrongRows) {
              verifiedReplicas.add(name);
            }
          });
      StatementGate.checkQuorum(
          shard, name -> Objects.requireNonNull(results.get(name)).error() == null);
      if (clean || passNumber == MAX_PASS_COUNT) {
        return new ShardResult(
            clean,
            results.values().stream()
                .map(TaskStatus::batches)
                .reduce(Coverage.EMPTY, Coverage::union));
      }
    }
  }

  private static boolean hasPassed(@Nullable TaskStatus result) {
    return result != null && result.error() == null && result.differences().isEmpty();
  }

  /**
   * A replica with a new disk must recount everything, so a statement waits for it only twice as
   * long as for its peers. The pass then continues without this run.
   */
  private TaskStatus runPass(
      String replicaName,
      RunKind passKind,
      boolean peersAreVerified,
      BooleanSupplier havePeersPassed)
      throws InterruptedException {
    Clock clock = client.environment().clock();
    long startMs = clock.getMonotonicMs();
    AtomicLong deadlineMs = new AtomicLong();
    return client.runTask(
        replicaName,
        ReconcileProtocol.PASS,
        new ReconcileProtocol.PassRequest(
            client.environment().random().nextLong(), range, passKind, peersAreVerified),
        status -> {
          state.recordPassStatus(replicaName, status);
          long nowMs = clock.getMonotonicMs();
          if (deadlineMs.get() == 0 || !havePeersPassed.getAsBoolean()) {
            deadlineMs.set(nowMs + Math.max(MIN_STRAGGLER_WAIT_MS, nowMs - startMs));
          } else if (nowMs > deadlineMs.get()
              && (kind == RunKind.STATEMENT
                  || (kind == RunKind.SCHEDULED && client.detector().isStatementWaiting()))
              && !status.finished()
              && status.differences().isEmpty()) {
            throw StatementGate.createError("the pass is much slower than those of the peers");
          }
        });
  }
}
