package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.BinarySearch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * One query's view of several dictionaries as one, for scans that the store could not translate to
 * its union. The dictionaries' code ranges are concatenated. Equal values get one of their codes,
 * on first use, so the cost depends on the rows read. Equal tuples may have different codes.
 * Thread-safe.
 */
final class CombinedDictionary implements StoreDictionary {
  private static final int MAX_PROBE_COUNT = 16;
  private static final int MAX_ROWS_PER_RARE_VALUE = 4;

  private final List<StoreDictionary> generations;
  private final Map<DimensionGroup, int[]> tupleOffsets = new ConcurrentHashMap<>();
  private final Map<Dimension, Values> valuesByDimension = new ConcurrentHashMap<>();

  private final MemoryQuota.Account memory;
  private final long rowCount;

  /**
   * Creates the dictionary of a query that reads {@code rowCount} rows, mostly of the first
   * generation.
   */
  CombinedDictionary(List<StoreDictionary> generations, long rowCount, MemoryQuota.Account memory) {
    this.memory = memory;
    this.rowCount = rowCount;
    this.generations = generations;
  }

  /** Returns the number to add to the tuple codes of {@code generation}. */
  int getTupleOffset(StoreDictionary generation, DimensionGroup group) {
    return getTupleOffsets(group)[generations.indexOf(generation)];
  }

  @Override
  public int getTupleCount(DimensionGroup group) {
    return getTupleOffsets(group)[generations.size()];
  }

  @Override
  public int getValueCount(Dimension dimension) {
    return getValues(dimension).offsets[generations.size()];
  }

  @Override
  public int getValueCode(Dimension dimension, int tupleCode) {
    return getValues(dimension).projectCode(tupleCode);
  }

  @Override
  public void projectCodes(Dimension dimension, int[] tupleCodes, int count, int[] valueCodes) {
    getValues(dimension).projectCodes(tupleCodes, count, valueCodes);
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    return getValues(dimension)
        .findCombinedCode(generation -> generation.findValueCode(dimension, value));
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return getValues(dimension)
        .findCombinedCode(generation -> generation.findValueCode(dimension, value));
  }

  @Override
  public int getOrderedValueCount(Dimension dimension) {
    return generations.isEmpty()
            || (dimension.isDeclared() && getValues(dimension).usesStoredHashes)
        ? 0
        : generations.getFirst().getOrderedValueCount(dimension);
  }

  @Override
  public IntStream findTuples(Dimension dimension, int valueCode) {
    throw new UnsupportedOperationException("Conditions apply to each scan's own dictionary");
  }

  @Override
  public long getLong(Dimension dimension, int valueCode) {
    int[] offsets = getValues(dimension).offsets;
    int index = findGeneration(offsets, valueCode);
    return generations.get(index).getLong(dimension, valueCode - offsets[index]);
  }

  @Override
  public byte[] getUtf8(Dimension dimension, int valueCode) {
    int[] offsets = getValues(dimension).offsets;
    int index = findGeneration(offsets, valueCode);
    return generations.get(index).getUtf8(dimension, valueCode - offsets[index]);
  }

  private int[] getTupleOffsets(DimensionGroup group) {
    int[] offsets = tupleOffsets.get(group);
    return offsets != null
        ? offsets
        : tupleOffsets.computeIfAbsent(
            group, _ -> computeOffsets(generation -> generation.getTupleCount(group)));
  }

  private Values getValues(Dimension dimension) {
    Values values = valuesByDimension.get(dimension);
    return values != null ? values : valuesByDimension.computeIfAbsent(dimension, Values::new);
  }

  private int[] computeOffsets(ToIntFunction<StoreDictionary> codeCount) {
    int[] offsets = new int[generations.size() + 1];
    for (int index = 0; index < generations.size(); index++) {
      offsets[index + 1] =
          Math.addExact(offsets[index], codeCount.applyAsInt(generations.get(index)));
    }
    return offsets;
  }

  private static int findGeneration(int[] offsets, int code) {
    return BinarySearch.findFirst(offsets.length - 2, index -> code < offsets[index + 1]);
  }

  /**
   * The combined value codes of one dimension. A value that the first generation has keeps that
   * code, unless {@link #usesStoredHashes}.
   */
  private final class Values {
    final int[] offsets;

    /**
     * Holds for a declared dimension whose values rarely repeat. Searching the first generation for
     * them would mostly be in vain, and the stored hashes of the tuples spare reading most values.
     */
    final boolean usesStoredHashes;

    private final Dimension dimension;
    private final int[] groupOffsets;

    /** Maps a concatenated value code, or with stored hashes a tuple code, to its combined code. */
    private final CodeCache combinedCodes;

    /**
     * A hash table of {@code (value hash << 32) | (combined code + 1)}, which saves searching every
     * generation. Slots never change once set, so all threads agree on which values it has.
     */
    private final AtomicLongArray slots;

    Values(Dimension dimension) {
      this.dimension = dimension;
      groupOffsets = getTupleOffsets(dimension.getGroup());
      offsets = computeOffsets(generation -> generation.getValueCount(dimension));
      usesStoredHashes =
          dimension.isDeclared()
              && (long) MAX_ROWS_PER_RARE_VALUE * offsets[generations.size()] > rowCount;
      combinedCodes =
          new CodeCache(
              Math.min(rowCount, offsets[generations.size()]),
              memory,
              usesStoredHashes ? this::combineDeclaredTuple : this::combineCode);
      long entryCount =
          usesStoredHashes
              ? Math.min(rowCount, offsets[generations.size()])
              : generations.size() <= 2
                  ? 0
                  : Math.min(rowCount, offsets[generations.size()] - offsets[1]);
      int slotCount = Integer.highestOneBit(Math.clamp(3 * entryCount, 0, 1 << 30));
      while (slotCount > 0 && !memory.tryReserve((long) Long.BYTES * slotCount)) {
        slotCount /= 2;
      }
      slots = new AtomicLongArray(slotCount);
    }

    int projectCode(int tupleCode) {
      if (usesStoredHashes) {
        return combinedCodes.applyAsInt(tupleCode);
      }
      int index = findGeneration(groupOffsets, tupleCode);
      int code =
          offsets[index]
              + generations.get(index).getValueCode(dimension, tupleCode - groupOffsets[index]);
      return index == 0 ? code : combinedCodes.applyAsInt(code);
    }

    /** Projects the tuples in bulk if all are of one generation, as those of one scan are. */
    void projectCodes(int[] tupleCodes, int count, int[] valueCodes) {
      if (usesStoredHashes) {
        for (int row = 0; row < count; row++) {
          valueCodes[row] = combinedCodes.applyAsInt(tupleCodes[row]);
        }
        return;
      }
      if (count == 0) {
        return;
      }
      int index = findGeneration(groupOffsets, tupleCodes[0]);
      int startTuple = groupOffsets[index];
      int minTuple = startTuple;
      int maxTuple = startTuple;
      for (int row = 0; row < count; row++) {
        minTuple = Math.min(minTuple, tupleCodes[row]);
        maxTuple = Math.max(maxTuple, tupleCodes[row]);
      }
      if (minTuple < startTuple || maxTuple >= groupOffsets[index + 1]) {
        for (int row = 0; row < count; row++) {
          valueCodes[row] = projectCode(tupleCodes[row]);
        }
        return;
      }
      for (int row = 0; row < count; row++) {
        valueCodes[row] = tupleCodes[row] - startTuple;
      }
      generations.get(index).projectCodes(dimension, valueCodes, count, valueCodes);
      if (index > 0) {
        for (int row = 0; row < count; row++) {
          valueCodes[row] = combinedCodes.applyAsInt(offsets[index] + valueCodes[row]);
        }
      }
    }

    int findCombinedCode(ToIntFunction<StoreDictionary> lookup) {
      if (usesStoredHashes) {
        return findDeclaredCode(lookup);
      }
      int code = findCode(lookup, generations.size());
      return code < 0 || code < offsets[1] ? code : combinedCodes.applyAsInt(code);
    }

    private int findDeclaredCode(ToIntFunction<StoreDictionary> lookup) {
      for (int index = 0; index < generations.size(); index++) {
        int code = lookup.applyAsInt(generations.get(index));
        int tuple =
            code < 0
                ? -1
                : generations.get(index).findTuples(dimension, code).findFirst().orElse(-1);
        if (tuple >= 0 && tuple < groupOffsets[index + 1] - groupOffsets[index]) {
          return combinedCodes.applyAsInt(groupOffsets[index] + tuple);
        }
      }
      return -1;
    }

    private int combineDeclaredTuple(int tupleCode) {
      int index = findGeneration(groupOffsets, tupleCode);
      StoreDictionary generation = generations.get(index);
      int tuple = tupleCode - groupOffsets[index];
      int code = offsets[index] + generation.getValueCode(dimension, tuple);
      return internCode(
          code, Long.hashCode(generation.hashDeclaredValue(dimension, tuple)), () -> code);
    }

    private int combineCode(int code) {
      Object value = readValue(code);
      return internCode(
          code,
          GroupHash.hashLong(value.hashCode()),
          () -> {
            int firstCode = findCode(createLookup(value), 1);
            return firstCode < 0 ? code : firstCode;
          });
    }

    /**
     * Returns the combined code of the value of {@code code}, which is {@code newCode} if it is
     * new.
     */
    private int internCode(int code, int hash, IntSupplier newCode) {
      for (int probe = 0; probe < Math.min(MAX_PROBE_COUNT, slots.length()); probe++) {
        int index = (hash + probe) & (slots.length() - 1);
        if (slots.get(index) == 0) {
          slots.compareAndSet(index, 0, ((long) hash << Integer.SIZE) | (newCode.getAsInt() + 1));
        }
        int candidate = (int) slots.get(index) - 1;
        if ((int) (slots.get(index) >>> Integer.SIZE) == hash
            && (candidate == code || haveEqualValues(candidate, code))) {
          return candidate;
        }
      }
      int earlierCode = findCode(createLookup(readValue(code)), findGeneration(offsets, code));
      return earlierCode < 0 ? code : earlierCode;
    }

    private boolean haveEqualValues(int code, int otherCode) {
      return dimension.isNumeric()
          ? getLong(dimension, code) == getLong(dimension, otherCode)
          : Arrays.equals(getUtf8(dimension, code), getUtf8(dimension, otherCode));
    }

    private ToIntFunction<StoreDictionary> createLookup(Object value) {
      return value instanceof Long id
          ? generation -> generation.findValueCode(dimension, id)
          : generation -> generation.findValueCode(dimension, (String) value);
    }

    private Object readValue(int code) {
      return dimension.isNumeric()
          ? (Object) getLong(dimension, code)
          : new String(getUtf8(dimension, code), StandardCharsets.UTF_8);
    }

    /** Ignores the values that a generation gained after {@link #offsets} was computed. */
    private int findCode(ToIntFunction<StoreDictionary> lookup, int generationCount) {
      for (int index = 0; index < generationCount; index++) {
        int code = lookup.applyAsInt(generations.get(index));
        if (code >= 0 && code < offsets[index + 1] - offsets[index]) {
          return offsets[index] + code;
        }
      }
      return -1;
    }
  }
}
