package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.DigitSorter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The distinct keys of one tile. Not thread-safe. */
final class TileKeys {
  private static final int MIN_RADIX_SORTED_COUNT = 256;
  private static final int RADIX_BITS = 10;

  private final int wordCount;
  private long[] keys;
  private int size;

  /** A key's id plus 1, or 0. */
  private int[] slots = new int[0];

  private int slotMask;

  TileKeys(int wordCount) {
    this.wordCount = wordCount;
    keys = new long[wordCount];
  }

  int size() {
    return size;
  }

  long getWord(int id, int word) {
    return keys[id * wordCount + word];
  }

  /** Removes all keys, and makes room for {@code expectedCount}. */
  void clearKeys(int expectedCount) {
    size = 0;
    resizeTable(4 * Integer.highestOneBit(expectedCount));
  }

  /** Returns the id of the key of {@code row}. Ids are consecutive. */
  int internKey(Rows rows, long row) {
    if (wordCount == 1) {
      return internWord(rows.getWord(row, 0));
    }
    loadKey(rows, row);
    return internLoadedKey();
  }

  /** Adds the key that {@code columns} have at {@code index}. */
  void addKey(long[][] columns, int index) {
    loadKey(columns, index);
    var _ = internLoadedKey();
  }

  void addKey(long[] words) {
    System.arraycopy(words, 0, keys, size * wordCount, wordCount);
    var _ = internLoadedKey();
  }

  boolean containsKey(long[][] columns, int index) {
    loadKey(columns, index);
    return slots[findSlot(size)] != 0;
  }

  long[] copyKey(int id) {
    return Arrays.copyOfRange(keys, id * wordCount, (id + 1) * wordCount);
  }

  /** Returns the ids in ascending order of their keys. */
  int[] sortKeys() {
    if (wordCount == 1 && size >= MIN_RADIX_SORTED_COUNT) {
      return sortByRadix();
    }
    List<IntUnaryOperator> digits = new ArrayList<>();
    for (int index = 0; index < wordCount; index++) {
      int word = index;
      digits.addAll(DigitSorter.createLongDigits(id -> getWord(id, word)));
    }
    return DigitSorter.sortItems(size, digits, size);
  }

  /** Sorts from the lowest digit on, and skips the bits in which no two keys differ. */
  private int[] sortByRadix() {
    long differingBits = 0;
    for (int id = 0; id < size; id++) {
      differingBits |= keys[id] ^ keys[0];
    }
    int[] ids = new int[size];
    Arrays.setAll(ids, id -> id);
    int[] sortedIds = new int[size];
    int[] cursors = new int[1 << RADIX_BITS];
    while (differingBits != 0) {
      int shift = Long.numberOfTrailingZeros(differingBits);
      differingBits &= ~((cursors.length - 1L) << shift);
      Arrays.fill(cursors, 0);
      for (int id = 0; id < size; id++) {
        cursors[(int) (keys[id] >>> shift) & (cursors.length - 1)]++;
      }
      for (int digit = 0, start = 0; digit < cursors.length; digit++) {
        int count = cursors[digit];
        cursors[digit] = start;
        start += count;
      }
      for (int id : ids) {
        sortedIds[cursors[(int) (keys[id] >>> shift) & (cursors.length - 1)]++] = id;
      }
      int[] previousIds = ids;
      ids = sortedIds;
      sortedIds = previousIds;
    }
    return ids;
  }

  /** Stores a key after the last one. */
  private void loadKey(Rows rows, long row) {
    for (int word = 0; word < wordCount; word++) {
      keys[size * wordCount + word] = rows.getWord(row, word);
    }
  }

  private void loadKey(long[][] columns, int index) {
    for (int word = 0; word < wordCount; word++) {
      keys[size * wordCount + word] = columns[word][index];
    }
  }

  private int internWord(long key) {
    keys[size] = key;
    int slot = findFirstSlot(mixWord(key));
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & slotMask;
    }
    return useSlot(slot);
  }

  private int internLoadedKey() {
    return useSlot(findSlot(size));
  }

  /** Returns the id in {@code slot}, which gets the key after the last one if it is empty. */
  private int useSlot(int slot) {
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    slots[slot] = ++size;
    if (2 * size > slotMask) {
      resizeTable(2 * (slotMask + 1));
    }
    return size - 1;
  }

  private void resizeTable(int slotCount) {
    if (slots.length < slotCount) {
      slots = new int[slotCount];
      keys = Arrays.copyOf(keys, slotCount * wordCount);
    }
    Arrays.fill(slots, 0, slotCount, 0);
    slotMask = slotCount - 1;
    for (int id = 0; id < size; id++) {
      slots[findSlot(id)] = id + 1;
    }
  }

  private int findSlot(int id) {
    long hash = 0;
    for (int word = 0; word < wordCount; word++) {
      hash = mixWord(hash ^ getWord(id, word));
    }
    int slot = findFirstSlot(hash);
    while (slots[slot] != 0 && !areEqual(slots[slot] - 1, id)) {
      slot = (slot + 1) & slotMask;
    }
    return slot;
  }

  private static long mixWord(long word) {
    return (word ^ (word >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
  }

  private int findFirstSlot(long hash) {
    return (int) (hash >>> 40) & slotMask;
  }

  private boolean areEqual(int id, int otherId) {
    long difference = getWord(id, 0) ^ getWord(otherId, 0);
    for (int word = 1; word < wordCount; word++) {
      difference |= getWord(id, word) ^ getWord(otherId, word);
    }
    return difference == 0;
  }
}
