package com.caravel.adrollup.model.query;

import java.math.BigDecimal;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses a {@link Formula}.
 *
 * <pre>
 * sum     = product (("+" | "-") product)*
 * product = factor (("*" | "/") factor)*
 * factor  = number | name | "-" factor | "(" sum ")"
 * </pre>
 */
final class FormulaParser {
  /** It also bounds the depth of the recursion. */
  private static final int MAX_LENGTH = 500;

  /** Formulas that name each other twice could otherwise take exponential time. */
  private static final int MAX_NODE_COUNT = 500;

  private static final Pattern NUMBER = Pattern.compile("\\d{1,18}(\\.\\d{1,18})?(?![\\w.])");
  private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");

  private final String text;
  private final Function<String, Metric> resolver;
  private int position;

  private FormulaParser(String text, Function<String, Metric> resolver) {
    this.text = text;
    this.resolver = resolver;
  }

  /**
   * Parses text, whose names resolver turns into metrics.
   *
   * @throws IllegalArgumentException with a clause that says what is wrong with text
   */
  static Formula parseFormula(String text, Function<String, Metric> resolver) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "it has %d characters; the limit is %d".formatted(text.length(), MAX_LENGTH));
    }
    FormulaParser parser = new FormulaParser(text, resolver);
    Formula formula = parser.parseSum();
    if (parser.position < text.length()) {
      throw parser.createError("an operator");
    }
    if (formula.streamOperands().findAny().isEmpty()) {
      throw new IllegalArgumentException("it names no metric");
    }
    if (formula.countNodes() > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "it has over %d terms, with those of the metrics that it names"
              .formatted(MAX_NODE_COUNT));
    }
    return formula;
  }

  private Formula parseSum() {
    return parseOperations("+-", () -> parseOperations("*/", this::parseFactor));
  }

  private Formula parseOperations(String operators, Supplier<Formula> operandParser) {
    Formula formula = operandParser.get();
    while (skipSymbol(operators)) {
      formula = new Formula.Operation(text.charAt(position - 1), formula, operandParser.get());
    }
    return formula;
  }

  private Formula parseFactor() {
    if (skipSymbol("-")) {
      return new Formula.Operation('-', new Formula.Constant(BigDecimal.ZERO), parseFactor());
    }
    if (skipSymbol("(")) {
      Formula formula = parseSum();
      if (!skipSymbol(")")) {
        throw createError("')'");
      }
      return formula;
    }
    Matcher token = NUMBER.matcher(text).region(position, text.length());
    boolean isNumber = token.lookingAt();
    if (!isNumber && !token.usePattern(NAME).lookingAt()) {
      throw createError("a metric, a number or '('");
    }
    position = token.end();
    return isNumber
        ? new Formula.Constant(new BigDecimal(token.group()))
        : new Formula.Operand(resolver.apply(token.group()));
  }

  /** Skips spaces, and then one of symbols if it is next. Returns whether it was. */
  private boolean skipSymbol(String symbols) {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
    boolean isNext = position < text.length() && symbols.indexOf(text.charAt(position)) >= 0;
    position += isNext ? 1 : 0;
    return isNext;
  }

  private IllegalArgumentException createError(String expected) {
    return new IllegalArgumentException(
        "expected %s at character %d".formatted(expected, position + 1));
  }
}
