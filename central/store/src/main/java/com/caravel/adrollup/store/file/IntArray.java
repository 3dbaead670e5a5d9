package com.caravel.adrollup.store.file;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An array of ints on the heap, or in a temporary file of a {@link SpillArena}. Threads may share
 * it as they would an {@code int[]}.
 */
public final class IntArray {
  public static final IntArray EMPTY = wrap(new int[0]);

  private final int length;
  private final @Nullable MemorySegment mapping;
  private int[] heapValues;

  private IntArray(int length, int[] heapValues, @Nullable MemorySegment mapping) {
    this.length = length;
    this.heapValues = heapValues;
    this.mapping = mapping;
  }

  public static IntArray wrap(int[] values) {
    return new IntArray(values.length, values, null);
  }

  static IntArray wrap(MemorySegment mapping) {
    return new IntArray((int) (mapping.byteSize() / Integer.BYTES), new int[0], mapping);
  }

  public int getLength() {
    return length;
  }

  public int get(int index) {
    return mapping == null ? heapValues[index] : mapping.getAtIndex(ValueLayout.JAVA_INT, index);
  }

  public void set(int index, int value) {
    if (mapping == null) {
      heapValues[index] = value;
    } else {
      mapping.setAtIndex(ValueLayout.JAVA_INT, index, value);
    }
  }

  /** Adds delta to an element, not atomically, and returns the sum. */
  public int addAndGet(int index, int delta) {
    int sum = Math.addExact(get(index), delta);
    set(index, sum);
    return sum;
  }

  /** Sets each element to the result of generator for its index, in ascending order. */
  public void setAll(IntUnaryOperator generator) {
    for (int index = 0; index < length; index++) {
      set(index, generator.applyAsInt(index));
    }
  }

  /** Replaces each element by the sum of itself and all earlier ones. */
  public void computePrefixSums() {
    for (int index = 1; index < length; index++) {
      addAndGet(index, get(index - 1));
    }
  }

  /** Returns a copy of the elements [start, end). */
  public int[] copyRange(int start, int end) {
    int[] values = new int[end - start];
    MemorySegment.copy(
        getMemory(), ValueLayout.JAVA_INT, (long) start * Integer.BYTES, values, 0, values.length);
    return values;
  }

  /** Overwrites the elements from start with values. */
  public void setRange(int start, int[] values) {
    MemorySegment.copy(
        values, 0, getMemory(), ValueLayout.JAVA_INT, (long) start * Integer.BYTES, values.length);
  }

  /** Replaces each of codes[0, count) by the element at that index. */
  public void translateCodes(int[] codes, int count) {
    if (mapping == null) {
      int[] values = heapValues;
      for (int row = 0; row < count; row++) {
        codes[row] = values[codes[row]];
      }
    } else {
      for (int row = 0; row < count; row++) {
        codes[row] = get(codes[row]);
      }
    }
  }

  /** Lets the elements be collected although this instance is still reachable. */
  void dropHeapValues() {
    heapValues = EMPTY.heapValues;
  }

  private MemorySegment getMemory() {
    return mapping == null ? MemorySegment.ofArray(heapValues) : mapping;
  }
}
