package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.RowCondition;
import com.caravel.adrollup.store.column.RowMasks;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** {@link RowCondition.Combinations} for one table. It tests every row, and skips no leaf. */
record CombinationRegion(
    RowCondition.Combinations condition, List<Level> levels, List<IntToLongFunction> terms)
    implements Region {
  CombinationRegion(RowCondition.Combinations condition, CubeTable table) {
    this(
        condition,
        condition.dimensions().stream()
            .map(dimension -> table.getLevel(table.findAxis(dimension.getGroup())))
            .toList(),
        condition.termsByTuple().apply(table.section().file().getDictionary()));
  }

  @Override
  public Region restrictTo(IndexPage entry) {
    return this;
  }

  @Override
  public void retainRows(LeafReader leaf, long[] mask) {
    int[] positions = new int[RowMasks.WORD_COUNT * Long.SIZE];
    int[] rows = Arrays.copyOf(positions, RowMasks.listRows(mask, positions));
    int[] tuples = new int[rows.length];
    long[] numbers = new long[rows.length];
    for (int index = 0; index < levels.size(); index++) {
      int[] codes = leaf.getTestedCodes(levels.get(index).getAxis());
      for (int position = 0; position < rows.length; position++) {
        tuples[position] = codes[rows[position]];
      }
      levels.get(index).convertToTuples(tuples, rows.length);
      for (int position = 0; position < rows.length; position++) {
        numbers[position] += terms.get(index).applyAsLong(tuples[position]);
      }
    }
    for (int position = 0; position < rows.length; position++) {
      if (!condition.numberTest().test(numbers[position])) {
        mask[rows[position] >>> 6] &= ~(1L << rows[position]);
      }
    }
  }
}
