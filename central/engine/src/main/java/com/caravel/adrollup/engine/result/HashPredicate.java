package com.caravel.adrollup.engine.result;

import org.jspecify.annotations.Nullable;

/** Tests a {@link GroupHash} against a {@link GroupSelection}. Immutable. */
public final class HashPredicate {
  private static final int FILTER_BITS_PER_HASH = 32;

  private final int hashStart;
  private final int hashCount;
  private final LongIndex hashes = new LongIndex();

  /** Has two bits of each hash in one word, and so rejects over 98% of other hashes. */
  private final long[] filter;

  private final @Nullable HashFilter scopeFilter;

  public HashPredicate(GroupSelection selection) {
    String encodedFilter = selection.scope().hashFilter();
    scopeFilter = encodedFilter.isEmpty() ? null : new HashFilter(encodedFilter);
    hashStart = selection.hashStart();
    hashCount = selection.hashEnd() - hashStart;
    filter = new long[selection.hashes().size() / (Long.SIZE / FILTER_BITS_PER_HASH) + 1];
    for (int hash : selection.hashes()) {
      var _ = hashes.internKey(hash);
      filter[findWord(hash)] |= (1L << hash) | (1L << (hash >>> 6));
    }
  }

  public boolean acceptsHash(int hash) {
    if (hashes.size() > 0 && (readFilterBit(hash) == 0 || !hashes.containsKey(hash))) {
      return false;
    }
    return Integer.compareUnsigned(hash - hashStart, hashCount) < 0
        && (scopeFilter == null || scopeFilter.matchHash(hash) == 1);
  }

  /** Sets {@code matches[i]} to 1 if {@code values[i]} is accepted, or else to 0. */
  public void matchHashes(int[] values, int count, int[] matches) {
    matchRangeAndScope(values, count, matches);
    for (int start = 0; start < count && hashes.size() > 0; start += Long.SIZE) {
      retainListedHashes(values, start, Math.min(count, start + Long.SIZE), matches);
    }
  }

  /** Works like {@link #matchHashes} with fewer cache misses, but accepts a few unlisted hashes. */
  public void matchHashesLoosely(int[] values, int count, int[] matches) {
    matchRangeAndScope(values, count, matches);
    for (int row = 0; row < count && hashes.size() > 0; row++) {
      matches[row] &= (int) readFilterBit(values[row]);
    }
  }

  private void matchRangeAndScope(int[] values, int count, int[] matches) {
    int hashEnd = hashStart + hashCount;
    for (int row = 0; row < count; row++) {
      matches[row] = (~(values[row] - hashStart) & (values[row] - hashEnd)) >>> (Integer.SIZE - 1);
    }
    if (scopeFilter != null) {
      for (int row = 0; row < count; row++) {
        matches[row] &= scopeFilter.matchHash(values[row]);
      }
    }
  }

  /** Tests the filter without branches, since its result is unpredictable where rows often pass. */
  private void retainListedHashes(int[] values, int start, int end, int[] matches) {
    long candidates = 0;
    for (int row = start; row < end; row++) {
      candidates |= (readFilterBit(values[row]) & matches[row]) << row;
      matches[row] = 0;
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      int row = start + Long.numberOfTrailingZeros(candidates);
      matches[row] = hashes.containsKey(values[row]) ? 1 : 0;
    }
  }

  private long readFilterBit(int hash) {
    long word = filter[findWord(hash)];
    return (word >>> hash) & (word >>> (hash >>> 6)) & 1;
  }

  private int findWord(int hash) {
    return (int) ((Integer.toUnsignedLong(hash * 0x9E3779B1) * filter.length) >>> Integer.SIZE);
  }
}
