package com.caravel.adrollup.store.column;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Tracks whether one kind of data is in the page cache, in which case prefetching it only costs
 * system calls. Thread-safe: lost updates are harmless.
 */
public final class CacheSampler {
  /** Cubes are often cached while raw rows are not. */
  public static final CacheSampler CUBES = new CacheSampler();

  static final CacheSampler OTHER_DATA = new CacheSampler();

  /** One prefetch in this many checks whether its range is in the page cache. */
  private static final int SAMPLE_INTERVAL = 16;

  /** After this many cached samples in a row, prefetches are skipped until an uncached one. */
  private static final int MAX_CACHED_SAMPLE_COUNT = 1024;

  /** The samples since the last uncached one, in any file. */
  private int cachedSampleCount;

  private CacheSampler() {}

  /**
   * Returns whether it pays to find out what to prefetch: pages were uncached, or a sample is due.
   */
  public boolean shouldPrefetch() {
    return cachedSampleCount < MAX_CACHED_SAMPLE_COUNT || isSampleDue();
  }

  /** Returns whether the byte at offset of a mapped file is probably cached. */
  boolean isLikelyCached(MemorySegment file, long offset) {
    if (isSampleDue()) {
      if (!file.asSlice(offset, 1).isLoaded()) {
        cachedSampleCount = 0;
      } else if (cachedSampleCount < MAX_CACHED_SAMPLE_COUNT) {
        cachedSampleCount++;
      }
    }
    return cachedSampleCount >= MAX_CACHED_SAMPLE_COUNT;
  }

  private static boolean isSampleDue() {
    return ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL) == 0;
  }
}
