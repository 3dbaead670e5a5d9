package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SortedRows;
import java.util.Arrays;

/** Reads whole rows of a segment. Not thread-safe. */
final class SortedSegmentRows implements SortedRows {
  private final EventTable source;
  private final Table table;
  private final int idWordCount;
  private final ReadBuffers buffers;
  private long[] words = new long[0];
  private int[][] codes = new int[0][];

  SortedSegmentRows(EventTable source, int idWordCount, ReadBuffers buffers) {
    this.source = source;
    this.idWordCount = idWordCount;
    this.buffers = buffers;
    table = source.table();
  }

  @Override
  public Dictionary getDictionary() {
    return source.dictionary();
  }

  @Override
  public int getIdWordCount() {
    return idWordCount;
  }

  @Override
  public long readTimeMs(int row) {
    return table.getValue(buffers, Columns.TIME, row);
  }

  @Override
  public int findRow(int startRow, int endRow, long timeMs) {
    return table.findRowInBounds(
        buffers, startRow, endRow, timeMs, source.minTimeMs(), source.maxTimeMs());
  }

  @Override
  public void readRows(int startRow, int count, RowBuffer target) {
    if (words.length < count) {
      words = new long[Math.max(count, 2 * words.length)];
      codes = new int[DimensionGroup.COUNT][];
      Arrays.setAll(codes, _ -> new int[words.length]);
    }
    target.setRowCount(count);
    copyColumn(Columns.TIME, startRow, target, RowBuffer.TIME_WORD);
    copyColumn(Columns.COST, startRow, target, RowBuffer.COST_WORD);
    copyColumn(Columns.REVENUE, startRow, target, RowBuffer.REVENUE_WORD);
    copyHeaders(startRow, target);
    copyCodes(startRow, target);
    for (int index = 0; index < target.getIdWordCount(); index++) {
      if (index < idWordCount) {
        copyColumn(
            Columns.FIRST_ID_WORD + index, startRow, target, RowBuffer.FIRST_ID_WORD + index);
      } else {
        Arrays.fill(words, 0, count, 0);
        target.writeColumn(RowBuffer.FIRST_ID_WORD + index, words, 0);
      }
    }
  }

  /**
   * Appends to target the rows of the section [startRow, endRow) that have a candidate's identity.
   */
  void findCopies(
      int startRow,
      int endRow,
      RowBuffer candidates,
      int candidateRow,
      long advertiser,
      RowBuffer target) {
    long timeMs = candidates.getTimeMs(candidateRow);
    int low = findRow(startRow, endRow, timeMs);
    int timeEndRow =
        table.findRowInBounds(buffers, low, endRow, timeMs + 1, timeMs, source.maxTimeMs());
    long key = candidates.computeSortKey(candidateRow, advertiser);
    RowBuffer stored = new RowBuffer(idWordCount, 1);
    stored.setRowCount(1);
    stored.setWord(0, RowBuffer.TIME_WORD, timeMs);
    for (int high = timeEndRow - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (readSortKey(middle, advertiser, stored) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int row = low; row < timeEndRow && readSortKey(row, advertiser, stored) == key; row++) {
      if (stored.hasSameIdentity(0, candidates, candidateRow)) {
        readAmountsAndCodes(row, stored);
        target.appendRows(stored, 0, 1);
      }
    }
  }

  /** Reads the header and id of row into the only row of target, which has its time already. */
  private long readSortKey(int row, long advertiser, RowBuffer target) {
    target.setWord(
        0,
        RowBuffer.HEADER_WORD,
        (readValue(Columns.HEADER, row) << RowBuffer.TYPE_BITS) | readValue(Columns.TYPE, row));
    for (int index = 0; index < idWordCount; index++) {
      target.setWord(
          0,
          RowBuffer.FIRST_ID_WORD + index,
          index < target.getUsedIdWordCount(0) ? readValue(Columns.FIRST_ID_WORD + index, row) : 0);
    }
    return target.computeSortKey(0, advertiser);
  }

  private void readAmountsAndCodes(int row, RowBuffer target) {
    target.setWord(0, RowBuffer.COST_WORD, readValue(Columns.COST, row));
    target.setWord(0, RowBuffer.REVENUE_WORD, readValue(Columns.REVENUE, row));
    for (int groupIndex = 0; groupIndex < DimensionGroup.COUNT; groupIndex++) {
      target.setTupleCode(0, groupIndex, (int) readValue(Columns.FIRST_CODE + groupIndex, row));
    }
  }

  private long readValue(int column, int row) {
    return table.getValue(buffers, column, row);
  }

  private void copyColumn(int column, int startRow, RowBuffer target, int word) {
    table.readLongs(buffers, column, startRow, target.getRowCount(), words);
    target.writeColumn(word, words, 0);
  }

  private void copyHeaders(int startRow, RowBuffer target) {
    int count = target.getRowCount();
    int[] typeCodes = codes[0];
    table.readLongs(buffers, Columns.HEADER, startRow, count, words);
    table.readInts(buffers, Columns.TYPE, startRow, count, typeCodes);
    for (int row = 0; row < count; row++) {
      target.setWord(
          row, RowBuffer.HEADER_WORD, (words[row] << RowBuffer.TYPE_BITS) | typeCodes[row]);
    }
  }

  private void copyCodes(int startRow, RowBuffer target) {
    int count = target.getRowCount();
    for (int groupIndex = 0; groupIndex < codes.length; groupIndex++) {
      table.readInts(buffers, Columns.FIRST_CODE + groupIndex, startRow, count, codes[groupIndex]);
    }
    for (int row = 0; row < count; row++) {
      target.setTupleCodes(row, codes[0][row], codes[1][row], codes[2][row], codes[3][row]);
    }
  }
}
