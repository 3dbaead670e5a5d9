package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportShape;
import org.jspecify.annotations.Nullable;

/** One group of a report. A {@code keyIndex} is an index into the query's {@code groupBy}. */
public interface ReportRow extends Sums {
  /** Returns the value of an integer dimension or a time grain. */
  long getLongKey(int keyIndex);

  /** Returns the UTF-8 value of a string dimension, which the caller must not modify. */
  byte[] getTextKey(int keyIndex);

  /** Returns what this row adds up, or null for a group of a report that is not composite. */
  default ReportShape.@Nullable Grouping findGrouping() {
    return null;
  }

  /** Returns false if this row adds up all values of key, which then must not be read. */
  default boolean hasKey(GroupKey key) {
    ReportShape.Grouping grouping = findGrouping();
    return grouping == null || grouping.keys().contains(key);
  }

  /** Returns the group's sums in the comparison range, or null if the query has none. */
  default @Nullable Sums getPreviousSums() {
    return null;
  }
}
