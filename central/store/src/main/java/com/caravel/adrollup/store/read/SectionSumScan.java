package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.row.SectionSums;
import com.caravel.adrollup.store.row.Sections;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * One entry of {@code sums} as a rollup row without dimensions.
 *
 * @param timeMs a time in the bucket of all of its events
 */
record SectionSumScan(
    StoreDictionary dictionary, long advertiser, long timeMs, SectionSums sums, int entry)
    implements Scan {
  @Override
  public StoreDictionary getDictionary() {
    return dictionary;
  }

  @Override
  public long getAdvertiser() {
    return advertiser;
  }

  @Override
  public int getRowCount() {
    return 1;
  }

  @Override
  public int getTypeMask() {
    return sums.getTypeMask();
  }

  @Override
  public boolean isRollup() {
    return true;
  }

  @Override
  public boolean isRetraction() {
    return Sections.isRetraction(sums.getSectionId(entry));
  }

  @Override
  public boolean isTimeOrdered() {
    return false;
  }

  @Override
  public long getMinTimeMs() {
    return timeMs;
  }

  @Override
  public long getMaxTimeMs() {
    return timeMs;
  }

  @Override
  public List<Scan> splitByBucket(
      ReadBuffers buffers, int startRow, int endRow, LongUnaryOperator bucketEnd) {
    return List.of(this);
  }

  @Override
  public long readTimeMs(ReadBuffers buffers, int row) {
    return timeMs;
  }

  @Override
  public void readTimesMs(ReadBuffers buffers, int startRow, int rowCount, long[] target) {
    target[0] = timeMs;
  }

  @Override
  public void readTupleCodes(
      ReadBuffers buffers, DimensionGroup group, int startRow, int rowCount, int[] target) {
    throw new IllegalArgumentException("The sums of a section lack group=" + group);
  }

  @Override
  public void readTypeCodes(ReadBuffers buffers, int startRow, int rowCount, int[] target) {
    throw new IllegalStateException("A rollup scan has no type codes");
  }

  @Override
  public int readMeasure(
      ReadBuffers buffers, Measure measure, int startRow, int rowCount, long[] target) {
    target[0] = sums.getSum(entry, measure);
    return Long.SIZE - Long.numberOfLeadingZeros(Math.abs(target[0]));
  }
}
