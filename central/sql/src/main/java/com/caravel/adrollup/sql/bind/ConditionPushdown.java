package com.caravel.adrollup.sql.bind;

import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Applies each condition as close to its tables as its meaning permits. */
final class ConditionPushdown {
  private ConditionPushdown() {}

  static Plan addConditions(Plan plan, List<Expression> conditions) {
    if (conditions.isEmpty()) {
      return plan;
    }
    return switch (plan) {
      case Plan.EventScan scan ->
          new Plan.EventScan(scan.columnsById(), concatenate(scan.conditions(), conditions));
      case Plan.Selection selection ->
          addConditions(selection.input(), concatenate(selection.listExpressions(), conditions));
      case Plan.Sort sort -> new Plan.Sort(addConditions(sort.input(), conditions), sort.orderBy());
      case Plan.Join join -> addToJoin(join, conditions);
      case Plan.Aggregate aggregate when aggregate.hasPlainGrouping() ->
          addToAggregate(aggregate, conditions);
      default -> new Plan.Selection(plan, conditions);
    };
  }

  /** A condition of ON may filter only an input whose unmatched rows are dropped. */
  static Plan createJoin(
      QuerySyntax.JoinType type, Plan left, Plan right, List<Expression> conditions) {
    List<Expression> remaining = new ArrayList<>(conditions);
    Plan newLeft =
        type.keepsLeft()
            ? left
            : addConditions(left, removeIndependent(remaining, right.collectColumns()));
    Plan newRight =
        type.keepsRight()
            ? right
            : addConditions(right, removeIndependent(remaining, left.collectColumns()));
    return new Plan.Join(type, newLeft, newRight, remaining);
  }

  /** A condition of WHERE may filter only an input that is never extended with nulls. */
  private static Plan addToJoin(Plan.Join join, List<Expression> conditions) {
    if (join.type() == QuerySyntax.JoinType.INNER) {
      return createJoin(
          join.type(), join.left(), join.right(), concatenate(join.conditions(), conditions));
    }
    List<Expression> remaining = new ArrayList<>(conditions);
    Plan left =
        join.type().keepsRight()
            ? join.left()
            : addConditions(
                join.left(), removeIndependent(remaining, join.right().collectColumns()));
    Plan right =
        join.type().keepsLeft()
            ? join.right()
            : addConditions(
                join.right(), removeIndependent(remaining, join.left().collectColumns()));
    return addSelection(new Plan.Join(join.type(), left, right, join.conditions()), remaining);
  }

  private static Plan addToAggregate(Plan.Aggregate aggregate, List<Expression> conditions) {
    Map<Expression, Expression> keysByColumn = new HashMap<>();
    Set<Integer> unavailableIds = new HashSet<>(aggregate.listOwnColumns());
    for (int index = 0; index < aggregate.keys().size(); index++) {
      Expression key = aggregate.keys().get(index);
      Expression.Column column = new Expression.Column(aggregate.keyIds().get(index), key.type());
      keysByColumn.put(column, key);
      if (key.equals(column)) {
        unavailableIds.remove(column.id());
      }
    }
    List<Expression> pushed = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression condition : conditions) {
      Expression substituted = condition.substitute(keysByColumn);
      if (substituted.readsAny(unavailableIds)) {
        remaining.add(condition);
      } else {
        pushed.add(substituted);
      }
    }
    return addSelection(
        new Plan.Aggregate(
            addConditions(aggregate.input(), pushed),
            aggregate.keys(),
            aggregate.keyIds(),
            aggregate.groupingSets(),
            aggregate.calls(),
            aggregate.callIds()),
        remaining);
  }

  /** Removes and returns the {@code conditions} that read none of {@code columnIds}. */
  private static List<Expression> removeIndependent(
      List<Expression> conditions, Set<Integer> columnIds) {
    Map<Boolean, List<Expression>> parts =
        conditions.stream()
            .collect(Collectors.partitioningBy(condition -> condition.readsAny(columnIds)));
    conditions.clear();
    conditions.addAll(parts.getOrDefault(true, List.of()));
    return parts.getOrDefault(false, List.of());
  }

  private static Plan addSelection(Plan plan, List<Expression> conditions) {
    return conditions.isEmpty() ? plan : new Plan.Selection(plan, conditions);
  }

  private static List<Expression> concatenate(List<Expression> first, List<Expression> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
