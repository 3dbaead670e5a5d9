package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the calls of an aggregate without keys into parts that are far cheaper apart. Together, a
 * sum and {@code max(event_time)} need every raw event, and several distinct counts need a report
 * with every combination of their values.
 */
public final class AggregateSplitter {
  private AggregateSplitter() {}

  /** Returns aggregates that together set the columns of {@code aggregate}, or only that one. */
  public static List<Plan.Aggregate> splitCalls(Plan.Aggregate aggregate) {
    // A correlated subquery would repeat the further requests for each row.
    if (!(aggregate.input() instanceof Plan.EventScan scan)
        || !aggregate.keys().isEmpty()
        || aggregate.groupingSets().size() != 1
        || !aggregate.collectOuterColumns(List.of()).isEmpty()) {
      return List.of(aggregate);
    }
    List<Expression> firstDistinctArguments =
        aggregate.calls().stream()
            .filter(AggregateCall::isDistinct)
            .map(AggregateCall::arguments)
            .findFirst()
            .orElse(List.of());
    Map<List<Expression>, List<Integer>> callIndexesByArguments = new LinkedHashMap<>();
    for (int index = 0; index < aggregate.calls().size(); index++) {
      AggregateCall call = aggregate.calls().get(index);
      callIndexesByArguments
          .computeIfAbsent(
              call.isDistinct() || isTimeExtreme(call, scan)
                  ? call.arguments()
                  : firstDistinctArguments,
              _ -> new ArrayList<>())
          .add(index);
    }
    return callIndexesByArguments.size() <= 1
        ? List.of(aggregate)
        : callIndexesByArguments.values().stream()
            .map(
                indexes ->
                    new Plan.Aggregate(
                        scan,
                        List.of(),
                        List.of(),
                        aggregate.groupingSets(),
                        indexes.stream().map(aggregate.calls()::get).toList(),
                        indexes.stream().map(aggregate.callIds()::get).toList()))
            .toList();
  }

  /** Returns whether {@code call} is the first or last {@code event_time} of {@code scan}. */
  static boolean isTimeExtreme(AggregateCall call, Plan.EventScan scan) {
    return call.hasName("min", "max")
        && call.filter() == null
        && call.arguments().getFirst() instanceof Expression.Column column
        && column.id() == scan.getId();
  }
}
