package com.caravel.adrollup.store.column;

import java.lang.foreign.MemorySegment;

/** The memory of a {@link ByteSource}. Thread-safe. */
@FunctionalInterface
public interface Mapping {
  /**
   * Returns the bytes. They may be unmapped at any time, after which another call maps them again.
   */
  MemorySegment getBytes();

  /** Returns bytes that stay mapped until their file is closed. */
  default MemorySegment pinBytes() {
    return getBytes();
  }
}
