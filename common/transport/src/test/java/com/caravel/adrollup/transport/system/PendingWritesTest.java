package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final PendingWrites writes = new PendingWrites(nowMs::get);

  @Test
  void writeIsOverdueFromItsDeadlineUntilItReturns() throws IOException {
    assertThat(measureDelayMs(0, 7_000)).isEqualTo(7_000);
    assertThat(writes.getMaxDelayMs()).isZero();
  }

  @Test
  void largeWriteHasALaterDeadline() throws IOException {
    assertThat(measureDelayMs(1_000_000_000, 90_000)).isZero();
    assertThat(measureDelayMs(1_000_000_000, 120_000)).isEqualTo(20_000);
  }

  @Test
  void failedWriteIsNotPending() {
    assertThatThrownBy(
            () ->
                writes.runWrite(
                    0,
                    () -> {
                      throw new IOException("No space left");
                    }))
        .isInstanceOf(IOException.class);
    nowMs.addAndGet(20_000);
    assertThat(writes.getMaxDelayMs()).isZero();
  }

  private long measureDelayMs(long byteCount, long durationMs) throws IOException {
    return writes.callWrite(
        byteCount,
        () -> {
          nowMs.addAndGet(durationMs);
          return writes.getMaxDelayMs();
        });
  }
}
