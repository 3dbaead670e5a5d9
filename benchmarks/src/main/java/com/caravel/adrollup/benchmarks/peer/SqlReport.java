package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;

/** Translates a generated report request to SQL that both ClickHouse and DuckDB accept. */
final class SqlReport {
  /** The grain of the peers' rollups, which is the coarsest that every time zone can use. */
  static final long ROLLUP_GRAIN_MS = 900_000;

  static final String UTC_DAY = "event_time - event_time % " + SqlTimeKeys.DAY_MS;
  static final String SORT_KEY = "advertiser, " + UTC_DAY + ", campaign, creative, event_time";
  static final String RAW_SUMS =
      """
      count(*) FILTER (WHERE type = 'impression') AS sum_impressions,
      count(*) FILTER (WHERE type = 'click') AS sum_clicks,
      count(*) FILTER (WHERE type = 'conversion') AS sum_conversions,
      coalesce(sum(cost_micros), 0) AS sum_cost_micros,
      coalesce(sum(revenue_micros), 0) AS sum_revenue_micros
      """;

  private static final String ROLLUP_SUMS =
      """
      sum(sum_impressions) AS sum_impressions, sum(sum_clicks) AS sum_clicks,
      sum(sum_conversions) AS sum_conversions, sum(sum_cost_micros) AS sum_cost_micros,
      sum(sum_revenue_micros) AS sum_revenue_micros
      """;

  private final JsonNode request;
  private final List<String> keys;
  private final List<String> columns;
  private final long fromMs;
  private final long toMs;
  private final SqlTimeKeys timeKeys;

  SqlReport(JsonNode request) {
    this.request = request;
    keys = ReferenceReport.getKeyNames(request);
    columns =
        Stream.concat(keys.stream(), ReferenceReport.getMetricNames(request).stream()).toList();
    fromMs = ReferenceReport.parseTimeMs(request.required("from"));
    toMs = ReferenceReport.parseTimeMs(request.required("to"));
    timeKeys =
        new SqlTimeKeys(
            ZoneId.of(request.path("time_zone").asText("UTC")),
            Instant.ofEpochMilli(fromMs),
            Instant.ofEpochMilli(toMs));
  }

  static String getRollupTable(List<String> dimensions) {
    return "rollup_" + String.join("_", dimensions);
  }

  /** Returns the query, on the first of rollups (lists of dimensions) that can serve it. */
  String createSql(List<List<String>> rollups) {
    Stream<String> order =
        Stream.concat(
            request
                .path("order_by")
                .valueStream()
                .map(
                    key ->
                        "%s %s NULLS LAST"
                            .formatted(
                                createField(key.get("field").asText()),
                                key.path("direction").asText("asc"))),
            keys.stream().map(this::createField));
    return joinClause("SELECT ", ", ", columns.stream().map(this::createField))
        + " FROM (%s)".formatted(createGroups(rollups))
        + joinClause(
            " WHERE ", " AND ", request.path("having").valueStream().map(this::createHaving))
        + joinClause(" ORDER BY ", ", ", order)
        + (request.has("limit") ? " LIMIT " + request.get("limit").asLong() : "");
  }

  /** Converts the query's rows, which are arrays, to the rows of adrollup's API. */
  JsonNode convertRows(JsonNode sqlRows) {
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    for (JsonNode sqlRow : sqlRows) {
      ObjectNode row = rows.addObject();
      for (int index = 0; index < columns.size(); index++) {
        String name = columns.get(index);
        JsonNode value = sqlRow.get(index);
        if (SqlTimeKeys.NAMES.contains(name)) {
          row.set(name, timeKeys.convertValue(name, value.asLong()));
        } else if (value.isNumber() && createRatio(name).isPresent()) {
          row.put(name, value.asDouble());
        } else {
          row.set(name, value);
        }
      }
    }
    return rows;
  }

  private String createGroups(List<List<String>> rollups) {
    Set<String> dimensions = new HashSet<>(keys);
    dimensions.addAll(request.path("filters").findValuesAsText("dimension"));
    dimensions.removeAll(SqlTimeKeys.NAMES);
    dimensions.remove("advertiser");
    Optional<List<String>> rollup =
        rollups.stream().filter(candidate -> candidate.containsAll(dimensions)).findFirst();
    long startMs = Math.ceilDiv(fromMs, ROLLUP_GRAIN_MS) * ROLLUP_GRAIN_MS;
    long endMs = toMs - toMs % ROLLUP_GRAIN_MS;
    if (rollup.isEmpty() || startMs >= endMs || request.path("source").asText().equals("raw")) {
      return createRawGroups(fromMs, toMs);
    }
    List<String> parts = new ArrayList<>();
    parts.add(
        createAggregation(getRollupTable(rollup.get()), ROLLUP_SUMS, createRange(startMs, endMs)));
    if (fromMs < startMs) {
      parts.add(createRawGroups(fromMs, startMs));
    }
    if (endMs < toMs) {
      parts.add(createRawGroups(endMs, toMs));
    }
    return parts.size() == 1
        ? parts.getFirst()
        : createGrouping(
            this::createField, ROLLUP_SUMS, "(" + String.join(" UNION ALL ", parts) + ")");
  }

  private String createRawGroups(long startMs, long endMs) {
    String days =
        " AND %s BETWEEN %d AND %d"
            .formatted(UTC_DAY, startMs - startMs % SqlTimeKeys.DAY_MS, endMs - 1);
    return createAggregation("events", RAW_SUMS, createRange(startMs, endMs) + days);
  }

  private static String createRange(long startMs, long endMs) {
    return "event_time >= %d AND event_time < %d".formatted(startMs, endMs);
  }

  private String createAggregation(String table, String sums, String range) {
    return createGrouping(
        key ->
            (SqlTimeKeys.NAMES.contains(key) ? timeKeys.createExpression(key) : key)
                + " AS "
                + createField(key),
        sums,
        table
            + " WHERE "
            + range
            + (request.has("advertiser") ? " AND advertiser = " + request.get("advertiser") : "")
            + joinClause(
                " AND ",
                " AND ",
                request.path("filters").valueStream().map(SqlReport::createFilter)));
  }

  private String createGrouping(
      Function<String, String> keyExpression, String sums, String source) {
    return joinClause(
            "SELECT ", ", ", Stream.concat(keys.stream().map(keyExpression), Stream.of(sums)))
        + " FROM "
        + source
        + joinClause(" GROUP BY ", ", ", keys.stream().map(this::createField));
  }

  private String createField(String name) {
    return keys.contains(name) ? "key_" + name : createRatio(name).orElse("sum_" + name);
  }

  private static Optional<String> createRatio(String name) {
    return Optional.ofNullable(
        switch (name) {
          case "ctr" -> "sum_clicks / nullif(sum_impressions, 0)";
          case "cpc_micros" -> "sum_cost_micros / nullif(sum_clicks, 0)";
          case "cpm_micros" -> "sum_cost_micros * 1000 / nullif(sum_impressions, 0)";
          case "cpa_micros" -> "sum_cost_micros / nullif(sum_conversions, 0)";
          case "conversion_rate" -> "sum_conversions / nullif(sum_clicks, 0)";
          case "roas" -> "sum_revenue_micros / nullif(sum_cost_micros, 0)";
          default -> null;
        });
  }

  private String createHaving(JsonNode condition) {
    Map<String, String> operators =
        Map.of("gt", ">", "gte", ">=", "lt", "<", "lte", "<=", "eq", "=", "ne", "<>");
    return "%s %s %s"
        .formatted(
            createField(condition.get("metric").asText()),
            operators.get(condition.get("op").asText()),
            condition.get("value"));
  }

  private static String createFilter(JsonNode filter) {
    if (filter.has("not")) {
      return "(NOT %s)".formatted(createFilter(filter.get("not")));
    }
    if (filter.has("any") || filter.has("all")) {
      Stream<String> operands = filter.elements().next().valueStream().map(SqlReport::createFilter);
      return joinClause("(", filter.has("any") ? " OR " : " AND ", operands) + ")";
    }
    String column = filter.get("dimension").asText();
    Stream<String> values =
        filter
            .get("values")
            .valueStream()
            .map(value -> value.isTextual() ? quoteText(value.asText()) : value.asText());
    return switch (filter.get("op").asText()) {
      case "in" -> joinClause("(" + column + " IN (", ", ", values) + "))";
      case "not_in" -> joinClause("(" + column + " NOT IN (", ", ", values) + "))";
      // Generated values contain no wildcard of LIKE.
      case "starts_with" ->
          joinClause(
                  "(", " OR ", values.map(value -> "%s LIKE (%s || '%%')".formatted(column, value)))
              + ")";
      case "contains" ->
          joinClause(
                  "(",
                  " OR ",
                  values.map(value -> "%s LIKE ('%%' || %s || '%%')".formatted(column, value)))
              + ")";
      default -> throw new IllegalArgumentException("Unknown op in filter=" + filter);
    };
  }

  static String quoteText(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  private static String joinClause(String prefix, String delimiter, Stream<String> items) {
    StringJoiner clause = new StringJoiner(delimiter, prefix, "").setEmptyValue("");
    items.forEachOrdered(clause::add);
    return clause.toString();
  }
}
