package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import java.util.concurrent.CompletableFuture;

/** Sums the rows of one pass by key, with separate state for each worker. */
interface Aggregator {
  /** Returns the memory to reserve before the first batch. */
  long getRequiredBytes();

  /** Adds the selected rows of {@code batch}, whose keys are {@code keys}. */
  void addBatch(int workerIndex, RowBatch batch, long[] keys, int[] scratch);

  /** Combines the workers' state, and offers each group to {@code collector} once. */
  CompletableFuture<?> emitGroups(Job job, GroupCollector collector);

  /** Returns pooled memory. No task may be running. */
  void releaseMemory();
}
