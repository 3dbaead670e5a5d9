package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.CachedCopy;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.CodeMapping;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The codes of one level of a dimension group in one cube file. They number the file's distinct
 * values of the level's dimensions in ascending order, and the file stores for each code a tuple of
 * the store's dictionary that has those values. Unless the dictionary is ordered, that order only
 * speeds filters up, and may be a {@link PrefixOrder} or that of the value codes. Thread-safe.
 *
 * <p>A level that is read often gets a {@link CachedCopy}, so a small query never decodes a large
 * one.
 */
final class Level {
  /** Reading one tuple from the file costs as much as decoding this many in sequence. */
  private static final int CODES_PER_READ = 32;

  private final int axis;
  private final Table table;
  private final @Nullable CodeMapping translation;
  private final boolean isAscending;
  private final CachedCopy<int[]> tuples;

  /** An open-addressing table of codes plus 1, by tuple. */
  private final CachedCopy<int[]> slots;

  /**
   * Creates a level whose tuples are those of table, after any translation.
   *
   * @param isAscending true only if they ascend with the codes
   */
  Level(int axis, Table table, @Nullable CodeMapping translation, boolean isAscending) {
    this.axis = axis;
    this.table = table;
    this.translation = translation;
    this.isAscending = isAscending;
    int count = table.getRowCount();
    tuples =
        new CachedCopy<>(
            (long) Integer.BYTES * count, count / CODES_PER_READ, () -> readTuples(0, count));
    slots = new CachedCopy<>((long) Integer.BYTES * countSlots(count), 0, this::loadSlots);
  }

  int getAxis() {
    return axis;
  }

  int getCodeCount() {
    return table.getRowCount();
  }

  /** Returns each code's tuple. The caller must not modify the array. */
  int[] getTuples() {
    return tuples.getValue();
  }

  /** Returns {@link #getTuples}, or null if readCount more reads do not pay for decoding them. */
  int @Nullable [] findTuples(int readCount) {
    return tuples.findValue(readCount);
  }

  int getTuple(int code) {
    int[] codes = {code};
    convertToTuples(codes, 1);
    return codes[0];
  }

  /** Replaces codes[0, count) by their tuples. */
  void convertToTuples(int[] codes, int count) {
    int[] cached = findTuples(count);
    if (cached != null) {
      CodeBatch.translateCodes(codes, count, cached);
      return;
    }
    BlockCache cache = new BlockCache();
    for (int row = 0; row < count; row++) {
      codes[row] = (int) table.getValue(cache, Table.KEY_COLUMN, codes[row]);
    }
    translateTuples(codes, count);
  }

  boolean isAscending() {
    return isAscending;
  }

  /** Returns the first code whose tuple is at least tuple, in a level that {@link #isAscending}. */
  int findFirstCode(int tuple) {
    int[] cached = findTuples(1);
    return BinarySearch.findFirst(
        getCodeCount(), code -> (cached == null ? getTuple(code) : cached[code]) >= tuple);
  }

  /** Returns the ascending codes whose tuple is one of soughtTuples. */
  int[] findCodes(int[] soughtTuples) {
    IntUnaryOperator search =
        isAscending ? createBinarySearch(soughtTuples.length) : createHashSearch();
    return Arrays.stream(soughtTuples).map(search).filter(code -> code >= 0).sorted().toArray();
  }

  private IntUnaryOperator createBinarySearch(int searchCount) {
    int[] cached = findTuples(searchCount);
    if (cached != null) {
      return tuple -> Arrays.binarySearch(cached, tuple);
    }
    return tuple -> {
      int code = findFirstCode(tuple);
      return code < getCodeCount() && getTuple(code) == tuple ? code : -1;
    };
  }

  private IntUnaryOperator createHashSearch() {
    int[] tuplesByCode = getTuples();
    int[] slotTable = slots.getValue();
    return tuple -> slotTable[findSlot(slotTable, tuplesByCode, tuple)] - 1;
  }

  private void translateTuples(int[] storedTuples, int count) {
    if (translation != null) {
      translation.mapCodes(storedTuples, count, storedTuples);
    }
  }

  /** Returns the tuples of the codes [startCode, endCode), without caching them. */
  int[] readTuples(int startCode, int endCode) {
    int[] loaded = new int[endCode - startCode];
    BlockCache cache = new BlockCache();
    long[] values = new long[Math.min(loaded.length, Table.BLOCK_ROW_COUNT)];
    for (int start = 0; start < loaded.length; start += values.length) {
      int count = Math.min(values.length, loaded.length - start);
      table.readLongs(cache, Table.KEY_COLUMN, startCode + start, count, values);
      for (int index = 0; index < count; index++) {
        loaded[start + index] = (int) values[index];
      }
    }
    translateTuples(loaded, loaded.length);
    return loaded;
  }

  private int[] loadSlots() {
    int[] tuplesByCode = getTuples();
    int[] slotTable = new int[countSlots(tuplesByCode.length)];
    for (int code = 0; code < tuplesByCode.length; code++) {
      slotTable[findSlot(slotTable, tuplesByCode, tuplesByCode[code])] = code + 1;
    }
    return slotTable;
  }

  private static int countSlots(int codeCount) {
    return Integer.highestOneBit(3 * codeCount + 2);
  }

  /** Returns the slot that has the code of tuple, or else the empty one for it. */
  private static int findSlot(int[] slotTable, int[] tuplesByCode, int tuple) {
    int slot = (tuple * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(slotTable.length - 1);
    while (slotTable[slot] != 0 && tuplesByCode[slotTable[slot] - 1] != tuple) {
      slot = (slot + 1) & (slotTable.length - 1);
    }
    return slot;
  }
}
