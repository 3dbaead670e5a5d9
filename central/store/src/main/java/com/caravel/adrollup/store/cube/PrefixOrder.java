package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.KeySorter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Orders values of a dictionary that still grows, by their first 16 bytes and then by their codes.
 * That keeps the values of a prefix filter together, is the same in every build, and reads each
 * value once, whereas a full order of millions of texts was a third of all builds.
 */
final class PrefixOrder {
  private static final int PREFETCH_COUNT = 64;

  /** Keeps the loads of the prefetches alive. */
  @SuppressWarnings("unused")
  private static int prefetchedBits;

  private PrefixOrder() {}

  /** Returns the indexes of the ascending codes in the order of their values. */
  static int[] sortValues(Dictionary dictionary, Dimension dimension, int[] codes) {
    int[] order = IntStream.range(0, codes.length).toArray();
    long[] firstWords = new long[codes.length];
    if (dimension.isNumeric()) {
      Arrays.setAll(firstWords, index -> dictionary.getLong(dimension, codes[index]));
      KeySorter.sortRows(firstWords, order, 0, order.length);
      return order;
    }
    long[] secondWords = new long[codes.length];
    for (int start = 0; start < codes.length; start += PREFETCH_COUNT) {
      int[] batch =
          Arrays.copyOfRange(codes, start, Math.min(codes.length, start + PREFETCH_COUNT));
      prefetchedBits = dictionary.prefetchValues(dimension, batch, batch.length);
      for (int index = 0; index < batch.length; index++) {
        byte[] prefix = Arrays.copyOf(dictionary.getUtf8(dimension, batch[index]), 2 * Long.BYTES);
        firstWords[start + index] = readKey(prefix, 0);
        secondWords[start + index] = readKey(prefix, Long.BYTES);
      }
    }
    KeySorter.sortRows(secondWords, order, 0, order.length);
    long[] keys = secondWords;
    Arrays.setAll(keys, position -> firstWords[order[position]]);
    KeySorter.sortRows(keys, order, 0, order.length);
    return order;
  }

  /** Returns a number whose signed order is the unsigned order of eight bytes. */
  private static long readKey(byte[] bytes, int offset) {
    return Long.reverseBytes(ByteSlices.readWord(bytes, offset)) ^ Long.MIN_VALUE;
  }
}
