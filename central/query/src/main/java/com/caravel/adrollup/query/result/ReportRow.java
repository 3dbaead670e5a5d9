package com.caravel.adrollup.query.result;

import org.jspecify.annotations.Nullable;

/** One group of a report. A {@code keyIndex} is an index into the query's {@code groupBy}. */
public interface ReportRow extends Sums {
  /** Returns the value of an integer dimension or a time grain. */
  long getLongKey(int keyIndex);

  /** Returns the UTF-8 value of a string dimension, which the caller must not modify. */
  byte[] getTextKey(int keyIndex);

  /** Returns the group's sums in the comparison range, or null if the query has none. */
  default @Nullable Sums getPreviousSums() {
    return null;
  }
}
