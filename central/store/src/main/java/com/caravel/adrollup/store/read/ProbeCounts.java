package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.BodyProbes;
import com.caravel.adrollup.store.RowHashes;
import java.util.stream.LongStream;

/**
 * Counts the stored rows, less their retractions, that have the body of each of {@link BodyProbes}
 * and were saved at the same time or shortly before.
 */
final class ProbeCounts {
  /** Twice the longest time by which a row may precede its probe, which is about 17 minutes. */
  private static final long MAX_HASH_DISTANCE = 1 << 21;

  private final BodyProbes probes;
  private final long[] timesMs;

  /** An open-addressing table of the body hashes with their lowest bit set, so that 0 is free. */
  private final long[] keys;

  private final int[] rowCounts;
  private int absentCount;

  ProbeCounts(BodyProbes probes) {
    this.probes = probes;
    timesMs = probes.timesMs();
    keys = new long[Integer.highestOneBit(6 * timesMs.length)];
    rowCounts = new int[keys.length];
    for (long hash : probes.bodyHashes()) {
      int slot = findSlot(hash);
      absentCount += keys[slot] == 0 ? 1 : 0;
      keys[slot] = hash | 1;
    }
  }

  long getAdvertiser() {
    return probes.advertiser();
  }

  int getProbeCount() {
    return timesMs.length;
  }

  long getTimeMs(int probe) {
    return timesMs[probe];
  }

  long getMinTimeMs() {
    return timesMs[0];
  }

  long getMaxTimeMs() {
    return timesMs[timesMs.length - 1];
  }

  /** Returns the first probe from start whose time is at least timeMs, or else the probe count. */
  int findProbe(int start, long timeMs) {
    int low = start;
    int high = timesMs.length;
    while (low < high && timesMs[low] < timeMs) {
      int middle = (low + high) >>> 1;
      if (timesMs[middle] < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds weight to the count of each row that has a probe. */
  void countRows(RowHashes rows, int weight) {
    int mask = keys.length - 1;
    for (int row = 0; row < rows.getRowCount(); row++) {
      long key = rows.getProbeHash(row) | 1;
      // The rare carry into the upper half only makes a probe seem absent.
      for (int slot = (int) (key >>> Integer.SIZE) & mask;
          keys[slot] != 0;
          slot = (slot + 1) & mask) {
        if (Long.compareUnsigned(keys[slot] - key, MAX_HASH_DISTANCE) > 0) {
          continue;
        }
        int oldCount = rowCounts[slot];
        rowCounts[slot] = oldCount + weight;
        absentCount += (oldCount > 0 ? 1 : 0) - (oldCount + weight > 0 ? 1 : 0);
      }
    }
  }

  /** Returns the hashes of the probes from fromMs on that have no row. */
  LongStream streamAbsentHashes(long fromMs) {
    LongStream.Builder absentHashes = LongStream.builder();
    long[] hashes = probes.bodyHashes();
    for (int probe = findProbe(0, fromMs); absentCount > 0 && probe < hashes.length; probe++) {
      if (rowCounts[findSlot(hashes[probe])] <= 0) {
        absentHashes.add(hashes[probe]);
      }
    }
    return absentHashes.build();
  }

  private int findSlot(long hash) {
    int mask = keys.length - 1;
    int slot = (int) (hash >>> Integer.SIZE) & mask;
    while (keys[slot] != (hash | 1) && keys[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
