package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.model.query.GroupKey;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Row predicates that keep or drop whole groups. */
public final class KeyPredicates {
  private KeyPredicates() {}

  /** A condition on packed keys. Thread-safe. */
  @FunctionalInterface
  public interface KeyFilter {
    /** Returns the indexes of those among the first {@code count} of {@code keys} that match. */
    IntStream selectKeys(long[] keys, int count);
  }

  /** Matches the keys of {@code encoder} whose {@link GroupHash} is in {@code selection}. */
  public static KeyFilter matchHashes(KeyEncoder encoder, GroupSelection selection, ScanSet scans) {
    HashPredicate predicate = new HashPredicate(selection);
    List<IntUnaryOperator> hashers =
        encoder.getFields().stream().map(field -> field.createHasher(scans)).toList();
    return (keys, count) -> {
      int[] sums = new int[count];
      for (int keyIndex = 0; keyIndex < hashers.size(); keyIndex++) {
        int[] codes = encoder.decodeFields(keys, count, keyIndex);
        IntUnaryOperator hasher = hashers.get(keyIndex);
        for (int row = 0; row < count; row++) {
          sums[row] += hasher.applyAsInt(codes[row]) * GroupHash.getMultiplier(keyIndex);
        }
      }
      return IntStream.range(0, count)
          .filter(row -> predicate.acceptsHash(GroupHash.finishHash(sums[row])));
    };
  }

  /** Matches the rows whose {@link GroupHash} over {@code fields} is in {@code selection}. */
  public static RowPredicate matchHashes(
      List<GroupKey> keys, List<KeyField> fields, GroupSelection selection, ScanSet scans) {
    HashPredicate predicate = new HashPredicate(selection);
    KeyHasher hasher = new KeyHasher(keys, fields, scans);
    return (batch, matches) -> {
      int[] hashes = batch.acquireScratch();
      hasher.hashRows(batch, hashes);
      predicate.matchHashes(hashes, batch.getSelectedCount(), matches);
      batch.releaseScratch(hashes);
    };
  }
}
