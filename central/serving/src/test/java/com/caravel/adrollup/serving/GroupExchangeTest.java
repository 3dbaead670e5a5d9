package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the reports that rank more groups than pass through a coordinator. */
class GroupExchangeTest {
  private static final long START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long SEALED_END_MS =
      START_MS + ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS;

  /** The last day is never sealed. */
  private static final long END_MS = SEALED_END_MS + ServingCluster.DAY_MS;

  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final int EVENT_COUNT = 6_000;
  private static final int ROUND_ROW_COUNT = 800;
  private static final String COORDINATOR = "central-1";

  private final RandomGenerator random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"32, 1h", "2, 1h", "32, 0ms"})
  void everyKindOfExchangeEqualsTheReference(String maxFanOut, String stripedQueryCost) {
    ServingCluster cluster =
        createCluster(
            ServingCluster.SETTINGS
                .with("max_fan_out", maxFanOut)
                .with("striped_query_cost", stripedQueryCost));
    correctEvents(cluster);

    for (long advertiser : List.of(LARGE, SMALL)) {
      for (String keys :
          List.of("publisher creative", "placement country", "creative hour", "country hour")) {
        long chunkCount = countSentChunks(cluster);
        for (String order : List.of("cpm_micros desc", "cost_micros asc", "roas desc")) {
          ObjectNode request = createRequest(advertiser, keys, order, END_MS - 1);
          request.put("row_count", random.nextInt(4) == 0);
          assertThat(ServingCluster.countServingRows(cluster.checkRequest(COORDINATOR, request)))
              .isPositive();
        }
        assertThat(countSentChunks(cluster)).as(keys).isGreaterThan(chunkCount);
      }
    }

    cluster.simulation.runFor(ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
    assertThat(cluster.sumStatuses(status -> status.routing().outputCount())).isZero();
  }

  @Test
  void holdersCountDistinctValuesInOneScan() {
    ServingCluster cluster = createCluster(ServingCluster.SETTINGS.with("max_result_rows", "1000"));
    correctEvents(cluster);

    for (long advertiser : List.of(LARGE, SMALL)) {
      for (String keys : List.of("", "country", "creative", "day campaign", "publisher")) {
        for (String dimension : List.of("publisher", "placement", "creative", "country")) {
          ObjectNode request = createDistinctRequest(advertiser, keys, dimension, END_MS - 1);
          if (random.nextBoolean()) {
            request.put("limit", 5);
          }
          JsonNode answer = runRequest(cluster, request);
          assertThat(ServingCluster.countServingRows(answer)).isPositive();
          assertThat((Object) answer.get("rows"))
              .as("%s", request)
              .isEqualTo(
                  runRequest(cluster, request.deepCopy().put("source", "shards")).get("rows"));
        }
      }
    }

    // The second report has 1,500 groups, which would pass through the coordinator in several
    // ranges.
    long firstScanCount = countScans(cluster);
    var _ = runRequest(cluster, createDistinctRequest(LARGE, "", "publisher", SEALED_END_MS));
    long fewGroupScanCount = countScans(cluster) - firstScanCount;
    var _ =
        runRequest(cluster, createDistinctRequest(LARGE, "country", "publisher", SEALED_END_MS));
    assertThat(countScans(cluster)).isEqualTo(firstScanCount + 2 * fewGroupScanCount);
    cluster.simulation.runFor(ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
    assertThat(cluster.sumStatuses(status -> status.routing().outputCount())).isZero();
  }

  private static JsonNode runRequest(ServingCluster cluster, ObjectNode request) {
    return ServingCluster.formatReport(
        cluster.simulation.await(
            cluster
                .getNode(COORDINATOR)
                .queries()
                .execute(ReportQueryParser.parseQuery(request.toString()))));
  }

  private static long countScans(ServingCluster cluster) {
    return cluster.sumStatuses(status -> status.routing().scanCount());
  }

  private static ObjectNode createDistinctRequest(
      long advertiser, String keys, String dimension, long toMs) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", START_MS)
            .put("to", toMs);
    Stream.of(keys.split(" ", -1))
        .filter(key -> !key.isEmpty())
        .forEach(request.putArray("group_by")::add);
    request
        .putArray("metrics")
        .add("impressions")
        .addObject()
        .put("name", "values")
        .put("distinct", dimension);
    return request;
  }

  @Test
  void shardsExchangeTheGroupsOfDaysWithoutTables() {
    ServingCluster cluster =
        createCluster(ServingCluster.SETTINGS.with("serving_min_day_rows", "1000000"));
    ObjectNode request = createRequest(LARGE, "placement hour", "cpm_micros desc", END_MS);

    assertThat(ServingCluster.countServingRows(cluster.checkRequest(COORDINATOR, request)))
        .isZero();
    assertThat(countSentChunks(cluster)).isPositive();
  }

  @Test
  void groupsTravelOnlyOnceAPlacementHasTwoPublishers() {
    ServingCluster cluster = createCluster(ServingCluster.SETTINGS);
    ObjectNode request =
        createRequest(LARGE, "placement country", "cpm_micros desc", SEALED_END_MS);
    JsonNode leadingRow = cluster.checkRequest(COORDINATOR, request).requiredAt("/rows/0");
    assertThat(countSentChunks(cluster)).isZero();

    cluster.foldEvents(
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    Event.builder("shared-" + index, START_MS + 1, EventType.IMPRESSION, LARGE)
                        .setPublisher("other-" + index)
                        .setPlacement(leadingRow.get("placement").asText())
                        .setCountry(leadingRow.get("country").asText())
                        .setCostMicros(1 << 20)
                        .build())
            .toList());

    var _ = cluster.checkRequest(COORDINATOR, request);
    assertThat(countSentChunks(cluster)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"publisher creative", "placement creative"})
  void slotsWithFewChunksScanOnceForAllRanges(String keys) {
    ServingCluster cluster = createCluster(ServingCluster.SETTINGS);
    long sealedRowCount =
        ServingCluster.countServingRows(
            cluster.checkRequest(
                COORDINATOR, createRequest(LARGE, keys, "cpm_micros desc", SEALED_END_MS)));

    JsonNode answer =
        cluster.checkRequest(COORDINATOR, createRequest(LARGE, keys, "cpm_micros desc", END_MS));

    assertThat(countSentChunks(cluster)).isPositive();
    assertThat(ServingCluster.countServingRows(answer)).isLessThan(2 * sealedRowCount);
  }

  @Test
  void exchangeSurvivesANodeThatStopsAtAnyTime() {
    ServingCluster cluster = createCluster(ServingCluster.SETTINGS);
    for (String keys : List.of("placement country", "country hour")) {
      ObjectNode request = createRequest(LARGE, keys, "cpm_micros desc", END_MS);
      JsonNode expectedRows = cluster.checkRequest(COORDINATOR, request).get("rows");
      for (int run = 0; run < 10; run++) {
        SimulatedMachine machine = cluster.simulation.getMachine("central-" + (2 + run % 8));
        long chunkCount = countSentChunks(cluster);
        CompletableFuture<Report> report =
            cluster
                .getNode(COORDINATOR)
                .queries()
                .execute(ReportQueryParser.parseQuery(request.toString()));
        while (run % 2 == 0 && !report.isDone() && countSentChunks(cluster) == chunkCount) {
          cluster.simulation.runFor(1);
        }
        cluster.simulation.runFor(random.nextInt(30));
        machine.setPaused(true);

        assertThat(
                (Object) ServingCluster.formatReport(cluster.simulation.await(report)).get("rows"))
            .isEqualTo(expectedRows);

        machine.setPaused(false);
        cluster.simulation.runFor(7 * ServingCluster.ROUND_MS);
      }
    }
    cluster.simulation.runFor(60 * ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(status -> status.routing().outputCount())).isZero();
  }

  private ServingCluster createCluster(Settings settings) {
    ServingCluster cluster =
        new ServingCluster(1, 3, settings.with("serving_partition_rows", "150"), ROUND_ROW_COUNT);
    cluster.foldEvents(IntStream.range(0, EVENT_COUNT).mapToObj(this::createEvent).toList());
    cluster.sealDays();
    cluster.waitForTables();
    return cluster;
  }

  private Event createEvent(int index) {
    int placement = random.nextInt(200);
    int creative = random.nextInt(60);
    return Event.builder(
            "event-" + index,
            random.nextLong(START_MS, END_MS),
            random.nextInt(3) == 0 ? EventType.CONVERSION : EventType.IMPRESSION,
            index % 4 == 0 ? SMALL : LARGE)
        .setPublisher("publisher-" + placement / 3)
        .setPlacement("placement-" + placement)
        .setCampaign(creative / 3)
        .setCreative(creative)
        .setCountry("C" + (char) ('A' + random.nextInt(26)))
        .setCostMicros(random.nextInt(1_000))
        .setRevenueMicros(random.nextInt(1_000))
        .build();
  }

  /** Voids some events, and makes the costs of others negative. */
  private void correctEvents(ServingCluster cluster) {
    cluster.foldEvents(
        cluster.getWinningEvents().stream()
            .filter(_ -> random.nextInt(20) == 0)
            .map(
                event ->
                    event.toBuilder()
                        .setRevision(1)
                        .setVoid(random.nextBoolean())
                        .setCostMicros(-event.costMicros())
                        .build())
            .toList());
  }

  private static ObjectNode createRequest(long advertiser, String keys, String order, long toMs) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", START_MS)
            .put("to", toMs)
            .put("limit", 10);
    List.of(keys.split(" ")).forEach(request.putArray("group_by")::add);
    List<String> sortKey = List.of(order.split(" "));
    request.putArray("metrics").add("impressions").add(sortKey.getFirst());
    request
        .putArray("order_by")
        .addObject()
        .put("field", sortKey.getFirst())
        .put("direction", sortKey.getLast());
    return request;
  }

  private static long countSentChunks(ServingCluster cluster) {
    return cluster.sumStatuses(status -> status.routing().sentChunkCount());
  }
}
