package com.caravel.adrollup.client.report;

import com.caravel.adrollup.client.report.ReportField.Metric;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.Locale;

/** A report query. The server validates it. Not thread-safe. */
public final class ReportRequest {
  public enum Direction {
    ASC,
    DESC
  }

  public enum Comparison {
    EQ,
    NE,
    LT,
    LTE,
    GT,
    GTE
  }

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();

  /** Starts a query for [from, to). Without an advertiser it needs a billing token. */
  public ReportRequest(Instant from, Instant to) {
    json.put("from", from.toString()).put("to", to.toString());
  }

  /** Starts a query for the days [from, to), which the server resolves in the request's zone. */
  public ReportRequest(LocalDate from, LocalDate to) {
    json.put("from", from.toString()).put("to", to.toString());
  }

  /** Selects several advertisers, all of which the token must cover. */
  public ReportRequest setAdvertisers(long... advertisers) {
    Arrays.stream(advertisers).forEach(json.putArray("advertiser")::add);
    return this;
  }

  public ReportRequest setAdvertiser(long advertiser) {
    json.put("advertiser", advertiser);
    return this;
  }

  public ReportRequest setTimeZone(ZoneId zone) {
    json.put("time_zone", zone.equals(ZoneOffset.UTC) ? "UTC" : zone.getId());
    return this;
  }

  public ReportRequest setGroupBy(ReportField.Key... keys) {
    return setFields("group_by", keys);
  }

  public ReportRequest setMetrics(Metric... metrics) {
    return setFields("metrics", metrics);
  }

  /** Adds a column after those of {@link #setMetrics}, or instead of the default ones. */
  public ReportRequest addMetric(ReportField.Figure metric) {
    ArrayNode metrics = json.withArrayProperty("metrics");
    switch (metric) {
      case Metric _, ReportField.DeclaredMetric _ -> metrics.add(metric.getApiName());
      case ReportField.Formula formula ->
          metrics.addObject().put("name", metric.getApiName()).put("formula", formula.formula());
      case ReportField.DistinctCount count ->
          metrics
              .addObject()
              .put("name", metric.getApiName())
              .put("distinct", count.dimension().getApiName());
    }
    return this;
  }

  /** Adds the groups of some keys to {@link ReportResult#subtotals}. */
  public ReportRequest addSubtotals(ReportField.Key... keys) {
    addNames(keys, json.withArrayProperty("subtotals").addArray());
    return this;
  }

  /**
   * Keeps the first rowCount rows for each value of keys.
   *
   * @param includesOthers requests {@link ReportResult#others}
   */
  public ReportRequest setLimitPer(int rowCount, boolean includesOthers, ReportField.Key... keys) {
    addNames(
        keys,
        json.putObject("limit_per")
            .put("limit", rowCount)
            .put("others", includesOthers)
            .putArray("keys"));
    return this;
  }

  /** Adds a condition that events must meet, in addition to earlier ones. */
  public ReportRequest addFilter(ReportFilter filter) {
    json.withArrayProperty("filters").add(filter.toJson());
    return this;
  }

  /** Adds a condition that rows must meet, in addition to earlier ones. */
  public ReportRequest addHaving(
      ReportField.Figure metric, Comparison comparison, BigDecimal value) {
    json.withArrayProperty("having")
        .addObject()
        .put("metric", metric.getApiName())
        .put("op", comparison.name().toLowerCase(Locale.ROOT))
        .put("value", value);
    return this;
  }

  public ReportRequest addOrderBy(ReportField field, Direction direction) {
    json.withArrayProperty("order_by")
        .addObject()
        .put("field", field.getApiName())
        .put("direction", direction.name().toLowerCase(Locale.ROOT));
    return this;
  }

  public ReportRequest setLimit(int rowCount) {
    json.put("limit", rowCount);
    return this;
  }

  /** Skips the first rowCount rows, after which the limit counts. */
  public ReportRequest setOffset(int rowCount) {
    json.put("offset", rowCount);
    return this;
  }

  public ReportRequest setWeekStart(DayOfWeek day) {
    json.put("week_start", day.name().toLowerCase(Locale.ROOT));
    return this;
  }

  /** Requests {@link ReportResult#rowCount}, which makes a query with a limit slower. */
  public ReportRequest includeRowCount() {
    json.put("row_count", true);
    return this;
  }

  /** Requests {@link ReportResult#totals}. */
  public ReportRequest includeTotals() {
    json.put("totals", true);
    return this;
  }

  /** Requests {@link ReportRow#getName}. */
  public ReportRequest includeNames() {
    json.put("names", true);
    return this;
  }

  /** Requests {@link ReportRow#getPrevious} for the equally long range that ends at from. */
  public ReportRequest compareWithPreviousPeriod() {
    json.put("compare", "previous_period");
    return this;
  }

  /** Requests {@link ReportRow#getPrevious} for [from, to). */
  public ReportRequest compareWithRange(Instant from, Instant to) {
    return setComparison(from, to);
  }

  public ReportRequest compareWithRange(LocalDate from, LocalDate to) {
    return setComparison(from, to);
  }

  /** Recounts from raw events, without rollups or caches. */
  public ReportRequest useRawSource() {
    json.put("source", "raw");
    return this;
  }

  /** Makes the query fail unless its status is {@code complete}. */
  public ReportRequest requireComplete() {
    json.put("require_complete", true);
    return this;
  }

  /** Makes the query fail unless its range is closed to live events. */
  public ReportRequest requireClosed() {
    json.put("require_closed", true);
    return this;
  }

  /** Makes the query count every event that was acknowledged before time, or fail. */
  public ReportRequest setMinWatermark(Instant time) {
    json.put("min_watermark", time.toString());
    return this;
  }

  /** Makes the query count the events up to a log position, such as a producer's, or fail. */
  public ReportRequest setMinWatermark(String position) {
    json.put("min_watermark", position);
    return this;
  }

  /** Returns a copy of the request body. */
  public ObjectNode toJson() {
    return json.deepCopy();
  }

  private ReportRequest setComparison(Temporal from, Temporal to) {
    json.putObject("compare").put("from", from.toString()).put("to", to.toString());
    return this;
  }

  private ReportRequest setFields(String name, ReportField[] fields) {
    addNames(fields, json.putArray(name));
    return this;
  }

  private static void addNames(ReportField[] fields, ArrayNode target) {
    Arrays.stream(fields).map(ReportField::getApiName).forEach(target::add);
  }
}
