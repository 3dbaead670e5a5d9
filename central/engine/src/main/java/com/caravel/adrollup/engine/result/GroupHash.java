package com.caravel.adrollup.engine.result;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;

/**
 * A hash of a group's key values that is equal on every shard, whatever its dictionaries. It is
 * part of the node-to-node protocol. The terms are combined by addition, so a scan can precompute
 * them per dictionary code.
 */
public final class GroupHash {
  /** Hashes are in [0, LIMIT). */
  public static final int LIMIT = 1 << 30;

  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private GroupHash() {}

  public static int hashLong(long value) {
    return (int) HASHER.hashLongToLong(value);
  }

  public static int hashText(byte[] value) {
    return (int) hashTextToLong(value);
  }

  public static long hashTextToLong(byte[] value) {
    return HASHER.hashBytesToLong(value);
  }

  /** Returns the odd factor of the value hash at {@code keyIndex} of {@code group_by}. */
  public static int getMultiplier(int keyIndex) {
    return 2 * keyIndex + 1;
  }

  /** Converts the sum of the multiplied value hashes to the group's hash. */
  public static int finishHash(int sum) {
    return sum >>> 2;
  }

  /** Returns {@link #hashRow} of each row, and hashes each distinct string once. */
  public static int[] hashRows(PartialResult result) {
    int[] sums = new int[result.getRowCount()];
    for (int keyIndex = 0; keyIndex < result.keys.size(); keyIndex++) {
      int multiplier = getMultiplier(keyIndex);
      switch (result.keys.get(keyIndex)) {
        case TextColumn text -> {
          int[] terms = Arrays.stream(text.values).mapToInt(GroupHash::hashText).toArray();
          for (int row = 0; row < sums.length; row++) {
            sums[row] += terms[text.codes[row]] * multiplier;
          }
        }
        case LongColumn longs -> {
          for (int row = 0; row < sums.length; row++) {
            sums[row] += longs.hashValue(row) * multiplier;
          }
        }
      }
    }
    Arrays.setAll(sums, row -> finishHash(sums[row]));
    return sums;
  }

  public static int hashRow(PartialResult result, int row) {
    int sum = 0;
    for (int keyIndex = 0; keyIndex < result.keys.size(); keyIndex++) {
      sum += result.keys.get(keyIndex).hashValue(row) * getMultiplier(keyIndex);
    }
    return finishHash(sum);
  }
}
