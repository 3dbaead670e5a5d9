package com.caravel.adrollup.store;

/**
 * A summary of the stored bodies in one UTC hour. It depends on their values alone, not on arrival
 * order, dictionary codes or file layout, so replicas with equal events have equal digests.
 *
 * @param rowCount number of identities, void ones included
 * @param digest wrapping sum of a 64-bit hash of each body and its time of saving, superseded ones
 *     included
 */
public record HourDigest(long hourStartMs, long rowCount, long digest) {}
