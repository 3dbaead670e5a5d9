package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.Tuples;
import java.util.stream.IntStream;

/** The values at one position of a {@link GroupDictionary}'s tuples. Thread-safe. */
sealed interface Column permits AppendableColumn, MappedColumn {
  static byte[] encodeLong(long value) {
    byte[] bytes = new byte[Long.BYTES];
    Tuples.writeLong(value, bytes, 0);
    return bytes;
  }

  int getValueCount();

  /** Returns a copy of a value: UTF-8, or a big-endian 64-bit number. */
  byte[] getValue(int valueCode);

  /** See {@link com.caravel.adrollup.store.StoreDictionary#prefetchValues}. */
  int prefetchValues(int[] valueCodes, int count);

  /** Returns the code of value, or -1. */
  int findValueCode(byte[] value);

  int getValueCode(int tupleCode);

  /** Applies {@link #getValueCode} to tupleCodes[0, count). The arrays may be the same. */
  void projectCodes(int[] tupleCodes, int count, int[] valueCodes);

  /** Applies {@link #getValueCode} to the count tuples from startTuple. */
  void projectRange(int startTuple, int count, int[] valueCodes);

  /** Returns the tuples that have a value, perhaps with one that is still being added. */
  IntStream findTuples(int valueCode);
}
