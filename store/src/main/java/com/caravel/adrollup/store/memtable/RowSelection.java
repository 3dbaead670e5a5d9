package com.caravel.adrollup.store.memtable;

/** The memtable rows references[0, rowCount), with the inclusive bounds of their times. */
@SuppressWarnings("ArrayRecordComponent")
record RowSelection(int[] references, int rowCount, long minTimeMs, long maxTimeMs) {}
