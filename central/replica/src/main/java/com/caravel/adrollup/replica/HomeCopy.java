package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenHomeRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadRowsRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.SessionRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.StateRequest;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Fills a home store from one replica of each shard in turn, and then adopts the batches that all
 * of those had. It is a union, so it runs beside the fold. Event loop only.
 */
final class HomeCopy {

  private static final long STATE_TIMEOUT_MS = 2_000;
  private static final long TIMEOUT_MS = 30_000;

  private final ReplicaContext context;
  private final HomeStore target;
  private final List<Shard> remainingShards;
  private final Map<Integer, Coverage> coverageByShard = new TreeMap<>();

  HomeCopy(ReplicaContext context, HomeStore target) {
    this.context = context;
    this.target = target;
    remainingShards = new ArrayList<>(context.environment().topology().getActiveShards());
    Collections.shuffle(remainingShards, context.environment().random());
  }

  /** Returns false if a split has removed the next shard to copy. */
  boolean isPossible() {
    return remainingShards.isEmpty()
        || context.environment().topology().findShard(remainingShards.getLast().id()) != null;
  }

  /**
   * Copies the remaining shards, and returns {@link HomeDirectory.Marker#extraByShard} once the
   * store is durable. After a failure it may be called again.
   */
  CompletableFuture<Map<Integer, Coverage>> copyShards() {
    return Futures.repeatWhile(context.getLoop(), this::copyNextShard)
        .thenCompose(
            _ -> {
              Coverage common =
                  coverageByShard.values().stream().reduce(Coverage::intersection).orElseThrow();
              Map<Integer, Coverage> extraByShard = new TreeMap<>(coverageByShard);
              extraByShard.replaceAll((_, coverage) -> coverage.difference(common));
              return context
                  .store()
                  .fold(List.of(), common, Map.of())
                  .thenCompose(_ -> context.store().flush())
                  .thenApply(_ -> extraByShard);
            });
  }

  private CompletableFuture<Boolean> copyNextShard() {
    if (remainingShards.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    Shard shard = remainingShards.getLast();
    RandomGenerator random = context.environment().random();
    String source = shard.replicas().get(random.nextInt(shard.replicas().size()));
    long sessionId = random.nextLong();
    var request =
        new OpenHomeRowsRequest(
            sessionId,
            shard.range(),
            context.range(),
            target.getHomeExclusions(),
            target.getFloorMs());
    return callNode(source, ReplicaProtocol.GET_STATE, new StateRequest(0), STATE_TIMEOUT_MS)
        .thenCompose(
            state ->
                state.body().ready()
                    ? callNode(source, ReplicaProtocol.OPEN_HOME_ROWS, request, TIMEOUT_MS)
                    : CompletableFuture.failedFuture(
                        new IOException("node=%s is not ready".formatted(source))))
        .thenCompose(
            snapshot -> {
              AtomicLong pageIndex = new AtomicLong();
              return Futures.repeatWhile(
                      context.getLoop(),
                      () ->
                          copyPage(
                              source, new ReadRowsRequest(sessionId, pageIndex.getAndIncrement())))
                  .thenApply(
                      _ -> {
                        coverageByShard.put(shard.id(), snapshot.body().coverage());
                        return remainingShards.remove(shard);
                      });
            })
        .whenComplete(
            (_, _) -> {
              // If this request is lost, the session expires.
              var _ =
                  callNode(
                      source,
                      ReplicaProtocol.CLOSE_SESSION,
                      new SessionRequest(sessionId),
                      TIMEOUT_MS);
            });
  }

  private CompletableFuture<Boolean> copyPage(String source, ReadRowsRequest request) {
    return callNode(source, ReplicaProtocol.READ_ROWS, request, TIMEOUT_MS)
        .thenCompose(
            page ->
                page.payload().hasRemaining()
                    ? context
                        .getLoop()
                        .offload(WorkerPool.FOLD, () -> BatchCodec.decode(page.payload()))
                        .thenCompose(
                            batch -> context.store().fold(List.of(batch), Coverage.EMPTY, Map.of()))
                        .thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false));
  }

  private <Q, R> CompletableFuture<Message<R>> callNode(
      String nodeName, Endpoint<Q, R> endpoint, Q request, long timeoutMs) {
    return context
        .environment()
        .rpc()
        .call(nodeName, Lane.BACKLOG, endpoint, Message.of(request), timeoutMs);
  }
}
