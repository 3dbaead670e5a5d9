package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Coordinates one run: the log audits, then passes on all replicas until one finds nothing. */
record ReconciliationRun(
    NodeEnvironment environment, Replica replica, DocumentStore documents, RunState state) {
  private static final int MAX_PASS_COUNT = 3;

  private interface Task<T> {
    void run(T argument) throws IOException, InterruptedException;
  }

  void reconcileRange(TimeRange range, boolean scheduled, boolean full) {
    runTask(
        audit -> audit.auditLogs(getFoldedCoverage(), full),
        new LogAudit(environment, documents, state));
    Topology topology = environment.topology();
    var firstPass =
        new ReconcileProtocol.PassRequest(
            0, range, scheduled, full, state.getStatus().errors().isEmpty(), false);
    AtomicInteger cleanShardCount = new AtomicInteger();
    runInParallel(
        topology.getActiveShards(),
        shard -> cleanShardCount.addAndGet(reconcileShard(shard, firstPass) ? 1 : 0));
    state.finishRun(cleanShardCount.get() == topology.getActiveShards().size());
  }

  private Coverage getFoldedCoverage() {
    try (StoreSnapshot snapshot = replica.pinSnapshot()) {
      return snapshot.getCoverage();
    }
  }

  /** Returns whether the last pass found no difference. */
  private boolean reconcileShard(Shard shard, ReconcileProtocol.PassRequest template) {
    Set<String> verifiedReplicas = new HashSet<>();
    for (int passIndex = 0; passIndex < MAX_PASS_COUNT; passIndex++) {
      Map<String, ReconcileProtocol.PassStatus> results = new ConcurrentHashMap<>();
      boolean full = template.full() && passIndex == 0;
      runInParallel(
          shard.replicas(),
          name ->
              results.put(
                  name,
                  runPass(
                      name,
                      new ReconcileProtocol.PassRequest(
                          environment.random().nextLong(),
                          template.range(),
                          template.scheduled(),
                          full,
                          template.logsAudited(),
                          verifiedReplicas.containsAll(shard.getPeers(name))))));
      StatementGate.checkQuorum(
          shard, name -> Objects.requireNonNull(results.get(name)).error() == null);
      if (results.values().stream().allMatch(result -> result.differences().isEmpty())) {
        return true;
      }
      results.forEach(
          (name, result) -> {
            if (result.error() == null
                && result.differences().stream()
                    .noneMatch(difference -> difference.kind() == Difference.Kind.RAW_ROWS)) {
              verifiedReplicas.add(name);
            }
          });
    }
    return false;
  }

  private ReconcileProtocol.PassStatus runPass(
      String replicaName, ReconcileProtocol.PassRequest request) throws InterruptedException {
    try {
      while (true) {
        ReconcileProtocol.PassStatus status =
            ReconcileProtocol.callReplica(
                environment, replicaName, ReconcileProtocol.PASS, Message.of(request));
        state.recordPassStatus(replicaName, status);
        if (status.finished()) {
          return status;
        }
        Thread.sleep(ReconcileProtocol.POLL_INTERVAL_MS);
      }
    } catch (ServiceException | CompletionException e) {
      return new ReconcileProtocol.PassStatus(true, 0, 0, List.of(), e.toString());
    }
  }

  private <T> void runInParallel(List<T> arguments, Task<T> task) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T argument : arguments) {
        executor.execute(() -> runTask(task, argument));
      }
    }
  }

  private <T> void runTask(Task<T> task, T argument) {
    try {
      task.run(argument);
    } catch (IOException | InterruptedException | RuntimeException e) {
      state.addError(Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }
}
