package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SortedRows;

/** Memtable rows of one section, in the order of their sorted keys. Thread-safe. */
final class SortedMemtableRows implements SortedRows {
  private final Dictionary dictionary;
  private final RowBuffer[] chunks;
  private final int idWordCount;
  private final long[] sortKeys;
  private final int[] references;

  SortedMemtableRows(
      Dictionary dictionary,
      RowBuffer[] chunks,
      int idWordCount,
      long[] sortKeys,
      int[] references) {
    this.dictionary = dictionary;
    this.chunks = chunks;
    this.idWordCount = idWordCount;
    this.sortKeys = sortKeys;
    this.references = references;
  }

  @Override
  public Dictionary getDictionary() {
    return dictionary;
  }

  @Override
  public int getIdWordCount() {
    return idWordCount;
  }

  @Override
  public long readTimeMs(int row) {
    return sortKeys[row] >> RowBuffer.KEY_HASH_BITS;
  }

  @Override
  public int findRow(int startRow, int endRow, long timeMs) {
    int low = startRow;
    int high = endRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readTimeMs(middle) < timeMs) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public void readRows(int startRow, int count, RowBuffer target) {
    target.setRowCount(count);
    // This short loop touches both cache lines of each row, so that the cache misses overlap.
    for (int index = 0; index < count; index++) {
      int reference = references[startRow + index];
      RowBuffer chunk = Memtable.getChunk(chunks, reference);
      int row = Memtable.getChunkRow(reference);
      target.setWord(
          index,
          0,
          chunk.getWord(row, 0)
              ^ chunk.getWord(row, RowBuffer.FIRST_ID_WORD + chunk.getIdWordCount() - 1));
    }
    for (int index = 0; index < count; index++) {
      int reference = references[startRow + index];
      target.setRows(
          index, Memtable.getChunk(chunks, reference), Memtable.getChunkRow(reference), 1);
    }
  }
}
