package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.List;
import java.util.function.LongUnaryOperator;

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
  public int getOffsetInBlock(int row) {
    return source.getOffsetInBlock(row);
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
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    return source.readMeasure(buffers, measure, startRow, rowCount, target);
  }
}
