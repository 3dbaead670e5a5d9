package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.RowBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's state for aggregating spilled partitions. A partition's hash table would exceed the
 * L2 cache, and more partitions would make each run's slices too short to read efficiently, so the
 * records are split once more, into buckets. Not thread-safe.
 */
final class PartitionAggregator {
  private static final int MAX_BUCKET_COUNT = 64;

  private final SumLayout layout;
  private final ArrayPool pool;
  private final int bucketCapacity;
  private final int[] bucketSizes;
  private final long[] bucketRecords;

  /** A bucket that fills up, as with a frequent key, gets its table early; the others share one. */
  private final @Nullable GroupTable[] tablesByBucket;

  private final ArrayDeque<GroupTable> idleTables = new ArrayDeque<>();
  private final long[] sliceRecords = new long[2 * RowBatch.MAX_CAPACITY];
  private final long[] keys = new long[RowBatch.MAX_CAPACITY];
  private final int[] groups = new int[RowBatch.MAX_CAPACITY];

  PartitionAggregator(SumLayout layout, Resources resources, long meanRecordCount) {
    this.layout = layout;
    pool = resources.arrays;
    // Not a power of two, so that the buckets' write positions fall into different cache sets.
    bucketCapacity = resources.tuning.localGroupCount() / 4 - 4;
    int bucketCount =
        Integer.highestOneBit(
            Math.clamp(meanRecordCount * 5 / 2 / bucketCapacity, 1, MAX_BUCKET_COUNT));
    bucketSizes = new int[bucketCount];
    bucketRecords = pool.acquireArray(2 * bucketCount * bucketCapacity);
    tablesByBucket = new GroupTable[bucketCount];
  }

  /**
   * Passes tables with disjoint groups, which together are those of {@code partition}, to {@code
   * sink}.
   */
  void aggregatePartition(List<SpillRun> runs, int partition, Consumer<GroupTable> sink) {
    int bufferedCount = 0;
    for (SpillRun run : runs) {
      int start = run.getStart(partition);
      while (start < run.getEnd(partition)) {
        int count = Math.min(run.getEnd(partition) - start, keys.length - bufferedCount);
        run.copyRecords(start, count, sliceRecords, bufferedCount);
        start += count;
        bufferedCount += count;
        if (bufferedCount == keys.length) {
          distributeRecords(bufferedCount);
          bufferedCount = 0;
        }
      }
    }
    distributeRecords(bufferedCount);
    for (int bucket = 0; bucket < bucketSizes.length; bucket++) {
      GroupTable table = drainBucket(bucket);
      sink.accept(table);
      table.clear();
      idleTables.addLast(table);
      tablesByBucket[bucket] = null;
    }
  }

  void releaseMemory() {
    pool.releaseArray(bucketRecords);
    idleTables.forEach(GroupTable::releaseMemory);
  }

  private void distributeRecords(int count) {
    int mask = bucketSizes.length - 1;
    for (int record = 0; record < count; record++) {
      long key = sliceRecords[2 * record];
      int bucket = (SpillRun.hashKey(key) >>> SpillRun.MAX_PARTITION_BITS) & mask;
      int size = bucketSizes[bucket]++;
      int offset = 2 * (bucket * bucketCapacity + size);
      bucketRecords[offset] = key;
      bucketRecords[offset + 1] = sliceRecords[2 * record + 1];
      if (size + 1 == bucketCapacity) {
        drainBucket(bucket);
      }
    }
  }

  private GroupTable drainBucket(int bucket) {
    GroupTable table = tablesByBucket[bucket];
    if (table == null) {
      table = idleTables.isEmpty() ? new GroupTable(layout, pool) : idleTables.removeLast();
      tablesByBucket[bucket] = table;
    }
    for (int start = 0; start < bucketSizes[bucket]; start += keys.length) {
      addRecords(
          2 * (bucket * bucketCapacity + start),
          Math.min(keys.length, bucketSizes[bucket] - start),
          table);
    }
    bucketSizes[bucket] = 0;
    return table;
  }

  private void addRecords(int offset, int count, GroupTable table) {
    for (int record = 0; record < count; record++) {
      keys[record] = bucketRecords[offset + 2 * record];
    }
    long[] sums = table.findGroups(keys, count, groups);
    int stride = layout.stride;
    for (int record = 0; record < count; record++) {
      SpillRun.applyIncrement(
          bucketRecords[offset + 2 * record + 1], sums, groups[record] * stride);
    }
  }
}
