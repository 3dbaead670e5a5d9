package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.error.ServiceException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the columns that Hive-style writers store only in directory names, as in campaign=12/. */
final class PartitionColumns {
  private static final Pattern DIRECTORY_NAME = Pattern.compile("(?s)([^=]+)=(.*)");
  private static final Pattern LITERAL_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final Set<String> NULL_VALUES = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "");

  /** Normalized names of columns that only repeat a part of event_time. */
  private static final Pattern CALENDAR_NAME =
      Pattern.compile("(?:event)?(?:year|quarter|month|week|day|date|hour|minute|dt|ds|hr)");

  private PartitionColumns() {}

  /** Returns options in which the partition values of file are the defaults of their fields. */
  static ReadOptions addToOptions(Path file, ReadOptions options) {
    Map<EventField, String> values = new LinkedHashMap<>(options.defaultValues());
    Path absoluteFile = file.toAbsolutePath().normalize();
    int firstStatedIndex = absoluteFile.getNameCount() - file.normalize().getNameCount();
    for (int index = 0; index < absoluteFile.getNameCount() - 1; index++) {
      Matcher partition = DIRECTORY_NAME.matcher(absoluteFile.getName(index).toString());
      if (!partition.matches()) {
        continue;
      }
      InputColumn column = InputColumn.fromName(decodeName(partition.group(1)), options);
      EventField field = column.field();
      if (field != null) {
        if (!NULL_VALUES.contains(partition.group(2))) {
          values.put(field, decodeName(partition.group(2)));
        } else if (field == EventField.VOID) {
          // A correction distinguishes a null from an absent field.
          values.putIfAbsent(field, "");
        }
      } else if (index >= firstStatedIndex
          && !column.isIgnored()
          && !CALENDAR_NAME.matcher(InputColumn.normalizeName(column.name())).matches()) {
        throw ServiceException.invalidRequest(
            "unknown_field",
            ("The directory %s is the unknown partition column %s; map it to a field, or list it"
                    + " in ignore_fields to drop it")
                .formatted(ErrorText.quote(partition.group()), ErrorText.quote(column.name())));
      }
    }
    return options.withFields(options.fieldsBySourceName(), values);
  }

  /** Decodes percent escapes. Unlike in a form, a plus sign is not a space. */
  private static String decodeName(String text) {
    return URLDecoder.decode(
        LITERAL_PERCENT.matcher(text).replaceAll("%25").replace("+", "%2B"), UTF_8);
  }
}
