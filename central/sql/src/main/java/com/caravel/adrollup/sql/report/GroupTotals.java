package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the sum of an expression over the events of a report's row, from that row's sums. This
 * is exact if the expression is linear in the summed columns.
 */
final class GroupTotals {
  private static final int MIN_QUOTIENT_SCALE = 16;

  private final Frame frame;
  private final Set<Integer> summedIds;
  private final LongSupplier eventCount;
  private final List<Expression> perEventExpressions = new ArrayList<>();
  private final Set<Integer> readSumIds = new HashSet<>();
  private boolean readsEventCount;

  /** Gives a BigDecimal, a Double for a floating-point expression, or null. */
  @FunctionalInterface
  interface Total {
    @Nullable Object compute();
  }

  GroupTotals(Frame frame, Set<Integer> summedIds, LongSupplier eventCount) {
    this.frame = frame;
    this.summedIds = summedIds;
    this.eventCount = eventCount;
  }

  /** Returns the subexpressions that must be equal for all events of a row. */
  List<Expression> listPerEventExpressions() {
    return perEventExpressions;
  }

  Set<Integer> getReadSumIds() {
    return readSumIds;
  }

  boolean readsEventCount() {
    return readsEventCount;
  }

  Total compileTotal(Expression value) {
    if (value instanceof Expression.Column column && summedIds.contains(column.id())) {
      readSumIds.add(column.id());
      return () -> frame.evaluate(column);
    }
    Total linear =
        value instanceof Expression.Call call && call.readsAny(summedIds)
            ? compileLinear(call)
            : null;
    if (linear != null) {
      return linear;
    }
    perEventExpressions.add(value);
    readsEventCount = true;
    return () ->
        combine(
            frame.evaluate(value),
            eventCount.getAsLong(),
            BigDecimal::multiply,
            (left, right) -> left * right);
  }

  private @Nullable Total compileLinear(Expression.Call call) {
    Expression first = call.getArgument(0);
    Expression last = call.arguments().getLast();
    if (call.type().getCategory() != SqlType.Category.NUMBER
        || call.type() == SqlType.FLOAT4
        || first.type().getCategory() == SqlType.Category.DATETIME) {
      return null;
    }
    if (call.hasName(Functions.CAST) && first.type().convertsTo(call.type())) {
      Total operand = compileTotal(first);
      return !call.type().isFloat()
          ? operand
          : () ->
              operand.compute() instanceof Number number
                  ? Double.valueOf(number.doubleValue())
                  : null;
    }
    if (call.hasName("+", "-")) {
      Total left = call.arguments().size() == 1 ? () -> 0L : compileTotal(first);
      Total right = compileTotal(last);
      return call.hasName("+")
          ? () -> combine(left.compute(), right.compute(), BigDecimal::add, Double::sum)
          : () ->
              combine(
                  left.compute(),
                  right.compute(),
                  BigDecimal::subtract,
                  (minuend, subtrahend) -> minuend - subtrahend);
    }
    if (call.hasName("*") && first.readsAny(summedIds) != last.readsAny(summedIds)) {
      Expression factor = first.readsAny(summedIds) ? last : first;
      Total operand = compileTotal(first.readsAny(summedIds) ? first : last);
      perEventExpressions.add(factor);
      return () ->
          combine(
              operand.compute(),
              frame.evaluate(factor),
              BigDecimal::multiply,
              (left, right) -> left * right);
    }
    if (call.hasName("/") && last.isConstant() && isExactDivisor(frame.evaluate(last))) {
      Total operand = compileTotal(first);
      return () ->
          combine(
              operand.compute(),
              frame.evaluate(last),
              GroupTotals::divideExactly,
              (left, right) -> left / right);
    }
    return call.hasName("CASE", "coalesce") ? compileChoice(call) : null;
  }

  private Total compileChoice(Expression.Call call) {
    List<Expression> conditions = new ArrayList<>();
    List<Total> results = new ArrayList<>();
    for (int index = 0; index < call.arguments().size(); index++) {
      if (call.hasName("CASE") && index % 2 == 0 && index + 1 < call.arguments().size()) {
        conditions.add(call.getArgument(index));
      } else {
        results.add(compileTotal(call.getArgument(index)));
      }
    }
    perEventExpressions.addAll(conditions);
    return () -> {
      for (int index = 0; index < results.size(); index++) {
        if (index >= conditions.size()
            || Objects.equals(frame.evaluate(conditions.get(index)), true)) {
          Object total = results.get(index).compute();
          if (total != null || !conditions.isEmpty()) {
            return total;
          }
        }
      }
      return null;
    };
  }

  /** Each event's integer quotient is truncated, and its numeric one rounded unless it is exact. */
  static boolean isExactDivisor(@Nullable Object divisor) {
    return divisor instanceof Double real
        ? real != 0
        : divisor instanceof BigDecimal number
            && number.stripTrailingZeros().unscaledValue().equals(BigInteger.ONE);
  }

  private static BigDecimal divideExactly(BigDecimal dividend, BigDecimal powerOfTen) {
    BigDecimal quotient = dividend.movePointRight(powerOfTen.stripTrailingZeros().scale());
    return quotient.setScale(Math.max(MIN_QUOTIENT_SCALE, quotient.scale()));
  }

  private static @Nullable Object combine(
      @Nullable Object left,
      @Nullable Object right,
      BinaryOperator<BigDecimal> exact,
      DoubleBinaryOperator approximate) {
    if (left == null || right == null) {
      return null;
    }
    if (left instanceof Double || right instanceof Double) {
      return approximate.applyAsDouble(
          ((Number) left).doubleValue(), ((Number) right).doubleValue());
    }
    return exact.apply(Numerics.toDecimal(left), Numerics.toDecimal(right));
  }
}
