package com.caravel.adrollup.query.result;

/**
 * The work behind an answer, over all shards.
 *
 * @param storesScanned the number of shards, or 1 if a home replica answered
 */
public record ReportStats(
    long elapsedMs, long rawRowsScanned, long rollupRowsScanned, int storesScanned) {}
