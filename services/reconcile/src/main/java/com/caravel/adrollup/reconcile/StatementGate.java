package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Decides whether a period is reconciled, and starts its reconciliation if it is not. */
public record StatementGate(NodeEnvironment environment, Reconciler reconciler) {
  public static final String NOT_RECONCILED = "not_reconciled";

  private static final int QUORUM = 2;
  private static final long TIMEOUT_MS = 5_000;
  private static final long RETRY_AFTER_MS = 1_000;

  /**
   * Throws unless every replica that answers, and at least two of each shard, has reconciled range.
   */
  public void checkReconciled(TimeRange range) throws IOException, InterruptedException {
    List<Shard> shards = environment.topology().getActiveShards();
    Map<String, Boolean> answers = new ConcurrentHashMap<>();
    Futures.await(
        Futures.collectAll(
            shards.stream()
                .flatMap(shard -> shard.replicas().stream())
                .map(
                    name ->
                        environment
                            .rpc()
                            .call(
                                name,
                                Lane.CONTROL,
                                ReconcileProtocol.IS_RECONCILED,
                                Message.of(range),
                                TIMEOUT_MS)
                            .thenAccept(response -> answers.put(name, response.body()))
                            .handle((_, _) -> name))
                .toList()));
    shards.forEach(shard -> checkQuorum(shard, answers::containsKey));
    if (!answers.containsValue(false)) {
      return;
    }
    List<RunStatus> runs = reconciler.listRuns();
    Optional<RunStatus> running = runs.stream().filter(run -> run.finishedAt() == null).findFirst();
    if (running.isPresent()) {
      throw createError(
          "a run has audited %,d log events and is %.0f%% complete"
              .formatted(running.get().logEventCount(), 100 * running.get().progress()));
    }
    reconciler.startRun(range, false, false);
    throw createError(
        "a run has been started"
            + (runs.isEmpty() || runs.getFirst().errors().isEmpty()
                ? ""
                : "; the last one failed: " + runs.getFirst().errors().getFirst()));
  }

  public static ServiceException createError(String reason) {
    return ServiceException.unavailable(
        NOT_RECONCILED, "The period is not reconciled: " + reason, RETRY_AFTER_MS);
  }

  static void checkQuorum(Shard shard, Predicate<String> isAvailable) {
    List<String> unavailable = shard.replicas().stream().filter(isAvailable.negate()).toList();
    if (shard.replicas().size() - unavailable.size() < QUORUM) {
      throw createError(
          "the replicas %s of shard=%d are unavailable".formatted(unavailable, shard.id()));
    }
  }
}
