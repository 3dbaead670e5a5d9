package com.caravel.adrollup.workload;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.FieldNames;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes the requests of a {@link QueryGenerator} use the fields of {@link WideSchema}. */
public final class WideQueries {
  private static final List<Dimension> DIMENSIONS =
      WideSchema.SCHEMA.listDimensions().stream().filter(Dimension::isDeclared).toList();
  private static final List<String> METRICS =
      List.copyOf(FieldNames.of(WideSchema.SCHEMA).getMetrics().keySet());

  private WideQueries() {}

  /** Changes some keys, filters and metrics of request. Filters have values that events has. */
  public static ObjectNode widenRequest(
      ObjectNode request, EventGenerator events, RandomGenerator random) {
    ArrayNode groupBy = request.withArrayProperty("group_by");
    List<String> keys = new ArrayList<>();
    if (random.nextInt(4) == 0) {
      keys.add("type");
    }
    random
        .ints(random.nextInt(3), 0, DIMENSIONS.size())
        .distinct()
        .forEach(index -> keys.add(DIMENSIONS.get(index).getFieldName()));
    keys.forEach(groupBy::add);
    if (random.nextInt(3) == 0) {
      request.withArrayProperty("filters").add(createFilter(events, random));
    }
    if (random.nextInt(4) > 0) {
      ArrayNode metrics = request.putArray("metrics");
      random
          .ints(1 + random.nextInt(random.nextBoolean() ? 3 : 40), 0, METRICS.size())
          .distinct()
          .forEach(index -> metrics.add(METRICS.get(index)));
    }
    if (random.nextBoolean()) {
      boolean isKey = !keys.isEmpty() && random.nextInt(4) == 0;
      request
          .putArray("order_by")
          .addObject()
          .put("field", isKey ? keys.getLast() : sampleMetric(random))
          .put("direction", random.nextInt(3) == 0 ? "asc" : "desc");
    }
    if (random.nextInt(5) == 0) {
      request
          .putArray("having")
          .addObject()
          .put("metric", sampleMetric(random))
          .put("op", List.of("gt", "gte", "lt", "lte", "eq", "ne").get(random.nextInt(6)))
          .put("value", List.of(-100, 0, 1, 2, 300).get(random.nextInt(5)));
    }
    return request;
  }

  /**
   * Returns a dashboard's request with a declared dimension in place of its first one, unless it
   * has none. Its filters, time key and second dimension stay.
   */
  public static Optional<ObjectNode> replaceBreakdown(JsonNode request, RandomGenerator random) {
    ObjectNode changed = (ObjectNode) request.deepCopy();
    ArrayNode groupBy = changed.withArrayProperty("group_by");
    for (int index = 0; index < groupBy.size(); index++) {
      if (FilterGenerator.DIMENSIONS.contains(groupBy.get(index).asText())) {
        groupBy.set(
            index,
            WideSchema.DASHBOARD_DIMENSIONS.get(
                random.nextInt(WideSchema.DASHBOARD_DIMENSIONS.size())));
        return Optional.of(changed);
      }
    }
    return Optional.empty();
  }

  private static String sampleMetric(RandomGenerator random) {
    return METRICS.get(random.nextInt(METRICS.size()));
  }

  private static ObjectNode createFilter(EventGenerator events, RandomGenerator random) {
    Dimension dimension = DIMENSIONS.get(random.nextInt(DIMENSIONS.size()));
    boolean testsType = random.nextInt(4) == 0;
    boolean testsPrefix = !testsType && !dimension.isNumeric() && random.nextInt(4) == 0;
    ObjectNode filter =
        Json.MAPPER
            .createObjectNode()
            .put("dimension", testsType ? "type" : dimension.getFieldName())
            .put("op", testsPrefix ? "starts_with" : random.nextBoolean() ? "in" : "not_in");
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      Event event = events.getEvent(random.nextLong(events.getEventCount()));
      String value =
          testsType
              ? WideSchema.SCHEMA.getTypeName(event.type())
              : event.getValue(dimension).toString();
      filter
          .withArrayProperty("values")
          .add(testsPrefix ? value.substring(0, Math.max(0, value.length() - 2)) : value);
    }
    return filter;
  }
}
