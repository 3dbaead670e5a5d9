package com.caravel.adrollup.export;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.reference.ReferenceComparison;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigInteger;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The expected answer to a composite request, from all rows of the reference evaluator. It knows
 * sums, distinct counts, the formula margin, the operator {@code gt}, ASCII keys, and a comparison
 * two days earlier.
 */
record ReferenceShape(ObjectNode request, List<Event> events) {
  private static final List<String> SUMS =
      List.of("events", "clicks", "conversions", "cost_micros", "revenue_micros");

  ObjectNode computeAnswer() {
    ObjectNode answer = Json.MAPPER.createObjectNode();
    List<String> keys = listNames(request.path("group_by"));
    List<String> partitionKeys = listNames(request.at("/limit_per/keys"));
    List<ObjectNode> kept = new ArrayList<>();
    Map<JsonNode, Integer> rowCounts = new HashMap<>();
    Map<JsonNode, ObjectNode> others = new HashMap<>();
    for (ObjectNode row : listGroups(keys)) {
      ObjectNode partition = row.deepCopy().retain(partitionKeys);
      if (matchesHaving(row)
          && rowCounts.merge(partition, 1, Integer::sum)
              <= request.at("/limit_per/limit").asInt(Integer.MAX_VALUE)) {
        kept.add(row);
      } else {
        others.merge(partition, row, ReferenceShape::addSums);
      }
    }
    int offset = request.path("offset").asInt();
    int limit = request.path("limit").asInt(kept.size());
    List<ObjectNode> page = kept.stream().skip(offset).limit(limit).toList();
    addRows(page.stream(), keys, answer.putArray("rows"));
    if (request.at("/limit_per/others").asBoolean()) {
      addRows(
          page.stream()
              .map(row -> row.deepCopy().retain(partitionKeys))
              .distinct()
              .flatMap(partition -> Stream.ofNullable(others.get(partition))),
          partitionKeys,
          answer.putArray("others"));
    }
    for (JsonNode grouping : request.path("subtotals")) {
      addRows(
          listGroups(listNames(grouping)).stream(),
          listNames(grouping),
          answer.withArrayProperty("subtotals"));
    }
    answer.set("totals", selectFields(listGroups(List.of()).getFirst(), List.of()));
    return answer.put("truncated", kept.size() > offset + limit).put("row_count", kept.size());
  }

  /** Returns all groups in the request's order, with all sums and the distinct counts. */
  private List<ObjectNode> listGroups(List<String> keys) {
    Map<JsonNode, ObjectNode> groups = new LinkedHashMap<>();
    evaluateRows(keys).forEach(row -> groups.put(row.deepCopy().retain(keys), row));
    for (JsonNode metric : request.path("metrics")) {
      if (metric.has("distinct")) {
        String name = metric.get("name").asText();
        groups.values().forEach(row -> listRanges(row).forEach(range -> range.put(name, 0)));
        List<String> valueKeys =
            Stream.concat(keys.stream(), Stream.of(metric.get("distinct").asText()))
                .distinct()
                .toList();
        for (ObjectNode value : evaluateRows(valueKeys)) {
          List<ObjectNode> targets = listRanges(groups.get(value.deepCopy().retain(keys)));
          for (int index = 0; index < targets.size(); index++) {
            boolean hasEvents = listRanges(value).get(index).get("events").asLong() > 0;
            targets
                .get(index)
                .put(name, targets.get(index).get(name).asInt() + (hasEvents ? 1 : 0));
          }
        }
      }
    }
    return groups.values().stream().sorted(createOrder(keys)).toList();
  }

  /** Returns the groups in the order of their keys. */
  private List<ObjectNode> evaluateRows(List<String> keys) {
    ObjectNode plain = request.deepCopy().retain("from", "to", "compare");
    keys.forEach(plain.putArray("group_by")::add);
    SUMS.forEach(plain.putArray("metrics")::add);
    ReferenceReport report = new ReferenceReport(plain);
    events.forEach(
        plain.has("compare")
            ? new ReferenceComparison(plain, report, 2, ChronoUnit.DAYS)::addEvent
            : report::addEvent);
    return report.getRows().valueStream().map(row -> addMargin((ObjectNode) row)).toList();
  }

  private static ObjectNode addMargin(ObjectNode row) {
    for (ObjectNode range : listRanges(row)) {
      range.put(
          "margin",
          range
              .get("revenue_micros")
              .bigIntegerValue()
              .subtract(range.get("cost_micros").bigIntegerValue()));
    }
    return row;
  }

  private Comparator<ObjectNode> createOrder(List<String> keys) {
    Comparator<ObjectNode> order = (_, _) -> 0;
    for (JsonNode sortKey : request.path("order_by")) {
      String field = sortKey.get("field").asText();
      Comparator<ObjectNode> ascending =
          Comparator.<ObjectNode, BigInteger>comparing(row -> row.path(field).bigIntegerValue())
              .thenComparing(row -> keys.contains(field) ? row.get(field).asText() : "");
      order =
          order.thenComparing(
              sortKey.get("direction").asText().equals("asc") ? ascending : ascending.reversed());
    }
    return order;
  }

  private boolean matchesHaving(ObjectNode row) {
    return request
        .path("having")
        .valueStream()
        .allMatch(
            condition ->
                row.get(condition.get("metric").asText())
                        .bigIntegerValue()
                        .compareTo(condition.get("value").bigIntegerValue())
                    > 0);
  }

  private void addRows(Stream<ObjectNode> rows, List<String> keys, ArrayNode target) {
    rows.forEach(row -> target.add(selectFields(row, keys)));
  }

  private ObjectNode selectFields(ObjectNode row, List<String> keys) {
    List<String> fields = new ArrayList<>(keys);
    fields.add("previous");
    request
        .get("metrics")
        .forEach(metric -> fields.add(metric.path("name").asText(metric.asText())));
    ObjectNode selected = row.deepCopy();
    listRanges(selected).forEach(range -> range.retain(fields));
    return selected;
  }

  private static ObjectNode addSums(ObjectNode left, ObjectNode right) {
    ObjectNode total = left.deepCopy();
    List<ObjectNode> targets = listRanges(total);
    for (int index = 0; index < targets.size(); index++) {
      for (String sum : SUMS) {
        BigInteger addend = listRanges(right).get(index).get(sum).bigIntegerValue();
        targets.get(index).put(sum, targets.get(index).get(sum).bigIntegerValue().add(addend));
      }
    }
    return addMargin(total);
  }

  /** Returns the objects that have a row's metrics: itself, and any of the comparison range. */
  private static List<ObjectNode> listRanges(ObjectNode row) {
    return row.has("previous") ? List.of(row, (ObjectNode) row.get("previous")) : List.of(row);
  }

  private static List<String> listNames(JsonNode names) {
    return names.valueStream().map(JsonNode::asText).toList();
  }
}
