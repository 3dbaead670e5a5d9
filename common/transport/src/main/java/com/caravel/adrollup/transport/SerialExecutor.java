package com.caravel.adrollup.log;

import com.caravel.adrollup.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs asynchronous operations one at a time, in submission order. Event loop only. */
final class SerialExecutor {
  private final EventLoop loop;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(true);

  SerialExecutor(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Starts operation in a later loop task, once all earlier operations have succeeded or failed.
   */
  CompletableFuture<Void> submit(Supplier<CompletableFuture<Void>> operation) {
    CompletableFuture<Void> result =
        lastOperation.handle((_, _) -> true).thenComposeAsync(_ -> operation.get(), loop);
    lastOperation = result;
    return result;
  }

  /** Applies operation to each element in turn, and stops at the first failure. */
  static <T> CompletableFuture<Void> applyInOrder(
      List<T> elements, Function<T, CompletableFuture<Void>> operation) {
    CompletableFuture<Void> result = CompletableFuture.allOf();
    for (T element : elements) {
      result = result.thenCompose(_ -> operation.apply(element));
    }
    return result;
  }
}
