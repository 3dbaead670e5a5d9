package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.function.Functions;
import com.caravel.adrollup.sql.plan.AggregateCall;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.caravel.adrollup.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * Translates expressions over the sums of an aggregate to the metrics and formulas of a report. No
 * sum of a report's row is null.
 */
final class MetricCompiler {
  /** The report API's limit. */
  private static final int MAX_FORMULA_LENGTH = 500;

  private final Plan.Aggregate aggregate;
  private final Plan.EventScan scan;
  private final Frame frame;

  MetricCompiler(Plan.Aggregate aggregate, Plan.EventScan scan, Frame frame) {
    this.aggregate = aggregate;
    this.scan = scan;
    this.frame = frame;
  }

  /** Returns whether {@code formula} is more than the name of a metric. */
  static boolean isCompound(String formula) {
    return formula.startsWith("(");
  }

  /** Returns whether {@code call} equals its first argument, if that is an integer and not null. */
  static boolean keepsValue(Expression.Call call) {
    return (call.hasName("coalesce")
            || (call.hasName(Functions.CAST)
                && (call.type() == SqlType.NUMERIC || call.type() == SqlType.INT8)))
        && call.getArgument(0).type().getCategory() == SqlType.Category.NUMBER
        && !call.type().isFloat();
  }

  /** Returns an integer formula that has the same values as {@code value}, or null. */
  @Nullable String findEqualFormula(Expression value) {
    if (value instanceof Expression.Call call) {
      if (keepsValue(call)) {
        return findEqualFormula(call.getArgument(0));
      }
      if (!call.hasName("+", "-") || call.arguments().size() != 2 || call.type().isFloat()) {
        return null;
      }
      String left = findEqualFormula(call.getArgument(0));
      String right = left == null ? null : findEqualFormula(call.getArgument(1));
      String formula = "(%s %s %s)".formatted(left, call.function().name(), right);
      return right != null && formula.length() <= MAX_FORMULA_LENGTH ? formula : null;
    }
    // Only the argument of a sum reads such a column, and sums distribute over the operators above.
    EventColumn column = scan.findColumn(value);
    if (column != null) {
      return !aggregate.keys().contains(value)
              && (column.kind() == EventColumn.Kind.AMOUNT
                  || column.kind() == EventColumn.Kind.COUNT)
          ? column.name()
          : null;
    }
    AggregateCall call = findPlainCall(value);
    if (call != null && call.hasName("count")) {
      return call.arguments().isEmpty()
              || (call.arguments().getFirst() instanceof Expression.Constant constant
                  && constant.value() != null)
          ? Metric.EVENTS.getFieldName()
          : null;
    }
    return call != null && call.hasName("sum")
        ? findEqualFormula(call.arguments().getFirst())
        : null;
  }

  /**
   * Returns a formula of which {@code value} is a non-decreasing function, or null. Rows with
   * different values of the formula can have the same {@code value}, as after rounding.
   */
  @Nullable String findOrderingFormula(Expression value) {
    return findOrderingFormula(value, /* isPerEvent= */ false);
  }

  /** Inside a sum, only linear operators keep the order, because events are rounded separately. */
  private @Nullable String findOrderingFormula(Expression value, boolean isPerEvent) {
    String formula = findEqualFormula(value);
    if (formula != null) {
      return formula;
    }
    AggregateCall sum = findPlainCall(value);
    if (sum != null && sum.hasName("sum")) {
      return findOrderingFormula(sum.arguments().getFirst(), /* isPerEvent= */ true);
    }
    Expression operand =
        value instanceof Expression.Call call ? findMonotonicOperand(call, isPerEvent) : null;
    return operand == null ? null : findOrderingFormula(operand, isPerEvent);
  }

  /** Returns the argument of which {@code call} is a non-decreasing function, or null. */
  private @Nullable Expression findMonotonicOperand(Expression.Call call, boolean isPerEvent) {
    if (call.type().getCategory() != SqlType.Category.NUMBER
        || call.arguments().isEmpty()
        || call.getArgument(0).type().getCategory() != SqlType.Category.NUMBER) {
      return null;
    }
    Expression first = call.getArgument(0);
    Expression last = call.arguments().getLast();
    if (call.hasName("*") && evaluatePositive(first) != null) {
      return last;
    }
    Number constant = call.arguments().size() == 2 ? evaluatePositive(last) : null;
    boolean isMonotonic =
        switch (call.function().name()) {
          case "*" -> constant != null;
          // The scale of a numeric quotient depends on its size. Integers are truncated.
          case "/" ->
              constant != null
                  && (GroupTotals.isExactDivisor(constant)
                      || (!isPerEvent && constant instanceof Long));
          case "coalesce" -> true;
          case Functions.CAST -> !isPerEvent || first.type().convertsTo(call.type());
          case "round", "trunc", "floor", "ceil", "ceiling" ->
              !isPerEvent
                  && (call.arguments().size() == 1
                      || (last.isConstant() && frame.evaluate(last) != null));
          default -> false;
        };
    return isMonotonic ? first : null;
  }

  /** Returns the value of a finite, positive constant, or null. */
  private @Nullable Number evaluatePositive(Expression value) {
    return value.isConstant()
            && frame.evaluate(value) instanceof Number number
            && number.doubleValue() > 0
            && Double.isFinite(number.doubleValue())
        ? number
        : null;
  }

  /** Returns the aggregate call that {@code value} is, unless it has DISTINCT or FILTER. */
  private @Nullable AggregateCall findPlainCall(Expression value) {
    int index =
        value instanceof Expression.Column column ? aggregate.callIds().indexOf(column.id()) : -1;
    AggregateCall call = index < 0 ? null : aggregate.calls().get(index);
    return call == null || call.isDistinct() || call.filter() != null ? null : call;
  }
}
