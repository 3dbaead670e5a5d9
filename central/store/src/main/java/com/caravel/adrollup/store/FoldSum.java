package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;

/**
 * What a store has gained from one site group between two moments. If it has stored every row of
 * batches and nothing else, sum equals the wrapping sum of {@link
 * com.caravel.adrollup.store.access.ProbeHashes#computeDigestTerms} over their rows in its shard.
 *
 * <p>The sum is the growth of the recorded digests, which a recount compares with the rows on disk,
 * plus a term for each copy whose body was already stored, computed from that stored body, less the
 * terms of the rows that the other groups passed to folds. So a row that a fold loses changes the
 * sums of all groups. A fold without coverage changes no sum. An import or a purge also changes the
 * digests, so a difference need not be a fault.
 *
 * @param batches the growth of the coverage
 */
public record FoldSum(String group, Coverage batches, long sum) {}
