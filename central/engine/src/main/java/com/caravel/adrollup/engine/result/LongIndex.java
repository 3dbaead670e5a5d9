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
  private static final int BATCH_SIZE = 1024;
  private static final int MIN_ROWS_PER_RARE_NEW_KEY = 12;

  private long[] keys = new long[INITIAL_CAPACITY];

  /** A key's index plus one, or 0 if the slot is empty. */
  private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_KEY];

  private int size;
  private boolean hadFewNewKeys;

  /**
   * Writes the index of each of {@code keys} to {@code indexes}, in batches whose cache misses
   * overlap.
   */
  public static LongIndex numberKeys(long[] keys, int[] indexes) {
    LongIndex index = new LongIndex();
    int[] batchIndexes = new int[Math.min(keys.length, BATCH_SIZE)];
    for (int start = 0; start < keys.length; start += BATCH_SIZE) {
      int count = Math.min(BATCH_SIZE, keys.length - start);
      index.internKeys(Arrays.copyOfRange(keys, start, start + count), count, batchIndexes);
      System.arraycopy(batchIndexes, 0, indexes, start, count);
      if (index.size == start + count) {
        // All keys so far are distinct, so growing in steps would rehash most of them repeatedly.
        index.ensureCapacity(keys.length);
      }
    }
    return index;
  }

  /** Returns the index of {@code key}, which is {@link #size} if the key is new. */
  public int internKey(long key) {
    ensureCapacity(size + 1);
    return probeKey(key);
  }

  /** Writes the indexes of the first {@code count} of {@code batchKeys} to {@code indexes}. */
  public void internKeys(long[] batchKeys, int count, int[] indexes) {
    ensureCapacity(size + count);
    int mask = slots.length - 1;
    for (int row = 0; row < count; row++) {
      indexes[row] = hashKey(batchKeys[row]) & mask;
    }
    int previousSize = size;
    if (hadFewNewKeys) {
      findKeys(batchKeys, count, indexes);
    } else {
      insertKeys(batchKeys, count, indexes);
    }
    hadFewNewKeys = (size - previousSize) * MIN_ROWS_PER_RARE_NEW_KEY < count;
  }

  /** Replaces the first slot of each key by its index, and is fastest if most keys are present. */
  private void findKeys(long[] batchKeys, int count, int[] indexes) {
    int[] table = slots;
    long[] storedKeys = keys;
    for (int row = 0; row < count; row++) {
      int index = table[indexes[row]] - 1;
      indexes[row] =
          index >= 0 && storedKeys[index] == batchKeys[row] ? index : probeKey(batchKeys[row]);
    }
  }

  /** Works like {@link #findKeys}, at a speed that does not depend on the share of new keys. */
  private void insertKeys(long[] batchKeys, int count, int[] indexes) {
    int mask = slots.length - 1;
    int[] table = slots;
    long[] storedKeys = keys;
    int keyCount = size;
    for (int row = 0; row < count; row++) {
      // Whether a key is new is unpredictable, so that case has no branch: a new key is stored in
      // advance, and an empty slot then finds it.
      long key = batchKeys[row];
      storedKeys[keyCount] = key;
      int slot = indexes[row];
      int entry = table[slot];
      int isNewMask = (entry - 1) >> 31;
      entry |= (keyCount + 1) & isNewMask;
      while (storedKeys[entry - 1] != key) {
        slot = (slot + 1) & mask;
        entry = table[slot];
        isNewMask = (entry - 1) >> 31;
        entry |= (keyCount + 1) & isNewMask;
      }
      table[slot] = entry;
      indexes[row] = entry - 1;
      keyCount -= isNewMask;
    }
    size = keyCount;
  }

  boolean containsKey(long key) {
    return slots[findSlot(key)] != 0;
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
    int slot = findSlot(key);
    if (slots[slot] == 0) {
      keys[size] = key;
      slots[slot] = ++size;
    }
    return slots[slot] - 1;
  }

  /** Returns the slot of {@code key}, or the empty slot where it belongs. */
  private int findSlot(long key) {
    int mask = slots.length - 1;
    int slot = hashKey(key) & mask;
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static int hashKey(long key) {
    long hash = key * 0xD6E8FEB86659FD93L;
    return (int) (((hash ^ (hash >>> 32)) * 0xD6E8FEB86659FD93L) >>> 32);
  }

  private void ensureCapacity(int keyCount) {
    if (keyCount > keys.length) {
      growTable(keyCount);
    }
  }

  private void growTable(int keyCount) {
    keys = Arrays.copyOf(keys, Integer.highestOneBit(keyCount - 1) * 2);
    slots = new int[Math.multiplyExact(keys.length, SLOTS_PER_KEY)];
    int[] table = slots;
    int mask = table.length - 1;
    // The keys are distinct, so none is compared.
    for (int index = 0; index < size; index++) {
      int slot = hashKey(keys[index]) & mask;
      while (table[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      table[slot] = index + 1;
    }
  }
}
