package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.model.event.EventType;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One worker's sums of raw events by dense key. A word holds {@code count << 42} plus the first
 * amount, and each event type has its own plane of words. Nearly all events are impressions, so a
 * row costs one addition and a group takes 8 bytes of cache. A further plane holds the second
 * amount, and a last one all declared types, if the rows have any. Not thread-safe.
 */
final class PackedSums {
  private static final int DECLARED_PLANE = SumLayout.COUNT_COLUMNS + 1;
  private static final int[] PLANES_BY_TYPE =
      IntStream.range(0, EventType.MAX_COUNT)
          .map(code -> code < SumLayout.COUNT_COLUMNS ? code : DECLARED_PLANE)
          .toArray();
  private static final int COUNT_SHIFT = 42;
  private static final long ONE_EVENT = 1L << COUNT_SHIFT;
  private static final long MAX_MAGNITUDE = ONE_EVENT / 2 - 1;
  private static final int MAX_ROW_COUNT = (1 << (Long.SIZE - COUNT_SHIFT)) - 1;

  /** Magnitudes are added in units of 2^11, so that a batch's total cannot overflow. */
  private static final int MAGNITUDE_SHIFT = 11;

  private final SumLayout layout;
  private final long[] words;
  private final int keyCount;
  private int rowCount;
  private long magnitudeUnits;

  /**
   * Uses the first {@code countPlanes(layout) * keyCount} elements of {@code words}, which must be
   * 0.
   */
  PackedSums(SumLayout layout, long[] words, int keyCount) {
    this.layout = layout;
    this.words = words;
    this.keyCount = keyCount;
  }

  /** Returns the words for each key, or 0 if layout has sums that cannot be packed. */
  static int countPlanes(SumLayout layout) {
    return layout.declaredAmounts.length > 0 || layout.getDeclaredCountCount() > 1
        ? 0
        : DECLARED_PLANE + layout.getDeclaredCountCount();
  }

  /**
   * Adds a batch for which {@link SumLayout#addsPlainEvents} holds, and overwrites {@code keys}.
   * Returns false and changes nothing if a word might overflow.
   */
  boolean tryAddBatch(RowBatch batch, int[] keys) {
    int count = batch.getSelectedCount();
    long[] amounts = layout.readAmount(batch, 0);
    long newUnits = magnitudeUnits + sumMagnitudeUnits(amounts, count);
    if (rowCount + count > MAX_ROW_COUNT || newUnits > MAX_MAGNITUDE >> MAGNITUDE_SHIFT) {
      return false;
    }
    rowCount += count;
    magnitudeUnits = newUnits;
    if (layout.getAmountCount() > 1) {
      SumLayout.addSparseColumn(
          words, keys, SumLayout.COUNT_COLUMNS * keyCount, layout.readAmount(batch, 1), count, 1);
    }
    selectPlanes(
        keys,
        batch.mayHaveDeclaredTypes() ? batch.mapTypeCodes(PLANES_BY_TYPE) : batch.readTypeCodes(),
        keyCount,
        count);
    addEvents(words, keys, amounts, count);
    return true;
  }

  int getRowCount() {
    return rowCount;
  }

  /**
   * Adds the keys [startKey, endKey) to the start of {@code sums}, which are in the {@link
   * SumLayout}.
   */
  void addTo(long[] sums, int startKey, int endKey) {
    int stride = layout.stride;
    boolean hasDeclaredTypes = layout.getDeclaredCountCount() > 0;
    for (int key = startKey; key < endKey; key++) {
      long impressions = words[key];
      long clicks = words[keyCount + key];
      long conversions = words[2 * keyCount + key];
      long declared = hasDeclaredTypes ? words[DECLARED_PLANE * keyCount + key] : 0;
      if ((impressions | clicks | conversions | declared) != 0) {
        int offset = (key - startKey) * stride;
        addWord(impressions, sums, offset, 0);
        addWord(clicks, sums, offset, 1);
        addWord(conversions, sums, offset, 2);
        if (hasDeclaredTypes) {
          addWord(declared, sums, offset, layout.firstDeclaredCount);
        }
        sums[offset + layout.getSecondAmountColumn()] +=
            words[SumLayout.COUNT_COLUMNS * keyCount + key];
      }
    }
  }

  void clear() {
    Arrays.fill(words, 0, countPlanes(layout) * keyCount, 0);
    rowCount = 0;
    magnitudeUnits = 0;
  }

  private static void addWord(long word, long[] sums, int offset, int countColumn) {
    long count = (word + ONE_EVENT / 2) >>> COUNT_SHIFT;
    sums[offset + countColumn] += count;
    sums[offset + SumLayout.FIRST_AMOUNT_COLUMN] += word - (count << COUNT_SHIFT);
  }

  private static long sumMagnitudeUnits(long[] amounts, int count) {
    long units = count;
    for (int row = 0; row < count; row++) {
      units += Math.abs(amounts[row]) >>> MAGNITUDE_SHIFT;
    }
    return units;
  }

  private static void selectPlanes(int[] keys, int[] types, int keyCount, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] += types[row] * keyCount;
    }
  }

  private static void addEvents(long[] words, int[] indexes, long[] amounts, int count) {
    for (int row = 0; row < count; row++) {
      words[indexes[row]] += ONE_EVENT + amounts[row];
    }
  }
}
