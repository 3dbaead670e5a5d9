package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.store.column.LittleEndian;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;

/**
 * An off-heap, append-only map from byte strings to consecutive codes. Any thread may read without
 * a lock while one thread adds entries.
 *
 * <p>The {@link Entries} are padded to a multiple of 8. A slot of the open-addressing table is
 * {@code (low 32 bits of the hash << 32) | (entry offset / 8)}, or 0.
 */
final class ByteDictionary {
  /** Hashes are part of stored digests, so this function must never change. */
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();

  private static final int PREFETCHED_ENTRY_BYTES = 32;

  private final NativeBuffer entries;
  private final NativeBuffer entryWordsByCode;
  private final NativeBuffer slots;
  private volatile int entryCount;

  /** Starts above 0 so that no used slot is 0, and so that 32-byte entries are aligned. */
  private long entriesEnd = 32;

  /** Keeps the loads of {@link #prefetchSlot} alive. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  ByteDictionary(NativeMemory memory) {
    entries = new NativeBuffer(memory);
    entryWordsByCode = new NativeBuffer(memory);
    slots = new NativeBuffer(memory);
  }

  static long computeHash(byte[] bytes, int start, int end) {
    return HASHER.hashBytesToLong(bytes, start, end - start);
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Makes room for factor times the present entries. For the thread that adds them. */
  void reserveMultiple(int factor) {
    entries.reserveBytes(entriesEnd * factor);
    entryWordsByCode.reserveBytes((long) entryCount * factor * Integer.BYTES);
    long slotBytes = Long.highestOneBit(4L * entryCount * factor * Long.BYTES);
    if (slotBytes > slots.getMemory().byteSize()) {
      growSlots(slotBytes);
    }
  }

  /** Loads the slot of bytes[start, end) into the CPU cache. For the thread that adds entries. */
  void prefetchSlot(byte[] bytes, int start, int end) {
    MemorySegment table = slots.getMemory();
    prefetchedBits |=
        table.get(
            LittleEndian.LONG_LAYOUT, getSlotOffset(table, (int) computeHash(bytes, start, end)));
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
   * Sets codes[i], for each i of indexes, to the code of that tuple of table, whose hash is
   * hashes[i]. A code is -1 if the tuple is absent, and rarely if it is present. Each pass loads
   * the memory for the next without a dependent branch, so that its cache misses overlap.
   */
  void findCodes(TupleTable table, long[] hashes, int[] indexes, int[] codes) {
    MemorySegment slotTable = slots.getMemory();
    long[] candidates = new long[indexes.length];
    for (int position = 0; position < indexes.length; position++) {
      candidates[position] =
          slotTable.get(
              LittleEndian.LONG_LAYOUT, getSlotOffset(slotTable, (int) hashes[indexes[position]]));
    }
    for (int position = 0; position < indexes.length; position++) {
      candidates[position] =
          resolveCollision(slotTable, (int) hashes[indexes[position]], candidates[position]);
    }
    VarHandle.acquireFence();
    MemorySegment memory = entries.getMemory();
    prefetchEntries(memory, candidates, table, indexes, codes);
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      long slot = candidates[position];
      codes[index] =
          slot == 0
              ? -1
              : matchEntry(
                  memory, slot, table.getBytes(), table.getStart(index), table.getEnd(index));
    }
  }

  /** Returns the first slot that is empty or has hash, given the content of hash's first slot. */
  private static long resolveCollision(MemorySegment table, int hash, long firstSlot) {
    long slot = firstSlot;
    for (int probe = hash + 1; slot != 0 && (int) (slot >>> Integer.SIZE) != hash; probe++) {
      slot = table.get(LittleEndian.LONG_LAYOUT, getSlotOffset(table, probe));
    }
    return slot;
  }

  /** Loads both ends of each candidate's entry. Overwrites scratch, which keeps the loads alive. */
  private static void prefetchEntries(
      MemorySegment memory, long[] candidates, TupleTable table, int[] indexes, int[] scratch) {
    for (int position = 0; position < indexes.length; position++) {
      int index = indexes[position];
      long offset = getEntryOffset(candidates[position]);
      long endOffset = offset + Entries.HEADER_BYTES + table.getEnd(index) - table.getStart(index);
      scratch[index] =
          memory.get(ValueLayout.JAVA_BYTE, offset)
              + memory.get(ValueLayout.JAVA_BYTE, Math.min(endOffset, memory.byteSize()) - 1);
    }
  }

  private static int matchEntry(MemorySegment memory, long slot, byte[] bytes, int start, int end) {
    long offset = getEntryOffset(slot);
    return Entries.matchEntry(
        memory, offset, Entries.readHeader(memory, offset), bytes, start, end);
  }

  /** Adds bytes[start, end), which must be absent, and returns its code. */
  int addEntry(long hash, byte[] bytes, int start, int end) {
    int code = entryCount;
    int length = end - start;
    long offset = entriesEnd;
    int entryWord = Math.toIntExact(offset / Long.BYTES);
    entriesEnd += Entries.HEADER_BYTES + ((length + 7) & -8);
    MemorySegment memory = entries.ensureCapacity(entriesEnd);
    memory.set(LittleEndian.LONG_LAYOUT, offset, ((long) length << Integer.SIZE) | code);
    MemorySegment.copy(
        bytes, start, memory, ValueLayout.JAVA_BYTE, offset + Entries.HEADER_BYTES, length);
    entryWordsByCode
        .ensureCapacity((code + 1L) * Integer.BYTES)
        .setAtIndex(LittleEndian.INT_LAYOUT, code, entryWord);
    entryCount = code + 1;
    if (2L * Long.BYTES * (code + 1) > slots.getMemory().byteSize()) {
      growSlots(2 * slots.getMemory().byteSize());
    }
    insertSlot(slots.getMemory(), (hash << Integer.SIZE) | entryWord);
    return code;
  }

  /** Returns the memory from the entry of code onward. */
  MemorySegment sliceEntry(int code) {
    int entryWord = entryWordsByCode.getMemory().getAtIndex(LittleEndian.INT_LAYOUT, code);
    return entries.getMemory().asSlice(getEntryOffset(entryWord));
  }

  /** Loads the start of the entries of codes[0, count), and returns the sum of what it has read. */
  int prefetchCodes(int[] codes, int count) {
    MemorySegment entryWords = entryWordsByCode.getMemory();
    MemorySegment memory = entries.getMemory();
    int sum = 0;
    for (int index = 0; index < count; index++) {
      long offset = getEntryOffset(entryWords.getAtIndex(LittleEndian.INT_LAYOUT, codes[index]));
      sum +=
          memory.get(ValueLayout.JAVA_BYTE, offset)
              + memory.get(
                  ValueLayout.JAVA_BYTE,
                  Math.min(offset + PREFETCHED_ENTRY_BYTES, memory.byteSize()) - 1);
    }
    return sum;
  }

  byte[] getBytes(int code) {
    MemorySegment entry = sliceEntry(code);
    byte[] bytes = new byte[Entries.getLength(Entries.readHeader(entry, 0))];
    MemorySegment.copy(entry, ValueLayout.JAVA_BYTE, Entries.HEADER_BYTES, bytes, 0, bytes.length);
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

  private void growSlots(long byteCount) {
    MemorySegment table = slots.getMemory();
    MemorySegment grownTable = slots.allocateMemory(byteCount);
    for (int probe = 0; probe < table.byteSize() / Long.BYTES; probe++) {
      long slot = readSlot(table, probe);
      if (slot != 0) {
        insertSlot(grownTable, slot);
      }
    }
    slots.replaceMemory(grownTable);
  }
}
