package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.MemoryBudget;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that concurrent queries with large results are answered or refused within the budget. */
class LargeResultTest {
  private static final int QUERY_COUNT = 6;

  private final TimedCluster cluster = new TimedCluster(2);

  /** Returns results that are encoded as the given bytes, and count as heapBytes when decoded. */
  private static final class LargeOperation extends ShardOperation<Integer, Boolean> {
    private final long heapBytes;

    LargeOperation(ByteBuffer encoded, long heapBytes) {
      super("large", Integer.class, new Codec<>(_ -> encoded.duplicate(), _ -> true));
      this.heapBytes = heapBytes;
    }

    @Override
    public CompletableFuture<ShardTask<Boolean>> planTask(
        ShardRequest<Integer> request, StoreSnapshot snapshot) {
      return CompletableFuture.completedFuture(
          new ShardTask<>(1, false, (_, _) -> CompletableFuture.completedFuture(true), () -> {}));
    }

    @Override
    public CompletableFuture<Boolean> gatherResult(
        ShardRequest<Integer> request, ClusterSession session) {
      return session.callAllTargets(this, request).thenApply(_ -> true);
    }

    @Override
    public long estimateResultBytes(Boolean result) {
      return heapBytes;
    }
  }

  @Test
  void coordinatorRefusesResultsBeyondItsMemory() {
    // The results of two shards, and a copy of them, take two fifths of the memory.
    assertAnswerCount(
        new LargeOperation(ByteBuffer.allocate(1), MemoryBudget.MERGES.getBytes() / 10), 2);
  }

  @Test
  void replicaRefusesResultsThatWouldWaitBeyondItsMemory() {
    ByteBuffer encoded =
        ByteBuffer.allocate((int) (MemoryBudget.UNSENT_RESULTS.getBytes() / 2 + 1));

    // Each of a shard's replicas has room for one.
    assertAnswerCount(new LargeOperation(encoded, 0), 3);
  }

  @Test
  void reportsWaitForTheMemoryThatOthersHold() {
    LargeOperation operation =
        new LargeOperation(ByteBuffer.allocate(1), MemoryBudget.MERGES.getBytes() / 10);
    cluster.nodes.values().forEach(node -> node.service.registerOperation(operation));
    cluster.simulation.runFor(1_000);
    CompletableFuture<Boolean> mergeEnd = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, 4)
            .mapToObj(_ -> startQuery(operation, QueryKind.REPORT, mergeEnd))
            .toList();

    cluster.simulation.runFor(1_000);
    mergeEnd.complete(true);

    assertThat(results).allMatch(cluster.simulation::await);
    cluster.simulation.runFor(1_000);
    assertThat(cluster.getTotalPinnedCount()).isZero();
  }

  private void assertAnswerCount(LargeOperation operation, int maxCount) {
    cluster.nodes.values().forEach(node -> node.service.registerOperation(operation));
    cluster.simulation.runFor(1_000);
    CompletableFuture<Boolean> mergeEnd = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> results =
        IntStream.range(0, QUERY_COUNT).mapToObj(_ -> startQuery(operation, mergeEnd)).toList();

    cluster.simulation.runFor(5_000);
    mergeEnd.complete(true);
    cluster.simulation.runFor(5_000);

    List<Throwable> failures =
        results.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .map(CompletableFuture::exceptionNow)
            .toList();
    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(QUERY_COUNT - failures.size()).isBetween(1, maxCount);
    assertThat(failures)
        .allMatch(failure -> SessionErrors.hasCode(failure, "query_memory_exhausted"));
    assertThat(cluster.simulation.await(startQuery(operation, mergeEnd))).isTrue();
    cluster.simulation.runFor(1_000);
    assertThat(cluster.getTotalPinnedCount()).isZero();
  }

  private CompletableFuture<Boolean> startQuery(
      LargeOperation operation, CompletableFuture<Boolean> mergeEnd) {
    return startQuery(operation, QueryKind.SINGLE_CALL, mergeEnd);
  }

  private CompletableFuture<Boolean> startQuery(
      LargeOperation operation, QueryKind kind, CompletableFuture<Boolean> mergeEnd) {
    ReportQuery query = TimedCluster.createQuery(1);
    return cluster
        .getNode("central-1")
        .service
        .runQuery(
            query,
            kind,
            attempt -> {
              // Like the engine's merges, this one stops when its session closes.
              CompletableFuture<Boolean> merge = mergeEnd.copy();
              attempt.getSession().getCancellation().addListener(() -> merge.cancel(false));
              return operation
                  .gatherResult(new ShardRequest<>(query, 0), attempt.getSession())
                  .thenCompose(_ -> merge);
            });
  }
}
