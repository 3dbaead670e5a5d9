package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.query.RequestValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The options that select events. They override the fields of a request file, except that filters
 * are added to its filters.
 */
public final class SelectionOptions {
  private static final Pattern FILTER =
      Pattern.compile("(\\w+)(=|!=|\\^=|\\$=|~=|:)(.*)", Pattern.DOTALL);
  private static final Pattern BOUNDS = Pattern.compile("(\\d+)\\.\\.(\\d+)");
  private static final FieldModifier STRIP_UNQUOTED =
      new FieldModifier() {
        @Override
        public String modify(long line, int fieldIndex, boolean isQuoted, String value) {
          return isQuoted ? value : value.strip();
        }
      };

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--request",
      paramLabel = "FILE",
      description = "A JSON request body, or - for standard input.")
  private @Nullable String requestFile;

  @Option(
      names = "--advertiser",
      split = ",",
      paramLabel = "ID",
      description = "One or more. Default: all advertisers, which needs the billing scope.")
  private @Nullable List<Long> advertisers;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Inclusive start: " + TimeArguments.FORMS + ".")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Exclusive end. Default: now.")
  private @Nullable String to;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "IANA zone of time buckets, and of times without an offset. Default: UTC.")
  private @Nullable String timeZone;

  @Option(
      names = "--filter",
      paramLabel = "FILTER",
      description =
          "DIMENSION=A,B (in), !=A,B (not in), ^=TEXT (starts with), $=TEXT (ends with), ~=TEXT (contains) or :9..17 (between). A and B are quoted as in CSV. Repeatable.")
  private List<String> filters = new ArrayList<>();

  @Option(names = "--ignore-case", description = "Match the strings of --filter in any case.")
  private boolean ignoresCase;

  @Option(names = "--require-complete", description = "Fail unless the status is complete.")
  private @Nullable Boolean requireComplete;

  @Option(names = "--require-closed", description = "Fail unless the range is closed.")
  private @Nullable Boolean requireClosed;

  @Option(
      names = "--min-watermark",
      paramLabel = "POSITION|TIME",
      description =
          "Wait briefly for the events up to a log POSITION, or those acknowledged before TIME.")
  private @Nullable String minWatermark;

  /** Returns the request body. The server validates names and values. */
  public ObjectNode createRequest() throws IOException {
    ObjectNode request = readRequestFile();
    request.put("time_zone", timeZone == null ? request.path("time_zone").asText("UTC") : timeZone);
    if (advertisers != null) {
      // Unset shell variables must not select every advertiser.
      if (advertisers.isEmpty()) {
        throw new ParameterException(command.commandLine(), "--advertiser has no id");
      }
      setField(
          request, "advertiser", advertisers.size() == 1 ? advertisers.getFirst() : advertisers);
    }
    setTime(request, "from", from);
    setTime(request, "to", to == null && !request.has("to") ? "now" : to);
    if (minWatermark != null && PositionCodec.isPosition(minWatermark)) {
      request.put("min_watermark", minWatermark);
    } else {
      setTime(request, "min_watermark", minWatermark);
    }
    addFilters(request);
    setField(request, "require_complete", requireComplete);
    setField(request, "require_closed", requireClosed);
    if (!request.has("from")) {
      throw new ParameterException(
          command.commandLine(), "Missing --from, or a --request file that has it");
    }
    return request;
  }

  private ObjectNode readRequestFile() throws IOException {
    if (requestFile == null) {
      return Json.MAPPER.createObjectNode();
    }
    byte[] json =
        requestFile.equals("-")
            ? System.in.readAllBytes()
            : Files.readAllBytes(Path.of(requestFile));
    if (RequestValue.parseBody(ByteBuffer.wrap(json)).node() instanceof ObjectNode request) {
      return request;
    }
    throw new ParameterException(command.commandLine(), "--request must have a JSON object");
  }

  /** Replacing the file's filters would widen the selection, which {@code correct void} acts on. */
  private void addFilters(ObjectNode request) {
    if (request.hasNonNull("filters") && !request.path("filters").isArray()) {
      throw new ParameterException(command.commandLine(), "filters in --request must be an array");
    }
    for (String filter : filters) {
      ObjectNode json = Json.MAPPER.valueToTree(parseFilter(filter));
      request.withArrayProperty("filters").add(ignoresCase ? json.put("ignore_case", true) : json);
    }
  }

  private Map<String, Object> parseFilter(String text) {
    Matcher match = matchOption("--filter", text, FILTER, "country=US,DE");
    // An unset shell variable must not select every event.
    if (match.group(3).isEmpty() && List.of("^=", "$=", "~=").contains(match.group(2))) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid --filter '%s': empty text matches every event".formatted(text));
    }
    return switch (match.group(2)) {
      case "^=" ->
          Map.of(
              "dimension", match.group(1), "op", "starts_with", "values", List.of(match.group(3)));
      case "$=" ->
          Map.of("dimension", match.group(1), "op", "ends_with", "values", List.of(match.group(3)));
      case ":" -> {
        Matcher bounds = matchOption("--filter bounds", match.group(3), BOUNDS, "9..17");
        yield Map.of(
            "dimension",
            match.group(1),
            "op",
            "between",
            "values",
            List.of(bounds.group(1), bounds.group(2)));
      }
      case "~=" ->
          Map.of("dimension", match.group(1), "op", "contains", "values", List.of(match.group(3)));
      default ->
          Map.of(
              "dimension",
              match.group(1),
              "op",
              match.group(2).equals("=") ? "in" : "not_in",
              "values",
              splitValues(match.group(3)));
    };
  }

  /** Reads text as one CSV record. A value keeps its padding only within quotes. */
  private List<String> splitValues(String text) {
    if (text.isBlank()) {
      return List.of("");
    }
    try {
      return CsvReader.builder()
          .trimWhitespacesAroundQuotes(true)
          .allowUnclosedQuote(false)
          .build(CsvRecordHandler.of(handler -> handler.fieldModifier(STRIP_UNQUOTED)), text)
          .stream()
          .flatMap(record -> record.getFields().stream())
          .toList();
    } catch (CsvParseException e) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid --filter values '%s': the quotes are unbalanced".formatted(text),
          e);
    }
  }

  Matcher matchOption(String option, String text, Pattern pattern, String example) {
    Matcher match = pattern.matcher(text);
    if (!match.matches()) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid %s '%s': expected a value such as %s".formatted(option, text, example));
    }
    return match;
  }

  String formatTime(String text) {
    return TimeArguments.formatRequestTime(command, text);
  }

  private void setTime(ObjectNode request, String field, @Nullable String text) {
    if (text != null) {
      request.put(field, formatTime(text));
    }
  }

  static void setField(ObjectNode request, String field, @Nullable Object value) {
    if (value != null && !value.equals(List.of())) {
      request.set(field, Json.MAPPER.valueToTree(value));
    }
  }
}
