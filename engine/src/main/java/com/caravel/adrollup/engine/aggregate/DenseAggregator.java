package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import java.util.concurrent.CompletableFuture;

/** Aggregates a small key space in arrays that are indexed by the key. */
final class DenseAggregator implements Aggregator {
  private static final int KEYS_PER_TASK = 4096;

  private final SumLayout layout;
  private final int keySpace;
  private final WorkerArrays arrays;

  DenseAggregator(SumLayout layout, int keySpace, int workerCount) {
    this.layout = layout;
    this.keySpace = keySpace;
    arrays = new WorkerArrays(workerCount, keySpace * layout.stride);
  }

  @Override
  public long getRequiredBytes() {
    return arrays.getMaxBytes();
  }

  @Override
  public void addBatch(int workerIndex, RowBatch batch, long[] keys, int[] scratch) {
    int count = batch.getSelectedCount();
    for (int row = 0; row < count; row++) {
      scratch[row] = (int) keys[row];
    }
    layout.accumulateBatch(batch, scratch, arrays.getArray(workerIndex));
  }

  @Override
  public CompletableFuture<?> emitGroups(Job job, GroupCollector collector) {
    long[] totals = arrays.getArray(0);
    return job.runStage(
        Math.ceilDiv(keySpace, KEYS_PER_TASK),
        collector.getWorkerCount(),
        (workerIndex, taskIndex) -> {
          int startKey = taskIndex * KEYS_PER_TASK;
          int endKey = Math.min(keySpace, startKey + KEYS_PER_TASK);
          arrays.addToFirst(startKey * layout.stride, endKey * layout.stride);
          collector.offerGroups(workerIndex, key -> key, totals, startKey, endKey);
        });
  }
}
