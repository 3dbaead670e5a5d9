package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts conditions on dimensions to the filters of the report API. */
final class FilterCompiler {
  private static final int MAX_DEPTH = QueryLimits.MAX_FILTER_DEPTH / 2;
  private static final Pattern SIMPLE_LIKE =
      Pattern.compile("(%?)((?:[^%_\\\\]|\\\\.){1,200}+)(%?)", Pattern.DOTALL);

  private final Plan.EventScan scan;
  private final Frame frame;

  FilterCompiler(Plan.EventScan scan, Frame frame) {
    this.scan = scan;
    this.frame = frame;
  }

  /**
   * Returns the filter of the events for which {@code condition} is true, or null if there is none.
   */
  @Nullable ObjectNode compileCondition(Expression condition) {
    return compile(condition, true, 0);
  }

  /** Returns the filter of the events whose {@code column} is one of {@code values}, or null. */
  static @Nullable ObjectNode createListFilter(@Nullable EventColumn column, Collection<?> values) {
    if (column == null || !isFilterable(column)) {
      return null;
    }
    List<?> possible =
        values.stream()
            .filter(
                value ->
                    value instanceof Long id
                        ? id >= 0
                        : value instanceof String text && isValidText(text))
            .toList();
    return createLeaf(column.name(), "in", possible);
  }

  static ObjectNode createJunction(String operator, List<ObjectNode> operands) {
    ObjectNode junction = Json.MAPPER.createObjectNode();
    junction.putArray(operator).addAll(operands);
    return junction;
  }

  /** A condition can also be null, so the events where it is false need their own filter. */
  private @Nullable ObjectNode compile(Expression condition, boolean outcome, int depth) {
    if (!scan.isReadBy(condition)) {
      return createConstant(Objects.equals(frame.evaluate(condition), outcome));
    }
    if (condition instanceof Expression.Quantified test
        && test.comparison().name().equals(test.isAll() ? "<>" : "=")
        && !scan.isReadBy(test.elements())) {
      List<?> values = (List<?>) frame.evaluate(test.elements());
      return values == null
          ? createConstant(false)
          : compileList(test.operand(), values, outcome != test.isAll());
    }
    if (!(condition instanceof Expression.Call call) || depth == MAX_DEPTH) {
      return null;
    }
    Expression first = call.getArgument(0);
    Expression last = call.arguments().getLast();
    return switch (call.function().name()) {
      case "NOT" -> compile(first, !outcome, depth + 1);
      case "AND", "OR" -> {
        List<@Nullable ObjectNode> operands = new ArrayList<>();
        call.arguments().forEach(operand -> operands.add(compile(operand, outcome, depth + 1)));
        yield operands.contains(null)
            ? null
            : createJunction(
                call.hasName("AND") == outcome ? "all" : "any",
                operands.stream().map(Objects::requireNonNull).toList());
      }
      case "=", "<>" ->
          scan.isReadBy(first) && scan.isReadBy(last)
              ? null
              : compileList(
                  scan.isReadBy(first) ? first : last,
                  Collections.singletonList(frame.evaluate(scan.isReadBy(first) ? last : first)),
                  call.hasName("=") == outcome);
      case "<", "<=", ">", ">=" ->
          scan.isReadBy(last)
              ? compileBound(
                  last,
                  Objects.requireNonNull(TimeThresholds.mirrorOperator(call.function().name())),
                  first,
                  outcome)
              : compileBound(first, call.function().name(), last, outcome);
      case "IS NULL" ->
          scan.isColumn(first, EventColumn::isNeverNull) ? createConstant(!outcome) : null;
      case "~~", "starts_with" ->
          !scan.isReadBy(last) && frame.evaluate(last) instanceof String pattern
              ? compilePattern(scan.findColumn(first), pattern, call.hasName("~~"), outcome)
              : null;
      default -> null;
    };
  }

  private @Nullable ObjectNode compileBound(
      Expression operand, String operator, Expression bound, boolean outcome) {
    EventColumn column = scan.findColumn(operand);
    if (column == null
        || column.kind() != EventColumn.Kind.DIMENSION
        || scan.isReadBy(bound)
        || !(frame.evaluate(bound) instanceof Long id)
        || id <= 0
        || id == Long.MAX_VALUE) {
      return null;
    }
    long lastBelow = operator.equals("<") || operator.equals(">=") ? id - 1 : id;
    return createLeaf(
        column.name(),
        "between",
        operator.startsWith("<") == outcome
            ? List.of(0L, lastBelow)
            : List.of(lastBelow + 1, Long.MAX_VALUE));
  }

  /** NOT IN holds for no event if one of the values is null. */
  private @Nullable ObjectNode compileList(Expression operand, List<?> values, boolean isMember) {
    ObjectNode filter = createListFilter(scan.findColumn(operand), values);
    return filter == null || isMember
        ? filter
        : values.stream().anyMatch(Objects::isNull)
            ? createConstant(false)
            : filter.put("op", "not_in");
  }

  private static @Nullable ObjectNode compilePattern(
      @Nullable EventColumn column, String pattern, boolean isLike, boolean outcome) {
    Matcher like = SIMPLE_LIKE.matcher(pattern);
    if (column == null
        || column.kind() != EventColumn.Kind.DIMENSION
        || pattern.isEmpty()
        || !isValidText(pattern)
        || (isLike && !like.matches())) {
      return null;
    }
    ObjectNode leaf =
        !isLike
            ? createLeaf(column.name(), "starts_with", List.of(pattern))
            : createLeaf(
                column.name(),
                like.group(3).isEmpty()
                    ? (like.group(1).isEmpty() ? "in" : "ends_with")
                    : like.group(1).isEmpty() ? "starts_with" : "contains",
                List.of(like.group(2).replaceAll("(?s)\\\\(.)", "$1")));
    return outcome ? leaf : Json.MAPPER.createObjectNode().set("not", leaf);
  }

  static ObjectNode createLeaf(String dimension, String operator, List<?> values) {
    ObjectNode leaf =
        Json.MAPPER.createObjectNode().put("dimension", dimension).put("op", operator);
    ArrayNode array = leaf.putArray("values");
    values.forEach(
        value ->
            array.add(
                value instanceof Long id
                    ? array.numberNode(id)
                    : array.textNode(value.toString())));
    return leaf;
  }

  private static ObjectNode createConstant(boolean matchesAll) {
    return createJunction(matchesAll ? "all" : "any", List.of());
  }

  /** Types are not filters, because a report that filters by type cannot use rollups. */
  private static boolean isFilterable(EventColumn column) {
    return column.kind() == EventColumn.Kind.DIMENSION
        || column.kind() == EventColumn.Kind.CURRENCY;
  }

  private static boolean isValidText(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length <= Dimension.MAX_VALUE_BYTES;
  }
}
