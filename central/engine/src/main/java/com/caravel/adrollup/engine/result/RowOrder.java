package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;

/** Compares rows of different results, whose key columns are {@code keys}, by {@code sortKeys}. */
public record RowOrder(List<GroupKey> keys, List<SortKey> sortKeys) {
  /** Returns a negative number if {@code row} precedes {@code otherRow}, and 0 if they tie. */
  public int compareRows(PartialResult groups, int row, PartialResult other, int otherRow) {
    for (SortKey sortKey : sortKeys) {
      int comparison =
          switch (sortKey.field()) {
            case Metric ratio when ratio.isRatio() ->
                Long.compare(
                    ResultFinisher.encodeRatio(groups.getRatio(ratio, row), sortKey.descending()),
                    ResultFinisher.encodeRatio(
                        other.getRatio(ratio, otherRow), sortKey.descending()));
            case Metric sum -> groups.getSums(sum).compareValues(row, other.getSums(sum), otherRow);
            case GroupKey key ->
                groups
                    .getKeyColumn(keys.indexOf(key))
                    .compareValues(row, other.getKeyColumn(keys.indexOf(key)), otherRow);
          };
      if (comparison != 0) {
        return (comparison > 0) == sortKey.descending() ? -1 : 1;
      }
    }
    return 0;
  }
}
