package com.caravel.adrollup.model.query;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** An arithmetic expression over the sums of one completely merged group. */
public sealed interface Formula {
  /** Returns the metrics that the formula names, with repetitions. */
  Stream<Metric> streamOperands();

  /** Returns the value from that of each sum, or NaN if it divides by zero. */
  double evaluate(ToDoubleFunction<Metric> sums);

  /** Returns the value of a formula that {@link #isInteger}. */
  BigInteger evaluateExactly(Function<Metric, BigInteger> sums);

  /**
   * Returns the total of the magnitudes of the coefficients and the constant if the formula is a
   * linear combination of sums with integer coefficients, and otherwise infinity.
   */
  double getCoefficientBound();

  /** Returns whether the value is an integer that fits in 128 bits whenever its sums are real. */
  default boolean isInteger() {
    return getCoefficientBound() <= 1 << 22;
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
    public double evaluate(ToDoubleFunction<Metric> sums) {
      return value.doubleValue();
    }

    @Override
    public BigInteger evaluateExactly(Function<Metric, BigInteger> sums) {
      return value.toBigIntegerExact();
    }

    @Override
    public double getCoefficientBound() {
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
    public double evaluate(ToDoubleFunction<Metric> sums) {
      return metric.computeValue(sums);
    }

    @Override
    public BigInteger evaluateExactly(Function<Metric, BigInteger> sums) {
      return metric.computeInteger(sums);
    }

    @Override
    public double getCoefficientBound() {
      return metric.isFormula()
          ? metric.getFormula().getCoefficientBound()
          : metric.isRatio() ? Double.POSITIVE_INFINITY : 1;
    }

    @Override
    public long countNodes() {
      return metric.isFormula() ? metric.getFormula().countNodes() : 1;
    }
  }

  /** An operation whose operator is one of {@code + - * /}. */
  record Operation(char operator, Formula left, Formula right) implements Formula {
    @Override
    public Stream<Metric> streamOperands() {
      return Stream.concat(left.streamOperands(), right.streamOperands());
    }

    @Override
    public double evaluate(ToDoubleFunction<Metric> sums) {
      double first = left.evaluate(sums);
      double second = right.evaluate(sums);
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
    public double getCoefficientBound() {
      double first = left.getCoefficientBound();
      double second = right.getCoefficientBound();
      if (operator == '+' || operator == '-') {
        return first + second;
      }
      boolean isLinear =
          operator == '*'
              && Double.isFinite(first + second)
              && (left.streamOperands().findAny().isEmpty()
                  || right.streamOperands().findAny().isEmpty());
      return isLinear ? first * second : Double.POSITIVE_INFINITY;
    }

    @Override
    public long countNodes() {
      return 1 + left.countNodes() + right.countNodes();
    }
  }
}
