package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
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
      List.of(
          "group_by",
          "metrics",
          "having",
          "order_by",
          "limit",
          "source",
          "totals",
          "compare",
          "offset",
          "row_count",
          "names",
          "week_start",
          "subtotals",
          "limit_per");
  private static final Map<String, DayOfWeek> WEEKDAYS =
      FieldNames.indexByName(
          List.of(DayOfWeek.values()), day -> day.name().toLowerCase(Locale.ROOT));
  private static final Map<String, Source> SOURCES =
      FieldNames.indexByName(
          List.of(Source.values()), source -> source.name().toLowerCase(Locale.ROOT));
  private static final Map<String, Boolean> DESCENDING_BY_DIRECTION =
      new TreeMap<>(Map.of("asc", false, "desc", true));
  private static final Map<String, ComparisonOperator> OPERATORS = indexOperators();

  /** The values of the field {@code source}. */
  private enum Source {
    AUTO,
    RAW,
    SHARDS
  }

  private ReportQueryParser() {}

  public static ReportQuery parseQuery(String json) {
    return parseQuery(ByteBuffer.wrap(json.getBytes(StandardCharsets.UTF_8)));
  }

  /** Parses the remaining bytes of the heap buffer {@code body}. */
  public static ReportQuery parseQuery(ByteBuffer body) {
    return parseQuery(RequestValue.parseBody(body));
  }

  public static ReportQuery parseQuery(RequestValue request) {
    return parseQuery(request, RequestContext.NONE);
  }

  public static ReportQuery parseQuery(RequestValue request, RequestContext context) {
    ReportQuery selection = parseSelection(request, REPORT_FIELDS, context);
    FieldNames names = FieldNames.of(context.schema());
    List<GroupKey> groupBy = parseGroupBy(request.getField("group_by"), names);
    RequestMetrics metrics = new RequestMetrics(context.schema());
    RequestValue limit = request.getField("limit");
    RequestValue offset = request.getField("offset");
    RequestValue sourceField = request.getField("source");
    Source source = sourceField.isPresent() ? sourceField.asChoice(SOURCES) : Source.AUTO;
    ReportQuery query =
        selection.toBuilder()
            .groupBy(groupBy)
            .weekStart(parseWeekStart(request.getField("week_start")))
            .metrics(parseMetrics(request.getField("metrics"), metrics))
            .having(parseHaving(request.getField("having"), metrics))
            .orderBy(parseOrderBy(request.getField("order_by"), groupBy, metrics))
            .limit(
                limit.isPresent()
                    ? Math.clamp(limit.asInteger(1), 1, ReportQuery.NO_LIMIT)
                    : ReportQuery.NO_LIMIT)
            .rawOnly(source == Source.RAW)
            .options(
                new ReportOptions(
                    selection.options().requirement(),
                    request.getField("totals").asFlag(),
                    parseComparison(request.getField("compare"), selection, groupBy, context),
                    selection.options().integersAsStrings(),
                    selection.options().advertisers(),
                    offset.isPresent() ? offset.asInteger(0, Integer.MAX_VALUE) : 0,
                    request.getField("row_count").asFlag(),
                    request.getField("names").asFlag(),
                    source == Source.SHARDS,
                    ReportShapeCodec.parseShape(request, groupBy)))
            .build();
    ReportShapeCodec.checkMetrics(request, query);
    if (groupBy.contains(TimeGrain.MINUTE)) {
      checkDayCount(request, query, QueryLimits.MAX_MINUTE_DAYS, "'group_by' has minute");
    }
    if (!query.hours().isAll()) {
      checkDayCount(
          request, query, QueryLimits.MAX_DIVIDED_DAYS, "a filter has hour_of_day or day_of_week");
    }
    return groupBy.contains(DerivedKey.CURRENCY)
        ? CurrencyResolver.addCurrencies(query, context)
        : query;
  }

  /**
   * Parses {@link #SELECTION_FIELDS} into a query without keys, for one advertiser or all.
   *
   * @param otherFields the other fields that {@code request} may have, which the caller parses
   */
  public static ReportQuery parseSelection(RequestValue request, List<String> otherFields) {
    return parseSelection(request, otherFields, (Long) null);
  }

  /**
   * Like {@link #parseSelection(RequestValue, List)}, with the time for {@code now} and {@code
   * today}. The caller must keep the resolved range, not the text of {@code request}.
   */
  public static ReportQuery parseSelection(
      RequestValue request, List<String> otherFields, @Nullable Long nowMs) {
    return parseSelection(request, otherFields, nowMs, Schema.BUILT_IN);
  }

  /** Like {@link #parseSelection(RequestValue, List, Long)}, with the fields of schema. */
  public static ReportQuery parseSelection(
      RequestValue request, List<String> otherFields, @Nullable Long nowMs, Schema schema) {
    if (request.getField("advertiser").node().isArray()) {
      throw request.getField("advertiser").createMismatchError("one id");
    }
    return parseSelection(
        request,
        otherFields,
        new RequestContext(nowMs, RequestContext.NONE.currencies(), null).withSchema(schema));
  }

  /**
   * Like {@link #parseSelection(RequestValue, List)}, for a caller that applies the query's filter.
   */
  public static ReportQuery parseSelection(
      RequestValue request, List<String> otherFields, RequestContext context) {
    List<String> knownFields = new ArrayList<>(SELECTION_FIELDS);
    knownFields.addAll(otherFields);
    request.checkFields(knownFields);
    if (!request.getField("time_zone").isPresent()) {
      for (RequestValue object : List.of(request, request.getField("compare"))) {
        Stream.of("from", "to", "min_watermark")
            .map(object::getField)
            .forEach(RequestTimes::checkNotLocalTime);
      }
    }
    Zone zone =
        Objects.requireNonNullElseGet(
            context.resolvedZone(), () -> parseTimeZone(request.getField("time_zone")));
    TimeRange range = parseRange(request, zone, context);
    List<Long> advertisers = parseAdvertisers(request.getField("advertiser"));
    ReportQuery filtered = parseFilters(request, range, zone, advertisers, context);
    Filter filter = filtered.filter();
    Filter advertiserFilter = new Filter.IdIn(Dimension.ADVERTISER, advertisers);
    if (advertisers.size() > 1 && !filter.getConjuncts().contains(advertiserFilter)) {
      filter = filter.and(advertiserFilter);
    }
    RequestValue minWatermark = request.getField("min_watermark");
    CompletenessRequirement requirement =
        new CompletenessRequirement(
                request.getField("require_complete").asFlag(),
                request.getField("require_closed").asFlag(),
                null)
            .withMinWatermark(minWatermark, time -> RequestTimes.parseBoundMs(time, zone, null));
    return ReportQuery.builder(range.fromMs(), range.toMs())
        .advertiser(advertisers.size() == 1 ? advertisers.getFirst() : null)
        .timeZone(zone)
        .filter(filter)
        .hours(WeekHoursCodec.parseHours(request.getField("filters")))
        .currencyPeriods(filtered.currencyPeriods())
        .schema(context.schema())
        .options(
            new ReportOptions(
                requirement,
                false,
                null,
                request.getField("integers_as_strings").asFlag(),
                advertisers.size() > 1 ? advertisers : List.of(),
                0,
                false,
                false,
                false))
        .build();
  }

  private static List<Long> parseAdvertisers(RequestValue advertiser) {
    if (!advertiser.node().isArray()) {
      return advertiser.isPresent() ? List.of(advertiser.asInteger(0)) : List.of();
    }
    if (advertiser.node().isEmpty() || advertiser.node().size() > QueryLimits.MAX_ADVERTISERS) {
      throw advertiser.createMismatchError(
          "an id, or 1 to " + QueryLimits.MAX_ADVERTISERS + " ids");
    }
    return advertiser.mapElements(id -> id.asInteger(0)).stream().sorted().distinct().toList();
  }

  private static DayOfWeek parseWeekStart(RequestValue day) {
    if (!day.isPresent()) {
      return DayOfWeek.MONDAY;
    }
    return day.node().asText().matches("\\d+")
        ? DayOfWeek.of(day.asInteger(1, 7))
        : day.asChoice(WEEKDAYS);
  }

  /** Returns the named zone, or UTC if {@code zone} is absent. */
  public static Zone parseTimeZone(RequestValue zone) {
    try {
      return Zone.of(zone.isPresent() ? zone.asText() : Zone.UTC.id());
    } catch (DateTimeException e) {
      throw zone.createMismatchError("an IANA time zone name such as Europe/Berlin");
    }
  }

  private static TimeRange parseRange(RequestValue object, Zone zone, RequestContext context) {
    RequestValue from = object.getField("from");
    RequestValue to = object.getField("to");
    TimeRange range =
        new TimeRange(
            RequestTimes.parseBoundMs(from, zone, context.nowMs()),
            RequestTimes.parseBoundMs(to, zone, context.nowMs()));
    if (range.toMs() <= range.fromMs()) {
      throw to.createMismatchError(
          "a time after '%s', which is %s".formatted(from.path(), from.node()));
    }
    return range;
  }

  private static List<GroupKey> parseGroupBy(RequestValue groupBy, FieldNames names) {
    List<GroupKey> keys = groupBy.mapElements(key -> key.asChoice(names.getGroupKeys()));
    checkDistinct(groupBy, keys);
    if (keys.stream().filter(key -> key instanceof TimeGrain grain && !grain.isCyclic()).count()
        > 1) {
      throw groupBy.createMismatchError("at most one time key besides day_of_week and hour_of_day");
    }
    return keys;
  }

  private static List<Metric> parseMetrics(RequestValue metrics, RequestMetrics names) {
    List<Metric> parsedMetrics = metrics.mapElements(names::parseMetric);
    checkDistinct(metrics, parsedMetrics);
    return parsedMetrics.isEmpty() ? Metric.SUMS : parsedMetrics;
  }

  private static List<MetricCondition> parseHaving(RequestValue having, RequestMetrics names) {
    if (having.node().size() > QueryLimits.MAX_HAVING_CONDITIONS) {
      throw having.createMismatchError(
          "at most " + QueryLimits.MAX_HAVING_CONDITIONS + " conditions");
    }
    return having.mapElements(condition -> parseCondition(condition, names));
  }

  private static MetricCondition parseCondition(RequestValue condition, RequestMetrics names) {
    String metricField = condition.getField("field").isPresent() ? "field" : "metric";
    condition.checkFields(List.of(metricField, "op", "value"));
    return new MetricCondition(
        names.parseMetric(condition.getField(metricField)),
        condition.getField("op").asChoice(OPERATORS),
        condition.getField("value").asDecimal());
  }

  private static List<SortKey> parseOrderBy(
      RequestValue orderBy, List<GroupKey> groupBy, RequestMetrics names) {
    Map<String, ReportField> fields = new LinkedHashMap<>();
    groupBy.forEach(key -> fields.put(key.getFieldName(), key));
    fields.putAll(names.getMetricsByName());
    List<SortKey> sortKeys =
        orderBy.mapElements(
            sortKey -> {
              sortKey.checkFields(List.of("field", "direction"));
              RequestValue direction = sortKey.getField("direction");
              RequestValue field = sortKey.getField("field");
              return new SortKey(
                  field.node().isObject() ? names.parseMetric(field) : field.asChoice(fields),
                  direction.isPresent() && direction.asChoice(DESCENDING_BY_DIRECTION));
            });
    // A later key on the same field cannot change the order.
    Map<String, SortKey> firstKeyByField = new LinkedHashMap<>();
    sortKeys.forEach(key -> firstKeyByField.putIfAbsent(key.field().getFieldName(), key));
    return List.copyOf(firstKeyByField.values());
  }

  /** Returns a query with the filter and the currency periods of {@code request}. */
  private static ReportQuery parseFilters(
      RequestValue request,
      TimeRange range,
      Zone zone,
      List<Long> advertisers,
      RequestContext context) {
    ReportQueryBuilder builder = ReportQuery.builder(range.fromMs(), range.toMs()).timeZone(zone);
    RequestValue compare = request.getField("compare");
    TimeRange comparisonRange =
        compare.isPresent() ? parseComparisonRange(compare, builder.build(), context) : null;
    builder.options(
        new ReportOptions(
            CompletenessRequirement.NONE,
            false,
            comparisonRange,
            false,
            advertisers,
            0,
            false,
            false,
            false));
    return CurrencyResolver.addFilters(builder.build(), request.getField("filters"), context);
  }

  private static @Nullable TimeRange parseComparison(
      RequestValue compare, ReportQuery selection, List<GroupKey> groupBy, RequestContext context) {
    if (!compare.isPresent()) {
      return null;
    }
    TimeRange range = parseComparisonRange(compare, selection, context);
    if (range.fromMs() < RequestTimes.MIN_TIME_MS) {
      throw compare.createMismatchError("a range that starts in the year 1 or later");
    }
    if (groupBy.stream().anyMatch(TimeGrain.class::isInstance)
        && Duration.ofMillis(range.toMs() - range.fromMs()).toDays()
            > QueryLimits.MAX_SHIFTED_DAYS) {
      throw compare.createMismatchError(
          "a range of at most %d days, because 'group_by' has a time key"
              .formatted(QueryLimits.MAX_SHIFTED_DAYS));
    }
    return range;
  }

  private static TimeRange parseComparisonRange(
      RequestValue compare, ReportQuery query, RequestContext context) {
    if (compare.node().isObject()) {
      compare.checkFields(List.of("from", "to"));
      return parseRange(compare, query.timeZone(), context);
    }
    if (!compare.node().asText().equals("previous_period")) {
      throw compare.createMismatchError("\"previous_period\" or an object with 'from' and 'to'");
    }
    return new TimeRange(query.fromMs(), query.toMs()).getPreviousPeriod(query.timeZone());
  }

  /** Throws if the range or the comparison range of query is longer than maxDayCount. */
  private static void checkDayCount(
      RequestValue request, ReportQuery query, int maxDayCount, String reason) {
    long maxLengthMs = Duration.ofDays(maxDayCount).toMillis();
    TimeRange other = query.options().comparisonRange();
    boolean isOtherLonger = other != null && other.toMs() - other.fromMs() > maxLengthMs;
    if (isOtherLonger || query.toMs() - query.fromMs() > maxLengthMs) {
      throw request
          .getField(isOtherLonger ? "compare" : "to")
          .createMismatchError(
              "a range of at most %d days, because %s".formatted(maxDayCount, reason));
    }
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
