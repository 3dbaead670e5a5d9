package com.caravel.adrollup.engine.aggregate;

/**
 * The sizes that fit aggregation to the CPU caches. They never affect results; tests shrink them to
 * reach every path with little data.
 *
 * @param morselUnits the work units, about rows, of one task
 * @param maxDenseKeySpace the largest key space that is aggregated in arrays indexed by key
 * @param localGroupCount the number of groups at which a thread spills its hash table
 * @param runRecordCount the number of records that a thread sorts into partitions at a time; a
 *     power of two
 * @param minPruningRowCount the smallest scan, and key space, for which a top-N is pruned
 * @param minSamplingRowsPerGroup the scanned rows for each result row from which a sample finds a
 *     top-N's groups. A shard that returns extra rows to a coordinator often has fewer.
 * @param maxKeySpace the largest key space that is packed without a prefix table
 */
public record Tuning(
    int morselUnits,
    int maxDenseKeySpace,
    int localGroupCount,
    int runRecordCount,
    int minPruningRowCount,
    int minSamplingRowsPerGroup,
    long maxKeySpace) {
  public static final Tuning DEFAULT =
      new Tuning(1 << 17, 1 << 22, 31 << 10, 1 << 16, 1 << 17, 1 << 15, Long.MAX_VALUE);
}
