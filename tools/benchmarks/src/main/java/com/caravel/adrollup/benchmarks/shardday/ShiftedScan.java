package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of {@code source}, later by {@code shiftMs}. */
record ShiftedScan(Scan source, long shiftMs) implements Scan {
  @Override
  public StoreDictionary getDictionary() {
    return source.getDictionary();
  }

  @Override
  public long getAdvertiser() {
    return source.getAdvertiser();
  }

  @Override
  public int getRowCount() {
    return source.getRowCount();
  }

  @Override
  public int getTypeMask() {
    return source.getTypeMask();
  }

  @Override
  public boolean isRollup() {
    return source.isRollup();
  }

  @Override
  public boolean isRetraction() {
    return source.isRetraction();
  }

  @Override
  public boolean isTimeOrdered() {
    return source.isTimeOrdered();
  }

  @Override
  public long getMinTimeMs() {
    return source.getMinTimeMs() + shiftMs;
  }

  @Override
  public long getMaxTimeMs() {
    return source.getMaxTimeMs() + shiftMs;
  }

  @Override
  public int countBatchRows(ReadBuffers buffers, int startRow) {
    return source.countBatchRows(buffers, startRow);
  }

  @Override
  public int estimateReadRowCount() {
    return source.estimateReadRowCount();
  }

  @Override
  public long estimateReadBytes() {
    return source.estimateReadBytes();
  }

  @Override
  public boolean isClustered() {
    return source.isClustered();
  }

  @Override
  public int skipRows(ReadBuffers buffers, int startRow, int endRow) {
    return source.skipRows(buffers, startRow, endRow);
  }

  @Override
  public int selectRows(ReadBuffers buffers, int startRow, int rowCount, int[] positions) {
    return source.selectRows(buffers, startRow, rowCount, positions);
  }

  @Override
  public boolean mayHaveRevenue(ReadBuffers buffers, int row) {
    return source.mayHaveRevenue(buffers, row);
  }

  @Override
  public int getTypeCode() {
    return source.getTypeCode();
  }

  @Override
  public int @Nullable [] readTupleIndexes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    return source.readTupleIndexes(buffers, group, startRow, rowCount, target);
  }

  @Override
  public void readTimeCells(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    source.readTimeCells(buffers, startRow, rowCount, target);
  }

  @Override
  public long[] getCellStartsMs() {
    return Arrays.stream(source.getCellStartsMs()).map(startMs -> startMs + shiftMs).toArray();
  }

  @Override
  public boolean mayHaveNegativeAmounts(ReadBuffers buffers) {
    return source.mayHaveNegativeAmounts(buffers);
  }

  @Override
  public void announceRead(ReadBuffers buffers, int startRow, int endRow) {
    source.announceRead(buffers, startRow, endRow);
  }

  @Override
  public int findRow(ReadBuffers buffers, int startRow, int endRow, long timeMs) {
    return source.findRow(buffers, startRow, endRow, timeMs - shiftMs);
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    return source
        .splitByBucket(
            buffers, startRow, endRow, timeMs -> bucketEnd.applyAsLong(timeMs + shiftMs) - shiftMs)
        .stream()
        .<Scan>map(part -> new ShiftedScan(part, shiftMs))
        .toList();
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return source.readTimeMs(buffers, row) + shiftMs;
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    source.readTimesMs(buffers, startRow, rowCount, target);
    for (int row = 0; row < rowCount; row++) {
      target[row] += shiftMs;
    }
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    source.readTupleCodes(buffers, group, startRow, rowCount, target);
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    source.readTypeCodes(buffers, startRow, rowCount, target);
  }

  @Override
  public int readSelectedMeasure(
      ReadBuffers buffers,
      Measure measure,
      int startRow,
      int[] positions,
      int count,
      long[] target) {
    return source.readSelectedMeasure(buffers, measure, startRow, positions, count, target);
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    return source.readMeasure(buffers, measure, startRow, rowCount, target);
  }
}
