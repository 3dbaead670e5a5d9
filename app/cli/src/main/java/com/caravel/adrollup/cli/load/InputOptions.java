package com.caravel.adrollup.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.DateOrder;
import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventFiles;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.ReadOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that read event files. */
public final class InputOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, ndjson or json. Default: by extension or first character. Parquet is always detected.")
  private @Nullable InputFormat format;

  @Option(
      names = "--map",
      paramLabel = "COLUMN=FIELD",
      description = "Read an input column as an event field, such as ts=event_time.")
  private Map<String, EventField> fieldsByColumn = new LinkedHashMap<>();

  @Option(
      names = "--default",
      paramLabel = "FIELD=VALUE",
      description = "A value for records that lack the field, such as type=click.")
  private Map<EventField, String> defaultValues = new LinkedHashMap<>();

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
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy or mdy, for CSV dates such as 01/02/2027.")
  private DateOrder dateOrder = DateOrder.UNSPECIFIED;

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "The character encoding of text. Default: UTF-8.")
  private Charset charset = UTF_8;

  /** Gives field the value text in every record, whatever the input holds. */
  public void overrideField(EventField field, String text) {
    ignoredFields.add(field.getFieldName());
    defaultValues.put(field, text);
  }

  /**
   * Expands directories, and fails if a path does not exist. No paths, or {@code -}, mean standard
   * input.
   *
   * @param rejectedFile an output file of the command, which is never an input
   */
  public LoadInputs findInputs(
      List<Path> paths, @Nullable Path rejectedFile, PrintWriter errorOutput) throws IOException {
    ReadOptions options =
        new ReadOptions(ignoredFields, fieldsByColumn, defaultValues, timeZone, dateOrder);
    return LoadInputs.findInputs(
        paths, rejectedFile, new EventFiles(format, charset, options), errorOutput);
  }

  /** Replaces the HTTP parameters that an error suggests with this command's options. */
  public static String nameOptions(String detail) {
    return detail
        .replace("in ignore_fields", "in --ignore-fields")
        .replace("state time_zone", "state --time-zone")
        .replace("state date_order", "state --date-order");
  }
}
