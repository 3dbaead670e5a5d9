package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/** Computes {@link GroupHash}es from codes, and hashes each value about once. Thread-safe. */
public final class KeyHasher {
  private final List<KeyField> fields;

  /** 0 means not yet computed. Racing threads write the same value. */
  private final int[][] hashesByCode;

  public KeyHasher(List<KeyField> fields) {
    this.fields = fields;
    hashesByCode = fields.stream().map(KeyField::getHashCache).toArray(int[][]::new);
  }

  /**
   * Writes the hashes of {@code count} groups, whose codes {@code codeReader} gives by key index.
   */
  public void hashGroups(IntFunction<int[]> codeReader, int count, int[] hashes) {
    Arrays.fill(hashes, 0, count, 0);
    for (int keyIndex = 0; keyIndex < fields.size(); keyIndex++) {
      addTerms(keyIndex, codeReader.apply(keyIndex), count, hashes);
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = GroupHash.finishHash(hashes[row]);
    }
  }

  private void addTerms(int keyIndex, int[] codes, int count, int[] sums) {
    int[] knownHashes = hashesByCode[keyIndex];
    int multiplier = GroupHash.getMultiplier(keyIndex);
    for (int row = 0; row < count; row++) {
      int hash = knownHashes[codes[row]];
      if (hash == 0) {
        hash = fields.get(keyIndex).hashValue(codes[row]);
        knownHashes[codes[row]] = hash;
      }
      sums[row] += hash * multiplier;
    }
  }
}
