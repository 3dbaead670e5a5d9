package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An off-heap {@link Column}, to which one thread at a time adds tuples. */
final class AppendableColumn implements Column {
  final ByteDictionary values;

  /** If so, each value's code is that of its tuple, and the buffers below stay empty. */
  private final boolean sharesValues;

  /** An int32 for each tuple: its value code. */
  private final NativeBuffer projection;

  /** An int32 for each value: its newest tuple plus 1. */
  private final NativeBuffer newestTuples;

  /** An int32 for each tuple: the previous one with the same value plus 1, or else 0. */
  private final NativeBuffer previousTuples;

  /** Has the same codes, and serves all reads once it is set. */
  private volatile @Nullable Column successor;

  /**
   * Creates a column. If each tuple is one value, sharedValues holds both, and the group adds them.
   */
  AppendableColumn(NativeMemory memory, @Nullable ByteDictionary sharedValues) {
    sharesValues = sharedValues != null;
    values = sharedValues != null ? sharedValues : new ByteDictionary(memory);
    projection = new NativeBuffer(memory);
    newestTuples = new NativeBuffer(memory);
    previousTuples = new NativeBuffer(memory);
  }

  void setSuccessor(Column column) {
    successor = column;
  }

  /** Records that the value of the next tuple, tupleCode, is bytes[start, end). */
  void addTuple(int tupleCode, byte[] bytes, int start, int end) {
    if (sharesValues) {
      return;
    }
    MemorySegment newest = newestTuples.ensureCapacity((getValueCount() + 1L) * Integer.BYTES);
    int valueCode = internValue(bytes, start, end);
    long byteCount = (tupleCode + 1L) * Integer.BYTES;
    projection.ensureCapacity(byteCount).setAtIndex(LittleEndian.INT_LAYOUT, tupleCode, valueCode);
    previousTuples
        .ensureCapacity(byteCount)
        .setAtIndex(
            LittleEndian.INT_LAYOUT,
            tupleCode,
            newest.getAtIndex(LittleEndian.INT_LAYOUT, valueCode));
    VarHandle.releaseFence();
    newest.setAtIndex(LittleEndian.INT_LAYOUT, valueCode, tupleCode + 1);
  }

  /** Prepares for {@link #addTuple} of the value bytes[start, end). */
  void prefetchValue(byte[] bytes, int start, int end) {
    if (!sharesValues) {
      values.prefetchSlot(bytes, start, end);
    }
  }

  private int internValue(byte[] bytes, int start, int end) {
    long hash = ByteDictionary.computeHash(bytes, start, end);
    int valueCode = values.findCode(hash, bytes, start, end);
    return valueCode >= 0 ? valueCode : values.addEntry(hash, bytes, start, end);
  }

  /** Makes room for factor times the present tupleCount tuples. */
  void reserveMultiple(int tupleCount, int factor) {
    if (sharesValues) {
      return;
    }
    long byteCount = (long) tupleCount * factor * Integer.BYTES;
    projection.reserveBytes(byteCount);
    previousTuples.reserveBytes(byteCount);
    // Values that repeat grow more slowly than the tuples.
    if (getValueCount() > tupleCount - tupleCount / factor) {
      newestTuples.reserveBytes(byteCount);
      values.reserveMultiple(factor);
    }
  }

  @Override
  public int getValueCount() {
    return values.getEntryCount();
  }

  @Override
  public byte[] getValue(int valueCode) {
    while (successor == null) {
      try {
        return values.getBytes(valueCode);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.getValue(valueCode);
  }

  @Override
  public int prefetchValues(int[] valueCodes, int count) {
    while (successor == null) {
      try {
        return values.prefetchCodes(valueCodes, count);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.prefetchValues(valueCodes, count);
  }

  @Override
  public int findValueCode(byte[] value) {
    while (successor == null) {
      try {
        return values.findCode(
            ByteDictionary.computeHash(value, 0, value.length), value, 0, value.length);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.findValueCode(value);
  }

  @Override
  public int getValueCode(int tupleCode) {
    if (sharesValues) {
      return tupleCode;
    }
    while (successor == null) {
      try {
        return projection.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, tupleCode);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.getValueCode(tupleCode);
  }

  @Override
  public void projectCodes(int[] tupleCodes, int count, int[] valueCodes) {
    if (sharesValues) {
      System.arraycopy(tupleCodes, 0, valueCodes, 0, count);
      return;
    }
    Column replacement = successor;
    if (replacement != null) {
      replacement.projectCodes(tupleCodes, count, valueCodes);
      return;
    }
    MemorySegment memory = projection.getMemory();
    int index = 0;
    try {
      for (; index < count; index++) {
        valueCodes[index] = memory.getAtIndex(LittleEndian.INT_LAYOUT, tupleCodes[index]);
      }
    } catch (IllegalStateException _) {
      NativeMemory.recoverRead();
      // The earlier tuple codes may have been overwritten.
      for (; index < count; index++) {
        valueCodes[index] = getValueCode(tupleCodes[index]);
      }
    }
  }

  @Override
  public void projectRange(int startTuple, int count, int[] valueCodes) {
    if (sharesValues) {
      for (int index = 0; index < count; index++) {
        valueCodes[index] = startTuple + index;
      }
      return;
    }
    while (successor == null) {
      try {
        MemorySegment.copy(
            projection.getMemory(),
            LittleEndian.INT_LAYOUT,
            (long) startTuple * Integer.BYTES,
            valueCodes,
            0,
            count);
        return;
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    successor.projectRange(startTuple, count, valueCodes);
  }

  @Override
  public IntStream findTuples(int valueCode) {
    if (sharesValues) {
      return IntStream.of(valueCode);
    }
    Column replacement = successor;
    if (replacement != null) {
      return replacement.findTuples(valueCode);
    }
    TupleChain chain = new TupleChain(valueCode);
    return IntStream.iterate(
        chain.findPrevious(Integer.MAX_VALUE), tuple -> tuple >= 0, chain::findPrevious);
  }

  /** The tuples of one value, from the newest on. Not thread-safe. */
  private final class TupleChain {
    private final int valueCode;
    private int @Nullable [] successorTuples;

    TupleChain(int valueCode) {
      this.valueCode = valueCode;
    }

    /** Returns the last one before tuple, which is one of them or Integer.MAX_VALUE, or else -1. */
    int findPrevious(int tuple) {
      while (successor == null) {
        try {
          int link =
              tuple == Integer.MAX_VALUE
                  ? newestTuples.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, valueCode)
                  : previousTuples.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, tuple);
          VarHandle.acquireFence();
          return link - 1;
        } catch (IllegalStateException _) {
          NativeMemory.recoverRead();
        }
      }
      if (successorTuples == null) {
        successorTuples = successor.findTuples(valueCode).sorted().toArray();
      }
      int position = Arrays.binarySearch(successorTuples, tuple);
      int index = (position < 0 ? -position - 1 : position) - 1;
      return index < 0 ? -1 : successorTuples[index];
    }
  }
}
