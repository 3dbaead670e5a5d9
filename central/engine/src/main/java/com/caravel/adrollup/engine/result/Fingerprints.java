package com.caravel.adrollup.engine.result;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;

/**
 * Fixed-width substitutes for a group's keys: two {@link LongColumn}s, with its {@link GroupHash}
 * and an independent 64-bit hash. Among 10^9 groups, two have the same 94 bits with a probability
 * of 3 * 10^-11.
 */
public final class Fingerprints {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private Fingerprints() {}

  public static long hashLong(long value) {
    return HASHER.hashLongToLong(value);
  }

  public static long hashText(byte[] value) {
    return HASHER.hashBytesToLong(value);
  }

  private static long hashValue(KeyColumn column, int row) {
    return switch (column) {
      case LongColumn longs -> hashLong(longs.values[row]);
      case TextColumn text -> hashText(text.getValue(row));
    };
  }

  /** Extends {@code hash}, which is 0 before the first key, by the hash of the next key's value. */
  public static long appendValue(long hash, long valueHash) {
    long product = (hash + valueHash) * 0xD6E8FEB86659FD93L;
    return product ^ (product >>> Integer.SIZE);
  }

  public static int getGroupHash(PartialResult fingerprints, int row) {
    return (int) fingerprints.getLongKey(0, row);
  }

  static PartialResult replaceKeys(PartialResult groups) {
    long[] groupHashes = new long[groups.getRowCount()];
    Arrays.setAll(groupHashes, row -> GroupHash.hashRow(groups, row));
    long[] hashes = new long[groups.getRowCount()];
    for (KeyColumn column : groups.keys) {
      Arrays.setAll(hashes, row -> appendValue(hashes[row], hashValue(column, row)));
    }
    return groups.withKeys(List.of(new LongColumn(groupHashes), new LongColumn(hashes)));
  }

  /**
   * Adds up the shards' results of {@code range}. A slot's position follows the group hash, in
   * which the inputs roughly ascend, so the table is accessed almost sequentially.
   */
  public static PartialResult mergeResults(List<PartialResult> inputs, GroupSelection range) {
    int inputRowCount = inputs.stream().mapToInt(PartialResult::getRowCount).sum();
    // A merged row plus one, or 0 if the slot is empty.
    int[] slots = new int[Integer.highestOneBit(3 * inputRowCount + 1)];
    long slotsPerHash =
        ((long) slots.length << Integer.SIZE) / (range.hashEnd() - range.hashStart());
    int slotMask = slots.length - 1;
    // Spreads the groups of one hash over its slots, if it has several.
    int spreadMask = Integer.highestOneBit((int) (slotsPerHash >>> Integer.SIZE) | 1) - 1;
    long[] groupHashes = new long[inputRowCount];
    long[] hashes = new long[inputRowCount];
    int[] mergedRows = new int[inputRowCount];
    int mergedRowCount = 0;
    int inputRow = 0;
    for (PartialResult input : inputs) {
      long[] inputGroupHashes = ((LongColumn) input.keys.getFirst()).values;
      long[] inputHashes = ((LongColumn) input.keys.getLast()).values;
      for (int row = 0; row < input.getRowCount(); row++) {
        long groupHash = inputGroupHashes[row];
        long hash = inputHashes[row];
        int slot =
            ((int) (((groupHash - range.hashStart()) * slotsPerHash) >>> Integer.SIZE)
                    + ((int) hash & spreadMask))
                & slotMask;
        int mergedRow = slots[slot] - 1;
        while (mergedRow >= 0
            && (hashes[mergedRow] != hash || groupHashes[mergedRow] != groupHash)) {
          slot = (slot + 1) & slotMask;
          mergedRow = slots[slot] - 1;
        }
        if (mergedRow < 0) {
          mergedRow = mergedRowCount++;
          slots[slot] = mergedRowCount;
          groupHashes[mergedRow] = groupHash;
          hashes[mergedRow] = hash;
        }
        mergedRows[inputRow++] = mergedRow;
      }
    }
    return new PartialResult(
        mergedRowCount,
        List.of(
            new LongColumn(Arrays.copyOf(groupHashes, mergedRowCount)),
            new LongColumn(Arrays.copyOf(hashes, mergedRowCount))),
        ResultMerger.addSums(inputs, mergedRows, mergedRowCount));
  }
}
