package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import java.util.function.IntToLongFunction;

/**
 * One part of a {@link Dictionary}: the tuples of a dimension group, or the reasons, with their
 * hashes and their values. Thread-safe.
 */
public abstract sealed class GroupDictionary permits AppendableGroup, MappedGroup, OverlayGroup {
  /** Returns the result of {@link #hashTuple} for each tuple of a batch. */
  public static long[] hashTuples(TupleTable table) {
    long[] hashes = new long[table.getTupleCount()];
    for (int code = 0; code < hashes.length; code++) {
      hashes[code] =
          ByteDictionary.computeHash(table.getBytes(), table.getStart(code), table.getEnd(code));
    }
    return hashes;
  }

  public static long hashTuple(byte[] tuple) {
    return ByteDictionary.computeHash(tuple, 0, tuple.length);
  }

  public abstract int getTupleCount();

  public abstract byte[] getTuple(int tupleCode);

  /** Returns the function from each tuple code that exists now to its {@link #hashTuple}. */
  public abstract IntToLongFunction getTupleHashes();

  /** Sets hashes[0, count) to the hashes of the tuples codes[0, count). */
  public void readTupleHashes(int[] codes, int count, long[] hashes) {
    IntToLongFunction tupleHashes = getTupleHashes();
    for (int index = 0; index < count; index++) {
      hashes[index] = tupleHashes.applyAsLong(codes[index]);
    }
  }

  /** Returns the code of tuple, which is added if it is new. Not for an immutable dictionary. */
  public abstract int internTuple(byte[] tuple);

  /**
   * Applies {@link #internTuple} to each tuple of a batch.
   *
   * @param hashes the result of {@link #hashTuples}
   */
  public int[] internTuples(TupleTable table, long[] hashes) {
    throw new IllegalStateException("The dictionary is not appendable");
  }

  /** Returns the code of tuple, or -1. */
  abstract int findTuple(byte[] tuple);

  abstract Column getColumn(int columnIndex);
}
