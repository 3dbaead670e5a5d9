package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.store.BodyProbes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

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

  /** Returns the probes outside skippedHours by ascending time, in parts of up to maxCount. */
  List<BodyProbes> sliceProbes(Set<Long> skippedHours, int maxCount) {
    // Sorting the keys again takes only one pass.
    Arrays.sort(sortKeys, 0, size);
    long[] keys = new long[size];
    int keyCount = 0;
    for (int start = 0, end = 0; start < size; start = end) {
      TimeRange hour = Hours.getEnclosingHour(sortKeys[start] >> INDEX_BITS);
      while (end < size && sortKeys[end] >> INDEX_BITS < hour.toMs()) {
        end++;
      }
      if (!skippedHours.contains(hour.fromMs())) {
        System.arraycopy(sortKeys, start, keys, keyCount, end - start);
        keyCount += end - start;
      }
    }
    List<BodyProbes> slices = new ArrayList<>();
    for (int start = 0; start < keyCount; start += maxCount) {
      slices.add(decodeKeys(keys, start, Math.min(maxCount, keyCount - start)));
    }
    return slices;
  }

  private BodyProbes decodeKeys(long[] keys, int start, int count) {
    long[] timesMs = new long[count];
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      long key = keys[start + index];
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
