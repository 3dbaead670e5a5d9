package com.caravel.adrollup.store.column;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Tells the operating system how memory will be accessed. The advice never changes a result, so it
 * is skipped without madvise, and its errors are ignored.
 */
public final class PageAdvice {
  /** The size of a transparent huge page on x86-64, and on AArch64 with 4 KiB pages. */
  public static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final int MADV_NORMAL = 0;
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_DONTNEED = 4;
  private static final int LINUX_MADV_HUGEPAGE = 14;
  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  /** Linux may ignore the rest of a longer prefetch. */
  private static final long MAX_PREFETCH_BYTES = 128 << 10;

  private static final long MIN_PAGE_BYTES = 4 << 10;
  private static final long MAX_PAGE_BYTES = 64 << 10;
  private static final @Nullable MethodHandle MADVISE = findFunction();

  private PageAdvice() {}

  /**
   * Makes a page fault read one page. By default it reads megabytes of unneeded columns. Linux 6.4
   * and later then also evict these pages however often they are read.
   */
  public static void disableReadAhead(MemorySegment file) {
    if (file.isMapped()) {
      advisePages(file, 0, file.byteSize(), MADV_RANDOM);
    }
  }

  /** Reverses {@link #disableReadAhead} for the bytes from start on. */
  public static void restoreDefault(MemorySegment file, long start) {
    if (file.isMapped() && start < file.byteSize()) {
      advisePages(file, start, file.byteSize(), MADV_NORMAL);
    }
  }

  /**
   * Replaces the pages of zeroedMemory by huge pages at their next access. It must be native memory
   * that holds only zeros and is aligned to {@link #HUGE_PAGE_BYTES}.
   */
  public static void requestHugePages(MemorySegment zeroedMemory) {
    if (IS_LINUX) {
      long end = zeroedMemory.byteSize() & -HUGE_PAGE_BYTES;
      advisePages(zeroedMemory, 0, end, LINUX_MADV_HUGEPAGE);
      advisePages(zeroedMemory, 0, end, MADV_DONTNEED);
    }
  }

  /** Starts to read the bytes [start, end) of a mapped file, without waiting. */
  static void prefetchPages(MemorySegment file, long start, long end) {

    for (long offset = start; offset < end; offset += MAX_PREFETCH_BYTES) {
      advisePages(file, offset, Math.min(end, offset + MAX_PREFETCH_BYTES), MADV_WILLNEED);
    }
  }

  private static void advisePages(MemorySegment memory, long start, long end, int advice) {
    if (MADVISE == null) {
      return;
    }
    // Java does not report the page size, and an address that is not a multiple of it is refused.
    try {
      for (long pageBytes = MIN_PAGE_BYTES; pageBytes <= MAX_PAGE_BYTES; pageBytes *= 4) {
        long offset = start & -pageBytes;
        if ((int) MADVISE.invokeExact(memory.address() + offset, end - offset, advice) == 0) {
          return;
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call madvise with advice=" + advice, e);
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
        .find("madvise")
        .map(address -> linker.downcallHandle(address, descriptor))
        .orElse(null);
  }
}
