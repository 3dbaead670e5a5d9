package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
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

  private interface KeyAccessor {
    Object getValue(Event event, long timeMs);
  }

  private final JsonNode request;
  private final Schema schema;
  private final OptionalLong advertiser;
  private final long fromMs;
  private final long toMs;
  private final Predicate<Event> filter;
  private final List<String> keyNames;
  private final List<String> metricNames;
  private final Map<List<Object>, GroupTotals> previousGroups = new HashMap<>();
  private final List<KeyAccessor> keyAccessors = new ArrayList<>();
  private final Map<List<Object>, GroupTotals> groups = new HashMap<>();
  private long matchedEventCount;

  public ReferenceReport(JsonNode request) {
    this(request, Map.of());
  }

  /** Creates a report under the catalog's {@code currencies} by advertiser. */
  public ReferenceReport(JsonNode request, Map<Long, String> currencies) {
    this(request, currencies, Schema.BUILT_IN);
  }

  /** Creates a report that may name the declared fields of {@code schema}. */
  public ReferenceReport(JsonNode request, Map<Long, String> currencies, Schema schema) {
    this.request = request;
    this.schema = schema;
    advertiser =
        request.hasNonNull("advertiser") && !request.get("advertiser").isArray()
            ? OptionalLong.of(Long.parseLong(request.get("advertiser").asText()))
            : OptionalLong.empty();
    fromMs = parseTimeMs(request.required("from"));
    toMs = parseTimeMs(request.required("to"));
    List<Long> advertisers =
        request.path("advertiser").valueStream().map(JsonNode::asLong).toList();
    ZoneId zone = ZoneId.of(request.path("time_zone").asText("UTC"));
    DayOfWeek weekStart =
        DayOfWeek.valueOf(request.path("week_start").asText("monday").toUpperCase(Locale.ROOT));
    filter =
        EventFields.parseConjunction(
                request.path("filters"),
                name -> {
                  if (!TimeKey.isTimeKey(name)) {
                    return EventFields.getAccessor(name, currencies, schema);
                  }
                  TimeKey timeKey = new TimeKey(name, zone, weekStart);
                  return event -> timeKey.getValue(event.eventTimeMs());
                },
                schema)
            .and(event -> advertisers.isEmpty() || advertisers.contains(event.advertiser()));
    keyNames = getKeyNames(request);
    metricNames = getMetricNames(request);
    for (String name : keyNames) {
      if (TimeKey.isTimeKey(name)) {
        TimeKey timeKey = new TimeKey(name, zone, weekStart);
        keyAccessors.add((_, timeMs) -> timeKey.getValue(timeMs));
      } else {
        Function<Event, Object> accessor = EventFields.getAccessor(name, currencies, schema);
        keyAccessors.add((event, _) -> accessor.apply(event));
      }
    }
    if (keyNames.isEmpty()) {
      groups.put(List.of(), new GroupTotals(schema));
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
    if (event.eventTimeMs() >= fromMs && event.eventTimeMs() < toMs && matchesEvent(event)) {
      groups
          .computeIfAbsent(createKey(event, event.eventTimeMs()), _ -> new GroupTotals(schema))
          .addEvent(event);
      matchedEventCount++;
    }
  }

  /** Counts the events of other, which has the same request without a comparison. */
  public void addReport(ReferenceReport other) {
    other.groups.forEach(
        (key, totals) ->
            groups.computeIfAbsent(key, _ -> new GroupTotals(schema)).addTotals(totals));
    matchedEventCount += other.matchedEventCount;
  }

  /** Returns the number of groups before having. */
  public int getGroupCount() {
    return groups.size();
  }

  /** Returns whether event would count if it were in the range. */
  boolean matchesEvent(Event event) {
    return !event.isVoid()
        && (advertiser.isEmpty() || advertiser.getAsLong() == event.advertiser())
        && filter.test(event);
  }

  /** Counts a matching event of the comparison range in the group of shiftedTimeMs. */
  void addPreviousEvent(Event event, long shiftedTimeMs) {
    List<Object> key = createKey(event, shiftedTimeMs);
    groups.putIfAbsent(key, new GroupTotals(schema));
    previousGroups.computeIfAbsent(key, _ -> new GroupTotals(schema)).addEvent(event);
  }

  private List<Object> createKey(Event event, long timeMs) {
    Object[] key = new Object[keyAccessors.size()];
    for (int index = 0; index < key.length; index++) {
      key[index] = keyAccessors.get(index).getValue(event, timeMs);
    }
    return List.of(key);
  }

  public long getMatchedEventCount() {
    return matchedEventCount;
  }

  /** Returns the rows of the answer, after having, order_by, offset and limit. */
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
    firstGroups.stream()
        .sorted(order)
        .limit(limit)
        .skip(request.path("offset").asLong())
        .map(this::formatRow)
        .forEachOrdered(rows::add);
    return rows;
  }

  /** Returns whether the limit cuts rows off. */
  public boolean isTruncated() {
    return getRowCount() > getLimit();
  }

  /** Returns the number of rows before offset and limit. */
  public long getRowCount() {
    return groups.values().stream().filter(this::matchesHaving).count();
  }

  /** Returns the current row with the same keys as row; its sums are zero if no event matched. */
  public ObjectNode getRowWithKeys(JsonNode row) {
    List<Object> key =
        keyNames.stream()
            .map(name -> EventFields.parseValue(name, row.required(name), schema))
            .toList();
    return formatRow(new Group(key, groups.getOrDefault(key, new GroupTotals(schema))));
  }

  OptionalLong getAdvertiser() {
    return advertiser;
  }

  private long getLimit() {
    return request.path("offset").asLong()
        + Math.min(request.path("limit").asLong(Long.MAX_VALUE), Integer.MAX_VALUE);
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
    if (totals.isSum(metric)) {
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
    if (new GroupTotals(schema).isSum(field)) {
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
    putMetrics(group.totals(), row);
    if (request.hasNonNull("compare")) {
      putMetrics(
          previousGroups.getOrDefault(group.key(), new GroupTotals(schema)),
          row.putObject("previous"));
    }
    return row;
  }

  private void putMetrics(GroupTotals totals, ObjectNode target) {
    for (String name : metricNames) {
      if (totals.isSum(name)) {
        target.put(name, totals.getSum(name));
      } else {
        target.put(name, totals.getRatio(name));
      }
    }
  }
}
