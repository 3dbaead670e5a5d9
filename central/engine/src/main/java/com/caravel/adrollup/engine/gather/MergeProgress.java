package com.caravel.adrollup.engine.gather;

/**
 * How far a merge of several hash ranges has come.
 *
 * @param completedShare from 0 to 1
 * @param remainingGroupCount the groups that have not been merged, summed over the shards
 */
public record MergeProgress(double completedShare, long remainingGroupCount) {
  private static final long NANOS_PER_GROUP = 300;

  /** Returns the CPU time, on all nodes, of merging the remaining groups, without further scans. */
  public long estimateRemainingCpuNanos() {
    return remainingGroupCount * NANOS_PER_GROUP;
  }
}
