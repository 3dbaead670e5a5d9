package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Ordering;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the operators above a plan do with its rows: they keep those that meet {@code conditions},
 * sort them, and read {@code rowCount}. A report that does the same returns fewer rows.
 *
 * @param sortAction is called if the rows are then already in order
 */
public record RowDemand(
    List<Expression> conditions, List<Ordering> orderBy, long rowCount, Runnable sortAction) {
  public static final RowDemand ALL = ofCount(Long.MAX_VALUE);

  public static RowDemand ofCount(long rowCount) {
    return new RowDemand(List.of(), List.of(), rowCount, () -> {});
  }

  public RowDemand addConditions(List<Expression> added) {
    return new RowDemand(
        Stream.concat(conditions.stream(), added.stream()).toList(), orderBy, rowCount, sortAction);
  }

  /** Returns how many of the plan's first rows are read. */
  public long getPrefixLength() {
    return conditions.isEmpty() && orderBy.isEmpty() ? rowCount : Long.MAX_VALUE;
  }
}
