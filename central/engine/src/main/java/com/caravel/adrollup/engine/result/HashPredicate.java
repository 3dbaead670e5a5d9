package com.caravel.adrollup.engine.result;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tests a {@link GroupHash} against a {@link GroupSelection}. Immutable. */
public final class HashPredicate {
  private static final int FILTER_BITS_PER_HASH = 64;

  private final int hashStart;
  private final int hashCount;
  private final LongIndex hashes = new LongIndex();

  /** Rejects most other hashes without a cache miss. */
  private final BitSet filter = new BitSet();

  private final int filterMask;
  private final @Nullable HashFilter scopeFilter;

  public HashPredicate(GroupSelection selection) {
    String encodedFilter = selection.scope().hashFilter();
    scopeFilter = encodedFilter.isEmpty() ? null : new HashFilter(encodedFilter);
    hashStart = selection.hashStart();
    hashCount = selection.hashEnd() - hashStart;
    filterMask = Integer.highestOneBit(selection.hashes().size() + 1) * FILTER_BITS_PER_HASH - 1;
    for (int hash : selection.hashes()) {
      var _ = hashes.internKey(hash);
      filter.set(hash & filterMask);
    }
  }

  public boolean acceptsHash(int hash) {
    if (hashes.size() > 0 && (!filter.get(hash & filterMask) || !hashes.containsKey(hash))) {
      return false;
    }
    return Integer.compareUnsigned(hash - hashStart, hashCount) < 0
        && (scopeFilter == null || scopeFilter.mayContainHash(hash));
  }
}
