package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.PageAdvice;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/**
 * Growable, zero-filled off-heap memory that the garbage collector frees. One thread at a time may
 * write; any may read what was published to it before it called {@link #getMemory}.
 */
final class NativeBuffer {
  static final int CACHE_LINE_BYTES = 64;

  /** A power of two, as hash tables require. */
  private static final int INITIAL_BYTES = 256;

  private volatile MemorySegment memory = allocateMemory(INITIAL_BYTES);

  static MemorySegment allocateMemory(long byteCount) {
    return allocateMemory(byteCount, PageAdvice::requestHugePages);
  }

  private static MemorySegment allocateMemory(
      long byteCount, Consumer<MemorySegment> hugePageAdvice) {
    if (byteCount < PageAdvice.HUGE_PAGE_BYTES) {
      return Arena.ofAuto().allocate(byteCount, CACHE_LINE_BYTES);
    }
    // Accesses are random, so with small pages most of them would miss the TLB.
    MemorySegment memory = Arena.ofAuto().allocate(byteCount, PageAdvice.HUGE_PAGE_BYTES);
    hugePageAdvice.accept(memory);
    return memory;
  }

  MemorySegment getMemory() {
    return memory;
  }

  void setMemory(MemorySegment memory) {
    this.memory = memory;
  }

  /** Returns the memory, grown to at least byteCount bytes. */
  MemorySegment ensureCapacity(long byteCount) {
    MemorySegment current = memory;
    if (current.byteSize() < byteCount) {
      current = allocateMemory(byteCount + byteCount / 2).copyFrom(current);
      memory = current;
    }
    return current;
  }

  /** Works like {@link #ensureCapacity}, for the load of a log, whose size is known. */
  MemorySegment reserveBytes(long byteCount) {
    MemorySegment current = memory;
    if (current.byteSize() < byteCount) {
      // Faulting the pages a second time would double the cost of filling them.
      current = allocateMemory(byteCount, PageAdvice::allowHugePages).copyFrom(current);
      memory = current;
    }
    return current;
  }
}
