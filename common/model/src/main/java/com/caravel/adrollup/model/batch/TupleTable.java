package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Tuples;
import java.nio.charset.StandardCharsets;

/**
 * The distinct tuples of one dimension group in one batch, in the form of {@link Tuples}. The tuple
 * with code c is {@code getBytes()[getStart(c), getEnd(c))}. A declared dimension's default has
 * code 0, whether or not a row has it. Immutable.
 */
public final class TupleTable {
  private static final ObjectPool<TupleDictionary> DICTIONARY_POOL =
      new ObjectPool<>(TupleDictionary::new);

  /** The table of a declared dimension that no row has. */
  static final TupleTable DEFAULT_ONLY = new TupleTable(1, new byte[0], new int[2]);

  private final int tupleCount;
  private final byte[] bytes;
  private final int[] offsets;

  TupleTable(int tupleCount, byte[] bytes, int[] offsets) {
    this.tupleCount = tupleCount;
    this.bytes = bytes;
    this.offsets = offsets;
  }

  public int getTupleCount() {
    return tupleCount;
  }

  /** Returns the backing array, which callers must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getStart(int code) {
    return offsets[code];
  }

  public int getEnd(int code) {
    return offsets[code + 1];
  }

  /** Returns a tuple's value of dimension, which must be numeric and in this table's group. */
  public long getLong(int code, Dimension dimension) {
    return dimension.isDeclared()
        ? Tuples.readDeclaredLong(bytes, getStart(code), getEnd(code))
        : Tuples.readLong(bytes, offsets[code], dimension.getIndexInGroup());
  }

  /** Returns a tuple's value of dimension, which must be a string and in this table's group. */
  public String getString(int code, Dimension dimension) {
    return dimension.isDeclared()
        ? new String(bytes, getStart(code), getEnd(code) - getStart(code), StandardCharsets.UTF_8)
        : Tuples.readString(bytes, offsets[code], dimension.getIndexInGroup());
  }

  boolean hasDuplicates() {
    TupleDictionary dictionary = DICTIONARY_POOL.acquire();
    int code = 0;
    while (code < tupleCount
        && dictionary.internTuple(bytes, getStart(code), getEnd(code)) == code) {
      code++;
    }
    dictionary.clear();
    DICTIONARY_POOL.release(dictionary);
    return code < tupleCount;
  }

  int[] getOffsets() {
    return offsets;
  }

  int getByteCount() {
    return offsets[tupleCount];
  }
}
