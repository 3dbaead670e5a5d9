package com.caravel.adrollup.store;

/** Identifies a set of rows: the sum of its {@link HourDigest}s. */
public record RowDigest(long rowCount, long digest) {
  public static final RowDigest EMPTY = new RowDigest(0, 0);

  public RowDigest plus(RowDigest other) {
    return new RowDigest(rowCount + other.rowCount, digest + other.digest);
  }
}
