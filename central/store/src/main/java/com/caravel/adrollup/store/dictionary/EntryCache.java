package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.store.column.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * Copies of a {@link ByteDictionary}'s short {@link Entries}, each in the cache line that its hash
 * selects, so that a hit costs one cache miss. A line is written once, and so keeps the earliest
 * entry, which tends to be the most frequent. Any thread may read while one thread adds entries.
 */
final class EntryCache {
  private static final int LINE_BYTES = NativeMemory.CACHE_LINE_BYTES;
  private static final int MAX_LINE_COUNT = 1 << 19;

  /** Fewer entries stay in the CPU cache anyway. */
  private static final int MIN_ENTRY_COUNT = 512;

  private final NativeBuffer lines;

  EntryCache(NativeMemory memory) {
    lines = new NativeBuffer(memory);
  }

  static boolean fitsLine(int entryLength) {
    return Entries.HEADER_BYTES + entryLength <= LINE_BYTES;
  }

  /**
   * Returns true if entryCount entries that fit a line need more lines, which are then all empty.
   */
  boolean growCache(int entryCount) {
    long lineCount = Math.min(4L * Integer.highestOneBit(entryCount), MAX_LINE_COUNT);
    if (entryCount < MIN_ENTRY_COUNT || lineCount * LINE_BYTES <= lines.getMemory().byteSize()) {
      return false;
    }
    lines.replaceMemory(lines.allocateMemory(lineCount * LINE_BYTES));
    return true;
  }

  /** Copies the entry at the start of source, if it fits and its line is empty. */
  void offerEntry(long hash, MemorySegment source) {
    MemorySegment memory = lines.getMemory();
    long offset = getLineOffset(memory, hash);
    long header = Entries.readHeader(source, 0);
    int length = Entries.getLength(header);
    if (fitsLine(length) && Entries.readHeader(memory, offset) == 0) {
      MemorySegment.copy(
          source, Entries.HEADER_BYTES, memory, offset + Entries.HEADER_BYTES, length);
      VarHandle.releaseFence();
      memory.set(LittleEndian.LONG_LAYOUT, offset, header);
    }
  }

  /**
   * Sets codes[start, end) to the codes of those tuples of table, whose hashes are given, or to -1.
   * Only a declared default is empty and so matches an empty line, which gives its code, 0.
   * Overwrites scratch.
   */
  void findCodes(TupleTable table, int start, int end, long[] hashes, int[] codes, long[] scratch) {
    MemorySegment memory = lines.getMemory();
    byte[] bytes = table.getBytes();
    // Any more work in this loop would let fewer cache misses overlap.
    for (int index = start; index < end; index++) {
      scratch[index - start] = Entries.readHeader(memory, getLineOffset(memory, hashes[index]));
    }
    VarHandle.acquireFence();
    for (int index = start; index < end; index++) {
      long offset = getLineOffset(memory, hashes[index]);
      codes[index] =
          Entries.matchEntry(
              memory,
              offset,
              scratch[index - start],
              bytes,
              table.getStart(index),
              table.getEnd(index));
    }
  }

  private static long getLineOffset(MemorySegment memory, long hash) {
    return (hash * LINE_BYTES) & (memory.byteSize() - LINE_BYTES);
  }
}
