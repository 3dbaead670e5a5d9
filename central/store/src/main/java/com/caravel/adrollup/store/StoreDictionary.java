package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.stream.IntStream;

/**
 * Dense codes: a tuple code per distinct tuple of each {@link DimensionGroup}, and a value code per
 * distinct value of each {@link Dimension}.
 *
 * <p>Thread-safe and append-only: a code never changes its meaning within one instance, so results
 * per code may be cached by instance. A count read after pinning a snapshot exceeds every code in
 * that snapshot. A value count read after a tuple count exceeds the value codes of those tuples.
 */
public interface StoreDictionary {
  int getTupleCount(DimensionGroup group);

  int getValueCount(Dimension dimension);

  /** Returns a number of a string dimension's first value codes whose UTF-8 values ascend. */
  int getOrderedValueCount(Dimension dimension);

  /**
   * Returns the tuples that have a value, without reading the others. There may be some beyond an
   * earlier {@link #getTupleCount}.
   */
  IntStream findTuples(Dimension dimension, int valueCode);

  /** Returns the code of dimension's value in a tuple of its group. */
  int getValueCode(Dimension dimension, int tupleCode);

  /** Applies {@link #getValueCode} to tupleCodes[0, count). The arrays may be the same. */
  void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes);

  /** Returns the code of a numeric dimension's value, or -1. */
  int findValueCode(Dimension dimension, long value);

  /** Returns the code of a string dimension's value, or -1. */
  int findValueCode(Dimension dimension, String value);

  /** Returns a value of a numeric dimension. */
  long getLong(Dimension dimension, int valueCode);

  /** Returns a copy of the UTF-8 bytes of a value of a string dimension. */
  byte[] getUtf8(Dimension dimension, int valueCode);

  /**
   * Returns a hash of the value in a tuple of a declared dimension, which is the same in all
   * dictionaries. A stored one need not read the value.
   */
  default long hashDeclaredValue(Dimension dimension, int tupleCode) {
    throw new UnsupportedOperationException("Only a stored dictionary has declared values");
  }

  /**
   * Loads the values of valueCodes[0, count) into the CPU cache, with overlapping misses. The
   * caller must store the result, which only keeps the loads alive.
   */
  default int prefetchValues(Dimension dimension, int[] valueCodes, int count) {
    return 0;
  }
}
