package com.caravel.adrollup.ingest;

/**
 * One rejected record.
 *
 * @param line counts from 1: the record's first line, or its position in a JSON array
 */
public record LineError(long line, String code, String detail) {}
