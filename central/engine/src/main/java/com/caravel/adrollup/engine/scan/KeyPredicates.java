package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.HashPredicate;
import com.caravel.adrollup.model.query.GroupKey;
import java.util.List;

/** Row predicates that keep or drop whole groups. */
public final class KeyPredicates {
  private KeyPredicates() {}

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
