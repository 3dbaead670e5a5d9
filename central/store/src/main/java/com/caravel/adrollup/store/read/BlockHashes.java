package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.RowHashes;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.BodyHasher;
import com.caravel.adrollup.store.row.RowBuffer;

/** Computes {@link RowHashes}. */
public final class BlockHashes implements RowHashes {
  private final long[] timesMs = new long[Table.BLOCK_ROW_COUNT];
  private final long[] identityHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] bodyHashes = new long[Table.BLOCK_ROW_COUNT];
  private final long[] savedTimesMs = new long[Table.BLOCK_ROW_COUNT];
  private int rowCount;
  private int voidCount;

  public static long createProbeHash(long bodyHash, long savedAtMs) {
    return bodyHash + 2 * savedAtMs;
  }

  /** Replaces the contents by the hashes of at most one block of rows. */
  void hashRows(RowBuffer rows, long advertiser, Dictionary dictionary) {
    readIdentities(rows, advertiser);
    System.arraycopy(identityHashes, 0, bodyHashes, 0, rowCount);
    BodyHasher.hashRows(rows, dictionary, bodyHashes);
  }

  /** Works like {@link #hashRows} for {@link HashedRows}. */
  void copyHashes(RowBuffer rows, long advertiser) {
    readIdentities(rows, advertiser);
    for (int row = 0; row < rowCount; row++) {
      bodyHashes[row] = HashedRows.getBodyHash(rows, row);
    }
  }

  private void readIdentities(RowBuffer rows, long advertiser) {
    rowCount = rows.getRowCount();
    voidCount = rows.countVoidRows();
    rows.readColumn(RowBuffer.TIME_WORD, timesMs);
    rows.readColumn(RowBuffer.SAVED_TIME_WORD, savedTimesMs);

    rows.computeIdentityHashes(advertiser, identityHashes);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public int getVoidCount() {
    return voidCount;
  }

  @Override
  public long[] getIdentityHashes() {
    return identityHashes;
  }

  @Override
  public long getProbeHash(int row) {
    return createProbeHash(bodyHashes[row], savedTimesMs[row]);
  }

  @Override
  public long sumDigestTerms(boolean areSuperseded) {
    long sum = 0;
    for (int row = 0; row < rowCount; row++) {
      sum += BodyHasher.computeDigestTerm(bodyHashes[row], savedTimesMs[row], areSuperseded);
    }
    return sum;
  }

  @Override
  public long getSortKey(int row) {
    return RowBuffer.createSortKey(timesMs[row], identityHashes[row]);
  }
}
