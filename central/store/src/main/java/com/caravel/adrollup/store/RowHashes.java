package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;

/**
 * The times and hashes of a block of one advertiser's rows. A body hash covers every field, and is
 * the term of an {@link HourDigest}. The arrays are reused for each block. Not thread-safe.
 */
public final class RowHashes {
  private final long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] identityHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] bodyHashes = new long[Table.BLOCK_ROW_COUNT];
  private int rowCount;
  private int voidCount;

  /** Returns the body hash that each row of batch has in any store. */
  public static long[] computeBodyHashes(EventBatch batch) {
    return BodyHasher.hashBatch(batch);
  }

  /** Replaces the contents by the hashes of at most one block of rows. */
  public void hashRows(RowBuffer rows, long advertiser, Dictionary dictionary) {
    rowCount = rows.getRowCount();
    voidCount = 0;
    for (int row = 0; row < rowCount; row++) {
      timesMs[row] = rows.getTimeMs(row);
      voidCount += rows.isVoid(row) ? 1 : 0;
    }
    rows.computeIdentityHashes(advertiser, identityHashes);
    System.arraycopy(identityHashes, 0, bodyHashes, 0, rowCount);
    BodyHasher.hashRows(rows, dictionary, bodyHashes);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getVoidCount() {
    return voidCount;
  }

  public long[] getIdentityHashes() {
    return identityHashes;
  }

  public long[] getBodyHashes() {
    return bodyHashes;
  }

  /** Returns the key by which an advertiser's rows ascend. All copies of an identity share it. */
  public long getSortKey(int row) {
    return RowBuffer.createSortKey(timesMs[row], identityHashes[row]);
  }
}
