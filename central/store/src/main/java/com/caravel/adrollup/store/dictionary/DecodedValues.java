package com.caravel.adrollup.store.dictionary;

import java.util.Arrays;
import java.util.function.IntFunction;

/** An uncompressed heap copy of {@link SortedValues}, with a hash index. Immutable. */
final class DecodedValues {
  /** An offset, and up to three slots. */
  static final long MAX_INDEX_BYTES_PER_VALUE = 4 * Integer.BYTES;

  private final byte[] bytes;
  private final int[] offsets;

  /** An open-addressing table of ranks plus 1. */
  private final int[] slots;

  DecodedValues(int count, int totalBytes, IntFunction<byte[]> valuesByRank) {
    bytes = new byte[totalBytes];
    offsets = new int[count + 1];
    slots = new int[Integer.highestOneBit(3 * count + 1)];
    int[] hashes = new int[count];
    for (int rank = 0; rank < count; rank++) {
      byte[] value = valuesByRank.apply(rank);
      System.arraycopy(value, 0, bytes, offsets[rank], value.length);
      offsets[rank + 1] = offsets[rank] + value.length;
      hashes[rank] = hashValue(value);
    }
    for (int rank = 0; rank < count; rank++) {
      int probe = hashes[rank];
      while (slots[probe & (slots.length - 1)] != 0) {
        probe++;
      }
      slots[probe & (slots.length - 1)] = rank + 1;
    }
  }

  byte[] getValue(int rank) {
    return Arrays.copyOfRange(bytes, offsets[rank], offsets[rank + 1]);
  }

  int prefetchRanks(int[] ranks) {
    int sum = 0;
    for (int index = 0; index < ranks.length && bytes.length > 0; index++) {
      sum += bytes[Math.min(offsets[ranks[index]], bytes.length - 1)];
    }
    return sum;
  }

  /** Returns the rank of value, or -1. */
  int findRank(byte[] value) {
    for (int probe = hashValue(value); ; probe++) {
      int rank = slots[probe & (slots.length - 1)] - 1;
      if (rank < 0
          || Arrays.equals(bytes, offsets[rank], offsets[rank + 1], value, 0, value.length)) {
        return rank;
      }
    }
  }

  private static int hashValue(byte[] value) {
    return (int) ByteDictionary.computeHash(value, 0, value.length);
  }
}
