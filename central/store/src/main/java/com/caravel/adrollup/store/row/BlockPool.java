package com.caravel.adrollup.store.row;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reuses the buffers of {@link RowDifference}s, of which a merge has one for each section. Not
 * thread-safe.
 */
public final class BlockPool {
  private static final int MAX_IDLE_COUNT = 64;

  private final int idWordCount;
  private final Deque<RowBuffer> idleBuffers = new ArrayDeque<>();

  /** Creates a pool of buffers whose ids have idWordCount words. */
  public BlockPool(int idWordCount) {
    this.idWordCount = idWordCount;
  }

  public int getIdWordCount() {
    return idWordCount;
  }

  /** Returns an empty buffer, which may have the declared columns of its earlier rows. */
  RowBuffer acquireBuffer() {
    RowBuffer buffer = idleBuffers.pollLast();
    return buffer == null ? new RowBuffer(idWordCount, 0) : buffer;
  }

  void releaseBuffer(RowBuffer buffer) {
    if (idleBuffers.size() < MAX_IDLE_COUNT) {
      buffer.setRowCount(0);
      idleBuffers.addLast(buffer);
    }
  }
}
