package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The stated changes to an input's values: maps of values, and then a format of times. */
public final class ValueConversions {
  static final ValueConversions NONE = new ValueConversions(Map.of(), null);

  private final Map<EventField, Map<String, String>> valueMapsByField;
  private final @Nullable TimeFormat timeFormat;

  /** Parsers test it for every value. */
  private final boolean isEmpty;

  private ValueConversions(
      Map<EventField, Map<String, String>> valueMapsByField, @Nullable TimeFormat timeFormat) {
    this.valueMapsByField = valueMapsByField;
    this.timeFormat = timeFormat;
    isEmpty = valueMapsByField.isEmpty() && timeFormat == null;
  }

  /**
   * Returns the conversions, or throws {@code invalid_parameter}.
   *
   * @param mappings entries of the form {@code FIELD:INPUT=VALUE}
   */
  public static ValueConversions create(
      List<String> mappings, @Nullable String timeFormat, InputSchema schema) {
    if (mappings.isEmpty() && timeFormat == null) {
      return NONE;
    }
    Map<EventField, Map<String, String>> valueMapsByField = new HashMap<>();
    for (String mapping : mappings) {
      int fieldEnd = mapping.indexOf(':');
      int inputEnd = mapping.lastIndexOf('=');
      if (fieldEnd < 0 || inputEnd <= fieldEnd + 1) {
        throw createMappingError(mapping, "expected FIELD:INPUT=VALUE, such as type:1=click");
      }
      String previousValue =
          valueMapsByField
              .computeIfAbsent(
                  ReadOptions.findField("map_values", mapping.substring(0, fieldEnd), schema),
                  _ -> new HashMap<>())
              .put(mapping.substring(fieldEnd + 1, inputEnd), mapping.substring(inputEnd + 1));
      if (previousValue != null) {
        throw createMappingError(mapping, "an earlier entry has the same field and input");
      }
    }
    return new ValueConversions(
        valueMapsByField, timeFormat == null ? null : TimeFormat.fromText(timeFormat));
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether a value of field can differ from its standard reading. */
  boolean appliesTo(EventField field) {
    return !isEmpty()
        && (valueMapsByField.containsKey(field)
            || (timeFormat != null && field.kind == EventField.Kind.TIME));
  }

  /** Returns the value that input stands for, or null if no map has it. */
  @Nullable String findMappedValue(EventField field, String input) {
    return valueMapsByField.getOrDefault(field, Map.of()).get(input);
  }

  @Nullable TimeFormat getTimeFormat() {
    return timeFormat;
  }

  private static ServiceException createMappingError(String mapping, String reason) {
    return ServiceException.invalidRequest(
        "invalid_parameter",
        "map_values has the entry %s; %s".formatted(ErrorText.quote(mapping), reason));
  }
}
