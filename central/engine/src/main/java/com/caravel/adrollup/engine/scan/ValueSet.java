package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.TupleSet;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tuples of one dictionary whose value of a dimension passes a test. Once it has tested enough
 * rows to pay for a table, and if memory is available, it tests each tuple only about once.
 * Thread-safe: racing threads write the same values.
 */
final class ValueSet implements TupleSet {
  private static final byte UNKNOWN = 0;

  /** Clearing this many entries of a table costs as much as testing one row without it. */
  private static final int TUPLES_PER_TESTED_ROW = 128;

  private static final int MAX_EXCEPTION_COUNT = 1 << 13;

  private final StoreDictionary dictionary;
  private final Dimension dimension;
  private final IntPredicate valueTest;
  private final MemoryQuota.Account memory;
  private final int tupleCount;

  /** For each tuple {@link #UNKNOWN}, or its flag plus 1. Empty until it pays off. */
  private volatile byte[] results = new byte[0];

  /** Lost updates are harmless. */
  private long untestedRowCount;

  private boolean hasSearchedExceptions;
  private @Nullable Exceptions exceptions;

  /** Creates the set of the tuples whose value code passes {@code valueTest}. */
  ValueSet(
      StoreDictionary dictionary,
      Dimension dimension,
      IntPredicate valueTest,
      MemoryQuota.Account memory) {
    this.dictionary = dictionary;
    this.dimension = dimension;
    this.valueTest = valueTest;
    this.memory = memory;
    tupleCount = dictionary.getTupleCount(dimension.getGroup());
    untestedRowCount = tupleCount / TUPLES_PER_TESTED_ROW;
  }

  @Override
  public boolean containsTuple(int tuple) {
    byte[] table = getResults(1);
    return (table.length == 0 ? testTuple(tuple) : resolveTuple(table, tuple)) == 1;
  }

  @Override
  public void matchTuples(int[] tuples, int count, int[] flags) {
    byte[] table = getResults(count);
    if (table.length == 0) {
      dictionary.projectCodes(dimension, tuples, count, flags);
      for (int row = 0; row < count; row++) {
        flags[row] = valueTest.test(flags[row]) ? 1 : 0;
      }
      return;
    }
    int signBits = 0;
    for (int row = 0; row < count; row++) {
      int flag = table[tuples[row]] - 1;
      flags[row] = flag;
      signBits |= flag;
    }
    for (int row = 0; signBits < 0 && row < count; row++) {
      if (flags[row] < 0) {
        flags[row] = resolveTuple(table, tuples[row]);
      }
    }
  }

  @Override
  public synchronized @Nullable Exceptions findExceptions() {
    if (!hasSearchedExceptions) {
      exceptions = searchExceptions();
      hasSearchedExceptions = true;
    }
    return exceptions;
  }

  private @Nullable Exceptions searchExceptions() {
    int[][] tuplesByFlag =
        new int[2][Math.min(tupleCount, MAX_EXCEPTION_COUNT + RowBatch.MAX_CAPACITY)];
    int[] counts = new int[2];
    int[] codes = new int[Math.min(tupleCount, RowBatch.MAX_CAPACITY)];
    byte[] table = getResults(tupleCount);
    for (int start = 0; start < tupleCount; start += codes.length) {
      int count = Math.min(codes.length, tupleCount - start);
      for (int index = 0; index < count; index++) {
        codes[index] = start + index;
      }
      dictionary.projectCodes(dimension, codes, count, codes);
      int ignoredFlag =
          counts[0] > MAX_EXCEPTION_COUNT ? 0 : counts[1] > MAX_EXCEPTION_COUNT ? 1 : -1;
      for (int index = 0; index < count; index++) {
        int flag = table.length == 0 ? -1 : table[start + index] - 1;
        if (flag < 0) {
          flag = valueTest.test(codes[index]) ? 1 : 0;
          if (table.length > 0) {
            table[start + index] = (byte) (flag + 1);
          }
        }
        if (flag != ignoredFlag) {
          tuplesByFlag[flag][counts[flag]++] = start + index;
        }
      }
      if (Math.min(counts[0], counts[1]) > MAX_EXCEPTION_COUNT) {
        return null;
      }
    }
    int flag = counts[1] <= counts[0] ? 1 : 0;
    return new Exceptions(Arrays.copyOf(tuplesByFlag[flag], counts[flag]), flag == 1);
  }

  private byte[] getResults(int rowCount) {
    byte[] table = results;
    if (table.length > 0) {
      return table;
    }
    untestedRowCount -= rowCount;
    return untestedRowCount > 0 ? table : allocateResults();
  }

  private synchronized byte[] allocateResults() {
    if (results.length == 0 && memory.tryReserve(tupleCount)) {
      results = new byte[tupleCount];
    }
    untestedRowCount = tupleCount;
    return results;
  }

  private int resolveTuple(byte[] table, int tuple) {
    byte result = table[tuple];
    if (result == UNKNOWN) {
      result = (byte) (testTuple(tuple) + 1);
      table[tuple] = result;
    }
    return result - 1;
  }

  private int testTuple(int tuple) {
    return valueTest.test(dictionary.getValueCode(dimension, tuple)) ? 1 : 0;
  }
}
