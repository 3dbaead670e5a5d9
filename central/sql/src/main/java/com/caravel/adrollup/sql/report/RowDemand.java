package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Ordering;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * What the operators above a plan do with its rows: they keep those that meet {@code conditions},
 * sort them, and read {@code rowCount}. A report that does the same returns fewer rows.
 *
 * @param sortListener receives the number of leading keys by which the rows are then in order. If
 *     those are not all keys, the rows end after {@link #getCandidateCount}.
 */
public record RowDemand(
    List<Expression> conditions, List<Ordering> orderBy, long rowCount, IntConsumer sortListener) {
  public static final RowDemand ALL = ofCount(Long.MAX_VALUE);

  private static final int MIN_CANDIDATE_MARGIN = 100;

  public static RowDemand ofCount(long rowCount) {
    return new RowDemand(List.of(), List.of(), rowCount, _ -> {});
  }

  public RowDemand addConditions(List<Expression> added) {
    return new RowDemand(
        Stream.concat(conditions.stream(), added.stream()).toList(),
        orderBy,
        rowCount,
        sortListener);
  }

  /**
   * Returns how many rows to read in the order of only the leading keys. The margin is for the rows
   * that tie with the last of the {@code rowCount}.
   */
  public long getCandidateCount() {
    return rowCount > Integer.MAX_VALUE ? Long.MAX_VALUE : 2 * rowCount + MIN_CANDIDATE_MARGIN;
  }

  /** Returns how many of the plan's first rows are read. */
  public long getPrefixLength() {
    return conditions.isEmpty() && orderBy.isEmpty() ? rowCount : Long.MAX_VALUE;
  }
}
