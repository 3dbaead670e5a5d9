package com.caravel.adrollup.model.query;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * An arithmetic expression over the sums of one completely merged group. Its integer parts are
 * computed exactly, so that a difference of large sums keeps all of its digits.
 */
sealed interface Formula {
  /** Returns the metrics that the formula names, with repetitions. */
  Stream<Metric> streamOperands();

  /** Returns the value from that of each sum, or NaN if it divides by zero. */
  double evaluate(Function<Metric, BigInteger> sums);

  /** Returns the value of a formula that {@link #isInteger}. */
  BigInteger evaluateExactly(Function<Metric, BigInteger> sums);

  /** Returns {@link #evaluate} as a function of a row; see {@link Metric#bindValue}. */
  IntToDoubleFunction bindValue(Function<Metric, IntToLongFunction> sums);

  /** Returns {@link #evaluateExactly} as a function of a row; see {@link Metric#bindValue}. */
  IntToLongFunction bindInteger(Function<Metric, IntToLongFunction> sums);

  /**
   * Returns the total of the magnitudes of the coefficients and the constant if the formula is a
   * linear combination of sums with integer coefficients, and otherwise infinity.
   */
  double coefficientBound();

  /** Returns whether the value is an integer that fits in 128 bits for up to 2^41 events. */
  default boolean isInteger() {
    return coefficientBound() <= 1 << 22;
  }

  /** Returns the number of nodes, including those of the formulas that it names. */
  long countNodes();

  /** A number that is not negative. */
  record Constant(BigDecimal value) implements Formula {
    @Override
    public Stream<Metric> streamOperands() {
      return Stream.empty();
    }

    @Override
    public double evaluate(Function<Metric, BigInteger> sums) {
      return value.doubleValue();
    }

    @Override
    public BigInteger evaluateExactly(Function<Metric, BigInteger> sums) {
      return value.toBigIntegerExact();
    }

    @Override
    public IntToDoubleFunction bindValue(Function<Metric, IntToLongFunction> sums) {
      double constant = value.doubleValue();
      return _ -> constant;
    }

    @Override
    public IntToLongFunction bindInteger(Function<Metric, IntToLongFunction> sums) {
      BigInteger constant = value.toBigIntegerExact();
      return _ -> constant.longValueExact();
    }

    @Override
    public double coefficientBound() {
      return value.scale() == 0 ? value.doubleValue() : Double.POSITIVE_INFINITY;
    }

    @Override
    public long countNodes() {
      return 1;
    }
  }

  /** The value of another metric. */
  record Operand(Metric metric) implements Formula {
    @Override
    public Stream<Metric> streamOperands() {
      return Stream.of(metric);
    }

    @Override
    public double evaluate(Function<Metric, BigInteger> sums) {
      return metric.computeValue(sums);
    }

    @Override
    public BigInteger evaluateExactly(Function<Metric, BigInteger> sums) {
      return metric.computeInteger(sums);
    }

    @Override
    public IntToDoubleFunction bindValue(Function<Metric, IntToLongFunction> sums) {
      return metric.bindValue(sums);
    }

    @Override
    public IntToLongFunction bindInteger(Function<Metric, IntToLongFunction> sums) {
      return metric.bindInteger(sums);
    }

    @Override
    public double coefficientBound() {
      return metric.isFormula()
          ? metric.getFormula().coefficientBound()
          : metric.isRatio() ? Double.POSITIVE_INFINITY : 1;
    }

    @Override
    public long countNodes() {
      return metric.isFormula() ? metric.getFormula().countNodes() : 1;
    }
  }

  /** An operation whose operator is one of {@code + - * /}. */
  record Operation(char operator, Formula left, Formula right, double coefficientBound)
      implements Formula {
    Operation(char operator, Formula left, Formula right) {
      this(operator, left, right, computeBound(operator, left, right));
    }

    @Override
    public Stream<Metric> streamOperands() {
      return Stream.concat(left.streamOperands(), right.streamOperands());
    }

    @Override
    public double evaluate(Function<Metric, BigInteger> sums) {
      if (isInteger()) {
        return evaluateExactly(sums).doubleValue();
      }
      return applyOperator(left.evaluate(sums), right.evaluate(sums));
    }

    @Override
    public IntToDoubleFunction bindValue(Function<Metric, IntToLongFunction> sums) {
      if (isInteger()) {
        IntToLongFunction integers = bindInteger(sums);
        return row -> (double) integers.applyAsLong(row);
      }
      IntToDoubleFunction first = left.bindValue(sums);
      IntToDoubleFunction second = right.bindValue(sums);
      return row -> applyOperator(first.applyAsDouble(row), second.applyAsDouble(row));
    }

    @Override
    public IntToLongFunction bindInteger(Function<Metric, IntToLongFunction> sums) {
      IntToLongFunction first = left.bindInteger(sums);
      IntToLongFunction second = right.bindInteger(sums);
      return switch (operator) {
        case '+' -> row -> Math.addExact(first.applyAsLong(row), second.applyAsLong(row));
        case '-' -> row -> Math.subtractExact(first.applyAsLong(row), second.applyAsLong(row));
        case '*' -> row -> Math.multiplyExact(first.applyAsLong(row), second.applyAsLong(row));
        default -> throw new IllegalStateException("A quotient is not an integer formula");
      };
    }

    private double applyOperator(double first, double second) {
      return switch (operator) {
        case '+' -> first + second;
        case '-' -> first - second;
        case '*' -> first * second;
        default -> second == 0 ? Double.NaN : first / second;
      };
    }

    @Override
    public BigInteger evaluateExactly(Function<Metric, BigInteger> sums) {
      BigInteger first = left.evaluateExactly(sums);
      BigInteger second = right.evaluateExactly(sums);
      return switch (operator) {
        case '+' -> first.add(second);
        case '-' -> first.subtract(second);
        case '*' -> first.multiply(second);
        default -> throw new IllegalStateException("A quotient is not an integer formula");
      };
    }

    @Override
    public long countNodes() {
      return 1 + left.countNodes() + right.countNodes();
    }

    private static double computeBound(char operator, Formula left, Formula right) {
      double total = left.coefficientBound() + right.coefficientBound();
      if (operator == '+' || operator == '-') {
        return total;
      }
      boolean isLinear =
          operator == '*'
              && Double.isFinite(total)
              && (left.streamOperands().findAny().isEmpty()
                  || right.streamOperands().findAny().isEmpty());
      return isLinear
          ? left.coefficientBound() * right.coefficientBound()
          : Double.POSITIVE_INFINITY;
    }
  }
}
