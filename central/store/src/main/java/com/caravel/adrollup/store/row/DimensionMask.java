package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.Collection;
import java.util.List;

/**
 * Sets of dimensions as 16-bit masks, which rollup files store. ADVERTISER and declared dimensions
 * are never members.
 */
public final class DimensionMask {
  public static final int BIT_COUNT = 16;

  private static final int BITS_PER_GROUP = 4;

  private DimensionMask() {}

  public static int createMask(Collection<Dimension> dimensions) {
    int mask = 0;
    for (Dimension dimension : dimensions) {
      mask |= getBit(dimension);
    }
    return mask;
  }

  public static boolean containsAll(int mask, int subset) {
    return (subset & ~mask) == 0;
  }

  /** Returns the members of mask that belong to group. */
  public static List<Dimension> listDimensions(int mask, DimensionGroup group) {
    return group.getDimensions().stream()
        .filter(dimension -> (mask & getBit(dimension)) != 0)
        .toList();
  }

  private static int getBit(Dimension dimension) {
    return dimension == Dimension.ADVERTISER || dimension.isDeclared()
        ? 0
        : 1 << (BITS_PER_GROUP * dimension.getGroup().getIndex() + dimension.getIndexInGroup());
  }
}
