package com.caravel.adrollup.cli.query;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The options that describe a report. They override the fields of a request file, except that
 * filters are added to its filters.
 */
public final class ReportRequestOptions {
  private static final Pattern FILTER = Pattern.compile("(\\w+)(=|!=|\\^=|~=)(.*)", Pattern.DOTALL);
  private static final Pattern CONDITION =
      Pattern.compile("(\\w+) *(>=|<=|!=|=|>|<) *(-?\\d+(?:\\.\\d+)?)");
  private static final Pattern SORT_KEY = Pattern.compile("(\\w+)(?::(asc|desc))?");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--request",
      paramLabel = "FILE",
      description = "A JSON request body, or - for standard input.")
  private @Nullable String requestFile;

  @Option(
      names = "--advertiser",
      paramLabel = "ID",
      description = "Default: all advertisers, which needs the billing scope.")
  private @Nullable Long advertiser;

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
  private @Nullable ZoneId timeZone;

  @Option(
      names = "--group-by",
      split = ",",
      paramLabel = "KEY",
      description = "Dimensions, and hour, day, week or month.")
  private List<String> groupBy = new ArrayList<>();

  @Option(
      names = "--metrics",
      split = ",",
      paramLabel = "METRIC",
      description = "Default: the three counts, cost_micros and revenue_micros.")
  private List<String> metrics = new ArrayList<>();

  @Option(
      names = "--filter",
      paramLabel = "FILTER",
      description =
          "DIMENSION=A,B (in), !=A,B (not in), ^=TEXT (starts with) or ~=TEXT (contains). Repeatable.")
  private List<String> filters = new ArrayList<>();

  @Option(
      names = "--having",
      paramLabel = "CONDITION",
      description = "A condition on a metric, such as 'clicks>=10'. Repeatable.")
  private List<String> conditions = new ArrayList<>();

  @Option(
      names = "--order-by",
      split = ",",
      paramLabel = "FIELD[:desc]",
      description = "Default: the keys, ascending.")
  private List<String> sortKeys = new ArrayList<>();

  @Option(names = "--limit", paramLabel = "N", description = "Maximum number of rows.")
  private @Nullable Integer limit;

  @Option(names = "--source", paramLabel = "raw", description = "Recount from raw rows.")
  private @Nullable String source;

  @Option(names = "--require-complete", description = "Fail unless the status is complete.")
  private @Nullable Boolean requireComplete;

  @Option(names = "--require-closed", description = "Fail unless the range is closed.")
  private @Nullable Boolean requireClosed;

  @Option(
      names = "--min-watermark",
      paramLabel = "TIME",
      description = "Wait briefly until the answer includes every event acknowledged before TIME.")
  private @Nullable String minWatermark;

  /** Returns the request body. The server validates names and values. */
  public ObjectNode createRequest() throws IOException {
    ObjectNode request = readRequestFile();
    setField(request, "time_zone", timeZone == null ? null : timeZone.getId());
    setField(request, "advertiser", advertiser);
    setTime(request, "from", from);
    setTime(request, "to", to == null && !request.has("to") ? "now" : to);
    setTime(request, "min_watermark", minWatermark);
    setField(request, "group_by", groupBy);
    setField(request, "metrics", metrics);
    addFilters(request);
    setField(request, "having", conditions.stream().map(this::parseCondition).toList());
    setField(request, "order_by", sortKeys.stream().map(this::parseSortKey).toList());
    setField(request, "limit", limit);
    setField(request, "source", source);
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
    return Json.fromBytes(ByteBuffer.wrap(json), ObjectNode.class);
  }

  /** Replacing the file's filters would widen the selection, which {@code correct void} acts on. */
  private void addFilters(ObjectNode request) {
    if (request.hasNonNull("filters") && !request.path("filters").isArray()) {
      throw new ParameterException(command.commandLine(), "filters in --request must be an array");
    }
    for (String filter : filters) {
      request
          .withArrayProperty("filters")
          .add(Json.MAPPER.<ObjectNode>valueToTree(parseFilter(filter)));
    }
  }

  private Map<String, Object> parseFilter(String text) {
    Matcher match = matchOption("--filter", text, FILTER, "country=US,DE");
    // An unset shell variable must not select every event.
    if (match.group(3).isEmpty() && List.of("^=", "~=").contains(match.group(2))) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid --filter '%s': empty text matches every event".formatted(text));
    }
    return switch (match.group(2)) {
      case "^=" ->
          Map.of(
              "dimension", match.group(1), "op", "starts_with", "values", List.of(match.group(3)));
      case "~=" ->
          Map.of("dimension", match.group(1), "op", "contains", "values", List.of(match.group(3)));
      default ->
          Map.of(
              "dimension",
              match.group(1),
              "op",
              match.group(2).equals("=") ? "in" : "not_in",
              "values",
              match.group(3).split(",", -1));
    };
  }

  private Map<String, Object> parseCondition(String text) {
    Matcher match = matchOption("--having", text, CONDITION, "clicks>=10");
    return Map.of(
        "metric", match.group(1), "op", match.group(2), "value", new BigDecimal(match.group(3)));
  }

  private Map<String, String> parseSortKey(String text) {
    Matcher match = matchOption("--order-by", text, SORT_KEY, "cost_micros:desc");
    return Map.of(
        "field", match.group(1), "direction", Objects.requireNonNullElse(match.group(2), "asc"));
  }

  private Matcher matchOption(String option, String text, Pattern pattern, String example) {
    Matcher match = pattern.matcher(text);
    if (!match.matches()) {
      throw new ParameterException(
          command.commandLine(),
          "Invalid %s '%s': expected a value such as %s".formatted(option, text, example));
    }
    return match;
  }

  private void setTime(ObjectNode request, String field, @Nullable String text) {
    if (text != null) {
      request.put(
          field,
          TimeArguments.parseTime(command, text, request.path("time_zone").asText("UTC"))
              .toString());
    }
  }

  private static void setField(ObjectNode request, String field, @Nullable Object value) {
    if (value != null && !value.equals(List.of())) {
      request.set(field, Json.MAPPER.valueToTree(value));
    }
  }
}
