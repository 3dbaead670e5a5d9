package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.parse.QuerySyntax;
import com.caravel.adrollup.sql.parse.Syntax;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. A row is the current values of columns, each in the slot of its id, so an
 * operator passes on the columns of its inputs without copying them. Immutable.
 */
public sealed interface Plan {
  default List<Plan> listInputs() {
    return List.of();
  }

  default List<Expression> listExpressions() {
    return List.of();
  }

  /** Returns the ids of the columns that this operator sets. */
  default List<Integer> listOwnColumns() {
    return List.of();
  }

  /** Returns the ids of the columns of this operator's rows. */
  default Set<Integer> collectColumns() {
    Set<Integer> ids = new LinkedHashSet<>(listOwnColumns());
    if (!(this instanceof Aggregate || this instanceof SetOperation)) {
      listInputs().forEach(input -> ids.addAll(input.collectColumns()));
    }
    return ids;
  }

  /** Visits each operator after its inputs, without entering subqueries. */
  default void visitOperators(Consumer<Plan> visitor) {
    listInputs().forEach(input -> input.visitOperators(visitor));
    visitor.accept(this);
  }

  /** Returns the columns that this plan and its {@code outputs} read, but that it does not set. */
  default Set<Integer> collectOuterColumns(List<Expression> outputs) {
    Set<Integer> ids = new HashSet<>();
    outputs.forEach(output -> output.visitColumns(ids::add));
    visitOperators(
        operator ->
            operator.listExpressions().forEach(expression -> expression.visitColumns(ids::add)));
    visitOperators(operator -> operator.listOwnColumns().forEach(ids::remove));
    return ids;
  }

  @SafeVarargs
  private static <T> List<T> concatenate(List<? extends T>... lists) {
    List<T> result = new ArrayList<>();
    for (List<? extends T> list : lists) {
      result.addAll(list);
    }
    return result;
  }

  /** An operator with one input. */
  sealed interface Unary extends Plan {
    Plan input();

    @Override
    default List<Plan> listInputs() {
      return List.of(input());
    }
  }

  /** The events that meet all {@code conditions}. */
  record EventScan(Map<Integer, EventColumn> columnsById, List<Expression> conditions)
      implements Plan {
    /** Returns a number that identifies this scan in its statement. */
    public int getId() {
      return columnsById.keySet().iterator().next();
    }

    /** Returns the column that {@code expression} is, or null. */
    public @Nullable EventColumn findColumn(Expression expression) {
      return expression instanceof Expression.Column column ? columnsById.get(column.id()) : null;
    }

    /** Returns whether {@code expression} is a column that passes {@code test}. */
    public boolean isColumn(Expression expression, Predicate<EventColumn> test) {
      EventColumn column = findColumn(expression);
      return column != null && test.test(column);
    }

    public boolean isReadBy(Expression expression) {
      return expression.readsAny(columnsById.keySet());
    }

    @Override
    public List<Expression> listExpressions() {
      return conditions;
    }

    @Override
    public List<Integer> listOwnColumns() {
      return List.copyOf(columnsById.keySet());
    }
  }

  /** A system table. */
  record TableScan(Table table, List<Integer> listOwnColumns) implements Plan {}

  record RowList(List<List<Expression>> rows, List<Integer> listOwnColumns) implements Plan {
    @Override
    public List<Expression> listExpressions() {
      return rows.stream().flatMap(List::stream).toList();
    }
  }

  /** The values of a set-returning {@code call}, and their numbers from 1. */
  record FunctionScan(Expression.Call call, int valueId, int ordinalityId) implements Plan {
    @Override
    public List<Expression> listExpressions() {
      return call.arguments();
    }

    @Override
    public List<Integer> listOwnColumns() {
      return List.of(valueId, ordinalityId);
    }
  }

  record Selection(Plan input, List<Expression> listExpressions) implements Unary {}

  /** Adds a column for each expression. */
  record Projection(Plan input, List<Expression> listExpressions, List<Integer> listOwnColumns)
      implements Unary {}

  /** A join, whose right input may read the columns of the left one. */
  record Join(QuerySyntax.JoinType type, Plan left, Plan right, List<Expression> conditions)
      implements Plan {
    public boolean isLateral() {
      return !Collections.disjoint(right.collectOuterColumns(List.of()), left.collectColumns());
    }

    @Override
    public List<Plan> listInputs() {
      return List.of(left, right);
    }

    @Override
    public List<Expression> listExpressions() {
      return conditions;
    }
  }

  /**
   * Groups by each of {@code groupingSets}, which have indexes of {@code keys}. A key that is a
   * column of the input keeps its id.
   */
  record Aggregate(
      Plan input,
      List<Expression> keys,
      List<Integer> keyIds,
      List<Set<Integer>> groupingSets,
      List<AggregateCall> calls,
      List<Integer> callIds)
      implements Unary {
    /** Returns whether the only grouping set has all keys, and at least one. */
    public boolean hasPlainGrouping() {
      return groupingSets.size() == 1 && !keys.isEmpty();
    }

    @Override
    public List<Expression> listExpressions() {
      return concatenate(
          keys, calls.stream().flatMap(call -> call.listExpressions().stream()).toList());
    }

    @Override
    public List<Integer> listOwnColumns() {
      return concatenate(keyIds, callIds);
    }
  }

  record Window(
      Plan input,
      AggregateCall call,
      List<Expression> partitionBy,
      List<Ordering> orderBy,
      Syntax.Frame frame,
      int resultId)
      implements Unary {
    @Override
    public List<Expression> listExpressions() {
      return concatenate(call.listExpressions(), partitionBy, Ordering.listKeys(orderBy));
    }

    @Override
    public List<Integer> listOwnColumns() {
      return List.of(resultId);
    }
  }

  record Sort(Plan input, List<Ordering> orderBy) implements Unary {
    @Override
    public List<Expression> listExpressions() {
      return Ordering.listKeys(orderBy);
    }
  }

  /** Keeps the first row of each value of the expressions. */
  record DistinctOn(Plan input, List<Expression> listExpressions) implements Unary {}

  /** A null value of {@code limit} or {@code offset} means none. */
  record Limit(Plan input, Expression limit, Expression offset) implements Unary {
    @Override
    public List<Expression> listExpressions() {
      return List.of(limit, offset);
    }
  }

  record SetOperation(
      QuerySyntax.SetOperator operator,
      boolean isAll,
      Plan left,
      List<Expression> leftOutputs,
      Plan right,
      List<Expression> rightOutputs,
      List<Integer> listOwnColumns)
      implements Plan {
    @Override
    public List<Plan> listInputs() {
      return List.of(left, right);
    }

    @Override
    public List<Expression> listExpressions() {
      return concatenate(leftOutputs, rightOutputs);
    }
  }
}
