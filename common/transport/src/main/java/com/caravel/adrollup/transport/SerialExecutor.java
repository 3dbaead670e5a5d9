package com.caravel.adrollup.transport;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs asynchronous operations one at a time, in submission order. Event loop only. */
public final class SerialExecutor {
  private final EventLoop loop;
  private CompletableFuture<?> lastOperation = CompletableFuture.completedFuture(true);

  public SerialExecutor(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Starts operation in a later loop task, once all earlier operations have succeeded or failed.
   */
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result =
        lastOperation.handle((_, _) -> true).thenComposeAsync(_ -> operation.get(), loop);
    lastOperation = result;
    return result;
  }

  /** Submits a task that blocks on the disk. */
  public <T> CompletableFuture<T> submitWrite(Callable<T> write) {
    return submit(() -> loop.offload(WorkerPool.DISK, write));
  }

  /** Applies operation to each element in turn, and stops at the first failure. */
  public static <T> CompletableFuture<Void> applyInOrder(
      List<T> elements, Function<T, CompletableFuture<Void>> operation) {
    CompletableFuture<Void> result = CompletableFuture.allOf();
    for (T element : elements) {
      result = result.thenCompose(_ -> operation.apply(element));
    }
    return result;
  }
}
