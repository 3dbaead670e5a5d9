package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.column.TableWriter;
import com.caravel.adrollup.store.row.IdentityHasher;
import com.caravel.adrollup.store.row.RowBuffer;
import java.io.IOException;
import java.util.Arrays;

/**
 * Writes a segment's rows as the columns of an {@link EventTable}, and adds their identities to its
 * filter. Most sections are far smaller than a block, so it converts only whole blocks. Not
 * thread-safe.
 */
final class EventTableWriter {
  private final DeclaredColumns declaredColumns;
  private final FilterBuilder filter;
  private final TableWriter table;
  private final RowBuffer pendingRows;

  /** The advertiser of each of pendingRows, which their identity hashes replace. */
  private final long[] advertisers;

  private long minSavedAtMs = Long.MAX_VALUE;
  private long maxSavedAtMs;
  private int typeMask;

  EventTableWriter(
      int idWordCount, DeclaredColumns declaredColumns, long maxRowCount, FilterBuilder filter) {
    this.declaredColumns = declaredColumns;
    this.filter = filter;
    advertisers = new long[(int) Math.min(maxRowCount, Table.BLOCK_ROW_COUNT)];
    pendingRows = new RowBuffer(idWordCount, declaredColumns, advertisers.length);
    table =
        new TableWriter(
            getSavedTimeColumn() + 1 + declaredColumns.groupCount() + declaredColumns.amountCount(),
            maxRowCount);
  }

  void startTable(ByteSink sink) {
    table.startTable(sink);
  }

  int getRowCount() {
    return table.getRowCount() + pendingRows.getRowCount();
  }

  /** Returns the largest number of rows that the next {@link #appendRows} accepts. */
  int getFreeRowCount() {
    return Table.BLOCK_ROW_COUNT - pendingRows.getRowCount();
  }

  void appendRows(RowBuffer rows, long advertiser) throws IOException {
    if (!declaredColumns.includes(rows.getDeclaredColumns())) {
      throw new IllegalStateException(
          "Rows have %s, but their runs only %s"
              .formatted(rows.getDeclaredColumns(), declaredColumns));
    }
    int start = pendingRows.getRowCount();
    pendingRows.appendRows(rows, 0, rows.getRowCount());
    Arrays.fill(advertisers, start, pendingRows.getRowCount(), advertiser);
    if (getFreeRowCount() == 0) {
      writePendingRows();
    }
  }

  /** Ends the table, after which the getters cover all rows. */
  TableLocation finishTable() throws IOException {
    if (pendingRows.getRowCount() > 0) {
      writePendingRows();
    }
    return table.finishTable();
  }

  int getSavedTimeColumn() {
    return Columns.FIRST_ID_WORD + pendingRows.getIdWordCount();
  }

  long getMinSavedAtMs() {
    return minSavedAtMs;
  }

  long getMaxSavedAtMs() {
    return maxSavedAtMs;
  }

  ColumnList listColumns() {
    return new ColumnList(
        getSavedTimeColumn() + 1,
        declaredColumns.listGroups(),
        declaredColumns.listAmounts(),
        typeMask & ~EventType.BUILT_IN_MASK);
  }

  private void writePendingRows() throws IOException {
    int count = pendingRows.getRowCount();
    IdentityHasher.hashRows(pendingRows, advertisers);
    filter.addHashes(pendingRows, advertisers);
    copyColumn(RowBuffer.COST_WORD, Columns.COST);
    copyColumn(RowBuffer.REVENUE_WORD, Columns.REVENUE);
    for (int index = 0; index < pendingRows.getIdWordCount(); index++) {
      copyColumn(RowBuffer.FIRST_ID_WORD + index, Columns.FIRST_ID_WORD + index);
    }
    for (DimensionGroup group : DimensionGroup.ALL) {
      pendingRows.readCodes(group, table.getColumn(Columns.FIRST_CODE + group.getIndex()), 0);
    }
    int column = getSavedTimeColumn() + 1;
    for (DimensionGroup group : declaredColumns.listGroups()) {
      pendingRows.readCodes(group, table.getColumn(column++), 0);
    }
    for (Measure amount : declaredColumns.listAmounts()) {
      copyColumn(pendingRows.findAmountWord(amount), column++);
    }
    convertTimes(count);
    convertHeaders(count);
    table.commitRows(count);
    pendingRows.setRowCount(0);
  }

  private long[] copyColumn(int word, int column) {
    pendingRows.readColumn(word, table.getColumn(column));
    return table.getColumn(column);
  }

  private void convertTimes(int count) {
    long[] timesMs = copyColumn(RowBuffer.TIME_WORD, Columns.TIME);
    long[] savedTimes = copyColumn(RowBuffer.SAVED_TIME_WORD, getSavedTimeColumn());
    long lowestMs = minSavedAtMs;
    long highestMs = maxSavedAtMs;
    for (int row = 0; row < count; row++) {
      lowestMs = Math.min(lowestMs, savedTimes[row]);
      highestMs = Math.max(highestMs, savedTimes[row]);
    }
    minSavedAtMs = lowestMs;
    maxSavedAtMs = highestMs;
    for (int row = 0; row < count; row++) {
      savedTimes[row] = Columns.encodeSavedTime(savedTimes[row], timesMs[row]);
    }
  }

  private void convertHeaders(int count) {
    long[] headers = copyColumn(RowBuffer.HEADER_WORD, Columns.HEADER);
    long[] typeCodes = table.getColumn(Columns.TYPE);
    long typeBits = 0;
    for (int row = 0; row < count; row++) {
      typeCodes[row] = RowBuffer.decodeType(headers[row]);
      typeBits |= 1L << typeCodes[row];
    }
    typeMask |= (int) typeBits;
    for (int row = 0; row < count; row++) {
      headers[row] = RowBuffer.removeType(headers[row]);
    }
  }
}
