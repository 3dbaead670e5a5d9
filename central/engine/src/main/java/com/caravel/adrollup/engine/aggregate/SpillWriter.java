package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;
import java.util.stream.LongStream;

/** One worker's buffer of the records that {@link SpillRun} defines. Not thread-safe. */
final class SpillWriter {
  private static final long MAX_VALUE = Long.MAX_VALUE >> SpillRun.VALUE_SHIFT;

  private static final long[] ONES =
      LongStream.range(0, RowBatch.MAX_CAPACITY).map(_ -> 1).toArray();

  /** Receives full buffers. */
  @FunctionalInterface
  interface Sink {
    void addRun(long[] keys, long[] increments, int count, long[] scratch);
  }

  private final SumLayout layout;
  private final Sink sink;
  private final long[] keys;
  private final long[] increments;
  private final long[] scratch;
  private final ArrayPool pool;
  private final long[] batchIncrements = new long[RowBatch.MAX_CAPACITY];
  private int size;

  SpillWriter(SumLayout layout, ArrayPool pool, int capacity, Sink sink) {
    this.layout = layout;
    this.sink = sink;
    this.pool = pool;
    keys = pool.acquireArray(capacity);
    increments = pool.acquireArray(capacity);
    scratch = pool.acquireArray(2 * capacity);
  }

  void releaseMemory() {
    List.of(keys, increments, scratch).forEach(pool::releaseArray);
  }

  /**
   * Writes a batch for which {@link SumLayout#addsPlainEvents} or {@link SumLayout#addsTypedRows}
   * holds.
   */
  void writeEvents(RowBatch batch, long[] batchKeys) {
    int count = batch.getSelectedCount();
    int[] countColumns = layout.readCountColumns(batch);
    long[] amounts = layout.readAmount(batch, 0);
    long[] counts = batch.isClustered() ? batch.readCounts() : ONES;
    if (!tryAppendEvents(batchKeys, countColumns, counts, amounts, count)) {
      for (int row = 0; row < count; row++) {
        writeCountAndAmount(batchKeys[row], countColumns[row], counts[row], amounts[row]);
      }
    }
    if (layout.hasSecondAmount(batch)) {
      writeValues(batchKeys, layout.getSecondAmountColumn(), layout.readAmount(batch, 1), count);
    }
    for (Measure amount : layout.declaredAmounts) {
      writeValues(batchKeys, layout.getColumn(amount), batch.readMeasure(amount), count);
    }
  }

  private void writeValues(long[] batchKeys, int column, long[] values, int count) {
    for (int row = SumLayout.findNonZero(values, 0, count);
        row < count;
        row = SumLayout.findNonZero(values, row + 1, count)) {
      writeValue(batchKeys[row], column, values[row]);
    }
  }

  /** Appends one record per row without branches, unless the buffer or a record is too small. */
  private boolean tryAppendEvents(
      long[] batchKeys, int[] countColumns, long[] counts, long[] amounts, int count) {
    if (size + count > keys.length
        || layout.firstDeclaredCount + layout.getDeclaredCountCount() > SpillRun.VALUE_TAG) {
      return false;
    }
    long lostBits = 0;
    for (int row = 0; row < count; row++) {
      long shiftedAmount = amounts[row] << SpillRun.AMOUNT_SHIFT;
      lostBits |= (shiftedAmount >> SpillRun.AMOUNT_SHIFT) ^ amounts[row];
      lostBits |= counts[row] & ~SpillRun.MAX_COUNT;
      batchIncrements[row] = shiftedAmount | (counts[row] << SpillRun.TAG_BITS) | countColumns[row];
    }
    if (lostBits != 0) {
      return false;
    }
    System.arraycopy(batchKeys, 0, keys, size, count);
    System.arraycopy(batchIncrements, 0, increments, size, count);
    size += count;
    return true;
  }

  void writeTable(GroupTable table) {
    long[] sums = table.getSums();
    for (int group = 0; group < table.size(); group++) {
      long key = table.getKey(group);
      int offset = group * layout.stride;
      writeCountAndAmount(key, 0, sums[offset], sums[offset + SumLayout.FIRST_AMOUNT_COLUMN]);
      for (int column = 1; column < layout.stride; column++) {
        if (column != SumLayout.FIRST_AMOUNT_COLUMN && sums[offset + column] != 0) {
          writeValue(key, column, sums[offset + column]);
        }
      }
    }
  }

  void flush() {
    if (size > 0) {
      sink.addRun(keys, increments, size, scratch);
      size = 0;
    }
  }

  private void writeCountAndAmount(long key, int countColumn, long count, long amount) {
    long shiftedAmount = amount << SpillRun.AMOUNT_SHIFT;
    if (countColumn < SpillRun.VALUE_TAG
        && (count & ~SpillRun.MAX_COUNT) == 0
        && shiftedAmount >> SpillRun.AMOUNT_SHIFT == amount) {
      appendRecord(key, shiftedAmount | (count << SpillRun.TAG_BITS) | countColumn);
    } else {
      writeValue(key, countColumn, count);
      writeValue(key, SumLayout.FIRST_AMOUNT_COLUMN, amount);
    }
  }

  private void writeValue(long key, int column, long value) {
    long remaining = value;
    while (remaining != 0) {
      long part = Math.clamp(remaining, -MAX_VALUE, MAX_VALUE);
      appendRecord(
          key,
          (part << SpillRun.VALUE_SHIFT)
              | ((long) column << SpillRun.TAG_BITS)
              | SpillRun.VALUE_TAG);
      remaining -= part;
    }
  }

  private void appendRecord(long key, long increment) {
    if (size == keys.length) {
      flush();
    }
    keys[size] = key;
    increments[size++] = increment;
  }
}
