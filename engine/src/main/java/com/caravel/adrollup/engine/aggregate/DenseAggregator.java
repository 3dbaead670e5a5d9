package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import java.util.concurrent.CompletableFuture;

/** Aggregates a small key space in arrays that are indexed by the key. */
final class DenseAggregator implements Aggregator {
  private static final int KEYS_PER_TASK = 4096;

  /**
   * With few keys, consecutive rows use different copies, so no addition waits for the last one.
   */
  private static final int COPY_COUNT = 4;

  private static final int MAX_COPIED_KEY_SPACE = 64;

  private final SumLayout layout;
  private final int copyCount;
  private final int keySpace;
  private final WorkerArrays arrays;

  DenseAggregator(SumLayout layout, ArrayPool pool, int keySpace, int workerCount) {
    this.layout = layout;
    this.keySpace = keySpace;
    copyCount = keySpace <= MAX_COPIED_KEY_SPACE ? COPY_COUNT : 1;
    arrays = new WorkerArrays(pool, workerCount, copyCount * keySpace * layout.stride);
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
    if (copyCount > 1) {
      for (int row = 0; row < count; row++) {
        scratch[row] += (row & (COPY_COUNT - 1)) * keySpace;
      }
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
          arrays.addToFirst(startKey * layout.stride, copyCount * endKey * layout.stride);
          int copyLength = keySpace * layout.stride;
          for (int index = copyLength; index < copyCount * copyLength; index++) {
            totals[index % copyLength] += totals[index];
          }
          collector.offerGroups(workerIndex, key -> key, totals, startKey, endKey);
        });
  }

  @Override
  public void releaseMemory() {
    arrays.releaseArrays();
  }
}
