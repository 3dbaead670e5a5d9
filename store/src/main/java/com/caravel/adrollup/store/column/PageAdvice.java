package com.caravel.adrollup.store.column;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Tells the operating system which pages of a mapped file to read. The advice never changes a
 * result, so it is skipped for other memory and without posix_madvise, and its errors are ignored.
 */
final class PageAdvice {
  private static final int POSIX_MADV_RANDOM = 1;
  private static final int POSIX_MADV_WILLNEED = 3;

  /** Linux may ignore the rest of a longer prefetch. */
  private static final long MAX_PREFETCH_BYTES = 128 << 10;

  private static final long MIN_PAGE_BYTES = 4 << 10;
  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final @Nullable MethodHandle POSIX_MADVISE = findFunction();

  /** One prefetch in this many checks whether its range is in the page cache. */
  private static final int SAMPLE_INTERVAL = 16;

  /** After this many cached samples in a row, prefetches are skipped until an uncached one. */
  private static final int MAX_CACHED_SAMPLE_COUNT = 1024;

  /** The samples since the last uncached one, in any file. Lost updates are harmless. */
  private static int cachedSampleCount;

  private PageAdvice() {}

  /** Makes a page fault read one page. By default it reads megabytes of unneeded columns. */
  static void disableReadAhead(MemorySegment file) {
    advisePages(file, 0, file.byteSize(), POSIX_MADV_RANDOM);
  }

  /** Starts to read the bytes [start, end) of file, without waiting. */
  static void prefetchPages(MemorySegment file, long start, long end) {
    if (ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) == 0) {
      boolean isCached = file.asSlice((start + end) / 2, 1).isLoaded();
      cachedSampleCount = isCached ? Math.min(cachedSampleCount + 1, MAX_CACHED_SAMPLE_COUNT) : 0;
    }
    if (cachedSampleCount == MAX_CACHED_SAMPLE_COUNT) {
      return;
    }
    for (long offset = start; offset < end; offset += MAX_PREFETCH_BYTES) {
      advisePages(file, offset, Math.min(end, offset + MAX_PREFETCH_BYTES), POSIX_MADV_WILLNEED);
    }
  }

  private static void advisePages(MemorySegment file, long start, long end, int advice) {
    if (POSIX_MADVISE == null || !file.isMapped()) {
      return;
    }
    // Java does not report the page size, and an address that is not a multiple of it is refused.
    try {
      for (long pageBytes = MIN_PAGE_BYTES; pageBytes <= MAX_PAGE_BYTES; pageBytes *= 4) {
        long offset = start & -pageBytes;
        if ((int) POSIX_MADVISE.invokeExact(file.address() + offset, end - offset, advice) == 0) {
          return;
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call posix_madvise with advice=" + advice, e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findFunction() {
    Linker linker = Linker.nativeLinker();
    FunctionDescriptor descriptor =
        FunctionDescriptor.of(
            ValueLayout.JAVA_INT,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_LONG,
            ValueLayout.JAVA_INT);
    return linker
        .defaultLookup()
        .find("posix_madvise")
        .map(address -> linker.downcallHandle(address, descriptor))
        .orElse(null);
  }
}
