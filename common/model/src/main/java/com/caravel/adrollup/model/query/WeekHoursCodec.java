package com.caravel.adrollup.model.query;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Reads and writes the elements of {@code filters} that select {@link WeekHours}. They divide the
 * report's range instead of testing rows, so no other dimension may be inside one.
 */
final class WeekHoursCodec {
  private static final String HOUR_NAME = TimeGrain.HOUR_OF_DAY.getFieldName();
  private static final String DAY_NAME = TimeGrain.DAY_OF_WEEK.getFieldName();
  private static final Map<String, String> OPERATORS =
      FieldNames.indexByName(List.of("in", "not_in", "between"), name -> name);

  private WeekHoursCodec() {}

  static boolean isTimeFilter(RequestValue filter) {
    return filter.node().findValuesAsText("dimension").stream()
        .anyMatch(name -> name.equals(HOUR_NAME) || name.equals(DAY_NAME));
  }

  /** Returns the hours that all time filters in the array {@code filters} select. */
  static WeekHours parseHours(RequestValue filters) {
    return filters.mapElements(filter -> filter).stream()
        .filter(WeekHoursCodec::isTimeFilter)
        .map(WeekHoursCodec::parseFilter)
        .reduce(WeekHours.ALL, WeekHours::and);
  }

  /** Adds the filter for hours to filters, unless it selects all. */
  static void writeHours(WeekHours hours, ArrayNode filters) {
    if (hours.isAll()) {
      return;
    }
    ArrayNode days = filters.addObject().putArray("any");
    for (int day = 1; day <= WeekHours.DAY_COUNT; day++) {
      int mask = hours.getHourMask(day);
      ArrayNode conjuncts = days.addObject().putArray("all");
      conjuncts.addObject().put("dimension", DAY_NAME).put("op", "in").put("value", day);
      ArrayNode values =
          conjuncts.addObject().put("dimension", HOUR_NAME).put("op", "in").putArray("values");
      IntStream.range(0, WeekHours.HOUR_COUNT)
          .filter(hour -> ((mask >>> hour) & 1) != 0)
          .forEach(values::add);
    }
  }

  private static WeekHours parseFilter(RequestValue filter) {
    if (filter.getField("any").isPresent()) {
      filter.checkFields(List.of("any"));
      return filter.getField("any").mapElements(WeekHoursCodec::parseFilter).stream()
          .reduce(WeekHours.ALL.negate(), WeekHours::or);
    }
    if (filter.getField("all").isPresent()) {
      filter.checkFields(List.of("all"));
      return filter.getField("all").mapElements(WeekHoursCodec::parseFilter).stream()
          .reduce(WeekHours.ALL, WeekHours::and);
    }
    if (filter.getField("not").isPresent()) {
      filter.checkFields(List.of("not"));
      return parseFilter(filter.getField("not")).negate();
    }
    return parseLeaf(filter);
  }

  private static WeekHours parseLeaf(RequestValue filter) {
    RequestValue dimension = filter.getField("dimension");
    boolean isHour = dimension.node().asText().equals(HOUR_NAME);
    if (!isHour && !dimension.node().asText().equals(DAY_NAME)) {
      throw dimension.createMismatchError(
          "hour_of_day or day_of_week, which combine only with each other; give any other"
              + " dimension its own element of 'filters'");
    }
    filter.checkFields(FilterParser.LEAF_FIELDS);
    String operator = filter.getField("op").asChoice(OPERATORS);
    List<Long> values =
        FilterParser.readValues(
            filter,
            value ->
                (long)
                    (isHour
                        ? value.asInteger(0, WeekHours.HOUR_COUNT - 1)
                        : value.asInteger(1, WeekHours.DAY_COUNT)));
    int mask;
    if (operator.equals("between")) {
      FilterParser.checkBounds(filter, values);
      mask = (2 << values.getLast().intValue()) - (1 << values.getFirst().intValue());
    } else {
      mask = values.stream().mapToInt(value -> 1 << value.intValue()).reduce(0, (a, b) -> a | b);
    }
    WeekHours hours =
        WeekHours.fromMasks(day -> isHour ? mask : ((mask >>> day) & 1) * WeekHours.ALL_HOURS_MASK);
    return operator.equals("not_in") ? hours.negate() : hours;
  }
}
