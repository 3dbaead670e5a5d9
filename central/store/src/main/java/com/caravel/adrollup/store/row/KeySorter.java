package com.caravel.adrollup.store.row;

/**
 * Sorts keys together with their row references. The JDK's sort of longs uses SIMD instructions on
 * few processors, and takes two to four times as long on the others. Not thread-safe.
 */
public final class KeySorter {
  /** Ranges of up to this length are left to an insertion sort. */
  private static final int MAX_INSERTED_COUNT = 24;

  /** A pass has at most this many bits, so that the ends of its buckets stay in the cache. */
  private static final int MAX_DIGIT_BITS = 11;

  private final long[] keys;
  private final int[] references;
  private final long[] copiedKeys;
  private final int[] copiedReferences;

  private KeySorter(long[] keys, int[] references, int count) {
    this.keys = keys;
    this.references = references;
    copiedKeys = new long[count];
    copiedReferences = new int[count];
  }

  /** Sorts [start, end) of both arrays by key. Rows with equal keys keep their order. */
  public static void sortRows(long[] keys, int[] references, int start, int end) {
    if (end - start > MAX_INSERTED_COUNT) {
      new KeySorter(keys, references, end - start).distributeRows(start, end);
    }
    for (int index = start + 1; index < end; index++) {
      long key = keys[index];
      if (key < keys[index - 1]) {
        int reference = references[index];
        int position = index;
        for (; position > start && key < keys[position - 1]; position--) {
          keys[position] = keys[position - 1];
          references[position] = references[position - 1];
        }
        keys[position] = key;
        references[position] = reference;
      }
    }
  }

  /**
   * Divides [start, end) by the leading bits of its keys, until each bucket is short or uniform.
   */
  private void distributeRows(int start, int end) {
    long minKey = Long.MAX_VALUE;
    long maxKey = Long.MIN_VALUE;
    for (int index = start; index < end; index++) {
      minKey = Math.min(minKey, keys[index]);
      maxKey = Math.max(maxKey, keys[index]);
    }
    if (minKey == maxKey) {
      return;
    }
    int count = end - start;
    int digitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    // The range may wrap; it is correct as an unsigned number.
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maxKey - minKey) - digitBits);
    int[] bucketEnds = new int[(int) ((maxKey - minKey) >>> shift) + 2];
    for (int index = start; index < end; index++) {
      bucketEnds[(int) ((keys[index] - minKey) >>> shift) + 1]++;
    }
    for (int bucket = 0, sum = start; bucket < bucketEnds.length; bucket++) {
      sum += bucketEnds[bucket];
      bucketEnds[bucket] = sum;
    }
    System.arraycopy(keys, start, copiedKeys, 0, count);
    System.arraycopy(references, start, copiedReferences, 0, count);
    for (int index = 0; index < count; index++) {
      int position = bucketEnds[(int) ((copiedKeys[index] - minKey) >>> shift)]++;
      keys[position] = copiedKeys[index];
      references[position] = copiedReferences[index];
    }
    int bucketStart = start;
    for (int bucketEnd : bucketEnds) {
      if (bucketEnd - bucketStart > MAX_INSERTED_COUNT) {
        distributeRows(bucketStart, bucketEnd);
      }
      bucketStart = bucketEnd;
    }
  }
}
