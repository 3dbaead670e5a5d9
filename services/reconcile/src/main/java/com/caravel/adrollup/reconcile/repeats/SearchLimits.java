package com.caravel.adrollup.reconcile.repeats;

/**
 * The sizes that bound the memory of the search for repeats.
 *
 * @param maxCandidateCount the candidates of one round, over all shards
 * @param maxPairedCount the related events of one round, over all shards
 * @param minIndexedRowCount a replica's smaller days are read from the store, which is faster than
 *     writing their index files
 */
public record SearchLimits(int maxCandidateCount, int maxPairedCount, long minIndexedRowCount) {
  public static final SearchLimits DEFAULT = new SearchLimits(400_000, 20_000, 5_000_000);
}
