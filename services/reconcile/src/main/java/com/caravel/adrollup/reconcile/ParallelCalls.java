package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs blocking calls concurrently, so that their round trips overlap. */
public final class ParallelCalls {

  /** A blocking function. */
  public interface Call<T, R> {
    R call(T argument) throws InterruptedException;
  }

  private ParallelCalls() {}

  /**
   * Returns the results of call in the order of arguments. After a failure it starts no further
   * call, waits for the running ones, and throws the failure of the first argument that has one.
   */
  public static <T, R> List<R> callAll(
      Threads threads, int maxConcurrency, List<T> arguments, Call<T, R> call)
      throws InterruptedException {
    if (arguments.size() == 1) {
      return List.of(call.call(arguments.getFirst()));
    }
    List<CompletableFuture<R>> futures =
        arguments.stream().map(_ -> new CompletableFuture<R>()).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index = nextIndex.getAndIncrement();
              index < futures.size();
              index = nextIndex.getAndIncrement()) {
            try {
              futures.get(index).complete(call.call(arguments.get(index)));
            } catch (Throwable failure) {
              nextIndex.set(futures.size());
              futures.get(index).completeExceptionally(failure);
            }
          }
        };
    try (ExecutorService executor = threads.createPerTaskExecutor("parallel-call")) {
      for (int count = 0; count < Math.min(maxConcurrency, arguments.size()); count++) {
        executor.execute(worker);
      }
    }
    List<R> results = new ArrayList<>();
    for (CompletableFuture<R> future : futures) {
      results.add(Futures.await(future));
    }
    return results;
  }
}
