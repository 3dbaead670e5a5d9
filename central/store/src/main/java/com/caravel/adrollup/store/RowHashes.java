package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import java.util.Arrays;

/**
 * The times and hashes of a block of one advertiser's rows. The arrays are reused for each block.
 * Not thread-safe.
 */
public final class RowHashes {
  private final long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] identityHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] bodyHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private int rowCount;
  private int voidCount;

  /**
   * Returns the probe hash that each row of batch has in any store: a hash of its body, plus twice
   * its time of saving. A lookup can thus recognize an earlier copy of the body.
   */
  public static long[] computeProbeHashes(EventBatch batch) {
    long[] hashes = BodyHasher.hashBatch(batch);
    Arrays.setAll(hashes, row -> createProbeHash(hashes[row], batch.getSavedTimesMs()[row]));
    return hashes;
  }

  private static long createProbeHash(long bodyHash, long savedAtMs) {
    return bodyHash + 2 * savedAtMs;
  }

  /** Replaces the contents by the hashes of at most one block of rows. */
  public void hashRows(RowBuffer rows, long advertiser, Dictionary dictionary) {
    rowCount = rows.getRowCount();
    voidCount = 0;
    for (int row = 0; row < rowCount; row++) {
      timesMs[row] = rows.getTimeMs(row);
      savedTimesMs[row] = rows.getSavedAtMs(row);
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

  /** See {@link #computeProbeHashes}. */
  public long getProbeHash(int row) {
    return createProbeHash(bodyHashes[row], savedTimesMs[row]);
  }

  /** Returns what the rows add to the digests of their hours. */
  public long sumDigestTerms(boolean areSuperseded) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += BodyHasher.computeDigestTerm(bodyHashes[row], savedTimesMs[row], areSuperseded);
    }
    return sum;
  }

  /** Returns the key by which an advertiser's rows ascend. All copies of an identity share it. */
  public long getSortKey(int row) {
    return RowBuffer.createSortKey(timesMs[row], identityHashes[row]);
  }
}
