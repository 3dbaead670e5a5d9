package com.caravel.adrollup.cli.query;

import static com.caravel.adrollup.cli.query.SelectionOptions.setField;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that describe a report: a selection of events, and their aggregation. */
public final class ReportRequestOptions {
  private static final Pattern CONDITION =
      Pattern.compile("(\\w+) *(>=|<=|!=|=|>|<) *(-?\\d+(?:\\.\\d+)?)");
  private static final Pattern SORT_KEY = Pattern.compile("(\\w+)(?::(asc|desc))?");

  private static final Pattern DEFINITION =
      Pattern.compile(" *(\\w+) *= *(?:distinct\\((\\w+)\\)|(.+))");
  private static final Pattern PARTITION_LIMIT = Pattern.compile("([\\w,]*):(\\d{1,9})");
  private static final Pattern COMPARISON = Pattern.compile("previous_period|([^,]+),([^,]+)");

  @Mixin private SelectionOptions selection = new SelectionOptions();

  @Option(
      names = "--group-by",
      split = ",",
      paramLabel = "KEY",
      description =
          "Dimensions; minute, quarter_hour, hour, day, week, month, quarter or year; day_of_week; hour_of_day.")
  private List<String> groupBy = new ArrayList<>();

  @Option(
      names = "--metrics",
      split = ",",
      paramLabel = "METRIC",
      description =
          "Names, formulas such as margin=revenue_micros-cost_micros, or counts such as sites=distinct(publisher). Default: the three counts, cost_micros and revenue_micros.")
  private List<String> metrics = new ArrayList<>();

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

  @Option(
      names = "--subtotals",
      paramLabel = "KEYS",
      description = "Add the groups of some keys, such as campaign,day. Repeatable.")
  private List<String> subtotals = new ArrayList<>();

  @Option(
      names = "--limit-per",
      paramLabel = "KEYS:N",
      description = "Keep the first N rows for each value of some keys, such as campaign:3.")
  private @Nullable String partitionLimit;

  @Option(names = "--others", description = "Add up the groups that --limit-per leaves out.")
  private boolean includesOthers;

  @Option(names = "--offset", paramLabel = "N", description = "Number of rows to skip.")
  private @Nullable Integer offset;

  @Option(names = "--row-count", description = "Count the rows before --offset and --limit.")
  private @Nullable Boolean rowCount;

  @Option(names = "--totals", description = "Add the metrics of all matching events.")
  private @Nullable Boolean totals;

  @Option(
      names = "--compare",
      paramLabel = "previous_period|FROM,TO",
      description = "Add each row's metrics in another range.")
  private @Nullable String comparison;

  @Option(names = "--names", description = "Add the catalog's name beside each id.")
  private @Nullable Boolean names;

  @Option(names = "--week-start", paramLabel = "DAY", description = "Default: monday.")
  private @Nullable String weekStart;

  @Option(
      names = "--source",
      paramLabel = "raw|shards",
      description = "Recount from raw rows, or answer without serving tables.")
  private @Nullable String source;

  /** Returns the request body. The server validates names and values. */
  public ObjectNode createRequest() throws IOException {
    ObjectNode request = selection.createRequest();
    setField(request, "group_by", groupBy);
    setField(request, "metrics", metrics.stream().map(this::parseMetric).toList());
    setField(
        request, "subtotals", subtotals.stream().map(ReportRequestOptions::splitKeys).toList());
    setField(
        request, "limit_per", partitionLimit == null ? null : parsePartitionLimit(partitionLimit));
    if (includesOthers) {
      request.withObjectProperty("limit_per").put("others", true);
    }
    setField(request, "having", conditions.stream().map(this::parseCondition).toList());
    setField(request, "order_by", sortKeys.stream().map(this::parseSortKey).toList());
    setField(request, "limit", limit);
    setField(request, "source", source);
    setField(request, "offset", offset);
    setField(request, "row_count", rowCount);
    setField(request, "totals", totals);
    setField(request, "compare", comparison == null ? null : parseComparison(comparison));
    setField(request, "names", names);
    setField(request, "week_start", weekStart);
    return request;
  }

  private Object parseMetric(String text) {
    if (!text.contains("=")) {
      return text;
    }
    Matcher match =
        selection.matchOption("--metrics", text, DEFINITION, "sites=distinct(publisher)");
    return match.group(2) == null
        ? Map.of("name", match.group(1), "formula", match.group(3))
        : Map.of("name", match.group(1), "distinct", match.group(2));
  }

  private Map<String, Object> parsePartitionLimit(String text) {
    Matcher match = selection.matchOption("--limit-per", text, PARTITION_LIMIT, "campaign:3");
    return Map.of("keys", splitKeys(match.group(1)), "limit", Integer.parseInt(match.group(2)));
  }

  private static List<String> splitKeys(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
  }

  private Object parseComparison(String text) {
    Matcher match =
        selection.matchOption(
            "--compare", text, COMPARISON, "previous_period or 2026-01-01,2026-02-01");
    return match.group(1) == null
        ? text
        : Map.of(
            "from",
            selection.formatTime(match.group(1)),
            "to",
            selection.formatTime(match.group(2)));
  }

  private Map<String, Object> parseCondition(String text) {
    Matcher match = selection.matchOption("--having", text, CONDITION, "clicks>=10");
    return Map.of(
        "metric", match.group(1), "op", match.group(2), "value", new BigDecimal(match.group(3)));
  }

  private Map<String, String> parseSortKey(String text) {
    Matcher match = selection.matchOption("--order-by", text, SORT_KEY, "cost_micros:desc");
    return Map.of(
        "field", match.group(1), "direction", Objects.requireNonNullElse(match.group(2), "asc"));
  }
}
