package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.Scan;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function of one dimension group's tuples to rows. A cube's rows have indexes into an
 * array of tuples, so once a scan has mapped enough rows to pay for it, the function is tabulated
 * by index, and a row costs one lookup. Thread-safe.
 */
final class TupleMapping {
  private static final int MIN_ROWS_PER_TABLE_ENTRY = 4;

  /** A function of tuples, in batches. */
  @FunctionalInterface
  interface Mapper {
    /**
     * Writes the values of the first {@code count} of {@code tuples} to another array, {@code
     * target}.
     */
    void mapTuples(int[] tuples, int count, int[] target);
  }

  private final DimensionGroup group;
  private final Mapper mapper;
  private final MemoryQuota.Account memory;
  private final Map<Scan, LazyTable> tablesByScan = new ConcurrentHashMap<>();

  TupleMapping(DimensionGroup group, Mapper mapper, MemoryQuota.Account memory) {
    this.group = group;
    this.mapper = mapper;
    this.memory = memory;
  }

  /**
   * Returns {@code mapper} with a table of its values for all {@code tupleCount} tuples, once that
   * pays.
   */
  static Mapper tabulateMapper(Mapper mapper, int tupleCount, MemoryQuota.Account memory) {
    LazyTable table = new LazyTable(tupleCount, tuple -> tuple, mapper, memory);
    return (tuples, count, target) -> {
      int[] values = table.findValues(count);
      if (values == null) {
        mapper.mapTuples(tuples, count, target);
      } else {
        Kernels.gatherInts(values, tuples, count, target);
      }
    };
  }

  /** Writes the value of each selected row of {@code batch} to {@code target}, and returns that. */
  int[] readValues(RowBatch batch, int[] target) {
    int[] values = findTable(batch);
    if (values == null) {
      mapper.mapTuples(batch.readTupleCodes(group), batch.getSelectedCount(), target);
    } else {
      batch.lookUpTupleIndexes(group, values, target);
    }
    return target;
  }

  private int @Nullable [] findTable(RowBatch batch) {
    int[] tuples = batch.findTuplesByIndex(group);
    if (tuples == null
        || batch.getScan().estimateReadRowCount() / MIN_ROWS_PER_TABLE_ENTRY < tuples.length) {
      return null;
    }
    LazyTable table = tablesByScan.get(batch.getScan());
    if (table == null) {
      table =
          tablesByScan.computeIfAbsent(
              batch.getScan(),
              _ -> new LazyTable(tuples.length, index -> tuples[index], mapper, memory));
    }
    return table.findValues(batch.getSelectedCount());
  }

  /**
   * A table that one thread fills after as many lookups as it has entries. The others do not wait.
   */
  private static final class LazyTable {
    private final int length;
    private final IntUnaryOperator tuplesByIndex;
    private final Mapper mapper;
    private final MemoryQuota.Account memory;
    private final AtomicLong lookupCount = new AtomicLong();
    private volatile int @Nullable [] values;

    LazyTable(
        int length, IntUnaryOperator tuplesByIndex, Mapper mapper, MemoryQuota.Account memory) {
      this.length = length;
      this.tuplesByIndex = tuplesByIndex;
      this.mapper = mapper;
      this.memory = memory;
    }

    int @Nullable [] findValues(int rowCount) {
      if (values == null && lookupCount.get() < length) {
        long previousCount = lookupCount.getAndAdd(rowCount);
        if (previousCount < length
            && previousCount + rowCount >= length
            && memory.tryReserve((long) Integer.BYTES * length)) {
          values = computeValues();
        }
      }
      return values;
    }

    private int[] computeValues() {
      int[] computed = new int[length];
      int[] tuples = new int[Math.min(length, RowBatch.MAX_CAPACITY)];
      int[] mapped = new int[tuples.length];
      for (int start = 0; start < length; start += tuples.length) {
        int count = Math.min(tuples.length, length - start);
        for (int index = 0; index < count; index++) {
          tuples[index] = tuplesByIndex.applyAsInt(start + index);
        }
        mapper.mapTuples(tuples, count, mapped);
        System.arraycopy(mapped, 0, computed, start, count);
      }
      return computed;
    }
  }
}
