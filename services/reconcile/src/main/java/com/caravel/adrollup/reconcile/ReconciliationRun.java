package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Coordinates one run: the log audits, then passes on all replicas until one finds nothing. */
record ReconciliationRun(
    NodeEnvironment environment, Replica replica, DocumentStore documents, RunState state) {
  private static final int MAX_PASS_COUNT = 3;

  void reconcileRange(TimeRange range, boolean scheduled, boolean full) {
    state.runTask(
        audit -> audit.auditLogs(getFoldedCoverage(), full),
        new AuditCoordinator(environment, documents, state));
    Topology topology = environment.topology();
    var firstPass =
        new ReconcileProtocol.PassRequest(
            environment.random().nextLong(),
            range,
            scheduled,
            full,
            state.getStatus().errors().isEmpty(),
            false);
    AtomicInteger cleanShardCount = new AtomicInteger();
    state.runInParallel(
        topology.getActiveShards(),
        shard -> cleanShardCount.addAndGet(reconcileShard(shard, firstPass) ? 1 : 0));
    boolean clean = cleanShardCount.get() == topology.getActiveShards().size();
    state.finishRun(clean);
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
      Map<String, TaskStatus> results = new ConcurrentHashMap<>();
      boolean full = template.full() && passIndex == 0;
      state.runInParallel(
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

  private TaskStatus runPass(String replicaName, ReconcileProtocol.PassRequest request)
      throws InterruptedException {
    return ReconcileProtocol.runTask(
        environment,
        replicaName,
        ReconcileProtocol.PASS,
        request,
        status -> state.recordPassStatus(replicaName, status));
  }
}
