package com.caravel.adrollup.store.row;

import java.util.Arrays;

/** Computes the result of a stable sort, without moving the elements. */
public final class StableOrder {
  /** Counting is faster than comparing for up to this many possible keys per element. */
  private static final long MAX_KEYS_PER_ELEMENT = 16;

  private StableOrder() {}

  /** Replaces each of keys, which are in [0, keyCount), by its index in ascending order. */
  public static void replaceKeysByRanks(int[] keys, int keyCount) {
    if (keyCount > MAX_KEYS_PER_ELEMENT * keys.length) {
      long[] entries = new long[keys.length];
      Arrays.setAll(entries, index -> ((long) keys[index] << Integer.SIZE) | index);
      Arrays.sort(entries);
      for (int rank = 0; rank < entries.length; rank++) {
        keys[(int) entries[rank]] = rank;
      }
      return;
    }
    int[] nextRanks = new int[keyCount + 1];
    for (int key : keys) {
      nextRanks[key + 1]++;
    }
    for (int key = 1; key < keyCount; key++) {
      nextRanks[key] += nextRanks[key - 1];
    }
    for (int index = 0; index < keys.length; index++) {
      keys[index] = nextRanks[keys[index]]++;
    }
  }
}
