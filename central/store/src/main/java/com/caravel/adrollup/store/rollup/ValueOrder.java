package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.StableOrder;
import java.util.Arrays;

/**
 * The order of rows within a time cell of a sorted rollup: by a hash of the value of its first
 * dimension. Stored files depend on it. Unlike a value's code, the hash survives a purge.
 */
public final class ValueOrder {
  private ValueOrder() {}

  /** Returns the dimension by which a rollup with dimensionMask, which is not 0, is sorted. */
  public static Dimension getSortDimension(int dimensionMask) {
    return DimensionGroup.ALL.stream()
        .flatMap(group -> DimensionMask.listDimensions(dimensionMask, group).stream())
        .findFirst()
        .orElseThrow();
  }

  /** Returns a number in [0, 2^30) by which the rows with valueCode are ordered. */
  public static int hashValue(Dictionary dictionary, Dimension dimension, int valueCode) {
    return (int) (dictionary.computeValueHash(dimension, valueCode) >>> 34);
  }

  /** Returns distinct numbers in this order for the first count value codes of dimension. */
  static int[] rankValues(Dictionary dictionary, Dimension dimension, int count) {
    int[] ranks = new int[count];
    Arrays.setAll(ranks, valueCode -> hashValue(dictionary, dimension, valueCode));
    StableOrder.replaceKeysByRanks(ranks, Integer.MAX_VALUE);
    return ranks;
  }

  /** Works like {@link #rankValues} for the tuple codes of the group of dimension. */
  static int[] rankTuples(Dictionary dictionary, Dimension dimension, int count) {
    int[] valueRanks = rankValues(dictionary, dimension, dictionary.getValueCount(dimension));
    int[] ranks = new int[count];
    Arrays.setAll(ranks, tupleCode -> valueRanks[dictionary.getValueCode(dimension, tupleCode)]);
    StableOrder.replaceKeysByRanks(ranks, valueRanks.length);
    return ranks;
  }
}
