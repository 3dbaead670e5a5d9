package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SortedRows;

/**
 * Rows in which the body hash replaces all codes. Rows of different dictionaries can then be merged
 * and cancelled without looking their tuples up. Not thread-safe.
 *
 * @param getDictionary the dictionary of the merge, which must not interpret the codes
 */
record HashedRows(SortedRows source, long advertiser, Dictionary getDictionary)
    implements SortedRows {
  private static final int CODE_BITS = Integer.SIZE - 1;

  /** Returns the body hash of a row that an instance has read. */
  static long getBodyHash(RowBuffer rows, int row) {
    return rows.getTupleCode(row, 0)
        | ((long) rows.getTupleCode(row, 1) << CODE_BITS)
        | ((long) rows.getTupleCode(row, 2) << (2 * CODE_BITS));
  }

  @Override
  public void readRows(int startRow, int count, RowBuffer target) {
    source.readRows(startRow, count, target);
    long[] hashes = new long[count];
    target.computeIdentityHashes(advertiser, hashes);
    BodyHasher.hashRows(target, source.getDictionary(), hashes);
    int groupCount = DimensionGroup.COUNT + target.getDeclaredColumns().groupCount();
    for (int row = 0; row < count; row++) {
      long hash = hashes[row];
      target.setTupleCodes(
          row,
          (int) hash & Integer.MAX_VALUE,
          (int) (hash >>> CODE_BITS) & Integer.MAX_VALUE,
          (int) (hash >>> (2 * CODE_BITS)),
          0);
      target.setReasonCode(row, 0);
      for (int groupIndex = DimensionGroup.COUNT; groupIndex < groupCount; groupIndex++) {
        target.setTupleCode(row, groupIndex, 0);
      }
    }
  }

  @Override
  public int getIdWordCount() {
    return source.getIdWordCount();
  }

  @Override
  public DeclaredColumns getDeclaredColumns() {
    return source.getDeclaredColumns();
  }

  @Override
  public long readTimeMs(int row) {
    return source.readTimeMs(row);
  }

  @Override
  public int findRow(int startRow, int endRow, long timeMs) {
    return source.findRow(startRow, endRow, timeMs);
  }
}
