package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.LongIndex;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A page of records that are sorted by partition. A record is a 64-bit key and a 64-bit increment:
 *
 * <pre>
 * amount:i44 count:u16 tag:u4   tag below 15: count for that column, and the first amount
 * value:i53 column:u7 tag:u4    otherwise: value for that column
 * </pre>
 */
final class SpillRun {
  static final int RECORD_BYTES = 2 * Long.BYTES;
  static final int MAX_PARTITION_BITS = 9;
  static final int TAG_BITS = 4;
  static final int VALUE_TAG = (1 << TAG_BITS) - 1;
  static final int VALUE_SHIFT = TAG_BITS + 7;
  static final int AMOUNT_SHIFT = 20;
  static final long MAX_COUNT = 0xFFFF;

  final MemorySegment page;
  private final int[] partitionEnds;

  /** Sorts {@code count} records into {@code page}. {@code partitionCount} is a power of two. */
  SpillRun(
      MemorySegment page,
      long[] keys,
      long[] increments,
      int count,
      long[] scratch,
      int partitionCount) {
    this.page = page;
    partitionEnds = new int[partitionCount];
    countRecords(keys, count, partitionEnds);
    int start = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      int recordCount = partitionEnds[partition];
      partitionEnds[partition] = start;
      start += recordCount;
    }
    scatterRecords(keys, increments, count, partitionEnds, scratch);
    MemorySegment.copy(scratch, 0, page, ValueLayout.JAVA_LONG, 0, 2 * count);
  }

  /** Copies records as pairs of longs. Positions and {@code count} are in records. */
  void copyRecords(int start, int count, long[] target, int targetStart) {
    MemorySegment.copy(
        page,
        ValueLayout.JAVA_LONG,
        (long) start * RECORD_BYTES,
        target,
        2 * targetStart,
        2 * count);
  }

  int getStart(int partition) {
    return partition == 0 ? 0 : partitionEnds[partition - 1];
  }

  int getEnd(int partition) {
    return partitionEnds[partition];
  }

  /** Adds {@code increment} to the group whose sums start at {@code offset}. */
  static void applyIncrement(long increment, long[] sums, int offset) {
    int tag = (int) increment & VALUE_TAG;
    if (tag != VALUE_TAG) {
      sums[offset + tag] += (increment >> TAG_BITS) & MAX_COUNT;
      sums[offset + SumLayout.FIRST_AMOUNT_COLUMN] += increment >> AMOUNT_SHIFT;
    } else {
      sums[offset + (((int) increment & ((1 << VALUE_SHIFT) - 1)) >> TAG_BITS)] +=
          increment >> VALUE_SHIFT;
    }
  }

  private static void countRecords(long[] keys, int count, int[] counts) {
    for (int record = 0; record < count; record++) {
      counts[hashKey(keys[record]) & (counts.length - 1)]++;
    }
  }

  private static void scatterRecords(
      long[] keys, long[] increments, int count, int[] positions, long[] target) {
    for (int record = 0; record < count; record++) {
      int offset = 2 * positions[hashKey(keys[record]) & (positions.length - 1)]++;
      target[offset] = keys[record];
      target[offset + 1] = increments[record];
    }
  }

  /** Returns 16 bits that are independent of the hashes of {@link Cells} and {@link LongIndex}. */
  static int hashKey(long key) {
    return (int) ((key * 0xC2B2AE3D27D4EB4FL) >>> 48);
  }
}
