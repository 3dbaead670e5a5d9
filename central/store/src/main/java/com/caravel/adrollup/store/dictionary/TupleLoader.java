package com.caravel.adrollup.store.dictionary;

/**
 * Fills one structure of an {@link AppendableGroup} with distinct tuples. The loaders of a group
 * share no memory, so each may run on a thread of its own.
 */
interface TupleLoader {
  /** Makes room for factor times the tuples added so far. */
  void reserveMultiple(int factor);

  /** Loads into the CPU cache what adding bytes[start, end) will read. */
  void prefetchTuple(byte[] bytes, int start, int end);

  void addTuple(byte[] bytes, int start, int end);
}
