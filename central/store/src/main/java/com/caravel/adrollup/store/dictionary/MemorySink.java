package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.ByteSink;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/** Fills a memory segment from its start. Without one, it only counts the bytes. */
final class MemorySink implements ByteSink {
  private final @Nullable MemorySegment memory;
  private long position;

  MemorySink(@Nullable MemorySegment memory) {
    this.memory = memory;
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void writeBytes(byte[] source, int byteCount) {
    if (memory != null) {
      MemorySegment.copy(source, 0, memory, ValueLayout.JAVA_BYTE, position, byteCount);
    }
    position += byteCount;
  }
}
