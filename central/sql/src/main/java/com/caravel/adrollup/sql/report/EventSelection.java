package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.query.QueryLimits;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.sql.catalog.EventColumn;
import com.caravel.adrollup.sql.plan.Expression;
import com.caravel.adrollup.sql.plan.Frame;
import com.caravel.adrollup.sql.plan.Plan;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a scan's conditions that a request can express, and the {@code residualConditions}
 * that are left for its rows.
 *
 * @param advertisers empty for all
 * @param eventIds null for all; only a request for raw events can use them
 */
record EventSelection(
    List<Long> advertisers,
    TimeRange range,
    List<ObjectNode> filters,
    @Nullable List<String> eventIds,
    List<Expression> residualConditions) {
  private static final int MAX_EVENT_IDS = 10_000;

  /** {@code joinValues} has, by column id, the only values that an enclosing join can match. */
  static EventSelection compileConditions(
      Plan.EventScan scan,
      Frame frame,
      List<Long> permittedAdvertisers,
      Map<Integer, List<Object>> joinValues) {
    TimeThresholds thresholds = new TimeThresholds(scan, frame, value -> !scan.isReadBy(value));
    FilterCompiler compiler = new FilterCompiler(scan, frame);
    TimeRange range = TimeThresholds.ALL_TIME;
    List<ObjectNode> filters = new ArrayList<>();
    List<String> eventIds = null;
    List<Expression> residual = new ArrayList<>();
    for (Expression condition : scan.conditions()) {
      TimeRange timeRange = findRange(condition, thresholds);
      if (timeRange != null) {
        range =
            new TimeRange(
                Math.max(range.fromMs(), timeRange.fromMs()),
                Math.min(range.toMs(), timeRange.toMs()));
      }
      if (timeRange == null || !(condition instanceof Expression.Call call) || call.hasName("OR")) {
        ObjectNode filter = compiler.compileCondition(condition);
        if (filter == null) {
          residual.add(condition);
          eventIds = eventIds == null ? findEventIds(condition, scan, frame) : eventIds;
        } else if (!filter.path("all").isArray() || !filter.path("all").isEmpty()) {
          filters.add(filter);
        }
      }
    }
    joinValues.forEach(
        (id, values) ->
            filters.addAll(
                Stream.ofNullable(
                        FilterCompiler.createListFilter(scan.columnsById().get(id), values))
                    .toList()));
    if (filters.stream()
        .anyMatch(filter -> filter.path("any").isArray() && filter.path("any").isEmpty())) {
      range = new TimeRange(0, 0);
    }
    return new EventSelection(
        selectAdvertisers(permittedAdvertisers, filters), range, filters, eventIds, residual);
  }

  boolean isEmpty() {
    return range.fromMs() >= range.toMs();
  }

  boolean hasLowerBound() {
    return range.fromMs() > TimeThresholds.ALL_TIME.fromMs();
  }

  EventSelection withRange(TimeRange newRange) {
    return new EventSelection(advertisers, newRange, filters, eventIds, residualConditions);
  }

  /** Starts a range without a lower bound at {@code floorMs}, before which data has expired. */
  EventSelection applyFloor(long floorMs) {
    return hasLowerBound()
        ? this
        : withRange(new TimeRange(Math.max(range.fromMs(), floorMs), range.toMs()));
  }

  ObjectNode createRequest() {
    ObjectNode request = Json.MAPPER.createObjectNode();
    if (!advertisers.isEmpty()) {
      advertisers.forEach(request.putArray(EventColumn.ADVERTISER)::add);
    }
    request
        .put("from", Instant.ofEpochMilli(range.fromMs()).toString())
        .put("to", Instant.ofEpochMilli(range.toMs()).toString());
    if (!filters.isEmpty()) {
      request.putArray("filters").addAll(filters);
    }
    return request;
  }

  ObjectNode createReportRequest(Collection<String> keys, Collection<String> metrics) {
    ObjectNode request = createRequest();
    keys.forEach(request.putArray("group_by")::add);
    metrics.forEach(request.putArray("metrics")::add);
    return request;
  }

  /** Returns a range outside which {@code condition} is not true. Only that of an OR is wider. */
  private static @Nullable TimeRange findRange(Expression condition, TimeThresholds thresholds) {
    if (!(condition instanceof Expression.Call call) || !call.hasName("OR")) {
      TimeThresholds.Comparison comparison = thresholds.findComparison(condition);
      return comparison == null ? null : comparison.findRange();
    }
    long fromMs = TimeThresholds.ALL_TIME.toMs();
    long toMs = TimeThresholds.ALL_TIME.fromMs();
    for (Expression operand : call.arguments()) {
      List<TimeRange> ranges =
          operand.listConjuncts().stream()
              .map(
                  conjunct ->
                      Objects.requireNonNullElse(
                          findRange(conjunct, thresholds), TimeThresholds.ALL_TIME))
              .toList();
      fromMs = Math.min(fromMs, ranges.stream().mapToLong(TimeRange::fromMs).max().orElseThrow());
      toMs = Math.max(toMs, ranges.stream().mapToLong(TimeRange::toMs).min().orElseThrow());
    }
    return new TimeRange(fromMs, toMs);
  }

  private static @Nullable List<String> findEventIds(
      Expression condition, Plan.EventScan scan, Frame frame) {
    boolean isEquality =
        condition instanceof Expression.Call call
            ? call.hasName("=")
            : condition instanceof Expression.Quantified test
                && !test.isAll()
                && test.comparison().name().equals("=");
    if (!isEquality
        || !scan.isColumn(
            condition.listOperands().getFirst(), column -> column.kind() == EventColumn.Kind.ID)
        || scan.isReadBy(condition.listOperands().getLast())) {
      return null;
    }
    Object operand = frame.evaluate(condition.listOperands().getLast());
    List<String> ids =
        (operand instanceof List<?> list ? list.stream() : Stream.ofNullable(operand))
            .filter(Objects::nonNull)
            .map(Object::toString)
            .filter(
                id ->
                    !id.isEmpty()
                        && id.getBytes(StandardCharsets.UTF_8).length <= EventIds.MAX_TEXT_BYTES)
            .toList();
    return ids.size() <= MAX_EVENT_IDS ? ids : null;
  }

  /**
   * Moves lists of advertisers from {@code filters} to the result. A list without a permitted
   * advertiser stays a filter, which then matches no event.
   */
  private static List<Long> selectAdvertisers(List<Long> permitted, List<ObjectNode> filters) {
    List<Long> selected = permitted;
    for (Iterator<ObjectNode> iterator = filters.iterator(); iterator.hasNext(); ) {
      ObjectNode filter = iterator.next();
      if (filter.path("dimension").asText().equals(EventColumn.ADVERTISER)
          && filter.path("op").asText().equals("in")) {
        Set<Long> candidates = Set.copyOf(selected);
        List<Long> listed =
            filter
                .path("values")
                .valueStream()
                .map(JsonNode::longValue)
                .filter(id -> candidates.isEmpty() || candidates.contains(id))
                .distinct()
                .sorted()
                .toList();
        if (!listed.isEmpty() && listed.size() <= QueryLimits.MAX_ADVERTISERS) {
          selected = listed;
          iterator.remove();
        }
      }
    }
    return selected;
  }
}
