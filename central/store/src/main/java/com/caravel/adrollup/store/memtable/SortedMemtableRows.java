package com.caravel.adrollup.store.memtable;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.SortedRows;
import java.util.function.LongPredicate;

/** Memtable rows of one section, in the order of their sorted keys. Thread-safe. */
final class SortedMemtableRows implements SortedRows {
  private final Dictionary dictionary;
  private final RowBuffer[] chunks;
  private final MemtableView.Layout layout;
  private final long[] sortKeys;
  private final int[] references;

  SortedMemtableRows(
      Dictionary dictionary,
      RowBuffer[] chunks,
      MemtableView.Layout layout,
      long[] sortKeys,
      int[] references) {
    this.dictionary = dictionary;
    this.chunks = chunks;
    this.layout = layout;
    this.sortKeys = sortKeys;
    this.references = references;
  }

  /**
   * Returns a run of those of the first {@code rowCount} rows whose times of saving {@code
   * condition} accepts.
   */
  RowRun selectRun(int sectionId, int rowCount, LongPredicate condition) {
    long[] selectedKeys = new long[rowCount];
    int[] selectedReferences = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      int reference = references[row];
      selectedKeys[count] = sortKeys[row];
      selectedReferences[count] = reference;
      count +=
          condition.test(
                  Memtable.getChunk(chunks, reference)
                      .getSavedAtMs(Memtable.getChunkRow(reference)))
              ? 1
              : 0;
    }
    return new RowRun(
        new SortedMemtableRows(dictionary, chunks, layout, selectedKeys, selectedReferences),
        sectionId,
        0,
        count);
  }

  @Override
  public Dictionary getDictionary() {
    return dictionary;
  }

  @Override
  public int getIdWordCount() {
    return layout.idWordCount();
  }

  @Override
  public DeclaredColumns getDeclaredColumns() {
    return layout.declaredColumns();
  }

  @Override
  public boolean hasBodyOrder() {
    return true;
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
    for (int index = 0; index < count; index++) {
      int reference = references[startRow + index];
      target.setRows(
          index, Memtable.getChunk(chunks, reference), Memtable.getChunkRow(reference), 1);
    }
  }
}
