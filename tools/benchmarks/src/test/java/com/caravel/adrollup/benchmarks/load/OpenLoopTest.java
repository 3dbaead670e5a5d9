package com.caravel.adrollup.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.junit.jupiter.api.Test;

class OpenLoopTest {
  @Test
  void scheduleDoesNotSlipBehindSlowOperations() throws Exception {
    BlockingQueue<Long> scheduledTimes = new ArrayBlockingQueue<>(3);
    OpenLoop.Operation slowOperation =
        (_, scheduledNanos) -> {
          Thread.sleep(20);
          scheduledTimes.put(scheduledNanos);
        };
    try (OpenLoop loop = new OpenLoop("test", 1, slowOperation)) {
      loop.setRate(1_000);
      long firstNanos = scheduledTimes.take();
      assertThat(scheduledTimes.take() - firstNanos).isEqualTo(1_000_000);
      assertThat(scheduledTimes.take() - firstNanos).isEqualTo(2_000_000);
    }
  }
}
