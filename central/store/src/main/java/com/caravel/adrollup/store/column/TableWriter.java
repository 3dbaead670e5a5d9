package com.caravel.adrollup.store.column;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * Writes {@link Table}s one after another, buffering one row group and the block index. The caller
 * stores values in the column arrays from {@link #getPendingRowCount}, then calls {@link
 * #commitRows}. Nothing else may write to the sink while a table is open. Not thread-safe.
 */
public final class TableWriter {
  static final int ROW_GROUP_BLOCK_COUNT = 128;

  private final BlockEncoder encoder = new BlockEncoder();
  private final long[][] pendingValues;
  private final ByteOutput[] rowGroups;
  private final ByteOutput[] indexes;
  private ByteSink sink = new ByteOutput();
  private long tableOffset;
  private int rowCount;
  private int rowGroupBlockCount;

  /** Creates a writer of tables that have at most maxRowCount rows. */
  public TableWriter(int columnCount, long maxRowCount) {
    pendingValues = new long[columnCount][(int) Math.min(maxRowCount, Block.ROW_COUNT)];
    rowGroups = new ByteOutput[columnCount];
    indexes = new ByteOutput[columnCount];
    Arrays.setAll(rowGroups, _ -> new ByteOutput());
    Arrays.setAll(indexes, _ -> new ByteOutput());
  }

  /** Writes a table of rows, each of which has columnCount values. */
  public static TableLocation writeRows(ByteSink sink, int columnCount, List<long[]> rows)
      throws IOException {
    TableWriter writer = new TableWriter(columnCount, rows.size());
    writer.startTable(sink);
    for (long[] row : rows) {
      for (int column = 0; column < columnCount; column++) {
        writer.getColumn(column)[writer.getPendingRowCount()] = row[column];
      }
      writer.commitRows(1);
    }
    return writer.finishTable();
  }

  /** Starts a table at the position of tableSink, discarding any unfinished one. */
  public void startTable(ByteSink tableSink) {
    sink = tableSink;
    tableOffset = tableSink.getPosition();
    rowCount = 0;
    rowGroupBlockCount = 0;
    for (int column = 0; column < rowGroups.length; column++) {
      rowGroups[column].setLength(0);
      indexes[column].setLength(0);
    }
  }

  /** Returns the values of column in the unfinished block. */
  public long[] getColumn(int column) {
    return pendingValues[column];
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns the number of rows in the unfinished block. */
  public int getPendingRowCount() {
    return rowCount % Block.ROW_COUNT;
  }

  /** Returns the largest count that the next {@link #commitRows} accepts. */
  public int getFreeRowCount() {
    return Block.ROW_COUNT - getPendingRowCount();
  }

  /** Adds the next count rows of the column arrays to the table; count must be positive. */
  public void commitRows(int count) throws IOException {
    rowCount = Math.addExact(rowCount, count);
    if (getPendingRowCount() == 0) {
      encodeBlocks(Block.ROW_COUNT);
      if (rowGroupBlockCount == ROW_GROUP_BLOCK_COUNT) {
        writeRowGroup();
      }
    }
  }

  public TableLocation finishTable() throws IOException {
    if (getPendingRowCount() > 0) {
      encodeBlocks(getPendingRowCount());
    }
    writeRowGroup();
    for (ByteOutput index : indexes) {
      index.drainTo(sink);
    }
    return new TableLocation(
        tableOffset, sink.getPosition() - tableOffset, rowCount, rowGroups.length);
  }

  private void encodeBlocks(int valueCount) {
    for (int column = 0; column < rowGroups.length; column++) {
      long rowGroupOffset = rowGroups[column].getLength();
      int length =
          encoder.encodeBlock(pendingValues[column], valueCount, column, rowGroups[column]);
      indexes[column].writeLong((rowGroupOffset << Character.SIZE) | length);
    }
    rowGroupBlockCount++;
  }

  /** Writes the buffered blocks, and makes their index entries relative to the table's start. */
  private void writeRowGroup() throws IOException {
    for (int column = 0; column < rowGroups.length; column++) {
      long entryIncrement = (sink.getPosition() - tableOffset) << Character.SIZE;
      byte[] index = indexes[column].getBytes();
      int end = indexes[column].getLength();
      for (int position = end - rowGroupBlockCount * Long.BYTES;
          position < end;
          position += Long.BYTES) {
        LittleEndian.setLong(
            index, position, LittleEndian.getLong(index, position) + entryIncrement);
      }
      rowGroups[column].drainTo(sink);
    }
    rowGroupBlockCount = 0;
  }
}
