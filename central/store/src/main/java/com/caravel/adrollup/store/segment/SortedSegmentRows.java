package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.SortedRows;
import java.util.Arrays;

/** Reads whole rows of a segment. Not thread-safe. */
final class SortedSegmentRows implements SortedRows {
  /**
   * Most sections are far smaller than a block. A shorter read that follows the previous one
   * decodes the rest of its block, because the cost of a read is then mostly that of its columns'
   * calls.
   */
  private static final int MAX_SHORT_READ_ROWS = 128;

  private final Segment segment;
  private final EventTable source;
  private final Table table;
  private final SegmentMetadata metadata;
  private final int idWordCount;
  private final ReadBuffers buffers;
  private final RowBuffer bufferedRows;
  private int bufferedStartRow = Integer.MAX_VALUE;
  private int nextRow = -1;
  private long[] words = new long[0];
  private long[] timesMs = new long[0];
  private int[][] codes = new int[0][];

  SortedSegmentRows(Segment segment, EventTable source, ReadBuffers buffers) {
    this.segment = segment;
    this.source = source;
    metadata = segment.getMetadata();
    idWordCount = metadata.getIdWordCount();
    this.buffers = buffers;
    bufferedRows = new RowBuffer(idWordCount, 0);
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
  public DeclaredColumns getDeclaredColumns() {
    return segment.getDeclaredColumns();
  }

  @Override
  public boolean hasBodyOrder() {
    return segment.getBodyLayout() != BodyLayout.UNORDERED;
  }

  @Override
  public long readTimeMs(int row) {
    return table.getValue(buffers, Columns.TIME, row);
  }

  @Override
  public void readEventTimes(int startRow, int count, long[] target) {
    table.readLongs(buffers, Columns.TIME, startRow, count, target);
  }

  @Override
  public int findRow(int startRow, int endRow, long timeMs) {
    return table.findRowInBounds(
        buffers, startRow, endRow, timeMs, source.minTimeMs(), source.maxTimeMs());
  }

  @Override
  public void readRows(int startRow, int count, RowBuffer target) {
    int blockEndRow = Math.min(table.getRowCount(), (startRow | (Table.BLOCK_ROW_COUNT - 1)) + 1);
    if (startRow == nextRow
        && count < MAX_SHORT_READ_ROWS
        && startRow + count <= blockEndRow
        && !isBuffered(startRow, count)) {
      // A block that fails its checksum must not leave a part of its rows.
      bufferedStartRow = Integer.MAX_VALUE;
      decodeRows(startRow, blockEndRow - startRow, bufferedRows);
      bufferedStartRow = startRow;
    }
    nextRow = startRow + count;
    if (isBuffered(startRow, count)) {
      target.setRowCount(0);
      target.appendRows(bufferedRows, startRow - bufferedStartRow, count);
    } else {
      decodeRows(startRow, count, target);
    }
  }

  private boolean isBuffered(int startRow, int count) {
    return startRow >= bufferedStartRow
        && startRow + count <= bufferedStartRow + bufferedRows.getRowCount();
  }

  private void decodeRows(int startRow, int count, RowBuffer target) {
    if (words.length < count) {
      words = new long[Math.max(count, 2 * words.length)];
      timesMs = new long[words.length];
      codes = new int[DimensionGroup.COUNT][];
      Arrays.setAll(codes, _ -> new int[words.length]);
    }
    target.setRowCount(0);
    target.addColumns(getDeclaredColumns());
    target.setRowCount(count);
    readTimes(startRow, count, timesMs, words);
    target.writeColumn(RowBuffer.TIME_WORD, timesMs);
    target.writeColumn(RowBuffer.SAVED_TIME_WORD, words);
    copyColumn(Columns.COST, startRow, target, RowBuffer.COST_WORD);
    copyColumn(Columns.REVENUE, startRow, target, RowBuffer.REVENUE_WORD);
    copyHeaders(startRow, target);
    copyCodes(startRow, target);

    if (!target.getDeclaredColumns().isEmpty()) {
      copyDeclaredValues(startRow, target);
    }
    for (int index = 0; index < target.getIdWordCount(); index++) {
      if (index < idWordCount) {
        copyColumn(
            Columns.FIRST_ID_WORD + index, startRow, target, RowBuffer.FIRST_ID_WORD + index);
      } else {
        Arrays.fill(words, 0, count, 0);
        target.writeColumn(RowBuffer.FIRST_ID_WORD + index, words);
      }
    }
  }

  @Override
  public void readTimes(int startRow, int count, long[] eventTimesMs, long[] savedTimesMs) {
    readEventTimes(startRow, count, eventTimesMs);
    readSavedTimeColumn(startRow, count, savedTimesMs);
    for (int row = 0; row < count; row++) {
      savedTimesMs[row] = Columns.decodeSavedTime(savedTimesMs[row], eventTimesMs[row]);
    }
  }

  private void copyColumn(int column, int startRow, RowBuffer target, int word) {
    table.readLongs(buffers, column, startRow, target.getRowCount(), words);
    target.writeColumn(word, words);
  }

  private void copyHeaders(int startRow, RowBuffer target) {
    int count = target.getRowCount();
    int[] typeCodes = codes[0];
    table.readLongs(buffers, Columns.HEADER, startRow, count, words);
    table.readInts(buffers, Columns.TYPE, startRow, count, typeCodes);
    long[] headers = words;
    for (int row = 0; row < count; row++) {
      headers[row] = (headers[row] << RowBuffer.TYPE_BITS) | RowBuffer.encodeType(typeCodes[row]);
    }
    target.writeColumn(RowBuffer.HEADER_WORD, headers);
  }

  private void copyCodes(int startRow, RowBuffer target) {
    int count = target.getRowCount();
    for (int groupIndex = 0; groupIndex < codes.length; groupIndex++) {
      table.readInts(buffers, Columns.FIRST_CODE + groupIndex, startRow, count, codes[groupIndex]);
    }
    target.writeCodePair(0, codes[0], codes[1]);
    target.writeCodePair(2, codes[2], codes[3]);
  }

  /** Sets all declared columns of target, which may have more than the segment. */
  private void copyDeclaredValues(int startRow, RowBuffer target) {
    int count = target.getRowCount();
    int endIndex = DimensionGroup.COUNT + target.getDeclaredColumns().groupCount();
    for (int groupIndex = DimensionGroup.COUNT; groupIndex < endIndex; groupIndex += 2) {
      for (int half = 0; half < 2; half++) {
        int column = source.findCodeColumn(DimensionGroup.ofIndex(groupIndex + half));
        if (column < 0) {
          Arrays.fill(codes[half], 0, count, 0);
        } else {
          table.readInts(buffers, column, startRow, count, codes[half]);
        }
      }
      target.writeCodePair(groupIndex, codes[0], codes[1]);
    }
    for (Measure amount : target.getDeclaredColumns().listAmounts()) {
      int column = source.findMeasureColumn(amount);
      if (column < 0) {
        Arrays.fill(words, 0, count, 0);
      } else {
        table.readLongs(buffers, column, startRow, count, words);
      }
      target.writeColumn(target.findAmountWord(amount), words);
    }
  }

  private void readSavedTimeColumn(int startRow, int count, long[] target) {
    if (metadata.hasSavedTimes()) {
      table.readLongs(buffers, metadata.savedTimeColumn(), startRow, count, target);
    } else {
      Arrays.fill(target, 0, count, 0);
    }
  }
}
