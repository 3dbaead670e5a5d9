package com.caravel.adrollup.model.query;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Parses and validates the JSON form of a {@link ReportQuery}. Every method throws an {@code
 * INVALID_REQUEST} ServiceException that names the first invalid field and its value.
 */
public final class ReportQueryParser {
  /** The fields that select events, which {@link #parseSelection} reads. */
  public static final List<String> SELECTION_FIELDS =
      List.of(
          "advertiser",
          "from",
          "to",
          "time_zone",
          "filters",
          "require_complete",
          "require_closed",
          "min_watermark",
          "integers_as_strings");

  private static final List<String> REPORT_FIELDS =
      List.of("group_by", "metrics", "having", "order_by", "limit", "source", "totals", "compare");
  private static final Map<String, Boolean> RAW_ONLY_BY_SOURCE =
      new TreeMap<>(Map.of("auto", false, "raw", true));
  private static final Map<String, Boolean> DESCENDING_BY_DIRECTION =
      new TreeMap<>(Map.of("asc", false, "desc", true));
  private static final Map<String, ComparisonOperator> OPERATORS = indexOperators();

  private ReportQueryParser() {}

  public static ReportQuery parseQuery(String json) {
    return parseQuery(ByteBuffer.wrap(json.getBytes(StandardCharsets.UTF_8)));
  }

  /** Parses the remaining bytes of the heap buffer {@code body}. */
  public static ReportQuery parseQuery(ByteBuffer body) {
    return parseQuery(RequestValue.parseBody(body));
  }

  public static ReportQuery parseQuery(RequestValue request) {
    ReportQuery selection = parseSelection(request, REPORT_FIELDS);
    List<GroupKey> groupBy = parseGroupBy(request.getField("group_by"));
    RequestValue limit = request.getField("limit");
    RequestValue source = request.getField("source");
    return selection.toBuilder()
        .groupBy(groupBy)
        .metrics(parseMetrics(request.getField("metrics")))
        .having(parseHaving(request.getField("having")))
        .orderBy(parseOrderBy(request.getField("order_by"), groupBy))
        .limit(
            limit.isPresent()
                ? Math.clamp(limit.asInteger(1), 1, ReportQuery.NO_LIMIT)
                : ReportQuery.NO_LIMIT)
        .rawOnly(source.isPresent() && source.asChoice(RAW_ONLY_BY_SOURCE))
        .options(
            new ReportOptions(
                selection.options().requirement(),
                request.getField("totals").asFlag(),
                parseComparison(request.getField("compare"), selection),
                selection.options().integersAsStrings()))
        .build();
  }

  /**
   * Parses {@link #SELECTION_FIELDS} into a query without keys.
   *
   * @param otherFields the other fields that {@code request} may have, which the caller parses
   */
  public static ReportQuery parseSelection(RequestValue request, List<String> otherFields) {
    List<String> knownFields = new ArrayList<>(SELECTION_FIELDS);
    knownFields.addAll(otherFields);
    request.checkFields(knownFields);
    ZoneId zone = parseTimeZone(request.getField("time_zone"));
    TimeRange range = parseRange(request, zone);
    RequestValue advertiser = request.getField("advertiser");
    RequestValue minWatermark = request.getField("min_watermark");
    CompletenessRequirement requirement =
        new CompletenessRequirement(
            request.getField("require_complete").asFlag(),
            request.getField("require_closed").asFlag(),
            minWatermark.isPresent() ? minWatermark.asTimeMs(zone) : null);
    return ReportQuery.builder(range.fromMs(), range.toMs())
        .advertiser(advertiser.isPresent() ? advertiser.asInteger(0) : null)
        .timeZone(zone)
        .filter(FilterParser.parseFilters(request.getField("filters")))
        .options(
            new ReportOptions(
                requirement, false, null, request.getField("integers_as_strings").asFlag()))
        .build();
  }

  private static ZoneId parseTimeZone(RequestValue zone) {
    try {
      return zone.isPresent() ? ZoneId.of(zone.asText()) : ReportQuery.DEFAULT_TIME_ZONE;
    } catch (DateTimeException e) {
      throw zone.createMismatchError("an IANA time zone name such as Europe/Berlin");
    }
  }

  private static TimeRange parseRange(RequestValue object, ZoneId zone) {
    RequestValue from = object.getField("from");
    RequestValue to = object.getField("to");
    TimeRange range = new TimeRange(from.asTimeMs(zone), to.asTimeMs(zone));
    if (range.toMs() <= range.fromMs()) {
      throw to.createMismatchError(
          "a time after '%s', which is %s".formatted(from.path(), from.node()));
    }
    return range;
  }

  private static List<GroupKey> parseGroupBy(RequestValue groupBy) {
    List<GroupKey> keys = groupBy.mapElements(key -> key.asChoice(FieldNames.GROUP_KEYS));
    checkDistinct(groupBy, keys);
    List<GroupKey> grains = keys.stream().filter(TimeGrain.class::isInstance).toList();
    if (grains.size() > 1 && !grains.stream().allMatch(grain -> ((TimeGrain) grain).isCyclic())) {
      throw groupBy.createMismatchError("at most one time key, or day_of_week with hour_of_day");
    }
    return keys;
  }

  private static List<Metric> parseMetrics(RequestValue metrics) {
    List<Metric> parsedMetrics = metrics.mapElements(metric -> metric.asChoice(FieldNames.METRICS));
    checkDistinct(metrics, parsedMetrics);
    return parsedMetrics.isEmpty() ? Metric.SUMS : parsedMetrics;
  }

  private static List<MetricCondition> parseHaving(RequestValue having) {
    if (having.node().size() > QueryLimits.MAX_HAVING_CONDITIONS) {
      throw having.createMismatchError(
          "at most " + QueryLimits.MAX_HAVING_CONDITIONS + " conditions");
    }
    return having.mapElements(ReportQueryParser::parseCondition);
  }

  private static MetricCondition parseCondition(RequestValue condition) {
    String metricField = condition.getField("field").isPresent() ? "field" : "metric";
    condition.checkFields(List.of(metricField, "op", "value"));
    return new MetricCondition(
        condition.getField(metricField).asChoice(FieldNames.METRICS),
        condition.getField("op").asChoice(OPERATORS),
        condition.getField("value").asDecimal());
  }

  private static List<SortKey> parseOrderBy(RequestValue orderBy, List<GroupKey> groupBy) {
    Map<String, ReportField> fields = new LinkedHashMap<>();
    groupBy.forEach(key -> fields.put(key.getFieldName(), key));
    fields.putAll(FieldNames.METRICS);
    List<SortKey> sortKeys =
        orderBy.mapElements(
            sortKey -> {
              sortKey.checkFields(List.of("field", "direction"));
              RequestValue direction = sortKey.getField("direction");
              return new SortKey(
                  sortKey.getField("field").asChoice(fields),
                  direction.isPresent() && direction.asChoice(DESCENDING_BY_DIRECTION));
            });
    // A later key on the same field cannot change the order.
    Map<String, SortKey> firstKeyByField = new LinkedHashMap<>();
    sortKeys.forEach(key -> firstKeyByField.putIfAbsent(key.field().getFieldName(), key));
    return List.copyOf(firstKeyByField.values());
  }

  private static @Nullable TimeRange parseComparison(RequestValue compare, ReportQuery query) {
    if (!compare.isPresent()) {
      return null;
    }
    if (compare.node().isObject()) {
      compare.checkFields(List.of("from", "to"));
      return parseRange(compare, query.timeZone());
    }
    if (!compare.node().asText().equals("previous_period")) {
      throw compare.createMismatchError("\"previous_period\" or an object with 'from' and 'to'");
    }
    return new TimeRange(query.fromMs(), query.toMs()).getPreviousPeriod(query.timeZone());
  }

  private static void checkDistinct(RequestValue array, List<?> elements) {
    if (new HashSet<>(elements).size() < elements.size()) {
      throw array.createMismatchError("each name at most once");
    }
  }

  private static Map<String, ComparisonOperator> indexOperators() {
    Map<String, ComparisonOperator> operators =
        new LinkedHashMap<>(
            FieldNames.indexByName(
                List.of(ComparisonOperator.values()), ComparisonOperator::getOperatorName));
    operators.put(">", ComparisonOperator.GT);
    operators.put(">=", ComparisonOperator.GTE);
    operators.put("<", ComparisonOperator.LT);
    operators.put("<=", ComparisonOperator.LTE);
    operators.put("=", ComparisonOperator.EQ);
    operators.put("==", ComparisonOperator.EQ);
    operators.put("!=", ComparisonOperator.NE);
    return operators;
  }
}
