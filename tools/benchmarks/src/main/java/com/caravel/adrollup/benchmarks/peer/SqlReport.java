package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.benchmarks.peer.SqlDialect.Rollup;
import com.caravel.adrollup.workload.Catalog;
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
  static final List<String> ENUM_COLUMNS = List.of("device", "os", "browser", "ad_format");
  static final String UTC_DAY = "event_time - event_time % " + SqlTimeKeys.DAY_MS;
  static final String SORT_KEY = "advertiser, " + UTC_DAY + ", campaign, creative, event_time";
  static final String RAW_SUMS =
      """
      count(*) - coalesce(sum(type = 'click') + sum(type = 'conversion'), 0) AS sum_impressions,
      coalesce(sum(type = 'click'), 0) AS sum_clicks,
      coalesce(sum(type = 'conversion'), 0) AS sum_conversions,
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

  /** Returns the length of the time range, or 0 if a rollup or the sort key narrows the scan. */
  long getFullScanRangeMs(SqlDialect dialect) {
    boolean selectsCampaigns =
        request
            .path("filters")
            .valueStream()
            .anyMatch(
                filter ->
                    filter.path("dimension").asText().equals("campaign")
                        && filter.path("op").asText().equals("in"));
    return selectsCampaigns || findRollup(dialect).isPresent() ? 0 : toMs - fromMs;
  }

  /** Returns the query, on the first of the dialect's rollups that can serve it. */
  String createSql(SqlDialect dialect) {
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
        + " FROM (%s)".formatted(createGroups(dialect))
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

  private Optional<Rollup> findRollup(SqlDialect dialect) {
    Set<String> dimensions = new HashSet<>(keys);
    dimensions.addAll(request.path("filters").findValuesAsText("dimension"));
    dimensions.removeAll(SqlTimeKeys.NAMES);
    dimensions.remove("advertiser");
    boolean hasTimeKey = keys.stream().anyMatch(SqlTimeKeys.NAMES::contains);
    return dialect.rollups().stream()
        .filter(_ -> !request.path("source").asText().equals("raw"))
        .filter(rollup -> rollup.dimensions().containsAll(dimensions))
        .filter(rollup -> toMs - fromMs >= 2 * rollup.grainMs())
        .filter(rollup -> !hasTimeKey || timeKeys.isAlignedTo(rollup.grainMs()))
        .findFirst();
  }

  private String createGroups(SqlDialect dialect) {
    Rollup rollup = findRollup(dialect).orElse(null);
    if (rollup == null) {
      return createRawGroups(dialect, fromMs, toMs);
    }
    long startMs = Math.ceilDiv(fromMs, rollup.grainMs()) * rollup.grainMs();
    long endMs = toMs - toMs % rollup.grainMs();
    List<String> parts = new ArrayList<>();
    parts.add(
        createAggregation(rollup.getTable(), ROLLUP_SUMS, createRange(dialect, startMs, endMs)));
    if (fromMs < startMs) {
      parts.add(createRawGroups(dialect, fromMs, startMs));
    }
    if (endMs < toMs) {
      parts.add(createRawGroups(dialect, endMs, toMs));
    }
    return parts.size() == 1
        ? parts.getFirst()
        : createGrouping(
            this::createField, ROLLUP_SUMS, "(" + String.join(" UNION ALL ", parts) + ")");
  }

  private String createRawGroups(SqlDialect dialect, long startMs, long endMs) {
    return createAggregation("events", dialect.rawSums(), createRange(dialect, startMs, endMs));
  }

  private static String createRange(SqlDialect dialect, long startMs, long endMs) {
    String range = "event_time >= %d AND event_time < %d".formatted(startMs, endMs);
    return dialect.hasIndexHint()
        ? "%s AND indexHint(%s BETWEEN %d AND %d)"
            .formatted(range, UTC_DAY, startMs - startMs % SqlTimeKeys.DAY_MS, endMs - 1)
        : range;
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
    // ClickHouse converts some patterns to the enum, and fails, unless the column is cast.
    String text = ENUM_COLUMNS.contains(column) ? "CAST(%s AS VARCHAR)".formatted(column) : column;
    return switch (filter.get("op").asText()) {
      case "in" -> joinClause("(" + column + " IN (", ", ", values) + "))";
      case "not_in" -> joinClause("(" + column + " NOT IN (", ", ", values) + "))";
      // Generated values contain no wildcard of LIKE.
      case "starts_with" ->
          joinClause(
                  "(", " OR ", values.map(value -> "%s LIKE (%s || '%%')".formatted(text, value)))
              + ")";
      case "contains" ->
          joinClause(
                  "(",
                  " OR ",
                  values.map(value -> "%s LIKE ('%%' || %s || '%%')".formatted(text, value)))
              + ")";
      default -> throw new IllegalArgumentException("Unknown op in filter=" + filter);
    };
  }

  /** Returns the literals of a dimension with a closed set of values, in ascending order. */
  static String listValues(String dimension) {
    return joinClause("", ", ", Catalog.listValues(dimension).stream().map(SqlReport::quoteText));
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
