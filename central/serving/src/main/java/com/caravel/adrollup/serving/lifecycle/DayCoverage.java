package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.store.RowDigest;

/**
 * The rows of one advertiser and UTC day for which some of a slot's tables together stand.
 *
 * @param cutoffMs they are the bodies saved before this time, or the day's sealed events if it is
 *     {@link SavedRange#SEALED_CUTOFF_MS}
 * @param digest of those rows, summed over all shards
 */
public record DayCoverage(long dayStartMs, long cutoffMs, RowDigest digest) {}
