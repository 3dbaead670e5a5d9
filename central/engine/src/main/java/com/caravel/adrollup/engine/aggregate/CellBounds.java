package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.Metric;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * For each of the {@link Cells}, the sum of the positive contributions to one metric. No group in a
 * cell can exceed it.
 */
final class CellBounds {
  private static final int CELLS_PER_TASK = 8192;

  private final Measure measure;
  private final int cellCount;
  private final WorkerArrays arrays;
  private long[] totals = new long[0];

  CellBounds(Metric metric, ArrayPool pool, int cellCount, int workerCount) {
    measure = metric.getMeasure();
    this.cellCount = cellCount;
    arrays = new WorkerArrays(pool, workerCount, cellCount);
  }

  long getRequiredBytes() {
    return arrays.getMaxBytes();
  }

  void addBatch(int workerIndex, RowBatch batch, int[] cells) {
    addValues(
        arrays.getArray(workerIndex),
        cells,
        batch.readMeasure(measure),
        batch.getSelectedCount(),
        batch.getScan().isRetraction() ? -1 : 1);
  }

  private static void addValues(long[] bounds, int[] cells, long[] values, int count, long sign) {
    for (int row = 0; row < count; row++) {
      long value = values[row] * sign;
      bounds[cells[row]] += value & ~(value >> (Long.SIZE - 1));
    }
  }

  /** Adds up the workers' bounds, after which they can be read. */
  CompletableFuture<?> combineWorkers(Job job, int workerCount) {

    totals = new long[cellCount];
    return job.runStage(
        Math.ceilDiv(cellCount, CELLS_PER_TASK),
        workerCount,
        (_, task) -> {
          int start = task * CELLS_PER_TASK;
          int end = Math.min(cellCount, start + CELLS_PER_TASK);
          arrays.addTo(start, end - start, totals, start);
        });
  }

  /** Returns the workers' arrays to the pool. The combined bounds stay readable. */
  void releaseMemory() {
    arrays.releaseArrays();
  }

  int getCellCount() {
    return cellCount;
  }

  /** Returns the number of cells whose bound exceeds {@code factor} times the mean. */
  long countOutliers(double factor) {
    double threshold = factor * Arrays.stream(totals).average().orElseThrow();
    return Arrays.stream(totals).filter(bound -> bound > threshold).count();
  }

  long getBound(int cell) {
    return totals[cell];
  }

  /** Returns at most {@code maxCount} cells, whose bounds exceed those of all others. */
  Cells selectHighest(int maxCount) {
    // The buffer keeps the maxCount + 1 highest bounds seen, in its upper half after each sort.
    int keptCount = maxCount + 1;
    long[] buffer = new long[2 * keptCount];
    long threshold = 0;
    int addedCount = 0;
    for (long bound : totals) {
      if (bound > threshold) {
        buffer[addedCount++] = bound;
        if (addedCount == keptCount) {
          Arrays.sort(buffer);
          threshold = buffer[keptCount];
          addedCount = 0;
        }
      }
    }
    Arrays.sort(buffer);
    long cutoff = buffer[keptCount];
    return new Cells(cellCount, cell -> totals[cell] > cutoff);
  }
}
