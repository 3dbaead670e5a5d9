package com.caravel.adrollup.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A column of a CSV or Parquet input. Its field is null if the column is ignored or unknown. */
record InputColumn(String name, @Nullable EventField field, boolean isIgnored) {
  private static final Pattern NAME_SEPARATORS = Pattern.compile("[\\h\\v_.\\x{FEFF}-]+");

  /** The names that pandas gives to the row index of a data frame. */
  private static final Pattern INDEX_NAME = Pattern.compile("__index_level_\\d+__|Unnamed: 0");

  /** Maps a CSV header. A first column without a name is the row index of pandas or R. */
  static List<InputColumn> fromNames(List<String> names, ReadOptions options) {
    List<InputColumn> columns = new ArrayList<>();
    for (String name : names) {
      InputColumn column = fromName(name, options);
      boolean isIndex = columns.isEmpty() && name.isBlank() && column.field() == null;
      columns.add(isIndex ? new InputColumn(name, null, true) : column);
    }
    return columns;
  }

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
    return new InputColumn(
        name,
        options.schema().findColumn(name),
        INDEX_NAME.matcher(name).matches() || name.equals(EventField.SAVED_AT_NAME));
  }

  /** Maps "Event Id", "event-id" and "eventId" to one key. */
  static String normalizeName(String name) {
    return NAME_SEPARATORS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
