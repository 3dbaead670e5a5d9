package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Row predicates that keep or drop whole groups. */
public final class KeyPredicates {
  private KeyPredicates() {}

  /** A sort key's field and direction, and the code of a reference group in it. */
  public record Bound(GroupKey key, KeyField field, boolean descending, int code) {}

  /**
   * Returns conjuncts that match the rows whose keys do not follow {@code bounds}
   * lexicographically.
   */
  public static List<RowPredicate> matchKeysUpTo(List<Bound> bounds, ScanSet scans) {
    List<RowPredicate> conjuncts = new ArrayList<>();
    List<RowPredicate> earlierKeyPrecedes = new ArrayList<>();
    for (Bound bound : bounds) {
      List<RowPredicate> alternatives = new ArrayList<>(earlierKeyPrecedes);
      alternatives.add(compareWithBound(bound, true, scans));
      conjuncts.add(RowPredicate.anyOf(alternatives));
      earlierKeyPrecedes.add(compareWithBound(bound, false, scans));
    }
    return conjuncts;
  }

  /** Matches the rows whose {@link GroupHash} over {@code fields} is in {@code selection}. */
  public static RowPredicate matchHashes(
      List<KeyField> fields, GroupSelection selection, ScanSet scans) {
    HashPredicate predicate = new HashPredicate(selection);
    KeyHasher hasher = new KeyHasher(fields, scans);
    return (batch, matches) -> {
      int count = batch.getSelectedCount();
      hasher.hashGroups(keyIndex -> fields.get(keyIndex).readCodes(batch), count, matches);
      for (int row = 0; row < count; row++) {
        matches[row] = predicate.acceptsHash(matches[row]) ? 1 : 0;
      }
    };
  }

  private static RowPredicate compareWithBound(Bound bound, boolean inclusive, ScanSet scans) {
    KeyField field = bound.field();
    IntUnaryOperator comparator = field.createComparator(bound.code());
    IntPredicate evaluator =
        code -> {
          int comparison = comparator.applyAsInt(code);
          return comparison == 0 ? inclusive : (comparison > 0) == bound.descending();
        };
    return bound.key() instanceof DimensionKey(Dimension dimension)
        ? CodePredicate.ofValues(dimension, evaluator, true, scans)
        : CodePredicate.ofCodes(field::readCodes, field.getCodeCount(), evaluator, true, scans);
  }
}
