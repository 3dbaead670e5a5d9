package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Ordering;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.Values;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate call in one group. */
final class Accumulator {
  /** This object, and a sum. */
  static final long BYTES = 96;

  private final AggregateCall call;
  private final Evaluator evaluator;
  private long count;
  private @Nullable Object state;
  private @Nullable BigDecimal squareSum;
  private @Nullable Set<Object> distinctKeys;

  /** For string_agg and array_agg: the sort keys of each value, followed by the arguments. */
  private @Nullable List<Object[]> collectedRows;

  Accumulator(AggregateCall call, Evaluator evaluator) {
    this.call = call;
    this.evaluator = evaluator;
  }

  /** Returns the value that an input row gives {@code call}. */
  static @Nullable Object evaluateArgument(AggregateCall call, Evaluator evaluator) {
    return call.arguments().isEmpty() ? true : evaluator.evaluate(call.arguments().getFirst());
  }

  static boolean acceptsRow(AggregateCall call, Evaluator evaluator) {
    return call.filter() == null || Objects.equals(evaluator.evaluate(call.filter()), true);
  }

  /**
   * Adds the current row, which stands for {@code rowCount} rows. For a sum, {@code value} is their
   * total.
   */
  void addValue(@Nullable Object value, long rowCount) {
    if ((value == null && !call.name().equals("array_agg"))
        || (call.isDistinct() && !addDistinctKey(value))) {
      return;
    }
    count += call.isDistinct() ? 1 : rowCount;
    switch (call.name()) {
      case "count", "grouping" -> {}
      case "sum", "avg" -> addToSum(Objects.requireNonNull(value));
      case "min", "bool_and", "every" ->
          state = state == null || Values.compareValues(value, state) < 0 ? value : state;
      case "max", "bool_or" ->
          state = state == null || Values.compareValues(value, state) > 0 ? value : state;
      case "string_agg", "array_agg" -> {
        collectedRows = Objects.requireNonNullElseGet(collectedRows, ArrayList::new);
        collectedRows.add(
            evaluator.keepRow(
                evaluator.evaluateAll(
                    Stream.concat(
                            listOrder().stream().map(Ordering::key), call.arguments().stream())
                        .toList())));
      }
      default -> {
        BigDecimal number =
            value instanceof Double real
                ? BigDecimal.valueOf(requireFinite(real))
                : Numerics.toDecimal(Objects.requireNonNull(value));
        addToSum(number);
        squareSum =
            number.multiply(number).add(Objects.requireNonNullElse(squareSum, BigDecimal.ZERO));
      }
    }
  }

  @Nullable Object computeResult() {
    if (call.name().equals("count") || count == 0) {
      return call.name().equals("count") ? count : null;
    }
    return switch (call.name()) {
      case "sum" ->
          call.type() == SqlType.INT8 && state instanceof BigDecimal sum
              ? Long.valueOf(sum.longValueExact())
              : state;
      case "avg" ->
          state instanceof BigDecimal sum
              ? Numerics.divide(sum, BigDecimal.valueOf(count))
              : (Object) ((Double) Objects.requireNonNull(state) / count);
      case "min", "max", "bool_and", "bool_or", "every", "grouping" -> state;
      case "string_agg", "array_agg" -> joinValues(Objects.requireNonNull(collectedRows));
      default ->
          computeSpread(
              (BigDecimal) Objects.requireNonNull(state), Objects.requireNonNull(squareSum));
    };
  }

  private boolean addDistinctKey(@Nullable Object value) {
    distinctKeys = Objects.requireNonNullElseGet(distinctKeys, HashSet::new);
    boolean isNew = distinctKeys.add(Values.toHashKey(value));
    evaluator.addMemory(isNew ? BYTES / 2 + Values.estimateBytes(value) : 0);
    return isNew;
  }

  private void addToSum(Object value) {
    if (value instanceof Double real) {
      state = state == null ? real : real + (Double) state;
    } else {
      state =
          state == null
              ? Numerics.toDecimal(value)
              : Numerics.toDecimal(value).add((BigDecimal) state);
    }
  }

  /** PostgreSQL finds distinct values by sorting them. */
  private List<Ordering> listOrder() {
    return call.isDistinct() && call.orderBy().isEmpty()
        ? List.of(new Ordering(call.arguments().getFirst(), false, false))
        : call.orderBy();
  }

  private Object joinValues(List<Object[]> rows) {
    int valueIndex = listOrder().size();
    rows.sort(Ordering.createComparator(listOrder()));
    evaluator.getContext().countStep();
    if (call.name().equals("array_agg")) {
      evaluator.addMemory((long) Integer.BYTES * rows.size());
      return rows.stream().map(row -> row[valueIndex]).toList();
    }
    StringBuilder text = new StringBuilder((String) rows.getFirst()[valueIndex]);
    rows.stream()
        .skip(1)
        .forEach(
            row ->
                Values.checkLength(
                    text.append(Objects.requireNonNullElse(row[valueIndex + 1], ""))
                        .append(row[valueIndex])
                        .length()));
    evaluator.addMemory(2L * text.length());
    return text.toString();
  }

  private @Nullable Object computeSpread(BigDecimal sum, BigDecimal squares) {
    long divisor = call.name().endsWith("_pop") ? count : count - 1;
    if (divisor == 0) {
      return null;
    }
    BigDecimal numerator = squares.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(sum));
    BigDecimal variance =
        numerator.signum() == 0
            ? BigDecimal.ZERO
            : Numerics.divide(
                numerator, BigDecimal.valueOf(count).multiply(BigDecimal.valueOf(divisor)));
    BigDecimal result =
        call.name().startsWith("var")
            ? variance
            : variance
                .sqrt(new MathContext(2 * variance.precision() + variance.scale()))
                .setScale(variance.scale(), RoundingMode.HALF_UP);
    return call.type() == SqlType.NUMERIC ? result : (Object) result.doubleValue();
  }

  private static double requireFinite(double value) {
    if (!Double.isFinite(value)) {
      throw SqlException.unsupported("the variance of " + value);
    }
    return value;
  }
}
