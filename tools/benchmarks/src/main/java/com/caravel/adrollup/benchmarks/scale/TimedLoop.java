package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Runs numbered operations closed-loop for a fixed time. */
final class TimedLoop {
  /** The operations that were started within the duration, and the time until all had ended. */
  record Result(long operationCount, double seconds) {
    double getRate() {
      return operationCount / seconds;
    }
  }

  private final int threadCount;
  private final ClosedLoop.Operation operation;
  private final AtomicLong nextIndex = new AtomicLong();

  TimedLoop(int threadCount, ClosedLoop.Operation operation) {
    this.threadCount = threadCount;
    this.operation = operation;
  }

  /** Continues with the first index that no earlier call has executed. */
  Result runFor(Duration duration) throws IOException, InterruptedException {
    long startIndex = nextIndex.get();
    long startNanos = System.nanoTime();
    ClosedLoop.executeAll(
        threadCount,
        threadCount,
        _ -> {
          while (System.nanoTime() - startNanos < duration.toNanos()) {
            operation.execute(nextIndex.getAndIncrement());
          }
        });
    return new Result(nextIndex.get() - startIndex, (System.nanoTime() - startNanos) / 1e9);
  }
}
