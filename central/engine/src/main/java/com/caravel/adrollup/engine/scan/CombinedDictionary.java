package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;

/**
 * One query's view of several dictionary generations as one, which lets a retraction cancel a row
 * of another generation. The generations' code ranges are concatenated. A value's code is the one
 * in the first generation that has it, looked up on first use. Equal tuples may have different
 * codes. Thread-safe: racing threads cache the same value.
 */
final class CombinedDictionary implements StoreDictionary {
  private final List<StoreDictionary> generations;
  private final Map<DimensionGroup, int[]> tupleOffsets = new EnumMap<>(DimensionGroup.class);
  private final Map<Dimension, Values> valuesByDimension = new ConcurrentHashMap<>();

  private final MemoryQuota.Account memory;
  private final long rowCount;

  /** Creates the dictionary of a query that reads {@code rowCount} rows. */
  CombinedDictionary(List<StoreDictionary> generations, long rowCount, MemoryQuota.Account memory) {
    this.memory = memory;
    this.rowCount = rowCount;
    this.generations = generations;
    DimensionGroup.ALL.forEach(
        group ->
            tupleOffsets.put(group, computeOffsets(generation -> generation.getTupleCount(group))));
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
    Values values = getValues(dimension);
    for (int row = 0; row < count; row++) {
      valueCodes[row] = values.projectCode(tupleCodes[row]);
    }
  }

  @Override
  public int findValueCode(Dimension dimension, long value) {
    return getValues(dimension).findCode(generation -> generation.findValueCode(dimension, value));
  }

  @Override
  public int findValueCode(Dimension dimension, String value) {
    return getValues(dimension).findCode(generation -> generation.findValueCode(dimension, value));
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
    return Objects.requireNonNull(tupleOffsets.get(group));
  }

  private Values getValues(Dimension dimension) {
    return valuesByDimension.computeIfAbsent(dimension, Values::new);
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
    int index = 0;
    while (code >= offsets[index + 1]) {
      index++;
    }
    return index;
  }

  /** The combined value codes of one dimension. */
  private final class Values {
    final int[] offsets;
    private final Dimension dimension;
    private final int[] groupOffsets;

    /** Maps a concatenated code to its combined code. */
    private final CodeCache combinedCodes;

    Values(Dimension dimension) {
      this.dimension = dimension;
      groupOffsets = getTupleOffsets(dimension.getGroup());
      offsets = computeOffsets(generation -> generation.getValueCount(dimension));
      combinedCodes =
          new CodeCache(Math.min(rowCount, offsets[generations.size()]), memory, this::combineCode);
    }

    int projectCode(int tupleCode) {
      int index = findGeneration(groupOffsets, tupleCode);
      int code =
          offsets[index]
              + generations.get(index).getValueCode(dimension, tupleCode - groupOffsets[index]);
      return index == 0 ? code : combinedCodes.applyAsInt(code);
    }

    private int combineCode(int code) {
      return dimension.isNumeric()
          ? findValueCode(dimension, getLong(dimension, code))
          : findValueCode(dimension, new String(getUtf8(dimension, code), StandardCharsets.UTF_8));
    }

    /** Ignores the values that a generation gained after {@link #offsets} was computed. */
    int findCode(ToIntFunction<StoreDictionary> lookup) {
      for (int index = 0; index < generations.size(); index++) {
        int code = lookup.applyAsInt(generations.get(index));
        if (code >= 0 && code < offsets[index + 1] - offsets[index]) {
          return offsets[index] + code;
        }
      }
      return -1;
    }
  }
}
