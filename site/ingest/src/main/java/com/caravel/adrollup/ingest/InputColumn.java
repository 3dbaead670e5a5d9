package com.caravel.adrollup.ingest;

import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A column of a CSV or Parquet input. Its field is null if the column is ignored or unknown. */
record InputColumn(String name, @Nullable EventField field, boolean isIgnored) {
  private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\h\\v_.\\x{FEFF}-]+");
  private static final Map<String, EventField> FIELDS_BY_NORMALIZED_NAME =
      EventField.ALL.stream()
          .collect(Collectors.toMap(field -> normalizeName(field.getFieldName()), field -> field));

  static InputColumn fromName(String name, ReadOptions options) {
    String normalizedName = normalizeName(name);
    if (options.ignoredFields().stream()
        .map(InputColumn::normalizeName)
        .anyMatch(normalizedName::equals)) {
      return new InputColumn(name, null, true);
    }
    for (Map.Entry<String, EventField> mapping : options.fieldsBySourceName().entrySet()) {
      if (normalizeName(mapping.getKey()).equals(normalizedName)) {
        return new InputColumn(name, mapping.getValue(), false);
      }
    }
    return new InputColumn(name, FIELDS_BY_NORMALIZED_NAME.get(normalizedName), false);
  }

  /** Maps "Event Id", "event-id" and "eventId" to one key. */
  static String normalizeName(String name) {
    return NAME_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
