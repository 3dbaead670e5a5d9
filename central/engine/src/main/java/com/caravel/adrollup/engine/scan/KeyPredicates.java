package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import java.util.List;

/** Row predicates that keep or drop whole groups. */
public final class KeyPredicates {
  private KeyPredicates() {}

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
}
