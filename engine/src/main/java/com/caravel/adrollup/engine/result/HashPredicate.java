package com.caravel.adrollup.engine.result;

import java.util.Arrays;
import java.util.BitSet;

/** Tests a {@link GroupHash} against a {@link GroupSelection}. Immutable. */
public final class HashPredicate {
  private static final int FILTER_BITS_PER_HASH = 64;

  private final int hashStart;
  private final int hashCount;
  private final int[] sortedHashes;

  /** Rejects most other hashes without a binary search. */
  private final BitSet filter = new BitSet();

  private final int filterMask;

  public HashPredicate(GroupSelection selection) {
    hashStart = selection.hashStart();
    hashCount = selection.hashEnd() - hashStart;
    sortedHashes = selection.hashes().stream().mapToInt(Integer::intValue).sorted().toArray();
    filterMask = Integer.highestOneBit(sortedHashes.length + 1) * FILTER_BITS_PER_HASH - 1;
    for (int hash : sortedHashes) {
      filter.set(hash & filterMask);
    }
  }

  public boolean acceptsHash(int hash) {
    if (sortedHashes.length > 0
        && (!filter.get(hash & filterMask) || Arrays.binarySearch(sortedHashes, hash) < 0)) {
      return false;
    }
    return Integer.compareUnsigned(hash - hashStart, hashCount) < 0;
  }
}
