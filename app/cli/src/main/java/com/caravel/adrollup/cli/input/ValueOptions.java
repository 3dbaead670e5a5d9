package com.caravel.adrollup.cli.input;

import com.caravel.adrollup.ingest.DateOrder;
import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.InputSchema;
import com.caravel.adrollup.ingest.LineEnding;
import com.caravel.adrollup.ingest.LocalTimeZone;
import com.caravel.adrollup.ingest.Quoting;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.ingest.ValueConversions;
import com.caravel.adrollup.model.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that interpret the fields and values of events, in any format. */
public final class ValueOptions {
  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description = "Read an input column as an event field, such as ts=event_time.")
  private Map<String, String> fieldsByColumn = new LinkedHashMap<>();

  @Option(
      names = "--default",
      paramLabel = "FIELD=VALUE",
      description = "A value for records that lack the field, such as type=click.")
  private Map<String, String> defaultValues = new LinkedHashMap<>();

  @Option(
      names = "--ignore-fields",
      paramLabel = "COLUMN",
      split = ",",
      description = "Input columns to drop. Any other unknown column is an error.")
  private Set<String> ignoredFields = new HashSet<>();

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of times without an offset, such as Europe/Berlin.")
  private @Nullable String timeZone;

  @Option(
      names = "--zone-rules",
      paramLabel = "VERSION",
      description =
          "The rules for --time-zone: current, or the version of the file's first load, such as 2026a. Needed only for times on which versions differ.")
  private @Nullable String zoneRulesVersion;

  @Option(
      names = "--null-text",
      paramLabel = "TEXT",
      description = "A value that stands for null, such as NA, besides \\N and NULL.")
  private @Nullable String nullText;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy or mdy, for dates such as 01/02/2027.")
  private DateOrder dateOrder = DateOrder.UNSPECIFIED;

  @Option(
      names = "--time-format",
      paramLabel = "FORMAT",
      description =
          "The form of every event_time: epoch_seconds, epoch_millis, epoch_micros, epoch_nanos, or a Java pattern such as yyyyMMddHHmmssSSS.")
  private @Nullable String timeFormat;

  @Option(
      names = "--map-values",
      paramLabel = "FIELD:INPUT=VALUE",
      split = ",",
      description = "Replace values of a field, such as type:1=impression,type:2=click.")
  private List<String> valueMappings = new ArrayList<>();

  /** Returns the options for JSON. */
  public ReadOptions createReadOptions(Schema schema) {
    return createReadOptions(schema, Quoting.UNSPECIFIED, LineEnding.UNSPECIFIED, List.of());
  }

  ReadOptions createReadOptions(
      Schema schema, Quoting quoting, LineEnding lineEnding, List<String> columnNames) {
    InputSchema fields = InputSchema.createUnrestricted(schema);
    Map<String, EventField> sources = new LinkedHashMap<>();
    fieldsByColumn.forEach((column, name) -> sources.put(column, findField("--map", name, fields)));
    Map<EventField, String> defaults = new LinkedHashMap<>();
    defaultValues.forEach((name, text) -> defaults.put(findField("--default", name, fields), text));
    return new ReadOptions(
        ignoredFields,
        sources,
        defaults,
        timeZone == null ? null : LocalTimeZone.create(timeZone, zoneRulesVersion),
        dateOrder,
        nullText,
        quoting,
        lineEnding,
        columnNames,
        ValueConversions.create(valueMappings, timeFormat, fields),
        fields);
  }

  private static EventField findField(String optionName, String fieldName, InputSchema fields) {
    return ReadOptions.findField(optionName, fieldName.toLowerCase(Locale.ROOT), fields);
  }

  String getZoneName() {
    return timeZone == null ? "UTC" : timeZone;
  }
}
