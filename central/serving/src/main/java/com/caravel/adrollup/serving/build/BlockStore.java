package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.store.column.ByteOutput;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/** Keeps bit-packed blocks in scratch space until its last user releases it. Thread-safe. */
final class BlockStore {
  private static final long MIN_PART_BYTES = 64 << 10;
  private static final long MAX_PART_BYTES = 64 << 20;

  private final ScratchSpace scratch;
  private final List<MemorySegment> parts = new ArrayList<>();
  private MemorySegment freeBytes = MemorySegment.NULL;
  private long totalBytes;
  private int userCount;

  BlockStore(ScratchSpace scratch) {
    this.scratch = scratch;
  }

  synchronized void addUser() {
    userCount++;
  }

  /** Moves the contents of {@code block} to the store, and returns the copy. */
  MemorySegment addBlock(ByteOutput block) throws IOException {
    MemorySegment copy = allocateBytes(block.getLength());
    MemorySegment.copy(block.getBytes(), 0, copy, ValueLayout.JAVA_BYTE, 0, block.getLength());
    block.setLength(0);
    return copy;
  }

  synchronized void removeUser() {
    if (--userCount == 0) {
      parts.forEach(scratch::freeBytes);
    }
  }

  private synchronized MemorySegment allocateBytes(int byteCount) throws IOException {
    if (freeBytes.byteSize() < byteCount) {
      freeBytes =
          scratch.allocateBytes(
              Math.max(byteCount, Math.clamp(totalBytes / 2, MIN_PART_BYTES, MAX_PART_BYTES)));
      parts.add(freeBytes);
      totalBytes += freeBytes.byteSize();
    }
    MemorySegment allocated = freeBytes.asSlice(0, byteCount);
    freeBytes = freeBytes.asSlice(byteCount);
    return allocated;
  }
}
