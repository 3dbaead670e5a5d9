package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares random reports of real nodes with the shards' answers and the reference evaluator, while
 * serving tables are built, corrected, replaced, corrupted, lost and moved by a split.
 */
class ServingIT {
  private static final Catalog CATALOG = new Catalog(1);
  private static final long START_MS = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();
  private static final long END_MS = START_MS + Duration.ofDays(2).toMillis();
  private static final int EVENT_COUNT = 12_000;
  private static final int ADVERTISER_COUNT = 4;
  private static final int QUERIES_PER_CHECK = Integer.getInteger("serving.queryCount", 20);
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<Event> sentEvents = new ArrayList<>();
  private final QueryGenerator queries =
      new QueryGenerator(CATALOG, START_MS, END_MS, rank -> rank % ADVERTISER_COUNT);
  @TempDir private Path directory;

  @Test
  void reportsStayExactThroughTheLifecycleOfTables() throws Exception {
    try (CommandRunner commands = new CommandRunner(directory)) {
      commands.runSuccessfully(
          "local",
          "up",
          "--sites",
          "us-east",
          "--shards",
          "2",
          "--detach",
          "--set",
          "serving_min_day_rows=1",
          "--set",
          "serving_partition_rows=500",
          "--set",
          "store_flush_interval=200ms");
      EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT, START_MS, END_MS);
      sendEvents(
          LongStream.range(0, EVENT_COUNT)
              .mapToObj(
                  index ->
                      generator
                          .getAdvertiserEvent(
                              index, index % 2 == 0 ? 0 : random.nextInt(ADVERTISER_COUNT))
                          .toBuilder()
                          .setEventTimeMs(random.nextLong(START_MS, END_MS))
                          .build())
              .toList());
      checkRandomReports();
      waitForTables();
      assertThat(checkRandomReports()).isPositive();

      correctTopPublishers();
      assertThat(checkRandomReports()).isPositive();
      checkAsyncReportAndSuggestions();
      waitForTables();

      double recountCount = sumMetric("adrollup_serving_recounts_total");
      assertThat(commands.runSuccessfully("reconcile", "--full")).contains("Differences: 0");
      assertThat(sumMetric("adrollup_serving_recounts_total")).isGreaterThan(recountCount + 1);

      corruptTables("central-1");
      commands.runSuccessfully("local", "stop", "central-5");
      checkRandomReports();
      commands.runSuccessfully("local", "start", "central-5");
      waitForTables();
      assertThat(sumMetric("adrollup_serving_corrupt_tables_total")).isPositive();

      commands.runSuccessfully("topology", "split-shard", "0");
      checkRandomReports();
      waitForTables();
      assertThat(checkRandomReports()).isPositive();
    }
  }

  /** Returns how many of the reports read tables. */
  private int checkRandomReports() throws Exception {
    int servedCount = 0;
    for (int index = 0; index < QUERIES_PER_CHECK; index++) {
      ObjectNode request =
          queries
              .getQuery(
                  random.nextInt(1 << 30),
                  index % 2 == 0 ? QueryClass.DASHBOARD : QueryClass.AD_HOC)
              .request();
      servedCount +=
          countServingRows(checkReport(request.put("totals", index % 3 == 0))) > 0 ? 1 : 0;
    }
    return servedCount;
  }

  private JsonNode checkReport(ObjectNode request) throws Exception {
    try (ApiClient client = connect(node -> node.role() == NodeRole.CENTRAL)) {
      JsonNode answer = client.postJson("/v1/query", request);
      JsonNode shardAnswer =
          client.postJson("/v1/query", request.deepCopy().put("source", "shards"));
      assertThat(countServingRows(shardAnswer)).isZero();
      for (String field : List.of("rows", "totals", "truncated")) {
        assertThat((Object) answer.path(field))
            .as("request=%s", request)
            .isEqualTo(shardAnswer.path(field));
      }
      assertThat(
              RowComparison.findDifference(
                  ReferenceEvaluator.evaluateQuery(request, sentEvents).getRows(),
                  answer.path("rows")))
          .as("request=%s", request)
          .isEmpty();
      return answer;
    }
  }

  /** Voids each advertiser's first publisher by cost, and makes the second one's costs negative. */
  private void correctTopPublishers() throws Exception {
    for (int rank = 0; rank < ADVERTISER_COUNT; rank++) {
      long advertiser = CATALOG.getAdvertiserId(rank);
      ObjectNode request = createRequest(rank).put("limit", 2);
      request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
      List<String> publishers = checkReport(request).get("rows").findValuesAsText("publisher");
      sendEvents(
          sentEvents.stream()
              .filter(
                  event ->
                      event.advertiser() == advertiser && publishers.contains(event.publisher()))
              .map(
                  event ->
                      event.toBuilder()
                          .setRevision(1)
                          .setVoid(event.publisher().equals(publishers.getFirst()))
                          .setCostMicros(-event.costMicros())
                          .build())
              .toList());
      assertThat(checkReport(request).get("rows").findValuesAsText("publisher"))
          .doesNotContainAnyElementsOf(publishers);
    }
  }

  private void checkAsyncReportAndSuggestions() throws Exception {
    waitForTables();
    try (ApiClient client = connect(node -> node.role() == NodeRole.CENTRAL)) {
      ObjectNode request = createRequest(0);
      String path = "/v1/reports/" + client.postJson("/v1/reports", request).get("id").asText();
      waitUntil(() -> client.getJson(path).get("state").asText().equals("succeeded"));
      JsonNode page = client.getJson(path + "/rows?limit=50000");
      assertThat((Object) page.get("rows")).isEqualTo(checkReport(request).get("rows"));
      assertThat(countServingRows(page)).isPositive();

      JsonNode suggestions =
          client.postJson(
              "/v1/suggestions",
              request.<ObjectNode>without("group_by").put("dimension", "publisher"));
      assertThat(suggestions.get("values")).isNotEmpty();
      assertThat(countServingRows(suggestions)).isPositive();
    }
  }

  private void corruptTables(String nodeName) throws IOException {
    try (Stream<Path> files =
        Files.list(
            Path.of(
                ClusterFile.read(directory).getNode(nodeName).dataDir(), "serving", "tables"))) {
      for (Path path : files.toList()) {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.write(ByteBuffer.allocate((int) file.size() / 2), file.size() / 4);
        }
      }
    }
  }

  /** Waits until every advertiser's report reads nothing but tables, and no node has work left. */
  private void waitForTables() throws Exception {
    for (int rank = 0; rank < ADVERTISER_COUNT; rank++) {
      ObjectNode request = createRequest(rank);
      waitUntil(
          () -> {
            JsonNode stats = checkReport(request).get("stats");
            return stats.get("raw_rows_scanned").asLong()
                    + stats.get("rollup_rows_scanned").asLong()
                == 0;
          });
    }
    waitUntil(() -> sumMetric("adrollup_serving_pending_builds") == 0);
  }

  /** Returns once every replica counts {@code events}. */
  private void sendEvents(List<Event> events) throws Exception {
    ByteArrayOutputStream ndjson = new ByteArrayOutputStream();
    for (Event event : events) {
      ndjson.writeBytes(Json.toBytes(event));
      ndjson.write('\n');
    }
    ClusterFile cluster = ClusterFile.read(directory);
    try (ApiClient client =
        new ApiClient(
            cluster.createConnection(
                node -> node.role() == NodeRole.SITE, cluster.tokens().backfill()))) {
      client.sendRequest(
          ApiRequest.of("POST", "/v1/events")
              .withBody("application/x-ndjson", ndjson.toByteArray())
              .asIdempotent());
    }
    sentEvents.addAll(events);
    long savedNanos = System.nanoTime();
    waitUntil(
        () -> {
          double elapsedSeconds = (double) (System.nanoTime() - savedNanos) / 1e9;
          return readMetric("adrollup_watermark_lag_seconds").stream()
              .allMatch(lag -> lag < elapsedSeconds);
        });
  }

  private double sumMetric(String name) throws Exception {
    return readMetric(name).stream().mapToDouble(value -> value).sum();
  }

  /** Returns the values of all series of a metric, on all central nodes. */
  private List<Double> readMetric(String name) throws Exception {
    List<Double> values = new ArrayList<>();
    for (ClusterFile.Node node : ClusterFile.read(directory).getNodes(NodeRole.CENTRAL)) {
      try (ApiClient client = connect(node::equals)) {
        client
            .sendRequest(ApiRequest.of("GET", "/metrics"))
            .getText()
            .lines()
            .filter(line -> line.startsWith(name))
            .forEach(
                line ->
                    values.add(
                        Double.parseDouble(
                            line.substring(line.lastIndexOf(' ') + 1).replace("Inf", "Infinity"))));
      }
    }
    assertThat(values).as(name).isNotEmpty();
    return values;
  }

  private ApiClient connect(Predicate<ClusterFile.Node> selector) throws IOException {
    ClusterFile cluster = ClusterFile.read(directory);
    return new ApiClient(cluster.createConnection(selector, cluster.tokens().admin()));
  }

  private static ObjectNode createRequest(int rank) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", CATALOG.getAdvertiserId(rank))
            .put("from", START_MS)
            .put("to", END_MS);
    request.putArray("group_by").add("publisher");
    return request;
  }

  private static long countServingRows(JsonNode answer) {
    return answer.requiredAt("/stats/serving_rows_scanned").asLong();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(500);
    }
  }
}
