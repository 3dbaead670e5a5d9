package com.caravel.adrollup.store;

/**
 * Bodies of one advertiser to look for in a store.
 *
 * @param timesMs their event times, ascending and not empty
 * @param bodyHashes their {@code ProbeHashes.computeProbeHashes probe hashes}, in the same order
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record BodyProbes(long advertiser, long[] timesMs, long[] bodyHashes) {}
