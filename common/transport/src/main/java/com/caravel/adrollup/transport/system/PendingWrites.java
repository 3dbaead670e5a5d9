package com.caravel.adrollup.transport.system;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Tracks the deadlines of the running system calls that write or read one disk. Thread-safe. */
final class PendingWrites {
  /** 10 MB/s, which a working disk exceeds even under load. */
  private static final long MIN_BYTES_PER_MS = 10_000;

  /** A write with a result. */
  interface Call<T> {
    T call() throws IOException;
  }

  /** A write without a result. */
  interface Action {
    void run() throws IOException;
  }

  private final LongSupplier monotonicMs;
  private final Map<Object, Long> deadlinesMs = new ConcurrentHashMap<>();

  PendingWrites(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
  }

  /** Calls write, which transfers up to byteCount bytes, on this thread. */
  <T> T callWrite(long byteCount, Call<T> write) throws IOException {
    Object key = new Object();
    deadlinesMs.put(key, monotonicMs.getAsLong() + byteCount / MIN_BYTES_PER_MS);
    try {
      return write.call();
    } finally {
      deadlinesMs.remove(key);
    }
  }

  /** Calls read, which transfers at most one buffer, on this thread. */
  <T> T callRead(Call<T> read) throws IOException {
    return callWrite(0, read);
  }

  void runWrite(long byteCount, Action write) throws IOException {
    callWrite(
        byteCount,
        () -> {
          write.run();
          return true;
        });
  }

  /** Returns the time since the earliest deadline, or 0 if none has passed. */
  long getMaxDelayMs() {
    long nowMs = monotonicMs.getAsLong();
    return deadlinesMs.values().stream()
        .mapToLong(deadlineMs -> nowMs - deadlineMs)
        .reduce(0, Math::max);
  }
}
