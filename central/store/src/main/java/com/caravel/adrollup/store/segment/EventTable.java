package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;

/** A raw or rollup table whose times lie in [minTimeMs, maxTimeMs]. */
public record EventTable(
    Table table, Dictionary dictionary, boolean isRollup, long minTimeMs, long maxTimeMs) {}
