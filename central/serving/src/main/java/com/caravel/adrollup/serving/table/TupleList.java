package com.caravel.adrollup.serving.table;

import com.caravel.adrollup.model.DigitSorter;
import com.caravel.adrollup.store.column.ByteOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A growable list of encoded tuples in one array. No tuple is a prefix of another. Thread-safe once
 * it is no longer modified.
 */
public final class TupleList {
  /** The most that callers may let a list grow to. */
  public static final int MAX_BYTES = 1 << 29;

  private final ByteOutput bytes = new ByteOutput();
  private int[] offsets;
  private int size;

  public TupleList() {
    this(15, 0);
  }

  /** Creates a list with room for {@code tupleCount} tuples of {@code byteCount} bytes in all. */
  public TupleList(int tupleCount, int byteCount) {
    offsets = new int[tupleCount + 1];
    var _ = bytes.reserveBytes(byteCount);
  }

  /** Returns the tuples [offsets[i], offsets[i + 1]) of {@code source}, where offsets[0] is 0. */
  public static TupleList copyTuples(byte[] source, int[] offsets) {
    TupleList list = new TupleList();
    list.size = offsets.length - 1;
    list.offsets = Arrays.copyOf(offsets, offsets.length + 1);
    list.bytes.writeBytes(source, offsets[list.size]);
    return list;
  }

  /** Returns the order of the byte ranges [starts[i], ends[i]), none a prefix of another. */
  public static int[] sortRanges(byte[] source, int[] starts, int[] ends) {
    int maxLength = 0;
    for (int item = 0; item < starts.length; item++) {
      maxLength = Math.max(maxLength, ends[item] - starts[item]);
    }
    List<IntUnaryOperator> digits = new ArrayList<>();
    for (int offset = 0; offset < maxLength; offset += Integer.BYTES) {
      int distance = offset;
      digits.add(item -> readDigit(source, starts[item] + distance, ends[item]));
    }
    return DigitSorter.sortItems(starts.length, digits, starts.length);
  }

  public int size() {
    return size;
  }

  /** Returns the array of all tuples, which is valid until the next addition. */
  public byte[] getBytes() {
    return bytes.getBytes();
  }

  public int getStart(int index) {
    return offsets[index];
  }

  public int getEnd(int index) {
    return offsets[index + 1];
  }

  public int getByteCount() {
    return bytes.getLength();
  }

  public long estimateByteSize() {
    return getBytes().length + (long) offsets.length * Integer.BYTES;
  }

  public void addTuple(byte[] source, int start, int end) {
    System.arraycopy(
        source, start, bytes.reserveBytes(end - start), bytes.getLength(), end - start);
    bytes.setLength(bytes.getLength() + end - start);
    if (++size == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * size);
    }
    offsets[size] = bytes.getLength();
  }

  /** Appends the tuples [start, end) of {@code source}. */
  public void addTuples(TupleList source, int start, int end) {
    int byteCount = source.offsets[end] - source.offsets[start];
    int distance = bytes.getLength() - source.offsets[start];
    System.arraycopy(
        source.getBytes(),
        source.offsets[start],
        bytes.reserveBytes(byteCount),
        bytes.getLength(),
        byteCount);
    bytes.setLength(bytes.getLength() + byteCount);
    if (size + end - start >= offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * (size + end - start));
    }
    for (int index = start; index < end; index++) {
      offsets[++size] = source.offsets[index + 1] + distance;
    }
  }

  /**
   * Returns the index of tuple[0, length) in this sorted list, or -1 minus the number of lower
   * ones. No tuple before {@code start} may be as high, and it is fastest if the result is near
   * that.
   */
  public int searchFrom(int start, byte[] tuple, int length) {
    int low = start;
    int high = size;
    for (int step = 1; low < high; step = high == size ? 2 * step : step) {
      int index = high == size ? Math.min(size - 1, low + step - 1) : (low + high) >>> 1;
      int comparison = compareTuple(index, tuple, 0, length);
      if (comparison == 0) {
        return index;
      }
      low = comparison < 0 ? index + 1 : low;
      high = comparison < 0 ? high : index;
    }
    return -1 - low;
  }

  /** Adds a tuple unless it equals the last one, and returns its index. */
  public int addSortedTuple(byte[] source, int start, int end) {
    if (size == 0 || compareTuple(size - 1, source, start, end) != 0) {
      addTuple(source, start, end);
    }
    return size - 1;
  }

  public int compareTuple(int index, byte[] other, int start, int end) {
    return Arrays.compareUnsigned(getBytes(), getStart(index), getEnd(index), other, start, end);
  }

  /** Returns the number of leading bytes that tuple {@code index} shares with the one before it. */
  public int countSharedBytes(int index) {
    return Arrays.mismatch(
        getBytes(),
        getStart(index - 1),
        getStart(index),
        getBytes(),
        getStart(index),
        getEnd(index));
  }

  /** Returns the indexes of the tuples in ascending order of the tuples. */
  public int[] sortTuples() {
    return sortRanges(
        getBytes(), Arrays.copyOf(offsets, size), Arrays.copyOfRange(offsets, 1, size + 1));
  }

  private static int readDigit(byte[] source, int start, int end) {
    int digit = 0;
    for (int index = start; index < start + Integer.BYTES; index++) {
      digit = (digit << Byte.SIZE) | (index < end ? Byte.toUnsignedInt(source[index]) : 0);
    }
    return digit ^ Integer.MIN_VALUE;
  }
}
