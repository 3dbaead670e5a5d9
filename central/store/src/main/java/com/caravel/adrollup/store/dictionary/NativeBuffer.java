package com.caravel.adrollup.store.dictionary;

import java.lang.foreign.MemorySegment;

/**
 * A growable, zero-filled buffer of a {@link NativeMemory}. One thread at a time may write; any may
 * read what was published to it before it called {@link #getMemory}, until that memory is replaced.
 */
final class NativeBuffer {
  /** A power of two, as hash tables require. */
  private static final int INITIAL_BYTES = 256;

  private final NativeMemory owner;
  private volatile MemorySegment memory;

  NativeBuffer(NativeMemory owner) {
    this.owner = owner;
    memory = owner.allocateBuffer(INITIAL_BYTES);
  }

  MemorySegment getMemory() {
    return memory;
  }

  /** Returns zeroed memory for {@link #replaceMemory}. */
  MemorySegment allocateMemory(long byteCount) {
    return owner.allocateBuffer(byteCount);
  }

  void replaceMemory(MemorySegment replacement) {
    MemorySegment retired = memory;
    memory = replacement;
    owner.freeBuffer(retired);
  }

  /** Returns the memory, grown to at least byteCount bytes. */
  MemorySegment ensureCapacity(long byteCount) {
    if (memory.byteSize() < byteCount) {
      replaceMemory(allocateMemory(byteCount + byteCount / 2).copyFrom(memory));
    }
    return memory;
  }

  /** Works like {@link #ensureCapacity}, for the load of a log, whose size is known. */
  MemorySegment reserveBytes(long byteCount) {
    if (memory.byteSize() < byteCount) {
      replaceMemory(allocateMemory(byteCount).copyFrom(memory));
    }
    return memory;
  }
}
