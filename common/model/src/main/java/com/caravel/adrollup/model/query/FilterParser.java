package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Parses the {@code filters} of one request and enforces their limits. */
final class FilterParser {
  private enum Operator {
    IN,
    NOT_IN,
    STARTS_WITH,
    CONTAINS
  }

  private static final List<String> LEAF_FIELDS = List.of("dimension", "op", "values", "value");
  private static final Map<String, Operator> OPERATORS =
      FieldNames.indexByName(
          List.of(Operator.values()), operator -> operator.name().toLowerCase(Locale.ROOT));

  private int filterCount;
  private int valueCount;
  private int patternCount;

  private FilterParser() {}

  /** Returns the conjunction of the array {@code filters}. */
  static Filter parseFilters(RequestValue filters) {
    return new Filter.All(new FilterParser().parseOperands(filters, 0));
  }

  private List<Filter> parseOperands(RequestValue operands, int depth) {
    return operands.mapElements(operand -> parseFilter(operand, depth + 1));
  }

  private Filter parseFilter(RequestValue filter, int depth) {
    checkLimit(depth, QueryLimits.MAX_FILTER_DEPTH, "levels of nesting");
    checkLimit(++filterCount, QueryLimits.MAX_FILTER_COUNT, "filters");
    if (filter.getField("any").isPresent()) {
      filter.checkFields(List.of("any"));
      return new Filter.Any(parseOperands(filter.getField("any"), depth));
    }
    if (filter.getField("all").isPresent()) {
      filter.checkFields(List.of("all"));
      return new Filter.All(parseOperands(filter.getField("all"), depth));
    }
    if (filter.getField("not").isPresent()) {
      filter.checkFields(List.of("not"));
      return new Filter.Not(parseFilter(filter.getField("not"), depth + 1));
    }
    return parseLeaf(filter);
  }

  private Filter parseLeaf(RequestValue filter) {
    filter.checkFields(LEAF_FIELDS);
    Dimension dimension = filter.getField("dimension").asChoice(FieldNames.DIMENSIONS);
    return switch (filter.getField("op").asChoice(OPERATORS)) {
      case IN -> parseMembership(filter, dimension);
      case NOT_IN -> new Filter.Not(parseMembership(filter, dimension));
      case STARTS_WITH -> new Filter.StartsWith(dimension, parsePatterns(filter, dimension));
      case CONTAINS -> new Filter.Contains(dimension, parsePatterns(filter, dimension));
    };
  }

  private Filter parseMembership(RequestValue filter, Dimension dimension) {
    return dimension.isNumeric()
        ? new Filter.IdIn(dimension, parseValues(filter, value -> value.asInteger(0)))
        : new Filter.TextIn(dimension, parseValues(filter, RequestValue::asText));
  }

  private List<String> parsePatterns(RequestValue filter, Dimension dimension) {
    if (dimension.isNumeric()) {
      throw filter
          .getField("op")
          .createMismatchError(
              "in or not_in for the integer dimension " + dimension.getFieldName());
    }
    List<String> patterns = parseValues(filter, RequestValue::asText);
    patternCount += patterns.size();
    checkLimit(patternCount, QueryLimits.MAX_FILTER_PATTERNS, "starts_with and contains values");
    return patterns;
  }

  private <T> List<T> parseValues(RequestValue filter, Function<RequestValue, T> converter) {
    RequestValue values = filter.getField("values");
    RequestValue value = filter.getField("value");
    if (values.isPresent() == value.isPresent()) {
      throw filter.createMismatchError("exactly one of the fields 'values' and 'value'");
    }
    valueCount += Math.max(1, values.node().size());
    checkLimit(valueCount, QueryLimits.MAX_FILTER_VALUES, "values");
    return value.isPresent() ? List.of(converter.apply(value)) : values.mapElements(converter);
  }

  private static void checkLimit(int count, int limit, String unit) {
    if (count > limit) {
      throw ServiceException.invalidRequest(
          "query_too_complex", "Field 'filters' has more than %d %s".formatted(limit, unit));
    }
  }
}
