package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;

/**
 * A raw or rollup table whose times lie in [minTimeMs, maxTimeMs].
 *
 * @param sortedMask the dimension mask of a rollup whose time cells are sorted by key, or else 0
 */
public record EventTable(
    Table table,
    Dictionary dictionary,
    boolean isRollup,
    long minTimeMs,
    long maxTimeMs,
    int sortedMask) {
  public EventTable(
      Table table, Dictionary dictionary, boolean isRollup, long minTimeMs, long maxTimeMs) {
    this(table, dictionary, isRollup, minTimeMs, maxTimeMs, 0);
  }
}
