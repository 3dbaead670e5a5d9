package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random composite reports of a simulated cluster with {@link ReferenceShape}. */
class ReportShapePropertyTest {
  private static final int EVENT_COUNT = 2_500;
  private static final int QUERY_COUNT = 60;
  private static final long START_MS = StoreCluster.START_MS;
  private static final long DAY_MS = StoreCluster.DAY_MS;

  /** The property {@code report.seed} selects other events and queries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void reportsMatchTheReference(int seedOffset) throws IOException {
    long seed = seedOffset + Long.getLong("report.seed", 0);
    RandomGenerator random = new SplittableRandom(seed);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT).mapToObj(index -> generateEvent(index, random)).toList();
    // This limit admits every answer, and divides the larger sets of groups into several batches.
    Settings settings =
        Settings.DEFAULTS.with("store_rollup_min_rows", "1").with("max_result_rows", "4000");
    StoreCluster cluster = new StoreCluster(2 + seedOffset, settings, events);
    for (int index = 0; index < QUERY_COUNT; index++) {
      checkReport(cluster, events, generateRequest(random), seed);
    }
  }

  /** The placements need several batches, and most partitions have enough for a report each. */
  @ParameterizedTest
  @ValueSource(strings = {"campaign", "day", "device", "campaign day", "publisher", ""})
  void largePartitionsMatchTheReference(String keys) throws IOException {
    RandomGenerator random = new SplittableRandom(keys.hashCode());
    List<Event> events =
        IntStream.range(0, 2 * EVENT_COUNT)
            .mapToObj(index -> generateEvent(index, random))
            .toList();
    StoreCluster cluster =
        new StoreCluster(
            2,
            Settings.DEFAULTS.with("store_rollup_min_rows", "1").with("max_result_rows", "800"),
            events);
    for (int index = 0; index < 8; index++) {
      ObjectNode request =
          Json.MAPPER
              .createObjectNode()
              .put("from", START_MS + DAY_MS / 3)
              .put("to", START_MS + 3 * DAY_MS + 1)
              .put("totals", true)
              .put("row_count", true);
      List<String> partitionKeys = keys.isEmpty() ? List.of() : List.of(keys.split(" "));
      partitionKeys.forEach(request.putArray("group_by").add("placement")::add);
      request.putArray("metrics").add("cost_micros").add("revenue_micros");
      partitionKeys.forEach(
          request
                  .putObject("limit_per")
                  .put("limit", 1 + index % 2)
                  .put("others", index % 3 != 0)
                  .putArray("keys")
              ::add);
      request
          .putArray("order_by")
          .addObject()
          .put(
              "field",
              selectElement(
                  List.of("cost_micros", "revenue_micros", "placement", "clicks"), random))
          .put("direction", random.nextBoolean() ? "asc" : "desc");
      if (index >= 5) {
        request
            .putArray("having")
            .addObject()
            .put("metric", "cost_micros")
            .put("op", "gt")
            .put("value", 995);
      }
      checkReport(cluster, events, request, index);
    }
  }

  private static void checkReport(
      StoreCluster cluster, List<Event> events, ObjectNode request, long seed) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JsonReportWriter.writeReport(
        cluster.executeQuery(ReportQueryParser.parseQuery(request.toString())), output);
    ObjectNode actual = (ObjectNode) Json.MAPPER.readTree(output.toByteArray());
    JsonNode expected =
        Json.MAPPER.readTree(new ReferenceShape(request, events).computeAnswer().toString());
    assertThat(
            (Object)
                actual.retain("rows", "others", "subtotals", "totals", "truncated", "row_count"))
        .as("seed=%d request=%s", seed, request)
        .isEqualTo(expected);
  }

  private static ObjectNode generateRequest(RandomGenerator random) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", START_MS + 2 * DAY_MS)
            .put("to", START_MS + 4 * DAY_MS)
            .put("totals", true)
            .put("row_count", true);
    List<String> keys = new ArrayList<>(List.of("campaign", "publisher", "device", "day"));
    Collections.shuffle(keys, random);
    keys.subList(random.nextInt(4), keys.size()).clear();
    keys.forEach(request.putArray("group_by")::add);
    List<String> metrics = new ArrayList<>(List.of("cost_micros", "revenue_micros", "clicks"));
    metrics.subList(random.nextInt(4), metrics.size()).clear();
    metrics.forEach(request.putArray("metrics")::add);
    if (random.nextInt(3) == 0) {
      request
          .withArrayProperty("metrics")
          .addObject()
          .put("name", "margin")
          .put("formula", "revenue_micros - cost_micros");
      metrics.add("margin");
    }
    boolean hasCount = metrics.isEmpty() || random.nextBoolean();
    if (hasCount) {
      request
          .withArrayProperty("metrics")
          .addObject()
          .put("name", "reach")
          .put(
              "distinct",
              selectElement(List.of("publisher", "campaign", "type", "placement"), random));
      metrics.add("reach");
    }
    if (!keys.isEmpty() && random.nextBoolean()) {
      ArrayNode subtotals = request.putArray("subtotals");
      keys.subList(1, keys.size()).forEach(subtotals.addArray()::add);
      if (keys.size() > 1) {
        subtotals.addArray();
      }
    }
    if (!keys.isEmpty() && random.nextBoolean()) {
      ObjectNode limitPer =
          request
              .putObject("limit_per")
              .put("limit", random.nextInt(1, 4))
              .put("others", !hasCount && random.nextInt(4) != 0);
      keys.subList(0, random.nextInt(keys.size())).forEach(limitPer.putArray("keys")::add);
    }
    if (random.nextInt(4) == 0) {
      request
          .putArray("having")
          .addObject()
          .put("metric", selectElement(metrics, random))
          .put("op", "gt")
          .put("value", 1);
    }
    metrics.add("conversions");
    for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
      request
          .withArrayProperty("order_by")
          .addObject()
          .put(
              "field",
              selectElement(keys.isEmpty() || random.nextInt(3) != 0 ? metrics : keys, random))
          .put("direction", random.nextBoolean() ? "asc" : "desc");
    }
    if (random.nextInt(3) == 0) {
      request.putObject("compare").put("from", START_MS).put("to", START_MS + 2 * DAY_MS);
    }
    if (random.nextBoolean()) {
      request.put("limit", random.nextInt(1, 20));
    }
    return random.nextInt(4) == 0 ? request.put("offset", random.nextInt(8)) : request;
  }

  private static Event generateEvent(int index, RandomGenerator random) {
    return Event.builder(
            "e" + index,
            START_MS + random.nextLong(4 * DAY_MS),
            EventType.fromCode(random.nextInt(3)),
            1)
        .setCampaign(random.nextInt(5))
        .setPublisher("p" + random.nextInt(1 + random.nextInt(200)))
        .setPlacement("slot-" + index)
        .setDevice(selectElement(List.of("phone", "tablet", ""), random))
        .setCostMicros(random.nextInt(-100, 1_000))
        .setRevenueMicros(random.nextInt(100) == 0 ? Long.MAX_VALUE * (1 - 2 * (index % 2)) : 1)
        .build();
  }

  private static String selectElement(List<String> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }
}
