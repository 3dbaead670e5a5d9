package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How to interpret input.
 *
 * @param ignoredFields the names of input fields to drop
 * @param fieldsBySourceName input field names that stand for differently named event fields
 * @param defaultValues the text of fields that a record leaves absent or null
 * @param timeZone the zone of times without an offset, which are rejected if it is null
 * @param nullText a further value that stands for null
 * @param columnNames the columns of a CSV text without a header, or empty
 * @param schema has the fields that the other options name
 */
public record ReadOptions(
    Set<String> ignoredFields,
    Map<String, EventField> fieldsBySourceName,
    Map<EventField, String> defaultValues,
    @Nullable LocalTimeZone timeZone,
    DateOrder dateOrder,
    @Nullable String nullText,
    Quoting quoting,
    LineEnding lineEnding,
    List<String> columnNames,
    ValueConversions conversions,
    InputSchema schema) {
  public static final ReadOptions DEFAULTS = fromParameters(_ -> null);

  /** The query parameters that {@link #fromParameters} reads. */
  public static final List<String> PARAMETER_NAMES =
      List.of(
          "ignore_fields",
          "time_zone",
          "zone_rules",
          "date_order",
          "null_text",
          "quoting",
          "line_ending",
          "columns",
          "map",
          "default",
          "map_values",
          "time_format");

  public ReadOptions {
    if (lineEnding != LineEnding.UNSPECIFIED && quoting != Quoting.DUMP) {
      throw ServiceException.invalidRequest(
          "invalid_parameter", "A line ending applies only to dumps; state quoting as dump");
    }
  }

  /** Reads the options of a request that has only built-in fields. */
  public static ReadOptions fromParameters(Function<String, @Nullable String> parameters) {
    return fromParameters(parameters, InputSchema.BUILT_IN);
  }

  /**
   * Reads the options of an HTTP request, or throws {@code invalid_parameter}.
   *
   * @param parameters returns a query parameter's decoded value, or null if it is absent
   */
  public static ReadOptions fromParameters(
      Function<String, @Nullable String> parameters, InputSchema schema) {
    String timeZone = parameters.apply("time_zone");
    return new ReadOptions(
        Set.copyOf(splitNames(parameters.apply("ignore_fields"))),
        parseAssignments("map", parameters, name -> name, name -> findField("map", name, schema)),
        parseAssignments(
            "default", parameters, name -> findField("default", name, schema), text -> text),
        timeZone == null ? null : LocalTimeZone.create(timeZone, parameters.apply("zone_rules")),
        parseChoice("date_order", parameters, DateOrder.UNSPECIFIED),
        parameters.apply("null_text"),
        parseChoice("quoting", parameters, Quoting.UNSPECIFIED),
        parseChoice("line_ending", parameters, LineEnding.UNSPECIFIED),
        splitNames(parameters.apply("columns")),
        ValueConversions.create(
            splitNames(parameters.apply("map_values")), parameters.apply("time_format"), schema),
        schema);
  }

  /** Returns these options with other field names and default values. */
  ReadOptions withFields(Map<String, EventField> sourceNames, Map<EventField, String> defaults) {
    return new ReadOptions(
        ignoredFields,
        sourceNames,
        defaults,
        timeZone,
        dateOrder,
        nullText,
        quoting,
        lineEnding,
        columnNames,
        conversions,
        schema);
  }

  /** Returns the event field that the value of a parameter names. */
  public static EventField findField(String parameterName, String fieldName, InputSchema schema) {
    return schema
        .findField(fieldName)
        .orElseThrow(
            () ->
                ServiceException.invalidRequest(
                    "invalid_parameter",
                    "%s names %s; expected an event field such as event_time"
                        .formatted(parameterName, ErrorText.quote(fieldName))));
  }

  /** Parses a parameter of the form {@code a=b,c=d}. */
  private static <K, V> Map<K, V> parseAssignments(
      String name,
      Function<String, @Nullable String> parameters,
      Function<String, K> keyParser,
      Function<String, V> valueParser) {
    Map<K, V> assignments = new LinkedHashMap<>();
    for (String entry : splitNames(parameters.apply(name))) {
      String[] parts = entry.split("=", 2);
      if (parts.length < 2
          || assignments.put(keyParser.apply(parts[0]), valueParser.apply(parts[1])) != null) {
        throw ServiceException.invalidRequest(
            "invalid_parameter",
            "%s has the entry %s; expected NAME=VALUE, once for each name"
                .formatted(name, ErrorText.quote(entry)));
      }
    }
    return assignments;
  }

  private static List<String> splitNames(@Nullable String names) {
    return names == null
        ? List.of()
        : Arrays.stream(names.split(",", -1)).map(String::strip).toList();
  }

  private static <E extends Enum<E>> E parseChoice(
      String name, Function<String, @Nullable String> parameters, E unspecified) {
    String text = parameters.apply(name);
    if (text == null) {
      return unspecified;
    }
    Set<E> choices = EnumSet.complementOf(EnumSet.of(unspecified));
    for (E choice : choices) {
      if (choice.name().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw ServiceException.invalidRequest(
        "invalid_parameter",
        "%s is %s; expected one of %s"
            .formatted(name, ErrorText.quote(text), choices.toString().toLowerCase(Locale.ROOT)));
  }
}
