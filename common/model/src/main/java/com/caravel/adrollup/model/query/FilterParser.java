package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** Parses the {@code filters} of one request and enforces their limits. */
public final class FilterParser {
  private enum Operator {
    IN,
    NOT_IN,
    BETWEEN,
    STARTS_WITH,
    ENDS_WITH,
    CONTAINS
  }

  static final List<String> LEAF_FIELDS =
      List.of("dimension", "op", "values", "value", "ignore_case");
  private static final Map<String, Operator> OPERATORS =
      FieldNames.indexByName(
          List.of(Operator.values()), operator -> operator.name().toLowerCase(Locale.ROOT));

  private final RequestContext context;
  private final FieldNames names;
  private int filterCount;
  private int valueCount;
  private int patternCount;

  private FilterParser(RequestContext context) {
    this.context = context;
    names = FieldNames.of(context.schema());
  }

  /** Returns the conjunction of the array {@code filters}, without those of {@link WeekHours}. */
  static Filter parseFilters(RequestValue filters, RequestContext context) {
    FilterParser parser = new FilterParser(context);
    return new Filter.All(
        filters.mapElements(filter -> filter).stream()
            .filter(filter -> !WeekHoursCodec.isTimeFilter(filter))
            .map(filter -> parser.parseFilter(filter, 1))
            .toList());
  }

  /**
   * Returns the filter for values of the string {@code key} that contain {@code text} in any case.
   */
  public static Filter createSearchFilter(GroupKey key, String text, RequestContext context) {
    return new FilterParser(context).createTextFilter(key, Operator.CONTAINS, List.of(text), true);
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
    GroupKey key = filter.getField("dimension").asChoice(names.getDimensions());
    Operator operator = filter.getField("op").asChoice(OPERATORS);
    boolean ignoresCase = filter.getField("ignore_case").asFlag();
    boolean isMembership = operator == Operator.IN || operator == Operator.NOT_IN;
    Filter leaf;
    if (key instanceof DimensionKey(Dimension dimension) && dimension.isNumeric()) {
      if (!isMembership && operator != Operator.BETWEEN) {
        throw filter
            .getField("op")
            .createMismatchError(
                "in, not_in or between for the integer dimension " + dimension.getFieldName());
      }
      List<Long> ids = parseValues(filter, value -> value.asInteger(0));
      if (!isMembership) {
        checkBounds(filter, ids);
        return new Filter.IdBetween(dimension, ids.getFirst(), ids.getLast());
      }
      leaf = new Filter.IdIn(dimension, ids);
    } else if (operator == Operator.BETWEEN) {
      throw filter
          .getField("op")
          .createMismatchError("an operator for the string dimension " + key.getFieldName());
    } else if (key == DerivedKey.TYPE && isMembership && !ignoresCase) {
      leaf = new Filter.TypeIn(parseValues(filter, value -> value.asChoice(names.getEventTypes())));
    } else {
      List<String> values =
          isMembership ? parseValues(filter, RequestValue::asText) : parsePatterns(filter);
      leaf = createTextFilter(key, operator, values, ignoresCase);
    }
    return operator == Operator.NOT_IN ? new Filter.Not(leaf) : leaf;
  }

  /** A filter on a {@link DerivedKey} becomes the list of the types or advertisers that match. */
  private Filter createTextFilter(
      GroupKey key, Operator operator, List<String> values, boolean ignoresCase) {
    // For a derived key the leaf only matches texts, so its dimension is not read.
    Dimension dimension =
        key instanceof DimensionKey(Dimension stored) ? stored : Dimension.PUBLISHER;
    List<String> texts =
        ignoresCase ? values.stream().map(Filter.IgnoreCase::foldCase).toList() : values;
    Filter.TextLeaf exactLeaf =
        switch (operator) {
          case IN, NOT_IN -> new Filter.TextIn(dimension, texts);
          case STARTS_WITH -> new Filter.StartsWith(dimension, texts);
          case ENDS_WITH -> new Filter.EndsWith(dimension, texts);
          case CONTAINS -> new Filter.Contains(dimension, texts);
          case BETWEEN -> throw new IllegalArgumentException("operator=between takes integers");
        };
    Filter.TextLeaf leaf = ignoresCase ? new Filter.IgnoreCase(exactLeaf) : exactLeaf;
    if (key == DerivedKey.TYPE) {
      return new Filter.TypeIn(
          names.getEventTypes().values().stream()
              .filter(type -> leaf.matchesText(context.schema().getTypeName(type)))
              .toList());
    }
    return key == DerivedKey.CURRENCY ? matchCurrencies(leaf) : leaf;
  }

  private Filter matchCurrencies(Filter.TextLeaf leaf) {
    boolean matchesUnlisted = leaf.matchesText("");
    List<Long> advertisers =
        context.currencies().get().entrySet().stream()
            .filter(entry -> leaf.matchesText(entry.getValue()) != matchesUnlisted)
            .map(Map.Entry::getKey)
            .toList();
    valueCount += advertisers.size();
    checkLimit(
        valueCount,
        QueryLimits.MAX_FILTER_VALUES,
        "values, counting a currency once per advertiser");
    Filter listed = new Filter.IdIn(Dimension.ADVERTISER, advertisers);
    return matchesUnlisted ? new Filter.Not(listed) : listed;
  }

  private List<String> parsePatterns(RequestValue filter) {
    List<String> patterns = parseValues(filter, RequestValue::asText);
    patternCount += patterns.size();
    checkLimit(
        patternCount,
        QueryLimits.MAX_FILTER_PATTERNS,
        "starts_with, ends_with and contains values");
    return patterns;
  }

  private <T> List<T> parseValues(RequestValue filter, Function<RequestValue, T> converter) {
    valueCount += Math.max(1, filter.getField("values").node().size());
    checkLimit(valueCount, QueryLimits.MAX_FILTER_VALUES, "values");
    return readValues(filter, converter);
  }

  /** Throws unless values are the lower and the upper bound of {@code between}. */
  static void checkBounds(RequestValue filter, List<Long> values) {
    if (values.size() != 2 || values.getFirst() > values.getLast()) {
      throw filter
          .getField("values")
          .createMismatchError("a lower and an upper bound, in that order");
    }
  }

  static <T> List<T> readValues(RequestValue filter, Function<RequestValue, T> converter) {
    RequestValue values = filter.getField("values");
    RequestValue value = filter.getField("value");
    if (values.isPresent() == value.isPresent()) {
      throw filter.createMismatchError("exactly one of the fields 'values' and 'value'");
    }
    return value.isPresent() ? List.of(converter.apply(value)) : values.mapElements(converter);
  }

  private void checkLimit(int count, int limit, String unit) {
    // A resolved query may have more filters than the request from which it was made.
    if (count > limit && context.resolvedZone() == null) {
      throw ServiceException.invalidRequest(
          "query_too_complex", "Field 'filters' has more than %d %s".formatted(limit, unit));
    }
  }
}
