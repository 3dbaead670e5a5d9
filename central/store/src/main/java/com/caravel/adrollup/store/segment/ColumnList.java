package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;

/**
 * The part of a footer that lists a table's declared columns: one for each of groups, and then one
 * for each of measures. A field without a column has its default in every row.
 *
 * @param firstColumn the table's column of the first of them
 * @param typeMask has a bit for the code of each declared type that an event has
 */
public record ColumnList(
    int firstColumn, List<DimensionGroup> groups, List<Measure> measures, int typeMask) {
  public static final ColumnList EMPTY = new ColumnList(0, List.of(), List.of(), 0);

  /** Returns the column of a declared group, or -1. */
  public int findColumn(DimensionGroup group) {
    int index = groups.indexOf(group);
    return index < 0 ? -1 : firstColumn + index;
  }

  /** Returns the column of a declared measure, or -1. */
  public int findColumn(Measure measure) {
    int index = measures.indexOf(measure);
    return index < 0 ? -1 : firstColumn + groups.size() + index;
  }

  /** Returns the columns that a raw table's rows need in memory. */
  DeclaredColumns toRowColumns() {
    return new DeclaredColumns(
        groups.stream().mapToInt(group -> group.getDeclaredIndex() + 1).max().orElse(0),
        measures.stream().mapToInt(amount -> amount.getDeclaredIndex() + 1).max().orElse(0));
  }
}
