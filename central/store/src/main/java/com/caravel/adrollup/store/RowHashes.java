package com.caravel.adrollup.store;

/**
 * The times and hashes of a block of one advertiser's rows. The arrays are reused for each block.
 * Not thread-safe.
 */
public interface RowHashes {
  int getRowCount();

  int getVoidCount();

  long[] getIdentityHashes();

  /** See {@code ProbeHashes}. */
  long getProbeHash(int row);

  /** Returns what the rows add to the digests of their hours. */
  long sumDigestTerms(boolean areSuperseded);

  /** Returns the key by which an advertiser's rows ascend. All copies of an identity share it. */
  long getSortKey(int row);
}
