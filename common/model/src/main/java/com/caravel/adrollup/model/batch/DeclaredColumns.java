package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;

/**
 * The declared fields that some rows have room for: the first groupCount dimensions and the first
 * amountCount amounts. All others have their defaults in these rows.
 */
public record DeclaredColumns(int groupCount, int amountCount) {
  public static final DeclaredColumns NONE = new DeclaredColumns(0, 0);

  public boolean isEmpty() {
    return groupCount == 0 && amountCount == 0;
  }

  public boolean includes(DeclaredColumns other) {
    return groupCount >= other.groupCount && amountCount >= other.amountCount;
  }

  public DeclaredColumns union(DeclaredColumns other) {
    return includes(other)
        ? this
        : new DeclaredColumns(
            Math.max(groupCount, other.groupCount), Math.max(amountCount, other.amountCount));
  }

  /** Returns the groups by ascending index. */
  public List<DimensionGroup> listGroups() {
    return DimensionGroup.listDeclared(groupCount);
  }

  /** Returns the amounts by ascending number. */
  public List<Measure> listAmounts() {
    return Measure.listDeclaredAmounts(amountCount);
  }
}
