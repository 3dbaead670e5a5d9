package com.caravel.adrollup.benchmarks.load;

import java.io.IOException;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Runs numbered operations as fast as a fixed number of threads can. */
public final class ClosedLoop {
  /** One unit of work, identified by its index. */
  public interface Operation {
    void execute(long index) throws IOException, InterruptedException;
  }

  private ClosedLoop() {}

  /** Executes indexes [0, operationCount) in ascending order, and stops at the first failure. */
  public static void executeAll(long operationCount, int threadCount, Operation operation)
      throws IOException, InterruptedException {
    AtomicLong nextIndex = new AtomicLong();
    Callable<Long> worker =
        () -> {
          try {
            long index;
            while ((index = nextIndex.getAndIncrement()) < operationCount) {
              operation.execute(index);
            }
            return index;
          } finally {
            nextIndex.set(operationCount);
          }
        };
    try (ExecutorService executor =
        Executors.newThreadPerTaskExecutor(OpenLoop.createThreadFactory("closed-loop"))) {
      for (Future<Long> result : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
