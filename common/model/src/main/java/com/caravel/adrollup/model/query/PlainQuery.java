package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.model.time.ZoneOffsets;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The form between nodes of a query that has only built-in fields, filters by lists of values, and
 * needs nothing from the catalog. Unlike that of {@link ResolvedQueryCodec}, it is not parsed and
 * validated again by each of the nodes that a dashboard calls. It has no {@link ReportOptions}.
 *
 * @param keyNames the field names of {@code group_by}
 */
public record PlainQuery(
    @Nullable Long advertiser,
    TimeRange range,
    ZoneOffsets zone,
    DayOfWeek weekStart,
    List<String> keyNames,
    List<ValueList> filters,
    List<Metric> metrics,
    List<MetricCondition> having,
    List<Order> orderBy,
    int limit) {
  /** Selects the events whose dimension has one of {@code ids} or, if it is text, {@code texts}. */
  public record ValueList(String dimensionName, List<Long> ids, List<String> texts) {}

  /** Orders by {@code metric}, or without one by the key at {@code keyIndex}. */
  public record Order(@Nullable Metric metric, int keyIndex, boolean descending) {}

  private static final Map<String, GroupKey> KEYS_BY_NAME =
      FieldNames.of(Schema.BUILT_IN).getGroupKeys();

  /** Returns the plain form of {@code query}, unless that would lose anything but its options. */
  public static Optional<PlainQuery> of(ReportQuery query) {
    List<ValueList> filters = new ArrayList<>();
    for (Filter conjunct : query.filter().getConjuncts()) {
      switch (conjunct) {
        case Filter.IdIn(Dimension dimension, List<Long> ids) ->
            filters.add(new ValueList(dimension.getFieldName(), ids, List.of()));
        case Filter.TextIn(Dimension dimension, List<String> texts) ->
            filters.add(new ValueList(dimension.getFieldName(), List.of(), texts));
        default -> {
          return Optional.empty();
        }
      }
    }
    if (!ResolvedQueryCodec.trimSchema(query).isEmpty()) {
      return Optional.empty();
    }
    PlainQuery plain =
        new PlainQuery(
            query.advertiser(),
            new TimeRange(query.fromMs(), query.toMs()),
            ResolvedQueryCodec.resolveZone(query),
            query.weekStart(),
            query.groupBy().stream().map(GroupKey::getFieldName).toList(),
            filters,
            query.metrics(),
            query.having(),
            query.orderBy().stream()
                .map(
                    key ->
                        key.field() instanceof GroupKey groupKey
                            ? new Order(null, query.groupBy().indexOf(groupKey), key.descending())
                            : new Order((Metric) key.field(), -1, key.descending()))
                .toList(),
            query.limit());
    return Optional.of(plain)
        .filter(
            _ ->
                plain
                    .toQuery(query.timeZone())
                    .equals(
                        query.toBuilder()
                            .filter(new Filter.All(query.filter().getConjuncts()))
                            .options(ReportOptions.DEFAULT)
                            .schema(Schema.BUILT_IN)
                            .build()));
  }

  public ReportQuery toQuery() {
    return toQuery(zone.toZone());
  }

  private ReportQuery toQuery(Zone timeZone) {
    List<GroupKey> keys = new ArrayList<>();
    keyNames.forEach(name -> keys.add(getKey(name)));
    List<Filter> conjuncts = new ArrayList<>();
    for (ValueList list : filters) {
      Dimension dimension = ((DimensionKey) getKey(list.dimensionName)).dimension();
      conjuncts.add(
          dimension.isNumeric()
              ? new Filter.IdIn(dimension, list.ids)
              : new Filter.TextIn(dimension, list.texts));
    }
    List<SortKey> sortKeys = new ArrayList<>();
    orderBy.forEach(
        order ->
            sortKeys.add(
                new SortKey(
                    order.metric == null ? keys.get(order.keyIndex) : order.metric,
                    order.descending)));
    return ReportQuery.builder(range.fromMs(), range.toMs())
        .advertiser(advertiser)
        .timeZone(timeZone)
        .weekStart(weekStart)
        .groupBy(keys)
        .filter(new Filter.All(conjuncts))
        .metrics(metrics)
        .having(having)
        .orderBy(sortKeys)
        .limit(limit)
        .build();
  }

  private static GroupKey getKey(String name) {
    return Objects.requireNonNull(KEYS_BY_NAME.get(name), name);
  }
}
