package com.caravel.adrollup.store;

/** Identifies a set of rows: the sum of its {@link HourDigest}s. */
public record RowDigest(long rowCount, long digest) {}
