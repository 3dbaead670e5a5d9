package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.error.ServiceException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The answers of several nodes to one request. Event loop only. */
public final class QuorumCall<R> {
  private final Map<String, R> responsesByNode = new LinkedHashMap<>();
  private final Map<String, String> problemsByNode = new TreeMap<>();
  private final CompletableFuture<QuorumCall<R>> result = new CompletableFuture<>();
  private final List<Throwable> failures = new ArrayList<>();
  private int pendingCount;

  private QuorumCall(List<String> nodeNames) {
    nodeNames.forEach(nodeName -> problemsByNode.put(nodeName, "no answer"));
    pendingCount = nodeNames.size();
  }

  /**
   * Calls all nodes. The result never fails. It completes once every call has ended, or
   * stragglerTimeoutMs after the responses by node were first sufficient.
   */
  public static <R> CompletableFuture<QuorumCall<R>> callNodes(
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

  /** Returns the responses by node, in the order of their arrival. */
  public Map<String, R> getResponses() {
    return responsesByNode;
  }

  /** Returns why each of the other nodes has no response. */
  public Map<String, String> getProblems() {
    return problemsByNode;
  }

  public List<Throwable> getFailures() {
    return failures;
  }

  private void addAnswer(String nodeName, R response, @Nullable Throwable failure) {
    if (result.isDone()) {
      return;
    }
    if (failure == null) {
      responsesByNode.put(nodeName, response);
      problemsByNode.remove(nodeName);
    } else {
      failures.add(Futures.unwrap(failure));
      if (failures.getLast() instanceof ServiceException error) {
        problemsByNode.put(nodeName, error.getDetail());
      }
    }
    if (--pendingCount == 0) {
      result.complete(this);
    }
  }
}
