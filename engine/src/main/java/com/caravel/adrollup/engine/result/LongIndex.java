package com.caravel.adrollup.engine.result;

import java.util.Arrays;

/**
 * Numbers distinct long keys consecutively, in order of first use. Open addressing with linear
 * probing over 4-byte slots, at most a quarter full, so that a probe rarely meets another key. Not
 * thread-safe.
 */
public final class LongIndex {
  /** The memory per key of a full index. */
  public static final int BYTES_PER_KEY = 24;

  private static final int SLOTS_PER_KEY = 4;
  private static final int INITIAL_CAPACITY = 16;

  private long[] keys = new long[INITIAL_CAPACITY];

  /** A key's index plus one, or 0 if the slot is empty. */
  private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_KEY];

  private int size;

  /** Returns the index of {@code key}, which is {@link #size} if the key is new. */
  public int internKey(long key) {
    ensureCapacity(size + 1);
    return probeKey(key);
  }

  /** Writes the indexes of the first {@code count} of {@code batchKeys} to {@code indexes}. */
  public void internKeys(long[] batchKeys, int count, int[] indexes) {
    ensureCapacity(size + count);
    for (int row = 0; row < count; row++) {
      indexes[row] = probeKey(batchKeys[row]);
    }
  }

  public long getKey(int index) {
    return keys[index];
  }

  public int size() {
    return size;
  }

  /** Removes all keys and keeps the capacity. */
  public void clear() {
    if (size > 0) {
      Arrays.fill(slots, 0);
      size = 0;
    }
  }

  private int probeKey(long key) {
    int[] table = slots;
    int mask = table.length - 1;
    long hash = key * 0xD6E8FEB86659FD93L;
    int slot = (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
    while (true) {
      int entry = table[slot & mask];
      if (entry == 0) {
        keys[size] = key;
        table[slot & mask] = ++size;
        return size - 1;
      }
      if (keys[entry - 1] == key) {
        return entry - 1;
      }
      slot++;
    }
  }

  private void ensureCapacity(int keyCount) {
    if (keyCount > keys.length) {
      growTable(keyCount);
    }
  }

  private void growTable(int keyCount) {
    keys = Arrays.copyOf(keys, Integer.highestOneBit(keyCount - 1) * 2);
    slots = new int[Math.multiplyExact(keys.length, SLOTS_PER_KEY)];
    int previousSize = size;
    size = 0;
    for (int index = 0; index < previousSize; index++) {
      var _ = probeKey(keys[index]);
    }
  }
}
