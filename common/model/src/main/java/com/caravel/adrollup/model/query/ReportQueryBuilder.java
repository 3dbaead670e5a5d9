package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ReportQuery} in code. Only {@link ReportQueryParser} validates user input. */
public final class ReportQueryBuilder {
  private long fromMs;
  private long toMs;
  private @Nullable Long advertiser;
  private Zone timeZone = Zone.UTC;
  private DayOfWeek weekStart = DayOfWeek.MONDAY;
  private @Nullable TimeShift shift;
  private Map<Long, String> currencies = Map.of();
  private Map<Long, List<CurrencyPeriod>> currencyPeriods = Map.of();
  private List<GroupKey> groupBy = List.of();
  private Filter filter = Filter.matchAll();
  private WeekHours hours = WeekHours.ALL;
  private List<Metric> metrics = Metric.SUMS;
  private List<MetricCondition> having = List.of();
  private List<SortKey> orderBy = List.of();
  private int limit = ReportQuery.NO_LIMIT;
  private boolean rawOnly;
  private ReportOptions options = ReportOptions.DEFAULT;
  private Schema schema = Schema.BUILT_IN;

  ReportQueryBuilder() {}

  public ReportQueryBuilder range(long fromMs, long toMs) {
    this.fromMs = fromMs;
    this.toMs = toMs;
    return this;
  }

  public ReportQueryBuilder advertiser(@Nullable Long advertiser) {
    this.advertiser = advertiser;
    return this;
  }

  public ReportQueryBuilder timeZone(Zone timeZone) {
    this.timeZone = timeZone;
    return this;
  }

  public ReportQueryBuilder weekStart(DayOfWeek weekStart) {
    this.weekStart = weekStart;
    return this;
  }

  public ReportQueryBuilder shift(@Nullable TimeShift shift) {
    this.shift = shift;
    return this;
  }

  public ReportQueryBuilder currencies(Map<Long, String> currencies) {
    this.currencies = currencies;
    return this;
  }

  public ReportQueryBuilder currencyPeriods(Map<Long, List<CurrencyPeriod>> currencyPeriods) {
    this.currencyPeriods = currencyPeriods;
    return this;
  }

  public ReportQueryBuilder groupBy(List<GroupKey> groupBy) {
    this.groupBy = groupBy;
    return this;
  }

  public ReportQueryBuilder filter(Filter filter) {
    this.filter = filter;
    return this;
  }

  public ReportQueryBuilder metrics(List<Metric> metrics) {
    this.metrics = metrics;
    return this;
  }

  public ReportQueryBuilder having(List<MetricCondition> having) {
    this.having = having;
    return this;
  }

  public ReportQueryBuilder orderBy(List<SortKey> orderBy) {
    this.orderBy = orderBy;
    return this;
  }

  public ReportQueryBuilder limit(int limit) {
    this.limit = limit;
    return this;
  }

  public ReportQueryBuilder rawOnly(boolean rawOnly) {
    this.rawOnly = rawOnly;
    return this;
  }

  public ReportQueryBuilder hours(WeekHours hours) {
    this.hours = hours;
    return this;
  }

  public ReportQueryBuilder options(ReportOptions options) {
    this.options = options;
    return this;
  }

  public ReportQueryBuilder schema(Schema schema) {
    this.schema = schema;
    return this;
  }

  public ReportQuery build() {
    return new ReportQuery(
        advertiser,
        fromMs,
        toMs,
        timeZone,
        weekStart,
        shift,
        currencies,
        currencyPeriods,
        groupBy,
        filter,
        hours,
        metrics,
        having,
        orderBy,
        limit,
        rawOnly,
        options,
        schema);
  }
}
