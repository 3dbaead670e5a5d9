package com.caravel.adrollup.store.file;

/** The bytes [start, end) of a file. */
public record ByteRange(long start, long end) {}
