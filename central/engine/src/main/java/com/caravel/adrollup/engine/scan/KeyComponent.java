package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One digit of a packed group key: a dense code for the time, or for dimensions of one group. */
sealed interface KeyComponent {
  int codeCount();

  int[] readCodes(RowBatch batch, int[] scratch);

  /** Returns the dictionary's value code of one of this component's dimensions. */
  default int getValueCode(Dimension dimension, int code) {
    return code;
  }

  /**
   * Applies {@link #getValueCode} to all {@code codes} in place, so that the cache misses overlap.
   */
  default void projectCodes(Dimension dimension, int[] codes) {}

  /** The codes of {@link TimeIndex}. */
  record Time(int codeCount) implements KeyComponent {
    @Override
    public int[] readCodes(RowBatch batch, int[] scratch) {
      return batch.readTimeCodes();
    }
  }

  /** The codes of a field that needs no dictionary. */
  record Field(KeyField field, int codeCount) implements KeyComponent {
    @Override
    public int[] readCodes(RowBatch batch, int[] scratch) {
      return field.readCodes(batch);
    }
  }

  /** The value codes of one dimension. */
  record Value(Dimension dimension, int codeCount, TupleMapping mapping) implements KeyComponent {
    @Override
    public int[] readCodes(RowBatch batch, int[] scratch) {
      return dimension == Dimension.ADVERTISER
          ? batch.readValueCodes(dimension)
          : mapping.readValues(batch, scratch);
    }
  }

  /** The tuple codes of a group whose dimensions are all keys. */
  record Tuple(StoreDictionary dictionary, DimensionGroup group, int codeCount)
      implements KeyComponent {
    @Override
    public int[] readCodes(RowBatch batch, int[] scratch) {
      return batch.readTupleCodes(group);
    }

    @Override
    public int getValueCode(Dimension dimension, int code) {
      return dictionary.getValueCode(dimension, code);
    }

    @Override
    public void projectCodes(Dimension dimension, int[] codes) {
      dictionary.projectCodes(dimension, codes, codes.length, codes);
    }
  }

  /**
   * Codes for the combinations of some of a group's dimensions that exist, and for {@link
   * DimensionGroup#AD} only those of one advertiser. They are far fewer than the product of the
   * value counts, which often makes dense aggregation possible. Building them reads every tuple.
   */
  final class Compact implements KeyComponent {
    static final long MAX_BYTES_PER_TUPLE = 3 * Integer.BYTES + LongIndex.BYTES_PER_KEY;

    private final StoreDictionary dictionary;
    private final DimensionGroup group;
    private final int[] codesByTuple;
    private final int[] tuplesByCode;
    private final TupleMapping mapping;

    Compact(
        StoreDictionary dictionary,
        List<Dimension> dimensions,
        @Nullable Long advertiser,
        MemoryQuota.Account memory) {
      this.dictionary = dictionary;
      group = dimensions.getFirst().getGroup();
      codesByTuple = new int[dictionary.getTupleCount(group)];
      int[] tuples = listTuples(group == DimensionGroup.AD ? advertiser : null);
      int codeCount = 0;
      for (Dimension dimension : dimensions) {
        LongIndex combinations = new LongIndex();
        for (int tuple : tuples) {
          codesByTuple[tuple] =
              combinations.internKey(
                  ((long) codesByTuple[tuple] << Integer.SIZE)
                      | dictionary.getValueCode(dimension, tuple));
        }
        codeCount = combinations.size();
      }
      tuplesByCode = new int[codeCount];
      for (int tuple : tuples) {
        tuplesByCode[codesByTuple[tuple]] = tuple;
      }
      mapping =
          new TupleMapping(
              group,
              (codes, count, target) -> Kernels.gatherInts(codesByTuple, codes, count, target),
              memory);
    }

    private int[] listTuples(@Nullable Long advertiser) {
      int[] tuples = IntStream.range(0, codesByTuple.length).toArray();
      if (advertiser == null) {
        return tuples;
      }
      int advertiserCode = dictionary.findValueCode(Dimension.ADVERTISER, advertiser);
      dictionary.projectCodes(Dimension.ADVERTISER, tuples, tuples.length, tuples);
      int count = 0;
      for (int tuple = 0; tuple < tuples.length; tuple++) {
        if (tuples[tuple] == advertiserCode) {
          tuples[count++] = tuple;
        }
      }
      return Arrays.copyOf(tuples, count);
    }

    @Override
    public int codeCount() {
      return tuplesByCode.length;
    }

    @Override
    public int[] readCodes(RowBatch batch, int[] scratch) {
      return mapping.readValues(batch, scratch);
    }

    @Override
    public int getValueCode(Dimension dimension, int code) {
      return dictionary.getValueCode(dimension, tuplesByCode[code]);
    }

    @Override
    public void projectCodes(Dimension dimension, int[] codes) {
      Kernels.gatherInts(tuplesByCode, codes, codes.length, codes);
      dictionary.projectCodes(dimension, codes, codes.length, codes);
    }
  }
}
