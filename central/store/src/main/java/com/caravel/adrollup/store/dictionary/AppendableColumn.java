package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An off-heap {@link Column}, to which one thread at a time adds tuples. */
final class AppendableColumn implements Column {
  final ByteDictionary values = new ByteDictionary();

  /** An int32 for each tuple: its value code. */
  private final NativeBuffer projection = new NativeBuffer();

  /** An int32 for each value: its newest tuple plus 1. */
  private final NativeBuffer newestTuples = new NativeBuffer();

  /** An int32 for each tuple: the previous one with the same value plus 1, or else 0. */
  private final NativeBuffer previousTuples = new NativeBuffer();

  /** Records that the value of the next tuple, tupleCode, is bytes[start, end). */
  void addTuple(int tupleCode, byte[] bytes, int start, int end) {
    MemorySegment newest = newestTuples.ensureCapacity((getValueCount() + 1L) * Integer.BYTES);
    long hash = ByteDictionary.computeHash(bytes, start, end);
    int valueCode = values.findCode(hash, bytes, start, end);
    if (valueCode < 0) {
      valueCode = values.addEntry(hash, bytes, start, end);
    }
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

  /** Makes room for factor times the present tupleCount tuples. */
  void reserveMultiple(int tupleCount, int factor) {
    long byteCount = (long) tupleCount * factor * Integer.BYTES;
    projection.reserveBytes(byteCount);
    previousTuples.reserveBytes(byteCount);
    // Values that repeat grow more slowly than the tuples.
    if (getValueCount() > tupleCount - tupleCount / factor) {
      newestTuples.reserveBytes(byteCount);
      values.reserveMultiple(factor);
    }
  }

  Stream<NativeBuffer> listBuffers() {
    return Stream.concat(values.listBuffers(), Stream.of(projection, newestTuples, previousTuples));
  }

  @Override
  public int getValueCount() {
    return values.getEntryCount();
  }

  @Override
  public byte[] getValue(int valueCode) {
    return values.getBytes(valueCode);
  }

  @Override
  public int findValueCode(byte[] value) {
    return values.findCode(
        ByteDictionary.computeHash(value, 0, value.length), value, 0, value.length);
  }

  @Override
  public int getValueCode(int tupleCode) {
    return projection.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, tupleCode);
  }

  @Override
  public void projectCodes(int[] tupleCodes, int count, int[] valueCodes) {
    MemorySegment memory = projection.getMemory();
    for (int index = 0; index < count; index++) {
      valueCodes[index] = memory.getAtIndex(LittleEndian.INT_LAYOUT, tupleCodes[index]);
    }
  }

  @Override
  public void projectRange(int startTuple, int count, int[] valueCodes) {
    MemorySegment.copy(
        projection.getMemory(),
        LittleEndian.INT_LAYOUT,
        (long) startTuple * Integer.BYTES,
        valueCodes,
        0,
        count);
  }

  @Override
  public IntStream findTuples(int valueCode) {
    int newest = newestTuples.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, valueCode) - 1;
    VarHandle.acquireFence();
    MemorySegment previous = previousTuples.getMemory();
    return IntStream.iterate(
        newest,
        tuple -> tuple >= 0,
        tuple -> previous.getAtIndex(LittleEndian.INT_LAYOUT, tuple) - 1);
  }
}
