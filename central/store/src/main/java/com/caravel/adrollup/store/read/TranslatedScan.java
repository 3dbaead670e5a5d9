package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.dictionary.Translation;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A scan that is not clustered, with its tuple codes translated. */
record TranslatedScan(Scan source, Translation translation) implements Scan {
  @Override
  public StoreDictionary getDictionary() {
    return translation.getTarget();
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    source.readTupleCodes(buffers, group, startRow, rowCount, target);
    translation.getMapping(group).mapCodes(target, rowCount, target);
  }

  @Override
  public int @Nullable [] readTupleIndexes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    int[] tuples = translation.getMapping(group).findArray();
    (tuples == null ? this : source).readTupleCodes(buffers, group, startRow, rowCount, target);
    return tuples;
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    return source.splitByBucket(buffers, startRow, endRow, bucketEnd).stream()
        .<Scan>map(part -> new TranslatedScan(part, translation))
        .toList();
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
    return source.getMinTimeMs();
  }

  @Override
  public long getMaxTimeMs() {
    return source.getMaxTimeMs();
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
  public int countBatchRows(ReadBuffers buffers, int startRow) {
    return source.countBatchRows(buffers, startRow);
  }

  @Override
  public boolean mayHaveRevenue(ReadBuffers buffers, int row) {
    return source.mayHaveRevenue(buffers, row);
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
    return source.findRow(buffers, startRow, endRow, timeMs);
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return source.readTimeMs(buffers, row);
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    source.readTimesMs(buffers, startRow, rowCount, target);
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
