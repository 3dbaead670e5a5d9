package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tuples of one dimension group, with their hashes and their dimensions' values. Thread-safe.
 */
public final class GroupDictionary {
  private static final int PREFETCH_COUNT = 128;

  private final boolean isNumeric;
  private final ByteDictionary tuples = new ByteDictionary();
  private final EntryCache tupleCache = new EntryCache();
  private final NativeBuffer tupleHashes = new NativeBuffer();
  private final ByteDictionary[] values;
  private final NativeBuffer[] projections;

  GroupDictionary(int dimensionCount, boolean isNumeric) {
    this.isNumeric = isNumeric;
    values = new ByteDictionary[dimensionCount];
    projections = new NativeBuffer[values.length];
    Arrays.setAll(values, _ -> new ByteDictionary());
    Arrays.setAll(projections, _ -> new NativeBuffer());
  }

  /** Returns the hash that {@link #getTupleHashes} would have for each tuple of a batch. */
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

  public int getTupleCount() {
    return tuples.getEntryCount();
  }

  public byte[] getTuple(int tupleCode) {
    return tuples.getBytes(tupleCode);
  }

  /** Returns one little-endian int64 per known tuple code: a hash of the tuple's bytes. */
  public MemorySegment getTupleHashes() {
    return tupleHashes.getMemory();
  }

  /** Returns the code of tuple, which is added if it is new. */
  public int internTuple(byte[] tuple) {
    return internHashedTuple(hashTuple(tuple), tuple, 0, tuple.length);
  }

  /**
   * Returns the code in this dictionary of each tuple of a batch, adding the new ones.
   *
   * @param hashes the result of {@link #hashTuples}
   */
  public int[] internTuples(TupleTable table, long[] hashes) {

    int[] codes = new int[table.getTupleCount()];

    long[] scratch = new long[Math.min(codes.length, PREFETCH_COUNT)];
    int[] uncached = new int[2 * scratch.length];
    int uncachedCount = 0;
    for (int start = 0; start < codes.length; start += PREFETCH_COUNT) {
      int end = Math.min(codes.length, start + PREFETCH_COUNT);
      tupleCache.findCodes(table, start, end, hashes, codes, scratch);
      for (int index = start; index < end; index++) {
        uncached[uncachedCount] = index;
        uncachedCount += codes[index] >>> (Integer.SIZE - 1);
      }
      if (uncachedCount >= PREFETCH_COUNT || end == codes.length) {
        internUncachedTuples(table, hashes, Arrays.copyOf(uncached, uncachedCount), codes);
        uncachedCount = 0;
      }
    }
    return codes;
  }

  private void internUncachedTuples(TupleTable table, long[] hashes, int[] indexes, int[] codes) {
    tuples.findCodes(table, hashes, indexes, codes);
    for (int index : indexes) {
      if (codes[index] < 0) {
        codes[index] =
            internHashedTuple(
                hashes[index], table.getBytes(), table.getStart(index), table.getEnd(index));
      }
    }
  }

  int getDimensionCount() {
    return values.length;
  }

  ByteDictionary getValues(Dimension dimension) {
    return values[dimension.getIndexInGroup()];
  }

  /** Returns one little-endian int32 per known tuple code: the code of its value of dimension. */
  MemorySegment getProjection(Dimension dimension) {
    return projections[dimension.getIndexInGroup()].getMemory();
  }

  Stream<NativeBuffer> listBuffers() {
    return Stream.of(
            tuples.listBuffers(),
            Stream.of(tupleHashes, tupleCache.getBuffer()),
            Arrays.stream(values).flatMap(ByteDictionary::listBuffers),
            Arrays.stream(projections))
        .flatMap(Function.identity());
  }

  private int internHashedTuple(long hash, byte[] bytes, int start, int end) {
    int code = tuples.findCode(hash, bytes, start, end);
    return code >= 0 ? code : addTuple(hash, bytes, start, end);
  }

  private synchronized int addTuple(long hash, byte[] bytes, int start, int end) {
    int existingCode = tuples.findCode(hash, bytes, start, end);
    if (existingCode >= 0) {
      return existingCode;
    }
    for (int index = 0; index < values.length; index++) {
      addValue(index, tuples.getEntryCount(), bytes, start);
    }
    // The entry comes last because it publishes the code to lock-free readers.
    return addEntry(hash, bytes, start, end);
  }

  /**
   * Records one value of the tuple at start. Calls for different indexes and of {@link #addEntry}
   * share no memory, so they may run in parallel while the dictionary has no reader.
   */
  void addValue(int index, long tupleCode, byte[] bytes, int start) {
    projections[index]
        .ensureCapacity((tupleCode + 1) * Integer.BYTES)
        .setAtIndex(LittleEndian.INT_LAYOUT, tupleCode, internValue(bytes, start, index));
  }

  /** Assigns the next code to an absent tuple. */
  int addEntry(long hash, byte[] bytes, int start, int end) {
    int code = tuples.getEntryCount();
    tupleHashes
        .ensureCapacity((code + 1L) * Long.BYTES)
        .setAtIndex(LittleEndian.LONG_LAYOUT, code, hash);
    tuples.addEntry(hash, bytes, start, end);
    for (int offered = tupleCache.growCache(code + 1) ? 0 : code; offered <= code; offered++) {
      tupleCache.offerEntry(
          getTupleHashes().getAtIndex(LittleEndian.LONG_LAYOUT, offered),
          tuples.sliceEntry(offered));
    }
    return code;
  }

  private int internValue(byte[] bytes, int tupleStart, int valueIndex) {
    int start =
        isNumeric
            ? tupleStart + valueIndex * Long.BYTES
            : Tuples.findStringStart(bytes, tupleStart, valueIndex);
    int end = start + (isNumeric ? Long.BYTES : Tuples.getStringLength(bytes, start));
    long hash = ByteDictionary.computeHash(bytes, start, end);
    int code = values[valueIndex].findCode(hash, bytes, start, end);
    return code >= 0 ? code : values[valueIndex].addEntry(hash, bytes, start, end);
  }
}
