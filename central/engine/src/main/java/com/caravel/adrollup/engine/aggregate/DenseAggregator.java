package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Aggregates a small key space in arrays that are indexed by the key. */
final class DenseAggregator implements Aggregator {
  private static final int KEYS_PER_CHUNK = 512;

  /** The number of keys that a task reads, over the arrays of all workers. */
  private static final int KEYS_PER_TASK = 1 << 17;

  /**
   * With few keys, consecutive rows use different copies, so no addition waits for the last one.
   */
  private static final int COPY_COUNT = 4;

  private static final int MAX_COPIED_KEY_SPACE = 64;

  /** A table, because the compiler does not vectorize loops that use their index as a value. */
  private static final int[] COPY_BY_ROW =
      IntStream.range(0, RowBatch.MAX_CAPACITY).map(row -> row % COPY_COUNT).toArray();

  /** Which rows are summed in single words. */
  enum Packing {
    NONE,
    /** See {@link PackedImpressions}. */
    IMPRESSIONS,
    /** See {@link PackedSums}. */
    EVENTS;

    int countWordsPerKey(SumLayout layout) {
      return switch (this) {
        case NONE -> 0;
        case IMPRESSIONS -> 1;
        case EVENTS -> PackedSums.countPlanes(layout);
      };
    }
  }

  private final SumLayout layout;
  private final int copyCount;
  private final int keySpace;
  private final long firstKey;
  private final Packing packing;

  /** The copies of all keys, then {@link #COPY_COUNT} slots for rejected rows. */
  private final int slotCount;

  private final WorkerArrays arrays;
  private final WorkerArrays packedArrays;
  private final @Nullable PackedSums[] packedSums;
  private final @Nullable PackedImpressions[] packedImpressions;

  /** Creates an aggregator whose key 0 stands for the query's {@code firstKey}. */
  DenseAggregator(
      SumLayout layout,
      ArrayPool pool,
      long firstKey,
      int keySpace,
      int workerCount,
      Packing packing) {
    int wordsPerKey = packing.countWordsPerKey(layout);
    this.packing = wordsPerKey == 0 ? Packing.NONE : packing;
    this.firstKey = firstKey;
    this.layout = layout;
    this.keySpace = keySpace;
    copyCount = keySpace <= MAX_COPIED_KEY_SPACE ? COPY_COUNT : 1;
    slotCount = copyCount * keySpace + COPY_COUNT;
    arrays = new WorkerArrays(pool, workerCount, slotCount * layout.stride);
    packedArrays = new WorkerArrays(pool, workerCount, slotCount * wordsPerKey);
    packedSums = new PackedSums[workerCount];
    packedImpressions = new PackedImpressions[workerCount];
  }

  long getFirstKey() {
    return firstKey;
  }

  int getWorkerCount() {
    return packedSums.length;
  }

  @Override
  public long getRequiredBytes() {
    return arrays.getMaxBytes() + packedArrays.getMaxBytes();
  }

  @Override
  public void addBatch(int workerIndex, RowBatch batch, long[] keys, int[] scratch) {
    int count = batch.getSelectedCount();
    for (int row = 0; row < count; row++) {
      scratch[row] = (int) keys[row];
    }
    addRows(workerIndex, batch, scratch, null);
  }

  /**
   * Adds the selected rows whose element of {@code matches} is 1, or all. Overwrites {@code keys}.
   */
  void addRows(int workerIndex, RowBatch batch, int[] keys, int @Nullable [] matches) {
    if (copyCount > 1) {
      selectCopies(keys, keySpace, batch.getSelectedCount());
    }
    if (matches != null) {
      redirectRejectedRows(keys, matches, copyCount * keySpace, batch.getSelectedCount());
    }
    boolean isPacked =
        switch (packing) {
          case NONE -> false;
          case IMPRESSIONS ->
              PackedImpressions.acceptsBatch(layout, batch)
                  && tryAddImpressions(workerIndex, batch, keys);
          case EVENTS -> layout.addsPlainEvents(batch) && tryAddEvents(workerIndex, batch, keys);
        };
    if (!isPacked) {
      layout.accumulateBatch(batch, keys, arrays.getArray(workerIndex));
    }
  }

  @Override
  public CompletableFuture<?> emitGroups(Job job, GroupCollector collector) {
    int taskKeyCount = Math.max(KEYS_PER_CHUNK, KEYS_PER_TASK / packedSums.length);
    return job.runStage(
        Math.ceilDiv(keySpace, taskKeyCount),
        packedSums.length,
        (_, taskIndex) -> {
          long[] totals = new long[Math.min(keySpace, KEYS_PER_CHUNK) * layout.stride];
          int endKey = Math.min(keySpace, (taskIndex + 1) * taskKeyCount);
          for (int key = taskIndex * taskKeyCount; key < endKey; key += KEYS_PER_CHUNK) {
            emitChunk(key, Math.min(KEYS_PER_CHUNK, endKey - key), totals, collector);
          }
        });
  }

  private void emitChunk(int startKey, int keyCount, long[] totals, GroupCollector collector) {
    Arrays.fill(totals, 0);
    for (int slot = startKey; slot < copyCount * keySpace; slot += keySpace) {
      arrays.addTo(slot * layout.stride, keyCount * layout.stride, totals, 0);
      for (PackedImpressions packed : packedImpressions) {
        if (packed != null) {
          packed.addTo(totals, slot, slot + keyCount);
        }
      }
      for (PackedSums packed : packedSums) {
        if (packed != null) {
          packed.addTo(totals, slot, slot + keyCount);
        }
      }
    }
    collector.offerGroups(index -> firstKey + startKey + index, totals, keyCount);
  }

  @Override
  public void releaseMemory() {
    arrays.releaseArrays();
    packedArrays.releaseArrays();
  }

  private boolean tryAddImpressions(int workerIndex, RowBatch batch, int[] keys) {
    PackedImpressions packed = packedImpressions[workerIndex];
    if (packed == null) {
      packed = new PackedImpressions(layout, packedArrays.getArray(workerIndex), slotCount);
      packedImpressions[workerIndex] = packed;
    }
    return packed.tryAddBatch(batch, keys, () -> arrays.getArray(workerIndex));
  }

  private boolean tryAddEvents(int workerIndex, RowBatch batch, int[] keys) {
    PackedSums packed = packedSums[workerIndex];
    if (packed == null) {
      packed = new PackedSums(layout, packedArrays.getArray(workerIndex), slotCount);
      packedSums[workerIndex] = packed;
    }
    if (packed.tryAddBatch(batch, keys)) {
      return true;
    }
    // Emptying the words does not pay if the amounts are so large that few rows fill them.
    if (packed.getRowCount() > slotCount) {
      packed.addTo(arrays.getArray(workerIndex), 0, slotCount);
      packed.clear();
    }
    return false;
  }

  private static void selectCopies(int[] keys, int keySpace, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] += COPY_BY_ROW[row] * keySpace;
    }
  }

  private static void redirectRejectedRows(int[] keys, int[] matches, int firstSlot, int count) {
    for (int row = 0; row < count; row++) {
      keys[row] =
          (keys[row] & -matches[row]) | ((firstSlot + COPY_BY_ROW[row]) & (matches[row] - 1));
    }
  }
}
