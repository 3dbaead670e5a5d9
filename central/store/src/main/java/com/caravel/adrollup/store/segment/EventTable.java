package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;

/** A raw or rollup table whose times lie in [minTimeMs, maxTimeMs]. */
public record EventTable(
    Table table,
    Dictionary dictionary,
    boolean isRollup,
    long minTimeMs,
    long maxTimeMs,
    ColumnList declared) {
  /** Creates a table without declared fields. */
  public EventTable(
      Table table, Dictionary dictionary, boolean isRollup, long minTimeMs, long maxTimeMs) {
    this(table, dictionary, isRollup, minTimeMs, maxTimeMs, ColumnList.EMPTY);
  }

  /** Returns the column of the codes of group, or -1 if all are 0. */
  int findCodeColumn(DimensionGroup group) {
    return group.isDeclared() ? declared.findColumn(group) : Columns.FIRST_CODE + group.getIndex();
  }

  /** Returns the column of an amount or of a rollup's count, or -1 if all values are 0. */
  int findMeasureColumn(Measure measure) {
    if (measure.isDeclared()) {
      return declared.findColumn(measure);
    }
    return measure.isCount()
        ? Columns.FIRST_COUNT + measure.getTypeCode()
        : Columns.COST + measure.getAmountNumber();
  }
}
