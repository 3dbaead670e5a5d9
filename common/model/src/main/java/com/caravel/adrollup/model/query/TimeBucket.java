package com.caravel.adrollup.model.query;

/**
 * An interval [{@code startMs}, {@code endMs}) of a query's range in which all events have the same
 * time key. Several buckets may share a {@code key}, as with cyclic grains; their events belong to
 * the same group.
 *
 * @param key identifies the group; {@link TimeBuckets#getKeyValue} gives its column values
 */
public record TimeBucket(long startMs, long endMs, long key) {}
