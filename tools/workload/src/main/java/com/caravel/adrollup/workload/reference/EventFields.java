package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Reads, filters and orders the fields of events by their names in the public API. */
final class EventFields {
  private static final Set<String> INTEGER_KEYS =
      Set.of("advertiser", "campaign", "ad_group", "creative", "hour_of_day", "day_of_week");

  private EventFields() {}

  static Function<Event, Object> getAccessor(String dimension) {
    return switch (dimension) {
      case "advertiser" -> Event::advertiser;
      case "campaign" -> Event::campaign;
      case "ad_group" -> Event::adGroup;
      case "creative" -> Event::creative;
      case "publisher" -> Event::publisher;
      case "placement" -> Event::placement;
      case "country" -> Event::country;
      case "region" -> Event::region;
      case "device" -> Event::device;
      case "os" -> Event::os;
      case "browser" -> Event::browser;
      case "ad_format" -> Event::adFormat;

      default -> throw new IllegalArgumentException("Unknown dimension=" + dimension);
    };
  }

  static Function<Event, Object> getAccessor(
      String dimension, Map<Long, String> currencies, Schema schema) {
    return switch (dimension) {
      case "currency" -> event -> currencies.getOrDefault(event.advertiser(), "");
      case "type" -> event -> schema.getTypeName(event.type());
      default ->
          schema
              .findField(dimension)
              .map(DeclaredField::toDimension)
              .<Function<Event, Object>>map(
                  declared -> event -> event.declared().getValue(declared))
              .orElseGet(() -> getAccessor(dimension));
    };
  }

  /** Works like {@link #parseValue(String, JsonNode)}, also for the dimensions of schema. */
  static Object parseValue(String key, JsonNode value, Schema schema) {
    boolean isInteger =
        schema.findField(key).filter(field -> field.kind() == FieldKind.INTEGER).isPresent();
    return isInteger ? (Object) Long.parseLong(value.asText()) : parseValue(key, value);
  }

  /** Converts the JSON value of a dimension or time key to a Long, String or OffsetDateTime. */
  static Object parseValue(String key, JsonNode value) {
    if (INTEGER_KEYS.contains(key)) {
      return Long.parseLong(value.asText());
    }
    return TimeKey.BUCKET_NAMES.contains(key)
        ? OffsetDateTime.parse(value.asText())
        : value.asText();
  }

  /** Returns the conjunction of an array of filters, which may be missing. */
  static Predicate<Event> parseConjunction(
      JsonNode filters, Function<String, Function<Event, Object>> accessors, Schema schema) {
    return filters
        .valueStream()
        .map(operand -> parseFilter(operand, accessors, schema))
        .reduce(Predicate::and)
        .orElse(_ -> true);
  }

  private static Predicate<Event> parseFilter(
      JsonNode filter, Function<String, Function<Event, Object>> accessors, Schema schema) {
    if (filter.has("all")) {
      return parseConjunction(filter.get("all"), accessors, schema);
    }
    if (filter.has("any")) {
      return filter
          .get("any")
          .valueStream()
          .map(operand -> parseFilter(operand, accessors, schema))
          .reduce(_ -> false, Predicate::or);
    }
    if (filter.has("not")) {
      return parseFilter(filter.get("not"), accessors, schema).negate();
    }
    String dimension = filter.required("dimension").asText();
    boolean ignoresCase = filter.path("ignore_case").asBoolean();
    UnaryOperator<Object> normalizer =
        value ->
            ignoresCase && value instanceof String text ? text.toUpperCase(Locale.ROOT) : value;
    Function<Event, Object> accessor = accessors.apply(dimension).andThen(normalizer);
    Set<Object> values =
        filter
            .required("values")
            .valueStream()
            .map(value -> parseValue(dimension, value, schema))
            .map(normalizer)
            .collect(Collectors.toSet());
    List<String> texts = values.stream().map(Object::toString).toList();
    return switch (filter.required("op").asText()) {
      case "in" -> event -> values.contains(accessor.apply(event));
      case "not_in" -> event -> !values.contains(accessor.apply(event));
      case "starts_with" ->
          event -> texts.stream().anyMatch(((String) accessor.apply(event))::startsWith);
      case "between" ->
          event ->
              (Long) accessor.apply(event) >= filter.at("/values/0").asLong()
                  && (Long) accessor.apply(event) <= filter.at("/values/1").asLong();
      case "ends_with" ->
          event -> texts.stream().anyMatch(((String) accessor.apply(event))::endsWith);
      case "contains" ->
          event -> texts.stream().anyMatch(((String) accessor.apply(event))::contains);
      default -> throw new IllegalArgumentException("Unknown op in filter=" + filter);
    };
  }

  /** Compares two values of one key: numbers by value, strings by code point, times by instant. */
  static int compareValues(Object left, Object right) {
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case OffsetDateTime time -> time.compareTo((OffsetDateTime) right);
      default -> compareCodePoints((String) left, (String) right);
    };
  }

  private static int compareCodePoints(String left, String right) {
    for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }
}
