package com.caravel.adrollup.cli.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.EventFiles;
import com.caravel.adrollup.ingest.InputFormat;
import com.caravel.adrollup.ingest.LineEnding;
import com.caravel.adrollup.ingest.Quoting;
import com.caravel.adrollup.ingest.ReadOptions;
import com.caravel.adrollup.model.schema.Schema;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of commands that read event files. */
public final class InputOptions {
  private static final Pattern SUGGESTED_PARAMETER =
      Pattern.compile(
          "(?<= in | state )(?:" + String.join("|", ReadOptions.PARAMETER_NAMES) + ")\\b");

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "csv, ndjson or json. Default: by extension or first character. Parquet is always detected.")
  private @Nullable InputFormat format;

  @Mixin private ValueOptions valueOptions = new ValueOptions();

  @Option(
      names = "--columns",
      paramLabel = "COLUMN",
      split = ",",
      description = "The columns of CSV that has no header, in order.")
  private List<String> columnNames = new ArrayList<>();

  @Option(
      names = "--quoting",
      paramLabel = "STYLE",
      description =
          "How CSV escapes special characters: standard, backslash (Spark), dump (database text) or none. Default: standard, but ambiguous rows are rejected.")
  private Quoting quoting = Quoting.UNSPECIFIED;

  @Option(
      names = "--line-ending",
      paramLabel = "ENDING",
      description =
          "What ends a row with --quoting dump: lf, crlf or any. Default: detected, and ambiguous rows are rejected.")
  private LineEnding lineEnding = LineEnding.UNSPECIFIED;

  @Option(
      names = "--charset",
      paramLabel = "NAME",
      description = "The character encoding of text without a byte order mark. Default: UTF-8.")
  private Charset charset = UTF_8;

  @Option(
      names = "--assume-complete",
      description =
          "Accept a last CSV row without a line break. Default: only if its last value cannot be truncated.")
  private boolean areFilesComplete;

  /** Returns the name of --time-zone, or UTC. */
  public String getZoneName() {
    return valueOptions.getZoneName();
  }

  /**
   * Expands directories, and fails if a path does not exist. No paths, or {@code -}, mean standard
   * input.
   *
   * @param rejectedFile an output file of the command, which is never an input
   */
  public LoadInputs findInputs(
      List<Path> paths, @Nullable Path rejectedFile, PrintWriter errorOutput) throws IOException {

    return LoadInputs.findInputs(paths, rejectedFile, this::createReader, errorOutput);
  }

  /** Returns a reader of files that have the fields of schema. */
  public EventFiles createReader(Schema schema) {
    return new EventFiles(
        format,
        charset,
        valueOptions.createReadOptions(schema, quoting, lineEnding, columnNames),
        areFilesComplete);
  }

  /** Replaces the HTTP parameters that an error suggests with this command's options. */
  public static String nameOptions(String detail) {
    return SUGGESTED_PARAMETER
        .matcher(detail)
        .replaceAll(match -> "--" + match.group().replace('_', '-'));
  }
}
