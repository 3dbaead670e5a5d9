package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.schedule.MemoryPool;
import com.caravel.adrollup.model.error.ServiceException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;

/**
 * Reusable off-heap pages for spilled records, which the garbage collector therefore never copies.
 * Reservations in the {@link MemoryPool} bound the number of pages. Thread-safe.
 */
final class PagePool {
  private final long pageBytes;
  private final ArrayDeque<MemorySegment> idlePages = new ArrayDeque<>();

  PagePool(long pageBytes) {
    this.pageBytes = pageBytes;
  }

  MemorySegment acquirePage() {
    synchronized (this) {
      if (!idlePages.isEmpty()) {
        return idlePages.removeLast();
      }
    }
    try {
      return Arena.ofAuto().allocate(pageBytes, Long.BYTES);
    } catch (OutOfMemoryError e) {
      ServiceException refusal =
          ServiceException.overloaded(
              "query_memory_exhausted",
              "Cannot allocate pageBytes=" + pageBytes + " of direct memory for a query.",
              1000);
      refusal.addSuppressed(e);
      throw refusal;
    }
  }

  synchronized void releasePage(MemorySegment page) {
    idlePages.addLast(page);
  }
}
