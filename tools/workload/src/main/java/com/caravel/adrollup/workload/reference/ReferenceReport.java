package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The expected answer to one valid request, accumulated one deduplicated event at a time. Not
 * thread-safe.
 */
public final class ReferenceReport {
  private record Group(List<Object> key, GroupTotals totals) {}

  private final JsonNode request;
  private final OptionalLong advertiser;
  private final long fromMs;
  private final long toMs;
  private final Predicate<Event> filter;
  private final List<String> keyNames;
  private final List<String> metricNames;
  private final List<Function<Event, Object>> keyAccessors = new ArrayList<>();
  private final Map<List<Object>, GroupTotals> groups = new HashMap<>();
  private long matchedEventCount;

  public ReferenceReport(JsonNode request) {
    this.request = request;
    advertiser =
        request.hasNonNull("advertiser")
            ? OptionalLong.of(Long.parseLong(request.get("advertiser").asText()))
            : OptionalLong.empty();
    fromMs = parseTimeMs(request.required("from"));
    toMs = parseTimeMs(request.required("to"));
    filter = EventFields.parseConjunction(request.path("filters"));
    keyNames = getKeyNames(request);
    metricNames = getMetricNames(request);
    ZoneId zone = ZoneId.of(request.path("time_zone").asText("UTC"));
    for (String name : keyNames) {
      keyAccessors.add(
          TimeKey.isTimeKey(name) ? new TimeKey(name, zone) : EventFields.getAccessor(name));
    }
    if (keyNames.isEmpty()) {
      groups.put(List.of(), new GroupTotals());
    }
  }

  /** Parses epoch milliseconds or RFC 3339 text. */
  public static long parseTimeMs(JsonNode time) {
    return time.isNumber()
        ? time.asLong()
        : OffsetDateTime.parse(time.asText()).toInstant().toEpochMilli();
  }

  public static List<String> getKeyNames(JsonNode request) {
    return request.path("group_by").valueStream().map(JsonNode::asText).toList();
  }

  /** Returns the request's metrics, by default the five sums. */
  public static List<String> getMetricNames(JsonNode request) {
    return request.hasNonNull("metrics")
        ? request.get("metrics").valueStream().map(JsonNode::asText).toList()
        : GroupTotals.SUM_NAMES;
  }

  /** Counts event if it matches. The caller passes only the winning copy of each identity. */
  public void addEvent(Event event) {
    if (event.eventTimeMs() < fromMs
        || event.eventTimeMs() >= toMs
        || event.isVoid()
        || (advertiser.isPresent() && advertiser.getAsLong() != event.advertiser())
        || !filter.test(event)) {
      return;
    }
    Object[] key = new Object[keyAccessors.size()];
    for (int index = 0; index < key.length; index++) {
      key[index] = keyAccessors.get(index).apply(event);
    }
    groups.computeIfAbsent(List.of(key), _ -> new GroupTotals()).addEvent(event);
    matchedEventCount++;
  }

  public long getMatchedEventCount() {
    return matchedEventCount;
  }

  /** Returns the rows of the answer, after having, order_by and limit. */
  public ArrayNode getRows() {
    Comparator<Group> order = createOrder();
    long limit = getLimit();
    PriorityQueue<Group> firstGroups = new PriorityQueue<>(order.reversed());
    groups.forEach(
        (key, totals) -> {
          Group group = new Group(key, totals);
          if (matchesHaving(totals)
              && (firstGroups.size() <= limit || order.compare(group, firstGroups.element()) < 0)) {
            firstGroups.add(group);
            if (firstGroups.size() - 1 > limit) {
              firstGroups.remove();
            }
          }
        });
    ArrayNode rows = JsonNodeFactory.instance.arrayNode();
    firstGroups.stream().sorted(order).limit(limit).map(this::formatRow).forEachOrdered(rows::add);
    return rows;
  }

  /** Returns whether the limit cuts rows off. */
  public boolean isTruncated() {
    return groups.values().stream().filter(this::matchesHaving).count() > getLimit();
  }

  /** Returns the current row with the same keys as row; its sums are zero if no event matched. */
  public ObjectNode getRowWithKeys(JsonNode row) {
    List<Object> key =
        keyNames.stream().map(name -> EventFields.parseValue(name, row.required(name))).toList();
    return formatRow(new Group(key, groups.getOrDefault(key, new GroupTotals())));
  }

  OptionalLong getAdvertiser() {
    return advertiser;
  }

  private long getLimit() {
    return request.path("limit").asLong(Long.MAX_VALUE);
  }

  private boolean matchesHaving(GroupTotals totals) {
    for (JsonNode condition : request.path("having")) {
      if (!matchesCondition(totals, condition)) {
        return false;
      }
    }
    return true;
  }

  private static boolean matchesCondition(GroupTotals totals, JsonNode condition) {
    String metric = condition.required("metric").asText();
    BigDecimal operand = new BigDecimal(condition.required("value").asText());
    int comparison;
    if (GroupTotals.SUM_NAMES.contains(metric)) {
      comparison = new BigDecimal(totals.getSum(metric)).compareTo(operand);
    } else {
      Double ratio = totals.getRatio(metric);
      if (ratio == null) {
        return false;
      }
      comparison = Double.compare(ratio, operand.doubleValue());
    }
    return switch (condition.required("op").asText()) {
      case "gt" -> comparison > 0;
      case "gte" -> comparison >= 0;
      case "lt" -> comparison < 0;
      case "lte" -> comparison <= 0;
      case "eq" -> comparison == 0;
      case "ne" -> comparison != 0;
      default -> throw new IllegalArgumentException("Unknown op in having=" + condition);
    };
  }

  private Comparator<Group> createOrder() {
    Comparator<Group> order = (_, _) -> 0;
    for (JsonNode sortKey : request.path("order_by")) {
      int sign = sortKey.path("direction").asText("asc").equals("desc") ? -1 : 1;
      order = order.thenComparing(createFieldOrder(sortKey.required("field").asText(), sign));
    }
    for (String name : keyNames) {
      order = order.thenComparing(createFieldOrder(name, 1));
    }
    return order;
  }

  private Comparator<Group> createFieldOrder(String field, int sign) {
    int keyIndex = keyNames.indexOf(field);
    if (keyIndex >= 0) {
      return (left, right) ->
          sign * EventFields.compareValues(left.key().get(keyIndex), right.key().get(keyIndex));
    }
    if (GroupTotals.SUM_NAMES.contains(field)) {
      return (left, right) ->
          sign * left.totals().getSum(field).compareTo(right.totals().getSum(field));
    }
    // A null ratio sorts last in both directions.
    return Comparator.comparingDouble(
        group -> {
          Double ratio = group.totals().getRatio(field);
          return ratio == null ? Double.POSITIVE_INFINITY : sign * ratio;
        });
  }

  private ObjectNode formatRow(Group group) {
    ObjectNode row = JsonNodeFactory.instance.objectNode();
    for (int index = 0; index < keyNames.size(); index++) {
      String name = keyNames.get(index);
      switch (group.key().get(index)) {
        case Long number -> row.put(name, number);
        case OffsetDateTime time ->
            row.put(name, DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time));
        case Object text -> row.put(name, text.toString());
      }
    }
    for (String name : metricNames) {
      if (GroupTotals.SUM_NAMES.contains(name)) {
        row.put(name, group.totals().getSum(name));
      } else {
        row.put(name, group.totals().getRatio(name));
      }
    }
    return row;
  }
}
