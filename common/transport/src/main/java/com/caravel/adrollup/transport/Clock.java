package com.caravel.adrollup.transport;

import org.jspecify.annotations.Nullable;

/** A node's view of time. Thread-safe. */
public interface Clock {
  Clock SYSTEM =
      new Clock() {
        private final long originNanos = System.nanoTime();

        @Override
        public long getWallTimeMs() {
          return System.currentTimeMillis();
        }

        @Override
        public long getMonotonicMs() {
          return (System.nanoTime() - originNanos) / 1_000_000;
        }

        @Override
        public @Nullable BootTime getBootTime() {
          return BootTime.readSystemBootTime();
        }
      };

  /** Returns epoch milliseconds. The value may be wrong and may jump in either direction. */
  long getWallTimeMs();

  /** Returns non-negative milliseconds since an arbitrary origin; never decreases in a process. */
  long getMonotonicMs();

  /** Returns null if the operating system does not identify its boots. */
  default @Nullable BootTime getBootTime() {
    return null;
  }
}
