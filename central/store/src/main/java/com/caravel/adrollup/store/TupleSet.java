package com.caravel.adrollup.store;

import org.jspecify.annotations.Nullable;

/** A set of the tuple codes of one dimension group in one dictionary. Thread-safe. */
public interface TupleSet {
  /**
   * A set as the few tuples that differ from the rest.
   *
   * @param areMembers whether the set consists of tuples, or of all others
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Exceptions(int[] tuples, boolean areMembers) {}

  boolean containsTuple(int tuple);

  /** Sets flags[i] to 1 if tuples[i] is a member and else to 0. The arrays must be different. */
  void matchTuples(int[] tuples, int count, int[] flags);

  /**
   * Returns null if the set has both many members and many others. The first call tests every tuple
   * of the dictionary.
   */
  @Nullable Exceptions findExceptions();

  /**
   * Returns the ascending tuples below endTuple at which membership changes, starting with the
   * first member, or null if they exceed maxCount. The first call tests every tuple of the
   * dictionary.
   */
  default int @Nullable [] findBounds(int endTuple, int maxCount) {
    return null;
  }

  /** Returns the result of {@link #findExceptions} if it takes no test, and otherwise null. */
  default @Nullable Exceptions findKnownExceptions() {
    return null;
  }
}
