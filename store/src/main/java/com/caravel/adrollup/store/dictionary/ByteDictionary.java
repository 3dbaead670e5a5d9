package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.store.column.LittleEndian;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.stream.Stream;

/**
 * An off-heap, append-only map from byte strings to consecutive codes. Any thread may read without
 * a lock while one thread adds entries.
 *
 * <p>An entry is an int32 code, an int32 length and the bytes, padded to a multiple of 8. A slot of
 * the open-addressing table is {@code (low 32 bits of the hash << 32) | (entry offset / 8)}, or 0.
 */
final class ByteDictionary {
  /** Hashes are part of stored digests, so this function must never change. */
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private static final int ENTRY_HEADER_BYTES = 8;

  private final NativeBuffer entries = new NativeBuffer();
  private final NativeBuffer entryWordsByCode = new NativeBuffer();
  private final NativeBuffer slots = new NativeBuffer();
  private volatile int entryCount;

  /** Starts above 0 so that no used slot is 0, and so that 32-byte entries are aligned. */
  private long entriesEnd = 32;

  static long computeHash(byte[] bytes, int start, int end) {
    return HASHER.hashBytesToLong(bytes, start, end - start);
  }

  int getEntryCount() {
    return entryCount;
  }

  Stream<NativeBuffer> listBuffers() {
    return Stream.of(entries, entryWordsByCode, slots);
  }

  /** Returns the code of bytes[start, end), whose {@link #computeHash} is hash, or -1. */
  int findCode(long hash, byte[] bytes, int start, int end) {
    MemorySegment table = slots.getMemory();
    for (int probe = (int) hash; ; probe++) {
      long slot = readSlot(table, probe);
      if (slot == 0) {
        return -1;
      }
      if ((int) (slot >>> Integer.SIZE) == (int) hash) {
        int code = matchEntry(entries.getMemory(), slot, bytes, start, end);
        if (code >= 0) {
          return code;
        }
      }
    }
  }

  /**
   * Sets codes[start, end) to the codes of those tuples of table, whose hashes are given. A code is
   * -1 if the tuple is absent, and rarely if it is present. Each pass loads the memory for the next
   * without a dependent branch, so that its cache misses overlap.
   */
  void findCodes(TupleTable table, long[] hashes, int start, int end, int[] codes) {
    MemorySegment slotTable = slots.getMemory();
    long[] candidates = new long[end - start];
    for (int index = start; index < end; index++) {
      candidates[index - start] =
          slotTable.get(LittleEndian.LONG_LAYOUT, getSlotOffset(slotTable, (int) hashes[index]));
    }
    resolveCollisions(slotTable, hashes, start, candidates);
    VarHandle.acquireFence();
    MemorySegment memory = entries.getMemory();
    prefetchEntries(memory, candidates, table, start, codes);
    compareEntries(memory, candidates, table, start, codes);
  }

  /** Replaces each first slot in candidates by the first one that is empty or has its hash. */
  private static void resolveCollisions(
      MemorySegment table, long[] hashes, int start, long[] candidates) {
    for (int index = 0; index < candidates.length; index++) {
      int hash = (int) hashes[start + index];
      for (int probe = hash + 1;
          candidates[index] != 0 && (int) (candidates[index] >>> Integer.SIZE) != hash;
          probe++) {
        candidates[index] = table.get(LittleEndian.LONG_LAYOUT, getSlotOffset(table, probe));
      }
    }
  }

  /** Loads both ends of each candidate's entry. Overwrites scratch, which keeps the loads alive. */
  private static void prefetchEntries(
      MemorySegment memory, long[] candidates, TupleTable table, int start, int[] scratch) {
    for (int index = start; index < start + candidates.length; index++) {
      long offset = getEntryOffset(candidates[index - start]);
      long endOffset = offset + ENTRY_HEADER_BYTES + table.getEnd(index) - table.getStart(index);
      scratch[index] =
          memory.get(ValueLayout.JAVA_BYTE, offset)
              + memory.get(ValueLayout.JAVA_BYTE, Math.min(endOffset, memory.byteSize()) - 1);
    }
  }

  private static void compareEntries(
      MemorySegment memory, long[] candidates, TupleTable table, int start, int[] codes) {
    for (int index = start; index < start + candidates.length; index++) {
      long slot = candidates[index - start];
      codes[index] =
          slot == 0
              ? -1
              : matchEntry(
                  memory, slot, table.getBytes(), table.getStart(index), table.getEnd(index));
    }
  }

  /** Returns the code of the entry of slot if it is bytes[start, end), or else -1. */
  private static int matchEntry(MemorySegment memory, long slot, byte[] bytes, int start, int end) {
    long offset = getEntryOffset(slot);
    long header = memory.get(LittleEndian.LONG_LAYOUT, offset);
    return (int) (header >>> Integer.SIZE) == end - start
            && hasBytes(memory, offset + ENTRY_HEADER_BYTES, bytes, start, end - start)
        ? (int) header
        : -1;
  }

  /** Adds bytes[start, end), which must be absent, and returns its code. */
  int addEntry(long hash, byte[] bytes, int start, int end) {
    int code = entryCount;
    int length = end - start;
    long offset = entriesEnd;
    int entryWord = Math.toIntExact(offset / Long.BYTES);
    entriesEnd += ENTRY_HEADER_BYTES + ((length + 7) & -8);
    MemorySegment memory = entries.ensureCapacity(entriesEnd);
    memory.set(LittleEndian.LONG_LAYOUT, offset, ((long) length << Integer.SIZE) | code);
    MemorySegment.copy(
        bytes, start, memory, ValueLayout.JAVA_BYTE, offset + ENTRY_HEADER_BYTES, length);
    entryWordsByCode
        .ensureCapacity((code + 1L) * Integer.BYTES)
        .setAtIndex(LittleEndian.INT_LAYOUT, code, entryWord);
    entryCount = code + 1;
    if (2L * Long.BYTES * (code + 1) > slots.getMemory().byteSize()) {
      growSlots();
    }
    insertSlot(slots.getMemory(), (hash << Integer.SIZE) | entryWord);
    return code;
  }

  byte[] getBytes(int code) {
    long offset =
        getEntryOffset(entryWordsByCode.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, code));
    MemorySegment memory = entries.getMemory();
    byte[] bytes = new byte[memory.get(LittleEndian.INT_LAYOUT, offset + Integer.BYTES)];
    MemorySegment.copy(
        memory, ValueLayout.JAVA_BYTE, offset + ENTRY_HEADER_BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  private static long getEntryOffset(long slot) {
    return (slot & Integer.MAX_VALUE) * Long.BYTES;
  }

  private static long getSlotOffset(MemorySegment table, int probe) {
    return ((long) probe * Long.BYTES) & (table.byteSize() - Long.BYTES);
  }

  private static long readSlot(MemorySegment table, int probe) {
    // The slot is aligned, so it is read whole. The fence pairs with that of insertSlot.
    long slot = table.get(LittleEndian.LONG_LAYOUT, getSlotOffset(table, probe));
    VarHandle.acquireFence();
    return slot;
  }

  private static void insertSlot(MemorySegment table, long slot) {
    int probe = (int) (slot >>> Integer.SIZE);
    while (readSlot(table, probe) != 0) {
      probe++;
    }
    VarHandle.releaseFence();
    table.set(LittleEndian.LONG_LAYOUT, getSlotOffset(table, probe), slot);
  }

  private static boolean hasBytes(
      MemorySegment memory, long offset, byte[] bytes, int start, int length) {
    long difference = 0;
    if (length < Long.BYTES) {
      for (int index = 0; index < length; index++) {
        difference |= memory.get(ValueLayout.JAVA_BYTE, offset + index) ^ bytes[start + index];
      }
    } else {
      for (int index = 0; index < length; index += Long.BYTES) {
        int position = Math.min(index, length - Long.BYTES);
        difference |=
            memory.get(LittleEndian.LONG_LAYOUT, offset + position)
                ^ LittleEndian.getLong(bytes, start + position);
      }
    }
    return difference == 0;
  }

  private void growSlots() {
    MemorySegment table = slots.getMemory();
    MemorySegment grownTable = NativeBuffer.allocateMemory(2 * table.byteSize());
    for (int probe = 0; probe < table.byteSize() / Long.BYTES; probe++) {
      long slot = readSlot(table, probe);
      if (slot != 0) {
        insertSlot(grownTable, slot);
      }
    }
    slots.setMemory(grownTable);
  }
}
