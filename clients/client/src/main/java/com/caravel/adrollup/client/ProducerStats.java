package com.caravel.adrollup.client;

/** The numbers of a producer's events by result, and the size of those without one yet. */
public record ProducerStats(
    long savedCount, long rejectedCount, long failedCount, long bufferedBytes) {}
