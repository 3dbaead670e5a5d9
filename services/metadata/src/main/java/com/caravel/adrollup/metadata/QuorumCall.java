package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The answers of several nodes to one request. Event loop only. */
final class QuorumCall<R> {
  private final Map<String, R> responsesByNode = new LinkedHashMap<>();
  private final Map<String, String> problemsByNode = new TreeMap<>();
  private final CompletableFuture<QuorumCall<R>> result = new CompletableFuture<>();
  private int pendingCount;

  private QuorumCall(List<String> nodeNames) {
    nodeNames.forEach(nodeName -> problemsByNode.put(nodeName, "no answer"));
    pendingCount = nodeNames.size();
  }

  /**
   * Calls all nodes. The result never fails. It completes once every call has ended, or
   * stragglerTimeoutMs after the responses by node were first sufficient.
   */
  static <R> CompletableFuture<QuorumCall<R>> callNodes(
      EventLoop loop,
      List<String> nodeNames,
      Function<String, CompletableFuture<R>> request,
      Predicate<Map<String, R>> isSufficient,
      long stragglerTimeoutMs) {
    QuorumCall<R> call = new QuorumCall<>(nodeNames);
    for (String nodeName : nodeNames) {
      var _ =
          request
              .apply(nodeName)
              .whenComplete(
                  (response, failure) -> {
                    call.addAnswer(nodeName, response, failure);
                    if (!call.result.isDone() && isSufficient.test(call.responsesByNode)) {
                      loop.schedule(stragglerTimeoutMs, () -> call.result.complete(call));
                    }
                  });
    }
    return nodeNames.isEmpty() ? CompletableFuture.completedFuture(call) : call.result;
  }

  Map<String, R> getResponses() {
    return responsesByNode;
  }

  /** Returns why each of the other nodes has no response. */
  Map<String, String> getProblems() {
    return problemsByNode;
  }

  private void addAnswer(String nodeName, R response, @Nullable Throwable failure) {
    if (result.isDone()) {
      return;
    }
    if (failure == null) {
      responsesByNode.put(nodeName, response);
      problemsByNode.remove(nodeName);
    } else if (Futures.unwrap(failure) instanceof ServiceException error) {
      problemsByNode.put(nodeName, error.getDetail());
    }
    if (--pendingCount == 0) {
      result.complete(this);
    }
  }
}
