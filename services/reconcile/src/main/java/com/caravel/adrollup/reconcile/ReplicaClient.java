package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Blocking calls of {@link ReconcileProtocol}. Thread-safe.
 *
 * @param nodeTimeoutMs the time after which a node that answers nothing counts as unavailable
 */
record ReplicaClient(NodeEnvironment environment, FailureDetector detector, long nodeTimeoutMs) {
  private static final long MIN_POLL_INTERVAL_MS = 20;

  /**
   * Calls a replica, and repeats the call for up to {@link ReconcileProtocol#TIMEOUT_MS} while it
   * is behind.
   */
  <Q, R> R callReplica(String nodeName, Endpoint<Q, R> endpoint, Message<Q> request)
      throws InterruptedException {
    for (long waitedMs = 0; ; waitedMs += ReconcileProtocol.POLL_INTERVAL_MS) {
      if (!endpoint.equals(ReconcileProtocol.AUDIT)) {
        detector.checkNotLagging(nodeName);
      }
      try {
        var response =
            environment
                .rpc()
                .call(nodeName, Lane.BACKLOG, endpoint, request, ReconcileProtocol.TIMEOUT_MS);
        return detector.awaitResponse(nodeName, response, nodeTimeoutMs).body();
      } catch (ServiceException e) {
        if (!e.getCode().equals(ReconcileProtocol.REPLICA_BEHIND)
            || waitedMs >= ReconcileProtocol.TIMEOUT_MS) {
          throw e;
        }
        environment.threads().sleep(ReconcileProtocol.POLL_INTERVAL_MS);
      }
    }
  }

  /** Starts a task on nodeName, and passes its status to listener until it has finished. */
  <Q> TaskStatus runTask(
      String nodeName, Endpoint<Q, TaskStatus> endpoint, Q request, Consumer<TaskStatus> listener)
      throws InterruptedException {
    TaskStatus status = new TaskState().getStatus();
    try {
      for (long delayMs = MIN_POLL_INTERVAL_MS;
          ;
          delayMs = Math.min(2 * delayMs, ReconcileProtocol.POLL_INTERVAL_MS)) {
        status = callReplica(nodeName, endpoint, Message.of(request));
        listener.accept(status);
        if (status.finished()) {
          return status;
        }
        environment.threads().sleep(delayMs);
      }
    } catch (ServiceException | CompletionException e) {
      return status.withFailure(String.valueOf(e.getMessage()));
    }
  }
}
