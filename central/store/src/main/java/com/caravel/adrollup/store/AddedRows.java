package com.caravel.adrollup.store;

/**
 * The result of {@link StoreSnapshot#recountAddedRows}.
 *
 * @param digest what the added rows add to the digests of their hours, computed from the rows
 * @param totalEventCount the live rows less their retractions, in the verified segments too
 */
public record AddedRows(RowDigest digest, long totalEventCount) {
  /** Checking an added row costs about as much as recounting this many rows in sequence. */
  public static final int ROWS_PER_ADDED_ROW = 16;
}
