package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** Computes {@link GroupHash}es from codes, and hashes each value about once. Thread-safe. */
public final class KeyHasher {
  private final List<IntUnaryOperator> valueHashers;

  public KeyHasher(List<KeyField> fields, ScanSet scans) {
    valueHashers = fields.stream().map(field -> field.createHasher(scans)).toList();
  }

  /**
   * Writes the hashes of {@code count} groups, whose codes {@code codeReader} gives by key index.
   */
  public void hashGroups(IntFunction<int[]> codeReader, int count, int[] hashes) {
    Arrays.fill(hashes, 0, count, 0);
    for (int keyIndex = 0; keyIndex < valueHashers.size(); keyIndex++) {
      addTerms(keyIndex, codeReader.apply(keyIndex), count, hashes);
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = GroupHash.finishHash(hashes[row]);
    }
  }

  private void addTerms(int keyIndex, int[] codes, int count, int[] sums) {
    IntUnaryOperator hasher = valueHashers.get(keyIndex);
    int multiplier = GroupHash.getMultiplier(keyIndex);
    for (int row = 0; row < count; row++) {
      sums[row] += hasher.applyAsInt(codes[row]) * multiplier;
    }
  }
}
