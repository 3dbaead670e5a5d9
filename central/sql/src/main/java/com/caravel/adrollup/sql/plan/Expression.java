package com.caravel.adrollup.sql.plan;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.function.SqlFunction;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A typed expression whose names are resolved. Immutable. */
public sealed interface Expression {
  SqlType type();

  default List<Expression> listOperands() {
    return List.of();
  }

  /** Returns whether the value is the same for all rows of one execution. */
  default boolean isConstant() {
    return true;
  }

  /** Returns the number of nodes. Substituted columns share them, so it can grow exponentially. */
  default int nodeCount() {
    return 1;
  }

  /** Passes the id of each column that this expression reads to {@code consumer}. */
  default void visitColumns(Consumer<Integer> consumer) {
    listOperands().forEach(operand -> operand.visitColumns(consumer));
  }

  default Set<Integer> collectColumns() {
    Set<Integer> ids = new HashSet<>();
    visitColumns(ids::add);
    return ids;
  }

  default boolean readsAny(Collection<Integer> columnIds) {
    return !isConstant() && collectColumns().stream().anyMatch(columnIds::contains);
  }

  /** Returns the conditions that this one joins with AND. */
  default List<Expression> listConjuncts() {
    return this instanceof Call call && call.hasName("AND")
        ? call.arguments().stream().flatMap(operand -> operand.listConjuncts().stream()).toList()
        : List.of(this);
  }

  /**
   * Replaces the largest subexpressions that are keys of {@code replacements}, outside subqueries.
   */
  default Expression substitute(Map<Expression, ? extends Expression> replacements) {
    Expression replacement = replacements.get(this);
    return replacement != null
        ? replacement
        : switch (this) {
          case Call call ->
              Call.of(
                  call.function(),
                  call.arguments().stream()
                      .map(argument -> argument.substitute(replacements))
                      .toList());
          case Quantified test ->
              new Quantified(
                  test.comparison(),
                  test.isAll(),
                  test.operand().substitute(replacements),
                  test.elements().substitute(replacements));
          default -> this;
        };
  }

  record Constant(@Nullable Object value, SqlType type) implements Expression {}

  /** The value that a statement's parameter has, in its declared or inferred type. */
  record Parameter(int index, SqlType type) implements Expression {}

  /** A column of the current row. Ids are unique in a statement, also across its subqueries. */
  record Column(int id, SqlType type) implements Expression {
    @Override
    public boolean isConstant() {
      return false;
    }

    @Override
    public void visitColumns(Consumer<Integer> consumer) {
      consumer.accept(id);
    }
  }

  /** A call whose arguments have the function's parameter types. */
  record Call(SqlFunction function, List<Expression> arguments, boolean isConstant, int nodeCount)
      implements Expression {
    private static final int MAX_NODE_COUNT = 200_000;

    public static Call of(SqlFunction function, List<Expression> arguments) {
      long nodeCount = 1 + arguments.stream().mapToLong(Expression::nodeCount).sum();
      if (nodeCount > MAX_NODE_COUNT) {
        throw SqlState.STATEMENT_TOO_COMPLEX.createError(
            "an expression has more than %d nodes".formatted(MAX_NODE_COUNT));
      }
      return new Call(
          function,
          arguments,
          arguments.stream().allMatch(Expression::isConstant),
          (int) nodeCount);
    }

    /**
     * Returns {@code call} in a form that is evaluated each time, as one that returns a set needs.
     */
    public static Call ofUncached(Call call) {
      return new Call(call.function, call.arguments, false, call.nodeCount);
    }

    public boolean hasName(String... names) {
      return Arrays.asList(names).contains(function.name());
    }

    public Expression getArgument(int index) {
      return arguments.get(index);
    }

    @Override
    public SqlType type() {
      return function.resultType();
    }

    @Override
    public List<Expression> listOperands() {
      return arguments;
    }
  }

  /**
   * Compares {@code operand} with ANY or ALL of an array's {@code elements}. IN is {@code = ANY}.
   */
  record Quantified(SqlFunction comparison, boolean isAll, Expression operand, Expression elements)
      implements Expression {
    @Override
    public SqlType type() {
      return SqlType.BOOL;
    }

    @Override
    public List<Expression> listOperands() {
      return List.of(operand, elements);
    }

    @Override
    public boolean isConstant() {
      return false;
    }

    @Override
    public int nodeCount() {
      return 1 + operand.nodeCount() + elements.nodeCount();
    }
  }

  /** A subquery, which reads the {@code outerColumns} of enclosing queries. */
  record Subquery(Kind kind, Plan plan, Expression output, Set<Integer> outerColumns)
      implements Expression {
    /** The value that the rows give. */
    public enum Kind {
      SCALAR,
      EXISTS,
      ARRAY
    }

    public static Subquery of(Kind kind, Plan plan, Expression output) {
      return new Subquery(kind, plan, output, plan.collectOuterColumns(List.of(output)));
    }

    @Override
    public SqlType type() {
      return kind == Kind.SCALAR
          ? output.type()
          : kind == Kind.EXISTS ? SqlType.BOOL : output.type().getArrayType();
    }

    @Override
    public boolean isConstant() {
      return outerColumns.isEmpty();
    }

    @Override
    public void visitColumns(Consumer<Integer> consumer) {
      outerColumns.forEach(consumer);
    }

    /** Each subquery has its own columns, so comparing the plans would only take time. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Subquery subquery
          && System.identityHashCode(plan) == System.identityHashCode(subquery.plan)
          && kind == subquery.kind
          && output.equals(subquery.output)
          && plan.equals(subquery.plan);
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(plan);
    }
  }
}
