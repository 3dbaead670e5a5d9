package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.Sections;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The unflushed rows, in chunks, with a hash index by identity and a list of rows per section. One
 * thread at a time may add rows. Others read through {@link MemtableView}s, and may search the
 * index once no more rows are added.
 *
 * <p>A row reference is {@code (chunk index << 14) | row}. An index slot is {@code (low 32 bits of
 * the identity's hash << 32) | (reference + 1)}, or 0.
 */
public final class Memtable {
  static final int CHUNK_ROW_BITS = 14;
  public static final int MAX_CHUNK_ROWS = 1 << CHUNK_ROW_BITS;

  private static final int MAX_CHUNK_COUNT = 1 << 16;

  /** The size of a row with a 16-byte id, its sort key and its body hash. */
  private static final long WORDS_PER_ROW = RowBuffer.FIRST_ID_WORD + 4;

  /** Creating a view copies one count per section. */
  private static final int MAX_SECTION_COUNT = 1 << 17;

  private static final long DAY_MS = Grain.DAY.getWidthMs();

  /**
   * Of a chunk that spans no more days, such as one with late events, only the first is counted.
   */
  private static final int MAX_UNCOUNTED_DAY_COUNT = 4;

  private final Dictionary dictionary;
  private final WordArena arena;
  private final SectionRuns runs = new SectionRuns();
  private final SupersededIndex supersededIndex = new SupersededIndex();
  private final ChunkSavedTimes savedTimes = new ChunkSavedTimes();
  private final SectionRollupCache rollups = new SectionRollupCache();
  private final RunSums runSums = new RunSums();
  private final SectionRowCache sectionRows = new SectionRowCache();
  private RowBuffer[] chunks = new RowBuffer[4];
  private LongBuffer[] chunkKeys = new LongBuffer[4];
  private int chunkCount;
  private long[] slots;
  private int identityCount;
  private final LongAccumulator minSortKey = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator maxSortKey = new LongAccumulator(Math::max, Long.MIN_VALUE);
  private final AtomicInteger typeMask = new AtomicInteger(EventType.BUILT_IN_MASK);
  private final Set<Long> days = ConcurrentHashMap.newKeySet();
  private int idWordCount = 1;
  private DeclaredColumns declaredColumns = DeclaredColumns.NONE;
  private long rowCount;
  private long eventCount;

  /** The size of slots and runs as of the last view. */
  private volatile long indexBytes;

  public Memtable(Dictionary dictionary, long expectedRowCount) {
    this.dictionary = dictionary;
    arena = new WordArena(WORDS_PER_ROW * expectedRowCount);
    slots = new long[2 * Integer.highestOneBit(Math.clamp(expectedRowCount * 3 / 2, 8, 1 << 24))];
  }

  static RowBuffer getChunk(RowBuffer[] chunks, int reference) {
    return chunks[reference >>> CHUNK_ROW_BITS];
  }

  /** Returns the chunk that holds the row with reference. */
  public RowBuffer getChunk(int reference) {
    return getChunk(chunks, reference);
  }

  /** Returns the position of the row with reference in its chunk. */
  public static int getChunkRow(int reference) {
    return reference & (MAX_CHUNK_ROWS - 1);
  }

  RunSums getRunSums() {
    return runSums;
  }

  SectionRollupCache getRollups() {
    return rollups;
  }

  SectionRowCache getSectionRows() {
    return sectionRows;
  }

  ChunkSavedTimes getSavedTimes() {
    return savedTimes;
  }

  public SupersededIndex getSupersededIndex() {
    return supersededIndex;
  }

  public Dictionary getDictionary() {
    return dictionary;
  }

  /** Returns whether the chunks take as much memory as maxRowCount rows with 16-byte ids. */
  public boolean isFull(int maxRowCount) {
    return arena.getWordCount() >= WORDS_PER_ROW * maxRowCount
        || chunkCount >= MAX_CHUNK_COUNT
        || runs.getSectionCount() >= MAX_SECTION_COUNT;
  }

  /** Returns about how many UTC days have rows. Thread-safe. */
  public int estimateDayCount() {
    return days.size();
  }

  /** Returns the approximate heap size. Thread-safe. */
  public long getHeapBytes() {
    return arena.getAllocatedBytes()
        + indexBytes
        + rollups.getByteCount()
        + runSums.getByteCount()
        + sectionRows.getByteCount();
  }

  /** Returns zeroed rows for a later {@link #addChunk}. Thread-safe. */
  public RowBuffer allocateRows(int rowIdWordCount, DeclaredColumns columns, int count) {
    LongBuffer memory =
        arena.allocateWords(
            RowBuffer.countWords(rowIdWordCount, columns) * RowBuffer.padCapacity(count));
    // A sequential pass brings the rows into the cache faster than the caller's scattered writes.
    Arrays.fill(memory.array(), memory.arrayOffset(), memory.arrayOffset() + memory.capacity(), 0);
    RowBuffer rows = new RowBuffer(rowIdWordCount, columns, memory);
    rows.setRowCount(count);
    return rows;
  }

  /** Records that later chunks have the types with bits in mask. Thread-safe. */
  public void recordTypes(int mask) {
    typeMask.accumulateAndGet(mask, (first, second) -> first | second);
  }

  /** Returns sortKeys followed by bodyHashes, for a later {@link #addChunk}. Thread-safe. */
  public LongBuffer storeKeys(long[] sortKeys, long[] bodyHashes) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (long sortKey : sortKeys) {
      minKey = Math.min(minKey, sortKey);
      maxKey = Math.max(maxKey, sortKey);
    }
    if (maxKey - minKey > (MAX_UNCOUNTED_DAY_COUNT * DAY_MS) << RowBuffer.KEY_HASH_BITS) {
      long firstDay = (minKey >> RowBuffer.KEY_HASH_BITS) / DAY_MS;
      BitSet chunkDays = new BitSet();
      for (long sortKey : sortKeys) {
        chunkDays.set((int) ((sortKey >> RowBuffer.KEY_HASH_BITS) / DAY_MS - firstDay));
      }
      chunkDays.stream().forEach(index -> days.add(firstDay + index));
    } else if (sortKeys.length > 0) {
      days.add((minKey >> RowBuffer.KEY_HASH_BITS) / DAY_MS);
    }
    minSortKey.accumulate(minKey);
    maxSortKey.accumulate(maxKey);
    return arena.allocateWords(2 * sortKeys.length).put(sortKeys).put(bodyHashes);
  }

  /**
   * Retains rows, which must not change afterwards, without making any of them visible. Invalidates
   * earlier results of {@link #findSlot}.
   *
   * @param rows a result of {@link #allocateRows}
   * @param keys the result of {@link #storeKeys} for rows
   * @return the reference of the first row; the others follow
   */
  public int addChunk(RowBuffer rows, LongBuffer keys) {
    if (chunkCount == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * chunkCount);
      chunkKeys = Arrays.copyOf(chunkKeys, 2 * chunkCount);
    }
    chunks[chunkCount] = rows;
    chunkKeys[chunkCount] = keys;
    idWordCount = Math.max(idWordCount, rows.getIdWordCount());
    declaredColumns = declaredColumns.union(rows.getDeclaredColumns());
    while (3L * (identityCount + rows.getRowCount()) > 2L * slots.length) {
      slots = Slots.growTable(slots);
    }
    return Math.multiplyExact(chunkCount++, MAX_CHUNK_ROWS);
  }

  /**
   * Loads the first slot of each of hashes[start, end), with overlapping cache misses. Overwrites
   * the start of scratch.
   */
  public void prefetchSlots(long[] hashes, int start, int end, long[] scratch) {
    for (int index = start; index < end; index++) {
      scratch[index - start] = slots[(int) hashes[index] & (slots.length - 1)];
    }
  }

  /** Returns the index slot of an identity, which is empty if the identity is absent. */
  public int findSlot(RowBuffer rows, int row, long advertiser, long hash) {
    int mask = slots.length - 1;
    int slot = (int) hash & mask;
    while (slots[slot] != 0
        && !((int) (slots[slot] >>> Integer.SIZE) == (int) hash
            && hasIdentity(getReference(slot), rows, row, advertiser))) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Returns the reference of the winning row in slot, or -1 if the slot is empty. */
  public int getReference(int slot) {
    return (int) slots[slot] - 1;
  }

  public void setReference(int slot, long hash, int reference) {
    identityCount += slots[slot] == 0 ? 1 : 0;
    slots[slot] = (hash << Integer.SIZE) | (reference + 1L);
  }

  /** Adds the row with reference to a section, which makes it visible in later views. */
  public void addRow(int sectionId, int reference) {
    runs.addRow(sectionId, reference);
    rowCount++;
    eventCount += Sections.getEventWeight(sectionId);
  }

  /** Works like {@link #addRow} for a section of superseded rows, and indexes the row. */
  public void addSupersededRow(int sectionId, int reference) {
    addRow(sectionId, reference);
    supersededIndex.addRow(getBodyHash(chunkKeys, reference), reference);
  }

  public long getBodyHash(int reference) {
    return getBodyHash(chunkKeys, reference);
  }

  static long getBodyHash(LongBuffer[] chunkKeys, int reference) {
    LongBuffer keys = chunkKeys[reference >>> CHUNK_ROW_BITS];
    return keys.get(keys.capacity() / 2 + getChunkRow(reference));
  }

  /** Returns an immutable view of the rows added so far. */
  public MemtableView createView() {
    indexBytes = (long) Long.BYTES * slots.length + runs.getHeapBytes();
    return new MemtableView(
        this,
        chunks,
        chunkKeys,
        runs.createView(),
        new MemtableView.Layout(idWordCount, declaredColumns, typeMask.get()),
        new MemtableView.Totals(
            chunkCount,
            rowCount,
            eventCount,
            minSortKey.get() >> RowBuffer.KEY_HASH_BITS,
            maxSortKey.get() >> RowBuffer.KEY_HASH_BITS));
  }

  private boolean hasIdentity(int reference, RowBuffer rows, int row, long advertiser) {
    RowBuffer chunk = getChunk(reference);
    int chunkRow = getChunkRow(reference);
    int advertiserCode =
        dictionary.getValueCode(
            Dimension.ADVERTISER, chunk.getTupleCode(chunkRow, DimensionGroup.AD.getIndex()));
    return chunk.hasSameIdentity(chunkRow, rows, row)
        && dictionary.getLong(Dimension.ADVERTISER, advertiserCode) == advertiser;
  }
}
