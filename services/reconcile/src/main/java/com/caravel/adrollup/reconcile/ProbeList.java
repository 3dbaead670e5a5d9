package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.store.BodyProbes;
import java.util.Arrays;
import java.util.BitSet;

/** One advertiser's events of one shard in an {@link AuditWindow}. Not thread-safe. */
final class ProbeList {
  /** Event times are below 2^42, which leaves this many bits of a sort key for an index. */
  private static final int INDEX_BITS = 21;

  private final long advertiser;
  private long[] sortKeys = new long[4];
  private long[] bodyHashes = new long[4];
  private int[] batchIndexes = new int[4];
  private int size;

  ProbeList(long advertiser) {
    this.advertiser = advertiser;
  }

  int getSize() {
    return size;
  }

  boolean isFull() {
    return size == 1 << INDEX_BITS;
  }

  void addProbe(long timeMs, long bodyHash, int batchIndex) {
    if (size == sortKeys.length) {
      sortKeys = Arrays.copyOf(sortKeys, 2 * size);
      bodyHashes = Arrays.copyOf(bodyHashes, 2 * size);
      batchIndexes = Arrays.copyOf(batchIndexes, 2 * size);
    }
    sortKeys[size] = (timeMs << INDEX_BITS) | size;
    bodyHashes[size] = bodyHash;
    batchIndexes[size++] = batchIndex;
  }

  void sortByTime() {
    Arrays.sort(sortKeys, 0, size);
  }

  /** Returns count sorted probes from start. */
  BodyProbes sliceProbes(int start, int count) {
    long[] timesMs = new long[count];
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      long key = sortKeys[start + index];
      timesMs[index] = key >> INDEX_BITS;
      hashes[index] = bodyHashes[(int) key & ((1 << INDEX_BITS) - 1)];
    }
    return new BodyProbes(advertiser, timesMs, hashes);
  }

  /** Sets in target the batch index of each probe whose hash is among hashes. */
  void markBatches(SortedHashes hashes, BitSet target) {
    for (int index = 0; index < size; index++) {
      if (hashes.contains(bodyHashes[index])) {
        target.set(batchIndexes[index]);
      }
    }
  }
}
