package com.caravel.adrollup.serving;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws report requests of every shape over the values of some events. */
record TestRequests(RandomGenerator random, List<Event> events, long fromMs, long toMs) {
  private static final List<String> ZONES =
      List.of(
          "America/New_York", "Pacific/Chatham", "Australia/Lord_Howe", "Asia/Kathmandu", "UTC");
  private static final List<String> TIME_KEYS = List.of("hour", "day", "day", "week", "month");

  ObjectNode createRequest() {
    ObjectNode request = Json.MAPPER.createObjectNode().put("time_zone", drawElement(ZONES));
    long unitMs = drawElement(List.of(1L, 900_000L, 3_600_000L, 86_400_000L));
    long startMs = random.nextLong(fromMs - 3_600_000, toMs) / unitMs * unitMs;
    request.put("from", random.nextInt(3) == 0 ? fromMs : startMs);
    request.put(
        "to",
        random.nextInt(3) == 0
            ? toMs + 1
            : (random.nextLong(Math.max(startMs, fromMs), toMs) / unitMs + 1) * unitMs);
    if (random.nextInt(4) > 0) {
      request.put("advertiser", drawElement(events).advertiser());
    }
    List<String> keys = drawKeys();
    keys.forEach(request.putArray("group_by")::add);
    for (int count = random.nextInt(3); count > 0; count--) {
      request.withArrayProperty("filters").add(createFilter(2));
    }
    List<String> metricNames = Metric.BUILT_IN.stream().map(Metric::getFieldName).toList();
    drawSubset(metricNames, 1 + random.nextInt(5)).forEach(request.putArray("metrics")::add);
    while (random.nextInt(4) == 0) {
      request
          .withArrayProperty("having")
          .addObject()
          .put("metric", drawElement(metricNames))
          .put("op", drawElement(List.of("gt", "gte", "lt", "lte", "eq", "ne")))
          .put("value", drawElement(List.of(0, 0, 1, 2, 10, 2_000)));
    }
    List<String> fields =
        Stream.concat(keys.stream(), drawSubset(metricNames, 3).stream()).toList();
    for (String field : drawSubset(fields, random.nextInt(4))) {
      request
          .withArrayProperty("order_by")
          .addObject()
          .put("field", field)
          .put("direction", random.nextBoolean() ? "desc" : "asc");
    }
    return random.nextInt(5) == 0
        ? request
        : request.put("limit", drawElement(List.of(1, 2, 3, 5, 10, 100)));
  }

  /** Returns a top-N of one advertiser by a dense sum, with few keys. */
  ObjectNode createTopRequest() {
    ObjectNode request = createRequest().put("advertiser", 1).put("limit", 1 + random.nextInt(4));
    ArrayNode keys = request.putArray("group_by");
    List<String> names =
        List.of("publisher", "placement", "campaign", "creative", "region", "device");
    drawSubset(names, 1 + random.nextInt(3)).forEach(keys::add);
    if (random.nextInt(3) == 0) {
      keys.add(drawElement(TIME_KEYS));
    }
    if (random.nextBoolean()) {
      request.remove("filters");
    }
    request
        .putArray("order_by")
        .addObject()
        .put("field", drawElement(List.of("cost_micros", "impressions", "events")))
        .put("direction", "desc");
    return request;
  }

  private List<String> drawKeys() {
    List<String> names = new ArrayList<>(List.of("type"));
    TestEvents.ALL_DIMENSIONS.forEach(dimension -> names.add(dimension.getFieldName()));
    List<String> keys =
        drawSubset(names, drawElement(List.of(0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6, 13)));
    for (String key : List.of(drawElement(TIME_KEYS), "hour_of_day", "day_of_week")) {
      if (random.nextInt(key.contains("_") ? 10 : 2) == 0) {
        keys.add(random.nextInt(keys.size() + 1), key);
      }
    }
    return keys;
  }

  private ObjectNode createFilter(int maxDepth) {
    ObjectNode filter = Json.MAPPER.createObjectNode();
    switch (maxDepth == 0 ? -1 : random.nextInt(12)) {
      case 0 -> filter.set("not", createFilter(maxDepth - 1));
      case 1, 2, 3 ->
          filter
              .putArray(random.nextInt(3) == 0 ? "all" : "any")
              .add(createFilter(maxDepth - 1))
              .add(createFilter(maxDepth - 1));
      case 4 ->
          filter
              .put("dimension", "type")
              .put("op", "in")
              .putArray("values")
              .add(drawElement(EventType.BUILT_IN).getApiName());
      default -> {
        Dimension dimension = drawElement(TestEvents.ALL_DIMENSIONS);
        List<String> operators = List.of("in", "not_in", "in", "starts_with", "contains");
        String operator = drawElement(operators.subList(0, dimension.isNumeric() ? 3 : 5));
        ArrayNode values =
            filter
                .put("dimension", dimension.getFieldName())
                .put("op", operator)
                .putArray("values");
        for (int count = 1 + random.nextInt(5); count > 0; count--) {
          Object value = drawElement(events).getValue(dimension);
          if (value instanceof String text) {
            values.add(
                operator.endsWith("in") ? text : drawElement(List.of("a", "0", "\u00e9", "1")));
          } else {
            values.add((Long) value);
          }
        }
      }
    }
    return filter;
  }

  private <T> T drawElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private List<String> drawSubset(List<String> values, int size) {
    List<String> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return new ArrayList<>(shuffled.subList(0, Math.min(size, values.size())));
  }
}
