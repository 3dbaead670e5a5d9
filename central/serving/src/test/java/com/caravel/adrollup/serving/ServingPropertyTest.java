package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random reports with the shards' answers and with the reference evaluator, while
 * corrections hit their leading groups, and while tables are built, replaced, corrupted and lost.
 */
class ServingPropertyTest {
  private static final Catalog CATALOG = new Catalog(1);
  private static final int EVENT_COUNT = 3_000;
  private static final int STEP_COUNT = 8;
  private static final int QUERIES_PER_STEP = 8;
  private static final long START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long SEALED_END_MS =
      START_MS + ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS;

  /** The last half day is never sealed. */
  private static final long END_MS = SEALED_END_MS + ServingCluster.DAY_MS / 2;

  /** The first advertiser is large, the second is on some days, and the third never is. */
  private static final int[] RANKS = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2};

  private static final List<String> ZONES = List.of("UTC", "America/New_York", "Asia/Kathmandu");

  /** The property {@code serving.seedCount} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("serving.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsEqualTheShardsAndTheReference(int seed) throws IOException {
    checkRandomReports(seed, /* hasMultiDayTables= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsOnMultiDayTablesEqualTheShardsAndTheReference(int seed) throws IOException {
    checkRandomReports(seed, /* hasMultiDayTables= */ true);
  }

  private static void checkRandomReports(int seed, boolean hasMultiDayTables) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    Settings settings =
        ServingCluster.SETTINGS
            .with("serving_span_days", hasMultiDayTables ? "2" : "8")
            .with("striped_query_cost", seed % 3 == 1 ? "0ms" : "1h")
            .with("max_fan_out", seed % 6 == 2 ? "2" : "32");
    ServingCluster cluster =
        new ServingCluster(
            seed, 1 + seed % 3, settings, seed % 2 == 0 ? 1_500 >> (seed % 3) : 1 << 20);
    EventGenerator generator = createGenerator(seed);
    cluster.foldEvents(
        LongStream.range(0, EVENT_COUNT)
            .mapToObj(index -> createEvent(generator, index, seed % 4 < 2, random))
            .toList());
    cluster.sealDays();
    cluster.waitForTables();
    assertThat(
            cluster.listHoldersByFile().keySet().stream().anyMatch(path -> path.contains("days_")))
        .isEqualTo(hasMultiDayTables);
    QueryGenerator queries = createQueries(random);
    int servedCount = 0;
    int multiAdvertiserCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int index = 0; index < QUERIES_PER_STEP; index++) {
        ObjectNode request = createRequest(queries, index, random);
        ObjectNode answer =
            cluster.checkRequest(pickElement(cluster.listRunningNodes(), random), request);
        servedCount += ServingCluster.countServingRows(answer) > 0 ? 1 : 0;
        if (index % 2 == 1) {
          cluster.foldEvents(correctLeadingGroups(cluster, request, answer, random));
          var _ = cluster.checkRequest(pickElement(cluster.listRunningNodes(), random), request);
        }
      }
      multiAdvertiserCount += checkMultiAdvertiserReports(cluster, queries, random);
      disturbTables(cluster, random);
      cluster.simulation.runFor(random.nextLong(6 * ServingCluster.ROUND_MS));
    }
    cluster.simulation.runFor(ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(status -> status.routing().outputCount())).isZero();
    assertThat(multiAdvertiserCount).isPositive();
    assertThat(servedCount).isGreaterThan(STEP_COUNT * QUERIES_PER_STEP / 4);
  }

  static EventGenerator createGenerator(int seed) {
    return new EventGenerator(CATALOG, EVENT_COUNT + seed, START_MS, END_MS);
  }

  static QueryGenerator createQueries(RandomGenerator random) {
    return new QueryGenerator(
        CATALOG, START_MS, END_MS, _ -> RANKS[random.nextInt(RANKS.length / 2, RANKS.length)]);
  }

  static ObjectNode createRequest(QueryGenerator queries, int index, RandomGenerator random) {
    QueryClass queryClass = index % 4 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC;
    return varyRequest(queries.getQuery(random.nextInt(1 << 30), queryClass).request(), random);
  }

  /** Checks a report of all advertisers and one of two, and returns how many read tables. */
  private static int checkMultiAdvertiserReports(
      ServingCluster cluster, QueryGenerator queries, RandomGenerator random) {
    int servedCount = 0;
    for (boolean listsAdvertisers : List.of(false, true)) {
      ObjectNode request =
          queries.getQuery(random.nextInt(1 << 30), QueryClass.DASHBOARD).request();
      request.remove("advertiser");
      if (listsAdvertisers) {
        request
            .putArray("advertiser")
            .add(CATALOG.getAdvertiserId(0))
            .add(CATALOG.getAdvertiserId(2));
      }
      if (random.nextBoolean()) {
        request.putArray("group_by").add("advertiser");
      }
      JsonNode answer =
          cluster.checkRequest(
              pickElement(cluster.listRunningNodes(), random), varyRequest(request, random));
      servedCount += ServingCluster.countServingRows(answer) > 0 ? 1 : 0;
    }
    return servedCount;
  }

  /** With {@code sharesValues}, publishers share placements, and campaigns share creatives. */
  static Event createEvent(
      EventGenerator generator, long index, boolean sharesValues, RandomGenerator random) {
    EventBuilder event =
        generator.getAdvertiserEvent(index, RANKS[random.nextInt(RANKS.length)]).toBuilder();
    event.setEventId("event-" + index).setEventTimeMs(random.nextLong(START_MS, END_MS));
    if (random.nextInt(4) == 0 && sharesValues) {
      event.setPlacement("shared-" + random.nextInt(3)).setCreative(random.nextInt(3));
    }
    if (random.nextInt(8) == 0) {
      event
          .setType(random.nextBoolean() ? EventType.CLICK : EventType.CONVERSION)
          .setRevenueMicros(random.nextInt(5_000));
    }
    return event.build();
  }

  private static ObjectNode varyRequest(ObjectNode request, RandomGenerator random) {
    request.put("time_zone", pickElement(ZONES, random));
    long unitMs = pickElement(List.of(1L, 900_000L, ServingCluster.DAY_MS), random);
    long fromMs = random.nextLong(START_MS, START_MS + 2 * ServingCluster.DAY_MS) / unitMs * unitMs;
    long toMs =
        random.nextLong(
                fromMs + ServingCluster.DAY_MS,
                random.nextBoolean() ? SEALED_END_MS : END_MS + ServingCluster.DAY_MS)
            / unitMs
            * unitMs;
    request.put("from", fromMs).put("to", toMs);
    if (random.nextBoolean()) {
      request.remove("filters");
    }
    switch (random.nextInt(6)) {
      case 0 -> request.remove("limit");
      case 1, 2, 3 -> request.put("limit", 1 + random.nextInt(10));
      default -> {}
    }
    if (random.nextInt(5) == 0) {
      ObjectNode filter = request.withArrayProperty("filters").addObject().put("op", "between");
      if (random.nextBoolean()) {
        filter.put("dimension", "hour_of_day").putArray("values").add(random.nextInt(9)).add(17);
      } else {
        filter.put("dimension", "creative").putArray("values").add(1).add(Long.MAX_VALUE / 2);
      }
    }
    if (random.nextInt(6) == 0) {
      ObjectNode filter = request.withArrayProperty("filters").addObject();
      ArrayNode pairs = (random.nextBoolean() ? filter : filter.putObject("not")).putArray("any");
      for (int index = 0; index < 5; index++) {
        ArrayNode pair = pairs.addObject().putArray("all");
        pair.addObject()
            .put("dimension", "creative")
            .put("op", "in")
            .putArray("values")
            .add(index % 3);
        pair.addObject()
            .put("dimension", "placement")
            .put("op", "in")
            .putArray("values")
            .add("shared-" + random.nextInt(4));
      }
    }
    if (request.path("group_by").size() > 1 && random.nextInt(5) == 0) {
      request.putArray("subtotals").addArray().add(request.path("group_by").get(0));
    }
    return switch (random.nextInt(8)) {
      case 0 -> request.put("totals", true);
      case 1 -> request.put("row_count", true);
      case 2 ->
          request
              .put("from", fromMs + ServingCluster.DAY_MS - 1 + unitMs % 2)
              .put("compare", "previous_period");
      default -> request;
    };
  }

  /** Voids, reprices or moves the events of the answer's first two groups, and adds backfills. */
  static List<Event> correctLeadingGroups(
      ServingCluster cluster, ObjectNode request, JsonNode answer, RandomGenerator random) {
    List<Event> corrections = new ArrayList<>();
    for (JsonNode row : answer.path("rows").valueStream().limit(2).toList()) {
      int kind = random.nextInt(6);
      cluster.getWinningEvents().stream()
          .filter(
              event ->
                  event.advertiser() == request.get("advertiser").asLong()
                      && hasDimensions(event, row))
          .limit(25)
          .forEach(event -> corrections.add(correctEvent(event, kind, random)));
    }
    corrections.add(
        correctEvent(pickElement(cluster.getWinningEvents(), random), random.nextInt(6), random));
    return corrections;
  }

  private static boolean hasDimensions(Event event, JsonNode row) {
    return Dimension.BUILT_IN.stream()
        .allMatch(
            dimension ->
                !row.has(dimension.getFieldName())
                    || row.get(dimension.getFieldName())
                        .asText()
                        .equals(event.getValue(dimension).toString()));
  }

  static Event correctEvent(Event event, int kind, RandomGenerator random) {
    EventBuilder correction = event.toBuilder().setRevision(event.revision() + 1).setVoid(false);
    return switch (kind) {
      case 0, 1 -> correction.setVoid(true).build();
      case 2 -> correction.setCostMicros(-event.costMicros() - 1).build();
      case 3 ->
          correction
              .setCostMicros(random.nextLong(1 << 30))
              .setRevenueMicros(random.nextInt(4) == 0 ? Long.MAX_VALUE : -1)
              .build();
      case 4 ->
          correction
              .setPublisher("moved-" + random.nextInt(3))
              .setCampaign(random.nextInt(2))
              .setDevice("")
              .build();
      default ->
          event.toBuilder().setEventId("backfill-" + random.nextLong()).setVoid(false).build();
    };
  }

  private static void disturbTables(ServingCluster cluster, RandomGenerator random)
      throws IOException {
    String nodeName = pickElement(cluster.listRunningNodes(), random);
    long dayStartMs =
        START_MS + random.nextInt(ServingCluster.SEALED_DAY_COUNT) * ServingCluster.DAY_MS;
    cluster.flushStores();
    switch (random.nextInt(6)) {
      case 0 -> cluster.sealDay(dayStartMs, _ -> true);
      case 1 ->
          cluster.sealDay(
              dayStartMs, cluster.getTopology().getShardOfNode(nodeName).replicas()::contains);
      case 2 -> cluster.sealDay(dayStartMs, nodeName::equals);
      case 3 -> {
        for (String path : cluster.listTableFiles(nodeName)) {
          SimulatedDisk disk = cluster.simulation.getMachine(nodeName).getDisk();
          disk.flipBit(
              path, random.nextLong(Byte.SIZE * (long) disk.getFileSizes().getOrDefault(path, 0)));
        }
      }
      case 4 -> {
        for (String path : cluster.listTableFiles(nodeName)) {
          cluster.simulation.getMachine(nodeName).getDisk().loseFile(path);
        }
      }
      default -> {
        cluster.simulation.getMachine(nodeName).cutPower();
        cluster.startNode(nodeName);
      }
    }
  }

  static <T> T pickElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
