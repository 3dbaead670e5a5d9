package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Row predicates that keep or drop whole groups. */
public final class KeyPredicates {
  private KeyPredicates() {}

  /** A sort key's field and direction, and the code of a reference group in it. */
  public record Bound(KeyField field, boolean descending, int code) {}

  /**
   * Returns conjuncts that match the rows whose keys do not follow {@code bounds}
   * lexicographically.
   */
  public static List<RowPredicate> matchKeysUpTo(List<Bound> bounds) {
    List<RowPredicate> conjuncts = new ArrayList<>();
    List<RowPredicate> earlierKeyPrecedes = new ArrayList<>();
    for (Bound bound : bounds) {
      List<RowPredicate> alternatives = new ArrayList<>(earlierKeyPrecedes);
      alternatives.add(compareWithBound(bound, true));
      conjuncts.add(RowPredicate.anyOf(alternatives));
      earlierKeyPrecedes.add(compareWithBound(bound, false));
    }
    return conjuncts;
  }

  /** Matches the rows whose {@link GroupHash} over {@code fields} is in {@code selection}. */
  public static RowPredicate matchHashes(List<KeyField> fields, GroupSelection selection) {
    HashPredicate predicate = new HashPredicate(selection);
    KeyHasher hasher = new KeyHasher(fields);
    return (batch, matches) -> {
      int count = batch.getSelectedCount();
      hasher.hashGroups(keyIndex -> fields.get(keyIndex).readCodes(batch), count, matches);
      for (int row = 0; row < count; row++) {
        matches[row] = predicate.acceptsHash(matches[row]) ? 1 : 0;
      }
    };
  }

  private static RowPredicate compareWithBound(Bound bound, boolean inclusive) {
    KeyField field = bound.field();
    IntUnaryOperator comparator = field.createComparator(bound.code());
    return CodePredicate.ofEvaluator(
        field::readCodes,
        field.getCodeCount(),
        code -> {
          int comparison = comparator.applyAsInt(code);
          return comparison == 0 ? inclusive : (comparison > 0) == bound.descending();
        });
  }
}
