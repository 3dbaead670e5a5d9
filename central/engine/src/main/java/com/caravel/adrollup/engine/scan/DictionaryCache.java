package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Heap arrays derived from the store's off-heap dictionaries and shared by all queries, because a
 * lookup in an array costs a fraction of one in a memory segment. Codes never change their meaning,
 * so the arrays only grow. Thread-safe.
 */
public final class DictionaryCache {
  /** Larger groups are read from the store, because filling their arrays would delay a query. */
  private static final int MAX_TUPLE_COUNT = 1 << 22;

  /** A value code, a prefix and a hash, with a quarter more for growth. */
  private static final long MAX_BYTES_PER_TUPLE = 20;

  private final Map<StoreDictionary, Map<Dimension, Tables>> tablesByDictionary =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final long maxBytes;

  /** Creates a cache whose arrays take at most about {@code maxBytes}. */
  public DictionaryCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns a view of the codes that {@code dictionary} has now. */
  View createView(StoreDictionary dictionary) {
    return new View(
        dictionary, tablesByDictionary.computeIfAbsent(dictionary, _ -> new ConcurrentHashMap<>()));
  }

  /**
   * Returns whether {@code tables} may grow by {@code byteCount}, and drops those of other
   * dictionary generations if that makes room.
   */
  private boolean makeRoom(Map<Dimension, Tables> tables, long byteCount) {
    if (countBytes(tables) + byteCount > maxBytes) {
      return false;
    }
    synchronized (tablesByDictionary) {
      if (tablesByDictionary.values().stream().mapToLong(DictionaryCache::countBytes).sum()
              + byteCount
          > maxBytes) {
        tablesByDictionary.values().removeIf(other -> !other.equals(tables));
      }
    }
    return true;
  }

  private static long countBytes(Map<Dimension, Tables> tables) {
    return tables.values().stream()
        .mapToLong(table -> MAX_BYTES_PER_TUPLE * table.tupleCount)
        .sum();
  }

  /** The arrays of one dimension. A successor may share them and fill in later elements. */
  private static final class Tables {
    static final Tables EMPTY = new Tables(0, true, new int[0], new AtomicLongArray(0), new int[0]);

    final int tupleCount;

    /** Whether each value code equals its tuple code, as when a placement has one publisher. */
    final boolean isIdentity;

    final int[] valueCodesByTuple;

    /** The first 8 bytes of each string, big-endian, or 0 if not yet read. */
    final AtomicLongArray prefixesByValue;

    /** The {@link KeyField#hashValue} of each string, or 0. Racing threads write the same value. */
    final int[] hashesByValue;

    Tables(
        int tupleCount,
        boolean isIdentity,
        int[] valueCodesByTuple,
        AtomicLongArray prefixesByValue,
        int[] hashesByValue) {
      this.tupleCount = tupleCount;
      this.isIdentity = isIdentity;
      this.valueCodesByTuple = valueCodesByTuple;
      this.prefixesByValue = prefixesByValue;
      this.hashesByValue = hashesByValue;
    }

    Tables extendTo(int newTupleCount, StoreDictionary source, Dimension dimension) {
      if (newTupleCount <= tupleCount) {
        return this;
      }
      int[] tuples = IntStream.range(tupleCount, newTupleCount).toArray();
      int[] codes = new int[tuples.length];
      source.projectCodes(dimension, tuples, tuples.length, codes);
      boolean staysIdentity = isIdentity && Arrays.equals(tuples, codes);
      int textCapacity =
          dimension.isNumeric()
              ? 0
              : Math.min(newTupleCount, source.getValueCount(dimension)) * 5 / 4;
      Tables extended =
          newTupleCount <= valueCodesByTuple.length
              ? new Tables(
                  newTupleCount, staysIdentity, valueCodesByTuple, prefixesByValue, hashesByValue)
              : new Tables(
                  newTupleCount,
                  staysIdentity,
                  Arrays.copyOf(valueCodesByTuple, newTupleCount * 5 / 4),
                  new AtomicLongArray(textCapacity),
                  new int[textCapacity]);

      System.arraycopy(codes, 0, extended.valueCodesByTuple, tupleCount, codes.length);
      return extended;
    }
  }

  /** One query's dictionary. */
  final class View implements StoreDictionary {

    private final StoreDictionary source;
    private final Map<Dimension, Tables> sharedTables;
    private final int[] tupleCounts;

    /** Those of declared groups are fixed on first use. */
    private final Map<DimensionGroup, Integer> declaredTupleCounts = new ConcurrentHashMap<>();

    /**
     * Filled on first use. Racing threads are safe because all fields of the elements are final.
     */
    private final @Nullable Tables[] tables = new Tables[Dimension.MAX_COUNT];

    private View(StoreDictionary source, Map<Dimension, Tables> sharedTables) {
      this.source = source;
      this.sharedTables = sharedTables;
      tupleCounts = DimensionGroup.ALL.stream().mapToInt(source::getTupleCount).toArray();
    }

    /** Returns a function that compares the string of a value code with {@code reference}. */
    IntUnaryOperator createComparator(Dimension dimension, byte[] reference) {
      long referencePrefix = computePrefix(reference);
      int orderedCount = getOrderedValueCount(dimension);
      IntUnaryOperator textComparator =
          code -> Arrays.compareUnsigned(getUtf8(dimension, code), reference);
      int lowerCount =
          BinarySearch.findFirst(orderedCount, code -> textComparator.applyAsInt(code) >= 0);
      int nextComparison = lowerCount < orderedCount ? textComparator.applyAsInt(lowerCount) : 1;
      return code -> {
        if (code < orderedCount) {
          return code == lowerCount ? nextComparison : code - lowerCount;
        }
        int comparison = Long.compareUnsigned(getPrefix(dimension, code), referencePrefix);
        return comparison != 0 ? comparison : textComparator.applyAsInt(code);
      };
    }

    /** Returns a number whose unsigned order is that of the strings, where two numbers differ. */
    private static long computePrefix(byte[] value) {
      return ByteBuffer.wrap(Arrays.copyOf(value, Long.BYTES)).getLong() | 1;
    }

    private long getPrefix(Dimension dimension, int valueCode) {
      AtomicLongArray prefixes = getTables(dimension).prefixesByValue;
      boolean isCached = valueCode < prefixes.length();
      long prefix = isCached ? prefixes.getOpaque(valueCode) : 0;
      if (prefix == 0) {
        prefix = computePrefix(getUtf8(dimension, valueCode));
        if (isCached) {
          prefixes.setOpaque(valueCode, prefix);
        }
      }
      return prefix;
    }

    int[] getHashCache(Dimension dimension) {
      return getTables(dimension).hashesByValue;
    }

    @Override
    public int getTupleCount(DimensionGroup group) {
      return group.isDeclared()
          ? declaredTupleCounts.computeIfAbsent(group, source::getTupleCount)
          : tupleCounts[group.getIndex()];
    }

    @Override
    public int getValueCount(Dimension dimension) {
      return source.getValueCount(dimension);
    }

    @Override
    public int getValueCode(Dimension dimension, int tupleCode) {
      Tables cached = getTables(dimension);
      return tupleCode < cached.tupleCount
          ? cached.valueCodesByTuple[tupleCode]
          : source.getValueCode(dimension, tupleCode);
    }

    @Override
    public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
      Tables cached = getTables(dimension);
      if (cached.tupleCount == 0) {
        source.projectCodes(dimension, tupleCodes, count, valueCodes);
      } else if (cached.isIdentity) {
        System.arraycopy(tupleCodes, 0, valueCodes, 0, count);
      } else {
        Kernels.gatherInts(cached.valueCodesByTuple, tupleCodes, count, valueCodes);
      }
    }

    @Override
    public int findValueCode(Dimension dimension, long value) {
      return source.findValueCode(dimension, value);
    }

    @Override
    public int findValueCode(Dimension dimension, String value) {
      return source.findValueCode(dimension, value);
    }

    @Override
    public int getOrderedValueCount(Dimension dimension) {
      return source.getOrderedValueCount(dimension);
    }

    @Override
    public IntStream findTuples(Dimension dimension, int valueCode) {
      return source.findTuples(dimension, valueCode);
    }

    @Override
    public long getLong(Dimension dimension, int valueCode) {
      return source.getLong(dimension, valueCode);
    }

    @Override
    public byte[] getUtf8(Dimension dimension, int valueCode) {
      return source.getUtf8(dimension, valueCode);
    }

    private Tables getTables(Dimension dimension) {
      int index = dimension.getNumber();
      Tables cached = tables[index];
      if (cached == null) {
        cached = loadTables(dimension);
        tables[index] = cached;
      }
      return cached;
    }

    private Tables loadTables(Dimension dimension) {
      int tupleCount = getTupleCount(dimension.getGroup());
      int newTupleCount =
          tupleCount - sharedTables.getOrDefault(dimension, Tables.EMPTY).tupleCount;
      return tupleCount > MAX_TUPLE_COUNT
              || (newTupleCount > 0 && !makeRoom(sharedTables, MAX_BYTES_PER_TUPLE * newTupleCount))
          ? Tables.EMPTY
          : sharedTables.compute(
              dimension,
              (_, previous) ->
                  Objects.requireNonNullElse(previous, Tables.EMPTY)
                      .extendTo(tupleCount, source, dimension));
    }
  }
}
