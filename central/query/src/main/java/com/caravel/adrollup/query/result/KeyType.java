package com.caravel.adrollup.query.result;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import java.util.List;

/** The type of a key column's values. */
public enum KeyType {
  /** A non-negative 64-bit integer. */
  ID,
  /** A string. Only these values are read with {@link ReportRow#getTextKey}. */
  TEXT,
  /** Epoch milliseconds. */
  INSTANT,
  /** An hour of the day or a day of the week. */
  ORDINAL;

  /** Returns the types of the query's keys, in {@code groupBy} order. */
  public static List<KeyType> listTypes(ReportQuery query) {
    return query.groupBy().stream().map(KeyType::of).toList();
  }

  public static KeyType of(GroupKey key) {
    return switch (key) {
      case DimensionKey(Dimension dimension) -> dimension.isNumeric() ? ID : TEXT;
      case DerivedKey _ -> TEXT;
      case TimeGrain grain -> grain.isCyclic() ? ORDINAL : INSTANT;
    };
  }
}
