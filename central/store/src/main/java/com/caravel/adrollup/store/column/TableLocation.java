package com.caravel.adrollup.store.column;

/** The position and shape of a {@link Table} within its file. */
public record TableLocation(long offset, long length, int rowCount, int columnCount) {}
