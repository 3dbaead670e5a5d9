package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.StoreDictionary;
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
   * value counts, which often makes dense aggregation possible.
   */
  final class Compact implements KeyComponent {
    /** Building the codes of one tuple costs as much as they save on this many rows. */
    private static final int MIN_ROWS_PER_TUPLE = 2;

    /** A row pays for clearing the codes of this many other advertisers' tuples. */
    private static final int MAX_CLEARED_TUPLES_PER_ROW = 8;

    private static final long BYTES_PER_TUPLE = 2 * Integer.BYTES + LongIndex.BYTES_PER_KEY;

    private final StoreDictionary dictionary;
    private final DimensionGroup group;
    private final int[] codesByTuple;
    private final int[] tuplesByCode;
    private final TupleMapping mapping;

    /**
     * Returns the codes of {@code dimensions}, unless {@code scans} have too few rows or too little
     * memory for them.
     *
     * @param advertiser if not null, all rows have one of its tuples of {@link DimensionGroup#AD}
     */
    static @Nullable Compact tryCreate(
        ScanSet scans, List<Dimension> dimensions, @Nullable Long advertiser) {
      StoreDictionary dictionary = scans.getDictionary();
      int tupleCount = dictionary.getTupleCount(dimensions.getFirst().getGroup());
      long maxCount = scans.getRowCount() / MIN_ROWS_PER_TUPLE;
      boolean hasIndex = advertiser != null && !(dictionary instanceof CombinedDictionary);
      if (tupleCount > (hasIndex ? MAX_CLEARED_TUPLES_PER_ROW * scans.getRowCount() : maxCount)) {
        return null;
      }
      IntStream candidates = IntStream.range(0, tupleCount);
      if (advertiser != null) {
        int code = dictionary.findValueCode(Dimension.ADVERTISER, advertiser);
        candidates =
            hasIndex
                ? dictionary
                    .findTuples(Dimension.ADVERTISER, code)
                    .filter(tuple -> tuple >= 0 && tuple < tupleCount)
                : candidates.filter(
                    tuple -> dictionary.getValueCode(Dimension.ADVERTISER, tuple) == code);
      }
      int[] tuples = candidates.limit(maxCount + 1).toArray();
      return tuples.length <= maxCount
              && scans
                  .getMemory()
                  .tryReserve((long) Integer.BYTES * tupleCount + BYTES_PER_TUPLE * tuples.length)
          ? new Compact(dictionary, dimensions, tuples, scans.getMemory())
          : null;
    }

    private Compact(
        StoreDictionary dictionary,
        List<Dimension> dimensions,
        int[] tuples,
        MemoryQuota.Account memory) {
      this.dictionary = dictionary;
      group = dimensions.getFirst().getGroup();
      codesByTuple = new int[dictionary.getTupleCount(group)];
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
