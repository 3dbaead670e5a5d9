package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** An off-heap {@link GroupDictionary} that grows. */
final class AppendableGroup extends GroupDictionary {
  private static final int PREFETCH_COUNT = 128;

  private final TupleLayout layout;
  private final ByteDictionary tuples;
  private final EntryCache tupleCache;
  private final NativeBuffer tupleHashes;
  private final AppendableColumn[] columns;

  /** The number of tuples that tupleCache can hold. */
  private int shortTupleCount;

  /** Has the same codes, and serves all reads once it is set. */
  private volatile @Nullable GroupDictionary successor;

  AppendableGroup(int partIndex, NativeMemory memory) {
    tuples = new ByteDictionary(memory);
    tupleCache = new EntryCache(memory);
    tupleHashes = new NativeBuffer(memory);
    layout = TupleLayout.ofPart(partIndex);
    columns = new AppendableColumn[layout.columnCount()];
    boolean isDeclared = partIndex >= Dictionary.BUILT_IN_PART_COUNT;
    Arrays.setAll(columns, _ -> new AppendableColumn(memory, isDeclared ? tuples : null));
    if (isDeclared) {
      var _ = addTuple(hashTuple(new byte[0]), new byte[0], 0, 0);
    }
  }

  /** Redirects all reads, after which the memory may be freed. No tuple may be added any more. */
  void setSuccessor(GroupDictionary group) {
    for (int index = 0; index < columns.length; index++) {
      columns[index].setSuccessor(group.getColumn(index));
    }
    successor = group;
  }

  @Override
  public int getTupleCount() {
    return tuples.getEntryCount();
  }

  @Override
  public byte[] getTuple(int tupleCode) {
    while (successor == null) {
      try {
        return tuples.getBytes(tupleCode);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.getTuple(tupleCode);
  }

  @Override
  public IntToLongFunction getTupleHashes() {
    return this::getTupleHash;
  }

  /** One tight loop lets the cache misses overlap. */
  @Override
  public void readTupleHashes(int[] codes, int count, long[] hashes) {
    while (successor == null) {
      try {
        MemorySegment memory = tupleHashes.getMemory();
        for (int index = 0; index < count; index++) {
          hashes[index] = memory.getAtIndex(LittleEndian.LONG_LAYOUT, codes[index]);
        }
        return;
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    successor.readTupleHashes(codes, count, hashes);
  }

  private long getTupleHash(int tupleCode) {
    while (successor == null) {
      try {
        return tupleHashes.getMemory().getAtIndex(LittleEndian.LONG_LAYOUT, tupleCode);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.getTupleHashes().applyAsLong(tupleCode);
  }

  @Override
  public int internTuple(byte[] tuple) {
    while (successor == null) {
      try {
        return internHashedTuple(hashTuple(tuple), tuple, 0, tuple.length);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.internTuple(tuple);
  }

  @Override
  public int[] internTuples(TupleTable table, long[] hashes) {
    // Only the thread that adds a tuple frees buffers, so no addition is aborted.
    while (successor == null) {
      try {
        return findOrAddTuples(table, hashes);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.internTuples(table, hashes);
  }

  private int[] findOrAddTuples(TupleTable table, long[] hashes) {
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

  @Override
  int findTuple(byte[] tuple) {
    while (successor == null) {
      try {
        return tuples.findCode(hashTuple(tuple), tuple, 0, tuple.length);
      } catch (IllegalStateException _) {
        NativeMemory.recoverRead();
      }
    }
    return successor.findTuple(tuple);
  }

  @Override
  AppendableColumn getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  /** Returns writers that together add tuples, while the dictionary has no reader. */
  List<TupleLoader> listLoaders() {
    List<TupleLoader> loaders = new ArrayList<>(List.of(new EntryLoader()));
    for (int index = columns.length - 1; index >= 0; index--) {
      loaders.add(new ValueLoader(index));
    }
    return loaders;
  }

  private final class EntryLoader implements TupleLoader {
    @Override
    public void reserveMultiple(int factor) {
      tuples.reserveMultiple(factor);
      tupleHashes.reserveBytes((long) getTupleCount() * factor * Long.BYTES);
    }

    @Override
    public void prefetchTuple(byte[] bytes, int start, int end) {
      tuples.prefetchSlot(bytes, start, end);
    }

    @Override
    public void addTuple(byte[] bytes, int start, int end) {
      addEntry(ByteDictionary.computeHash(bytes, start, end), bytes, start, end);
    }
  }

  private final class ValueLoader implements TupleLoader {
    private final int index;
    private int tupleCount;

    ValueLoader(int index) {
      this.index = index;
    }

    @Override
    public void reserveMultiple(int factor) {
      columns[index].reserveMultiple(tupleCount, factor);
    }

    @Override
    public void prefetchTuple(byte[] bytes, int start, int end) {
      int valueStart = layout.findValueStart(bytes, start, index);
      columns[index].prefetchValue(bytes, valueStart, layout.findValueEnd(bytes, valueStart, end));
    }

    @Override
    public void addTuple(byte[] bytes, int start, int end) {
      addValue(index, tupleCount++, bytes, start, end);
    }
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
    for (int index = 0; index < columns.length; index++) {
      addValue(index, tuples.getEntryCount(), bytes, start, end);
    }
    // The entry comes last because it publishes the code to lock-free readers.
    return addEntry(hash, bytes, start, end);
  }

  /** Records one value of the tuple bytes[start, end). */
  private void addValue(int index, int tupleCode, byte[] bytes, int start, int end) {
    int valueStart = layout.findValueStart(bytes, start, index);
    columns[index].addTuple(
        tupleCode, bytes, valueStart, layout.findValueEnd(bytes, valueStart, end));
  }

  /** Assigns the next code to an absent tuple. */
  private int addEntry(long hash, byte[] bytes, int start, int end) {
    int code = tuples.getEntryCount();
    tupleHashes
        .ensureCapacity((code + 1L) * Long.BYTES)
        .setAtIndex(LittleEndian.LONG_LAYOUT, code, hash);
    tuples.addEntry(hash, bytes, start, end);
    if (!EntryCache.fitsLine(end - start)) {
      return code;
    }
    for (int offered = tupleCache.growCache(++shortTupleCount) ? 0 : code;
        offered <= code;
        offered++) {
      tupleCache.offerEntry(
          tupleHashes.getMemory().getAtIndex(LittleEndian.LONG_LAYOUT, offered),
          tuples.sliceEntry(offered));
    }
    return code;
  }
}
