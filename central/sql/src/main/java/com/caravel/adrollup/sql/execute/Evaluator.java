package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.function.Arguments;
import com.caravel.adrollup.sql.function.FunctionContext;
import com.caravel.adrollup.sql.function.SqlFunction;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.report.EventSource;
import com.caravel.adrollup.sql.report.RowDemand;
import com.caravel.adrollup.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions on the current row of one execution. */
final class Evaluator implements Frame {
  /** A reference in a list or hash table, and the array or list that it refers to. */
  private static final long ROW_OVERHEAD_BYTES = 80;

  private static final long RESERVATION_STEP_BYTES = 64 << 10;

  private final Object[] columns;
  private final BitSet usedColumns = new BitSet();
  private final List<?> parameters;
  private final FunctionContext context;
  private final EventSource source;
  private final BiFunction<Plan, RowDemand, Cursor> opener;
  private final IdentityHashMap<Expression, Optional<Object>> constantValues =
      new IdentityHashMap<>();
  private final IdentityHashMap<Expression, Set<Object>> constantSets = new IdentityHashMap<>();
  private long retainedBytes;
  private long operatorBytes;
  private long reservedBytes;

  Evaluator(
      BoundQuery query,
      List<?> parameters,
      FunctionContext context,
      EventSource source,
      BiFunction<Plan, RowDemand, Cursor> opener) {
    this.parameters = parameters;
    this.context = context;
    this.source = source;
    this.opener = opener;
    columns = new Object[query.columnCount()];
    Consumer<Expression> marker = expression -> expression.visitColumns(usedColumns::set);
    query.visitAll(operator -> operator.listExpressions().forEach(marker), marker);
  }

  @Override
  public @Nullable Object evaluate(Expression expression) {
    return switch (expression) {
      case Expression.Column column -> columns[column.id()];
      case Expression.Constant constant -> constant.value();
      case Expression.Parameter parameter -> parameters.get(parameter.index());
      case Expression.Quantified test -> evaluateQuantified(test);
      case Expression.Call call ->
          call.isConstant() ? evaluateOnce(call, () -> evaluateCall(call)) : evaluateCall(call);
      case Expression.Subquery subquery ->
          subquery.isConstant()
              ? evaluateOnce(subquery, () -> evaluateSubquery(subquery))
              : evaluateSubquery(subquery);
    };
  }

  @Override
  public void setColumn(int id, @Nullable Object value) {
    columns[id] = value;
  }

  @Override
  public boolean isColumnUsed(int id) {
    return usedColumns.get(id);
  }

  @Override
  public void markColumnUsed(int id) {
    usedColumns.set(id);
  }

  @Override
  public void retainMemory(long byteCount) {
    retainedBytes += byteCount;
    addMemory(0);
  }

  @Override
  public FunctionContext getContext() {
    return context;
  }

  /** Counts memory that an operator holds, or with a negative {@code byteCount} has released. */
  void addMemory(long byteCount) {
    operatorBytes += byteCount;
    if (retainedBytes + operatorBytes > reservedBytes) {
      reservedBytes = retainedBytes + operatorBytes + RESERVATION_STEP_BYTES;
      source.reserveMemory(reservedBytes);
    }
  }

  static long estimateBytes(Object[] row) {
    long byteCount = ROW_OVERHEAD_BYTES;
    for (Object value : row) {
      byteCount += Values.estimateBytes(value);
    }
    return byteCount;
  }

  /** Counts the memory of {@code row}, and returns it. */
  Object[] keepRow(Object[] row) {
    addMemory(estimateBytes(row));
    return row;
  }

  Object[] evaluateAll(List<Expression> expressions) {
    Object[] values = new Object[expressions.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = evaluate(expressions.get(index));
    }
    return values;
  }

  /** Returns an object that equals that of another row if no two of their values are distinct. */
  static List<Object> toHashKey(Object[] values) {
    Object[] keys = new Object[values.length];
    Arrays.setAll(keys, index -> Values.toHashKey(values[index]));
    return Arrays.asList(keys);
  }

  /** Returns the columns of {@code plan} that an operator must keep. */
  int[] listUsedColumns(Plan plan) {
    return plan.collectColumns().stream()
        .mapToInt(Integer::intValue)
        .filter(usedColumns::get)
        .toArray();
  }

  /** Returns the values of {@code prefix}, followed by those of the columns {@code ids}. */
  Object[] saveRow(List<Expression> prefix, int[] ids) {
    Object[] row = Arrays.copyOf(evaluateAll(prefix), prefix.size() + ids.length);
    for (int index = 0; index < ids.length; index++) {
      row[prefix.size() + index] = columns[ids[index]];
    }
    return row;
  }

  /** Sets the columns {@code ids} to the last values of {@code row}. */
  void restoreRow(Object[] row, int[] ids) {
    context.countStep();
    for (int index = 0; index < ids.length; index++) {
      columns[ids[index]] = row[row.length - ids.length + index];
    }
  }

  private @Nullable Object evaluateOnce(
      Expression expression, Supplier<@Nullable Object> evaluation) {
    Optional<Object> value = constantValues.get(expression);
    if (value == null) {
      value = Optional.ofNullable(evaluation.get());
      retainMemory(Values.estimateBytes(value.orElse(null)));
      constantValues.put(expression, value);
    }
    return value.orElse(null);
  }

  private @Nullable Object evaluateCall(Expression.Call call) {
    context.countStep();
    List<Expression> arguments = call.arguments();
    return switch (call.function().form()) {
      case AND, OR ->
          combineConditions(
              arguments, this::evaluate, call.function().form() == SqlFunction.Form.OR);
      case COALESCE -> {
        Object value = null;
        for (int index = 0; value == null && index < arguments.size(); index++) {
          value = evaluate(arguments.get(index));
        }
        yield value;
      }
      case CASE -> {
        int index = 0;
        while (index + 1 < arguments.size()
            && !Objects.equals(evaluate(arguments.get(index)), true)) {
          index += 2;
        }
        yield evaluate(arguments.get(Math.min(index + 1, arguments.size() - 1)));
      }
      case STRICT, NULLABLE, SET -> {
        Object[] values = evaluateAll(arguments);
        Object result =
            (call.function().form() != SqlFunction.Form.NULLABLE
                    && Arrays.asList(values).contains(null))
                ? null
                : call.function().body().apply(new Arguments(values, context));
        Values.checkLength(result instanceof String text ? text.length() : 0);
        yield result;
      }
    };
  }

  /** The first operand that is {@code decisive} gives the result. Otherwise a null one does. */
  private static <T> @Nullable Boolean combineConditions(
      List<T> operands, Function<T, @Nullable Object> evaluation, boolean decisive) {
    boolean hasNull = false;
    for (T operand : operands) {
      Object value = evaluation.apply(operand);
      if (Objects.equals(value, decisive)) {
        return decisive;
      }
      hasNull |= value == null;
    }
    return hasNull ? null : !decisive;
  }

  private @Nullable Object evaluateQuantified(Expression.Quantified test) {
    Object operand = evaluate(test.operand());
    List<?> elements = (List<?>) evaluate(test.elements());
    if (elements == null || elements.isEmpty() || operand == null) {
      return (elements != null && elements.isEmpty()) ? test.isAll() : null;
    }
    if (test.elements().isConstant()
        && test.comparison().name().equals(test.isAll() ? "<>" : "=")) {
      Set<Object> keys =
          constantSets.computeIfAbsent(
              test,
              _ -> {
                retainMemory(ROW_OVERHEAD_BYTES * elements.size());
                return new HashSet<>(toHashKey(elements.toArray()));
              });
      return keys.contains(Values.toHashKey(operand))
          ? Boolean.valueOf(!test.isAll())
          : keys.contains(null) ? null : Boolean.valueOf(test.isAll());
    }
    return combineConditions(
        elements,
        element -> {
          context.countStep();
          return element == null
              ? null
              : test.comparison()
                  .body()
                  .apply(new Arguments(new Object[] {operand, element}, context));
        },
        !test.isAll());
  }

  private @Nullable Object evaluateSubquery(Expression.Subquery subquery) {
    long outerBytes = operatorBytes;
    long maxRowCount =
        switch (subquery.kind()) {
          case EXISTS -> 1;
          case SCALAR -> 2;
          case ARRAY -> Long.MAX_VALUE;
        };
    Cursor rows = opener.apply(subquery.plan(), RowDemand.ofCount(maxRowCount));
    List<Object> values = new ArrayList<>();
    while (values.size() < maxRowCount && rows.advance()) {
      values.add(evaluate(subquery.output()));
      addMemory(Values.estimateBytes(values.getLast()));
    }
    operatorBytes = outerBytes;
    if (subquery.kind() == Expression.Subquery.Kind.SCALAR && values.size() > 1) {
      throw SqlState.CARDINALITY_VIOLATION.createError(
          "more than one row returned by a subquery used as an expression");
    }
    return switch (subquery.kind()) {
      case EXISTS -> !values.isEmpty();
      case SCALAR -> values.isEmpty() ? null : values.getFirst();
      case ARRAY -> values;
    };
  }
}
