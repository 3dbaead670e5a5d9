package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.DimensionMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes, from rows' tuple codes, one integer per distinct combination of some dimensions. */
final class GroupingKey {
  /** One digit of the mixed-radix key: a dimension's value code, or a whole tuple's code. */
  private record Digit(DimensionGroup group, @Nullable Dimension dimension, long radix) {}

  private final Dictionary dictionary;
  private final List<Digit> digits = new ArrayList<>();
  private final List<DimensionGroup> groups;
  private final int dimensionMask;
  private final @Nullable DimensionGroup declaredGroup;

  /** Throws ArithmeticException if the keys do not fit in 63 bits. */
  GroupingKey(Dictionary dictionary, int dimensionMask, @Nullable DimensionGroup declaredGroup) {
    this.declaredGroup = declaredGroup;
    this.dictionary = dictionary;
    this.dimensionMask = dimensionMask;
    for (DimensionGroup group : DimensionGroup.ALL) {
      if (DimensionMask.containsAll(
          dimensionMask, DimensionMask.createMask(group.getDimensions()))) {
        digits.add(new Digit(group, null, dictionary.getTupleCount(group)));
      } else {
        for (Dimension dimension : DimensionMask.listDimensions(dimensionMask, group)) {
          digits.add(new Digit(group, dimension, dictionary.getValueCount(dimension)));
        }
      }
    }
    if (declaredGroup != null) {
      digits.add(new Digit(declaredGroup, null, dictionary.getTupleCount(declaredGroup)));
    }
    var _ = digits.stream().mapToLong(Digit::radix).reduce(1, Math::multiplyExact);
    groups = digits.stream().map(Digit::group).distinct().toList();
  }

  /** Returns the index of a group's codes. A key with a declared group has no inventory. */
  static int getCodeIndex(DimensionGroup group) {
    return (group.isDeclared() ? DimensionGroup.INVENTORY : group).getIndex();
  }

  @Nullable DimensionGroup getDeclaredGroup() {
    return declaredGroup;
  }

  int getDimensionMask() {
    return dimensionMask;
  }

  /** Returns the groups whose tuple codes the key needs. */
  List<DimensionGroup> getGroups() {
    return groups;
  }

  /** Sets keys[0, count) from the tuple codes by {@link #getCodeIndex}. Overwrites scratch. */
  void computeKeys(int[][] tupleCodes, int count, int[] scratch, long[] keys) {
    Arrays.fill(keys, 0, count, 0);
    for (Digit digit : digits) {
      int[] codes = tupleCodes[getCodeIndex(digit.group())];
      if (digit.dimension() != null) {
        dictionary.projectCodes(digit.dimension(), codes, count, scratch);
        codes = scratch;
      }

      long radix = digit.radix();
      for (int row = 0; row < count; row++) {
        keys[row] = keys[row] * radix + codes[row];
      }
    }
  }
}
