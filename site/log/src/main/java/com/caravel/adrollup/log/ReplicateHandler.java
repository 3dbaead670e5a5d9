package com.caravel.adrollup.log;

import com.caravel.adrollup.log.PeerProtocol.ReplicateRequest;
import com.caravel.adrollup.log.PeerProtocol.ReplicateResponse;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.transport.Caller;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.concurrent.CompletableFuture;

/** Serves {@link PeerProtocol#REPLICATE}. Event loop only. */
final class ReplicateHandler implements Handler<ReplicateRequest, ReplicateResponse> {
  // A writer has one request in flight; more accumulate only when this node's disk stalls.
  private static final int MAX_REQUESTS = 16;

  private final NodeEnvironment environment;
  private final LogStore store;
  private int activeRequestCount;

  ReplicateHandler(NodeEnvironment environment, LogStore store) {
    this.environment = environment;
    this.store = store;
  }

  @Override
  public CompletableFuture<Message<ReplicateResponse>> handle(
      Caller caller, Message<ReplicateRequest> message) {
    if (activeRequestCount >= MAX_REQUESTS) {
      throw LogErrors.createTooManyRequests(
          environment.nodeName(), PeerProtocol.REPLICATE, MAX_REQUESTS);
    }
    ReplicateRequest request = message.body();
    CompletableFuture<Void> write =
        store.writeRecords(
            request.stream(), LogRecord.decodeAll(request.stream(), message.payload()));
    activeRequestCount++;
    return write
        .whenComplete((_, _) -> activeRequestCount--)
        .thenApply(
            _ -> {
              checkNotReplaced(caller);
              return Message.of(new ReplicateResponse(request.epoch()));
            });
  }

  /**
   * The writer's replacement may have caught up during the fsync, without these records. A
   * confirmation would let the old machine acknowledge a batch that only this node holds.
   */
  private void checkNotReplaced(Caller caller) {
    NodeSpec writer = environment.topology().findNode(caller.nodeName());
    if (writer == null || writer.generation() != caller.generation()) {
      throw new ServiceException(
          ErrorCategory.CONFLICT,
          "writer_replaced",
          "node=%s with generation=%d was replaced during the write"
              .formatted(caller.nodeName(), caller.generation()));
    }
  }
}
