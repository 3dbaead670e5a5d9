package com.caravel.adrollup.workload.reference;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Evaluates a declared metric's formula from its text. Values are BigIntegers or Doubles. */
final class FormulaEvaluator {
  private static final Pattern TOKEN = Pattern.compile("[\\w.]+|\\S");

  private final Deque<String> tokens;
  private final Function<String, Number> operands;

  private FormulaEvaluator(String formula, Function<String, Number> operands) {
    tokens = new ArrayDeque<>(TOKEN.matcher(formula).results().map(MatchResult::group).toList());
    this.operands = operands;
  }

  /** Returns a BigInteger if only integers are added or scaled, and NaN for a division by zero. */
  static Number evaluateFormula(String formula, Function<String, Number> operands) {
    return new FormulaEvaluator(formula, operands).readSum();
  }

  private Number readSum() {
    Number value = readProduct();
    while ("+".equals(tokens.peek()) || "-".equals(tokens.peek())) {
      value = applyOperator(tokens.remove(), value, readProduct());
    }
    return value;
  }

  private Number readProduct() {
    Number value = readFactor();
    while ("*".equals(tokens.peek()) || "/".equals(tokens.peek())) {
      value = applyOperator(tokens.remove(), value, readFactor());
    }
    return value;
  }

  private Number readFactor() {
    String token = tokens.remove();
    if (token.equals("-")) {
      return applyOperator(token, BigInteger.ZERO, readFactor());
    }
    if (token.equals("(")) {
      Number value = readSum();
      tokens.remove();
      return value;
    }
    if (!Character.isDigit(token.charAt(0))) {
      return operands.apply(token);
    }
    return token.contains(".") ? Double.valueOf(token) : new BigInteger(token);
  }

  private static Number applyOperator(String operator, Number left, Number right) {
    if (left instanceof BigInteger first
        && right instanceof BigInteger second
        && !operator.equals("/")) {
      return operator.equals("+")
          ? first.add(second)
          : operator.equals("-") ? first.subtract(second) : first.multiply(second);
    }
    return switch (operator) {
      case "+" -> left.doubleValue() + right.doubleValue();
      case "-" -> left.doubleValue() - right.doubleValue();
      case "*" -> left.doubleValue() * right.doubleValue();
      default -> right.doubleValue() == 0 ? Double.NaN : left.doubleValue() / right.doubleValue();
    };
  }
}
