package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.PageAdvice;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.IdentityHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The off-heap memory of one dictionary. Thread-safe.
 *
 * <p>The collector frees off-heap memory only once the heap needs a collection, which can take
 * hours. So a store's dictionary frees its large buffers as soon as it has replaced them. A thread
 * that still reads one gets an IllegalStateException, never wrong bytes, and repeats its read after
 * {@link #recoverRead}.
 */
public final class NativeMemory {
  static final int CACHE_LINE_BYTES = 64;

  /** Freeing a buffer pauses each thread briefly, so smaller ones are left to the collector. */
  private static final long MIN_FREED_BYTES = 128 << 10;

  private static final Cleaner CLEANER = Cleaner.create();
  private static final AtomicLong EXPLICIT_BYTES = new AtomicLong();

  private final AtomicLong byteCount = new AtomicLong();
  private final IdentityHashMap<MemorySegment, Cleaner.Cleanable> cleanables =
      new IdentityHashMap<>();
  private final boolean freesExplicitly;

  private NativeMemory(boolean freesExplicitly) {
    this.freesExplicitly = freesExplicitly;
  }

  /** Returns memory that is freed explicitly, or else once the result is unreachable. */
  static NativeMemory createExplicit() {
    return new NativeMemory(/* freesExplicitly= */ true);
  }

  /** Returns memory for short-lived dictionaries, which only the collector frees. */
  static NativeMemory createCollected() {
    return new NativeMemory(/* freesExplicitly= */ false);
  }

  /** Returns the process's explicitly freed memory, which the JVM's own figures omit. */
  public static long getExplicitBytes() {
    return EXPLICIT_BYTES.get();
  }

  /**
   * The JVM also interrupts a thread whose read it aborts. That interrupt would close the next file
   * that the thread uses.
   */
  static void recoverRead() {
    var _ = Thread.interrupted();
  }

  /** Returns the size of the buffers that are in use. */
  long getByteCount() {
    return byteCount.get();
  }

  /** Returns zeroed memory. */
  MemorySegment allocateBuffer(long size) {
    // Accesses are random, so with small pages most of them would miss the TLB.
    boolean hasHugePages = size >= PageAdvice.HUGE_PAGE_BYTES;
    boolean isExplicit = freesExplicitly && size >= MIN_FREED_BYTES;
    Arena arena = isExplicit ? Arena.ofShared() : Arena.ofAuto();
    long alignment = hasHugePages ? PageAdvice.HUGE_PAGE_BYTES : CACHE_LINE_BYTES;
    MemorySegment buffer =
        isExplicit
            ? ZeroedMemory.allocateMemory(arena, size, alignment)
            : arena.allocate(size, alignment);
    if (hasHugePages) {
      PageAdvice.requestHugePages(buffer);
    }
    byteCount.addAndGet(size);
    if (isExplicit) {
      EXPLICIT_BYTES.addAndGet(size);
      synchronized (this) {
        cleanables.put(buffer, CLEANER.register(this, () -> closeArena(arena, size)));
      }
    }
    return buffer;
  }

  /** Frees a buffer whose replacement readers can see. */
  synchronized void freeBuffer(MemorySegment buffer) {
    byteCount.addAndGet(-buffer.byteSize());
    Cleaner.Cleanable cleanable = cleanables.remove(buffer);
    if (cleanable != null) {
      cleanable.clean();
    }
  }

  /** Frees all buffers. Readers must be able to see their replacement. */
  synchronized void freeAll() {
    byteCount.set(0);
    cleanables.values().forEach(Cleaner.Cleanable::clean);
    cleanables.clear();
  }

  private static void closeArena(Arena arena, long size) {
    arena.close();
    EXPLICIT_BYTES.addAndGet(-size);
  }
}
