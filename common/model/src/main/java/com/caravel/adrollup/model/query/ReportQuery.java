package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.FieldKind;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable report request.
 *
 * @param advertiser null selects all advertisers that {@code filter} matches
 * @param fromMs inclusive start of the event time range, in epoch milliseconds
 * @param toMs exclusive end of the event time range
 * @param shift if set, moves events in time before they are grouped by a {@link TimeGrain}
 * @param currencies the catalog's currencies by advertiser, if {@code groupBy} has {@code currency}
 * @param currencyPeriods overrides {@code currencies} for advertisers whose currency changes within
 *     the ranges, and can exclude some of their events
 * @param groupBy distinct keys, with at most one {@link TimeGrain} that is not cyclic. Without keys
 *     the result has one row, of zeros if nothing matches.
 * @param hours selects events by their own local time, before any {@code shift}
 * @param metrics the output metrics; {@code having} and {@code orderBy} may name others
 * @param having conditions that must all hold
 * @param orderBy the requested order; {@link #getTotalOrder} adds the tie-breakers
 * @param limit the maximum row count, or {@link #NO_LIMIT}
 * @param rawOnly recounts from raw rows, without rollups or caches
 * @param schema has at least the declared fields that the query uses, and all event types
 */
public record ReportQuery(
    @Nullable Long advertiser,
    long fromMs,
    long toMs,
    Zone timeZone,
    DayOfWeek weekStart,
    @Nullable TimeShift shift,
    Map<Long, String> currencies,
    Map<Long, List<CurrencyPeriod>> currencyPeriods,
    List<GroupKey> groupBy,
    Filter filter,
    WeekHours hours,
    List<Metric> metrics,
    List<MetricCondition> having,
    List<SortKey> orderBy,
    int limit,
    boolean rawOnly,
    ReportOptions options,
    Schema schema) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  public ReportQuery {
    currencies = Map.copyOf(currencies);
    currencyPeriods = Map.copyOf(currencyPeriods);
    groupBy = List.copyOf(groupBy);
    metrics = List.copyOf(metrics);
    having = List.copyOf(having);
    orderBy = List.copyOf(orderBy);
  }

  /** Starts a query over [{@code fromMs}, {@code toMs}) with every other field at its default. */
  public static ReportQueryBuilder builder(long fromMs, long toMs) {
    return new ReportQueryBuilder().range(fromMs, toMs);
  }

  public ReportQueryBuilder toBuilder() {
    return builder(fromMs, toMs)
        .advertiser(advertiser)
        .timeZone(timeZone)
        .weekStart(weekStart)
        .shift(shift)
        .currencies(currencies)
        .currencyPeriods(currencyPeriods)
        .groupBy(groupBy)
        .filter(filter)
        .hours(hours)
        .metrics(metrics)
        .having(having)
        .orderBy(orderBy)
        .limit(limit)
        .rawOnly(rawOnly)
        .options(options)
        .schema(schema);
  }

  public boolean hasLimit() {
    return limit != NO_LIMIT;
  }

  /**
   * Returns the advertisers that the request names, which its token must cover. Empty means all.
   */
  public List<Long> getNamedAdvertisers() {
    return advertiser == null ? options.advertisers() : List.of(advertiser);
  }

  /** Returns the currency of an event, or the empty string if it is unknown. */
  public String getCurrency(long eventAdvertiser, long timeMs) {
    List<CurrencyPeriod> periods = currencyPeriods.get(eventAdvertiser);
    return periods == null
        ? currencies.getOrDefault(eventAdvertiser, "")
        : CurrencyPeriod.findPeriod(periods, timeMs).currency();
  }

  /** Returns whether an event is outside {@code hours}, or in an excluded currency period. */
  public boolean excludesEvent(long eventAdvertiser, long timeMs) {
    if (!hours.containsTime(timeMs, timeZone)) {
      return true;
    }
    List<CurrencyPeriod> periods =
        currencyPeriods.isEmpty() ? null : currencyPeriods.get(eventAdvertiser);
    return periods != null && CurrencyPeriod.findPeriod(periods, timeMs).excluded();
  }

  /**
   * Returns the parts of range that {@code hours} selects and that {@code shift} keeps, in order.
   */
  public List<TimeRange> listSelectedRanges(TimeRange range) {
    List<TimeRange> ranges =
        shift == null ? List.of(range) : new ShiftedRange(this).listMatchedRanges(range);
    return hours.isAll()
        ? ranges
        : ranges.stream().flatMap(part -> hours.listRanges(part, timeZone).stream()).toList();
  }

  /** Returns the query for all groups of some of its keys, in its order, without a shape. */
  public ReportQuery selectGrouping(List<GroupKey> keys) {
    return toBuilder()
        .groupBy(keys)
        .having(List.of())
        .orderBy(
            keys.isEmpty()
                ? List.of()
                : orderBy.stream()
                    .filter(
                        sortKey ->
                            sortKey.field() instanceof Metric || keys.contains(sortKey.field()))
                    .toList())
        .limit(NO_LIMIT)
        .options(options.withShape(ReportShape.NONE))
        .build();
  }

  /** Returns the distinct counts in {@code metrics}, {@code having} and {@code orderBy}. */
  public List<Metric> listDistinctCounts() {
    return streamMetrics().filter(Metric::isDistinctCount).distinct().sorted().toList();
  }

  /** Returns whether the coordinator combines several queries' groups into the rows. */
  public boolean isComposite() {
    return !options.shape().isEmpty() || streamMetrics().anyMatch(Metric::isDistinctCount);
  }

  /** Returns this query with a limit that also covers the rows that its offset skips. */
  public ReportQuery includeSkippedRows() {
    return toBuilder().limit(Math.clamp((long) limit + options.offset(), 0, NO_LIMIT)).build();
  }

  /** Returns whether {@code groupBy} or {@code filter} reads the event type. */
  public boolean readsEventType() {
    return groupBy.contains(DerivedKey.TYPE) || filter.readsEventType();
  }

  /** Returns the dimensions of {@code groupBy}, in its order. */
  public List<Dimension> getGroupDimensions() {
    List<Dimension> dimensions = new ArrayList<>();
    for (GroupKey key : groupBy) {
      if (key instanceof DimensionKey dimensionKey) {
        dimensions.add(dimensionKey.dimension());
      }
    }
    return dimensions;
  }

  /** Returns the time grains of {@code groupBy}, in its order. */
  public List<TimeGrain> getTimeGrains() {
    return groupBy.stream().filter(TimeGrain.class::isInstance).map(TimeGrain.class::cast).toList();
  }

  /** Returns the dimensions that {@code groupBy} or {@code filter} reads. */
  public Set<Dimension> getRequiredDimensions() {
    Set<Dimension> dimensions = filter.getDimensions();
    dimensions.addAll(getGroupDimensions());
    return dimensions;
  }

  /** Returns the declared ones of {@link #getRequiredDimensions}. */
  public List<Dimension> listDeclaredDimensions() {
    return getRequiredDimensions().stream().filter(Dimension::isDeclared).toList();
  }

  /** Returns the fields of {@code schema} that the query names, or that its formulas need. */
  public List<DeclaredField> listUsedFields() {
    if (schema.isEmpty()) {
      return List.of();
    }
    Set<String> names = new HashSet<>();
    getRequiredDimensions().forEach(dimension -> names.add(dimension.getFieldName()));
    Stream.concat(streamMetrics(), getRequiredSums().stream())
        .flatMap(Metric::streamUsedNames)
        .forEach(names::add);
    Set<EventType> types = filter.getEventTypes();
    return schema.fields().stream()
        .filter(
            field ->
                field.kind() == FieldKind.EVENT_TYPE
                    ? types.contains(field.toEventType()) || names.contains(field.definition())
                    : names.contains(field.name()))
        .toList();
  }

  /** Returns the sums that {@code metrics}, {@code having} or {@code orderBy} depends on. */
  public Set<Metric> getRequiredSums() {
    Set<Metric> sums = new TreeSet<>();
    streamMetrics().forEach(metric -> sums.addAll(metric.getSums()));
    return sums;
  }

  /**
   * Returns whether {@code having} or {@code orderBy} has a formula, which no shortcut can bound.
   */
  public boolean selectsByFormula() {
    return streamSelectingMetrics().anyMatch(Metric::isFormula);
  }

  private Stream<Metric> streamMetrics() {
    return Stream.concat(metrics.stream(), streamSelectingMetrics());
  }

  private Stream<Metric> streamSelectingMetrics() {
    return Stream.concat(
        having.stream().map(MetricCondition::metric),
        orderBy.stream()
            .map(SortKey::field)
            .filter(Metric.class::isInstance)
            .map(Metric.class::cast));
  }

  /** Returns {@code orderBy}, followed by the remaining keys ascending in {@code groupBy} order. */
  public List<SortKey> getTotalOrder() {
    List<SortKey> order = new ArrayList<>(orderBy);
    for (GroupKey key : groupBy) {
      if (orderBy.stream().noneMatch(sortKey -> sortKey.field().equals(key))) {
        order.add(new SortKey(key, false));
      }
    }
    return order;
  }
}
