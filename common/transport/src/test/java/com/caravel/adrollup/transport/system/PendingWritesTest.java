package com.caravel.adrollup.transport.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PendingWritesTest {
  private final AtomicLong nowMs = new AtomicLong();
  private final PendingWrites writes = new PendingWrites(nowMs::get);

  @Test
  void writeIsOverdueFromItsDeadlineUntilItReturns() throws IOException {
    assertThat(isOverdueAfter(0, Disk.STALL_TIMEOUT_MS)).isFalse();
    assertThat(isOverdueAfter(0, Disk.STALL_TIMEOUT_MS + 1)).isTrue();
    assertThat(writes.hasOverdueWrite()).isFalse();
  }

  @Test
  void largeWriteHasALaterDeadline() throws IOException {
    assertThat(isOverdueAfter(1L << 30, 100_000)).isFalse();
    assertThat(isOverdueAfter(1L << 30, 200_000)).isTrue();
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
    nowMs.addAndGet(2 * Disk.STALL_TIMEOUT_MS);
    assertThat(writes.hasOverdueWrite()).isFalse();
  }

  private boolean isOverdueAfter(long byteCount, long durationMs) throws IOException {
    return writes.callWrite(
        byteCount,
        () -> {
          nowMs.addAndGet(durationMs);
          return writes.hasOverdueWrite();
        });
  }
}
