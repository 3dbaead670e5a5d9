package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.model.event.EventType;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * One worker's sums of a cube's impressions by dense key. A word holds {@code count << 38} plus the
 * first amount, so a row costs one addition, and a group takes a fifth of the cache that it takes
 * in the {@link SumLayout}. Not thread-safe.
 */
final class PackedImpressions {
  private static final int COUNT_SHIFT = 38;
  private static final int COUNT_BITS = Long.SIZE - COUNT_SHIFT;
  private static final int TYPE_CODE = EventType.IMPRESSION.getCode();

  private final SumLayout layout;
  private final long[] words;
  private final int keyCount;

  /** The totals of all words, which bound each. */
  private long totalCount;

  private long totalAmount;
  private long rowCount;

  /** Uses the first {@code keyCount} elements of {@code words}, which must be 0. */
  PackedImpressions(SumLayout layout, long[] words, int keyCount) {
    this.layout = layout;
    this.words = words;
    this.keyCount = keyCount;
  }

  static boolean acceptsBatch(SumLayout layout, RowBatch batch) {
    return layout.addsTypedRows(batch)
        && batch.getScan().getTypeCode() == TYPE_CODE
        && !layout.hasSecondAmount(batch)
        && layout.declaredAmounts.length == 0;
  }

  /**
   * Adds a batch for which {@link #acceptsBatch} holds. If a word might overflow, it either moves
   * the words to {@code sums} first, or returns false and changes nothing.
   */
  boolean tryAddBatch(RowBatch batch, int[] keys, Supplier<long[]> sums) {
    int count = batch.getSelectedCount();
    long[] counts = batch.readCounts();
    long[] amounts = layout.readAmount(batch, 0);
    long addedCount = sumValues(counts, count);
    long addedAmount = sumValues(amounts, count);
    if (!fitsInWord(totalCount + addedCount, totalAmount + addedAmount)) {
      // Emptying the words does not pay if few rows fill them.
      if (rowCount < keyCount || !fitsInWord(addedCount, addedAmount)) {
        return false;
      }
      addTo(sums.get(), 0, keyCount);
      Arrays.fill(words, 0, keyCount, 0);
      totalCount = 0;
      totalAmount = 0;
      rowCount = 0;
    }
    totalCount += addedCount;
    totalAmount += addedAmount;
    rowCount += count;
    addRows(words, keys, counts, amounts, count);
    return true;
  }

  /**
   * Adds the keys [startKey, endKey) to the start of {@code sums}, which are in the {@link
   * SumLayout}.
   */
  void addTo(long[] sums, int startKey, int endKey) {
    for (int key = startKey, offset = 0; key < endKey; key++, offset += layout.stride) {
      sums[offset + TYPE_CODE] += words[key] >>> COUNT_SHIFT;
      sums[offset + SumLayout.FIRST_AMOUNT_COLUMN] += words[key] & ((1L << COUNT_SHIFT) - 1);
    }
  }

  private static boolean fitsInWord(long count, long amount) {
    return count >>> COUNT_BITS == 0 && amount >>> COUNT_SHIFT == 0;
  }

  /** Returns the sum, or a number that fits in no word if one of {@code values} does not. */
  private static long sumValues(long[] values, int count) {
    long sum = 0;
    long bits = 0;
    for (int row = 0; row < count; row++) {
      // The compiler vectorizes a reduction only if its loop has another operation.
      sum += values[row] & Long.MAX_VALUE;
      bits |= values[row] >>> COUNT_SHIFT;
    }
    return bits == 0 ? sum : 1L << COUNT_SHIFT;
  }

  /** Loads four keys before storing, because a load after a store to a computed index is slow. */
  private static void addRows(long[] words, int[] keys, long[] counts, long[] amounts, int count) {
    int row = 0;
    for (; row < count - 3; row += 4) {
      int first = keys[row];
      int second = keys[row + 1];
      int third = keys[row + 2];
      int fourth = keys[row + 3];
      words[first] += (counts[row] << COUNT_SHIFT) + amounts[row];
      words[second] += (counts[row + 1] << COUNT_SHIFT) + amounts[row + 1];
      words[third] += (counts[row + 2] << COUNT_SHIFT) + amounts[row + 2];
      words[fourth] += (counts[row + 3] << COUNT_SHIFT) + amounts[row + 3];
    }
    for (; row < count; row++) {
      words[keys[row]] += (counts[row] << COUNT_SHIFT) + amounts[row];
    }
  }
}
