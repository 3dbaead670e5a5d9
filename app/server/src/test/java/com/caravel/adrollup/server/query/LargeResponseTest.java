package com.caravel.adrollup.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Principal;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.MemoryBudget;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Responses with long keys or names, which must stay within the node's memory budget. */
class LargeResponseTest {
  private static final int ROW_COUNT = 12_000;
  private static final int TEXT_LENGTH = 1_000;

  /** Less than what a response holds at a time. */
  private static final long MIN_RESPONSE_BYTES = 4_000L * TEXT_LENGTH;

  private static final Map<String, Object> NAMES_QUERY =
      Map.of(
          "advertiser",
          TestCluster.ADVERTISER,
          "from",
          "2026-03-01",
          "to",
          "2026-03-02",
          "group_by",
          List.of("creative"),
          "metrics",
          List.of("clicks"),
          "names",
          true);

  private static final Principal CALLER = createPrincipal("first", Set.of(1L));

  private static BillingCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root, Map.of());
    for (int start = 0; start < ROW_COUNT; start += 2_000) {
      cluster.sendEvents(
          IntStream.range(start, start + 2_000)
              .mapToObj(
                  index ->
                      BillingCluster.createEvent(index, BillingCluster.MARCH_MS, 1).toBuilder()
                          .setCreative(index)
                          .setPublisher(createText(index))
                          .build())
              .toList());
    }
    for (String node : List.of("central-1", "central-2", "central-3")) {
      cluster.waitUntilFolded(node);
    }
    uploadEntry("First");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void pagesOfLongKeysAreRefusedBeyondTheBudget() throws Exception {
    String path =
        runReport(
                Map.of("from", "2026-03-01", "to", "2026-03-02", "group_by", List.of("publisher")))
            + "/rows?limit=50000";
    assertThat(cluster.fetchJson("central-1", path, null).findValuesAsText("publisher"))
        .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(LargeResponseTest::createText).toList());

    assertRefusedBeyondBudget("central-2", "GET " + path, "");
  }

  @Test
  void reportsWithLongNamesAreRefusedBeyondTheBudget() throws Exception {
    assertRefusedBeyondBudget(
        "central-3", "POST /v1/query", Json.MAPPER.writeValueAsString(NAMES_QUERY));
  }

  @Test
  void largeRequestsAreRefusedBeyondTheirBudget() throws Exception {
    URI url = URI.create(cluster.nodes.getDirectory().readTopology().getNode("central-1").url());
    String token = cluster.nodes.createToken(Scope.ADMIN);
    String smallBody = "{\"from\": \"2026-03-01\", \"to\": \"2026-03-02\"}";
    String largeBody = smallBody + " ".repeat(4_000_000);
    byte[] unfinishedRequest =
        "POST /v1/query HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(token, largeBody.length(), largeBody.substring(0, 100_000))
            .getBytes(StandardCharsets.UTF_8);
    List<Socket> sockets = new ArrayList<>();
    String outcome = sendQuery(token, largeBody);
    assertThat(outcome).isEqualTo("200");
    try {
      while (outcome.equals("200") && sockets.size() < 20) {
        sockets.add(new Socket(url.getHost(), url.getPort()));
        sockets.getLast().getOutputStream().write(unfinishedRequest);
        outcome = sendQuery(token, largeBody);
      }
      assertThat(outcome).isEqualTo("429 query_overloaded");
      assertThat(sendQuery(token, smallBody)).isEqualTo("200");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    TestCluster.waitUntil(() -> sendQuery(token, largeBody).equals("200"));
  }

  @Test
  void responseThatExceedsTheBudgetLeavesMemoryForItsNames() {
    ResponseMemory memory = new ResponseMemory(30 << 20);

    assertThat(memory.createReservation(CALLER).tryGrow(34 << 20)).isTrue();
    assertThat(memory.createReservation(CALLER).tryGrow(memory.getFairShareBytes())).isTrue();
    assertThat(memory.createReservation(CALLER).tryGrow(1 << 20)).isFalse();
  }

  @Test
  void callerThatFillsTheBudgetLeavesHalfOfItToOthers() {
    ResponseMemory memory = new ResponseMemory(32 << 20);
    ResponseMemory.Reservation first = memory.createReservation(CALLER);
    assertThat(first.tryGrow(8 << 20)).isTrue();
    assertThat(memory.createReservation(CALLER).tryGrow(24 << 20)).isTrue();
    Principal other = createPrincipal("other", Set.of(2L));
    ResponseMemory.Reservation second = memory.createReservation(other);

    assertThat(memory.createReservation(createPrincipal("second", Set.of(1L))).tryGrow(1 << 20))
        .isFalse();
    assertThat(memory.hasCapacity(other, 2L)).isTrue();
    assertThat(second.tryGrow(16 << 20)).isTrue();
    assertThat(memory.createReservation(createPrincipal("admin", Set.of())).tryGrow(1 << 20))
        .isFalse();

    first.close();
    second.close();
    assertThat(memory.createReservation(CALLER).tryGrow(8 << 20)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Half of the capacity counts against others for each caller",
      withExceptions = AssertionError.class)
  void twoCallersLeaveMemoryToAThird() {
    ResponseMemory memory = new ResponseMemory(32 << 20);
    for (Principal caller : List.of(CALLER, createPrincipal("other", Set.of(2L)))) {
      var _ = memory.createReservation(caller).tryGrow(16 << 20);
    }

    assertThat(memory.createReservation(createPrincipal("third", Set.of(3L))).tryGrow(1 << 20))
        .isTrue();
  }

  @Test
  void oneCallerCannotExcludeTheLargestReservationOfAnother() {
    ResponseMemory memory = new ResponseMemory(32 << 20);
    Principal other = createPrincipal("other", Set.of(2L));
    ResponseMemory.Reservation first = memory.createReservation(CALLER);
    assertThat(first.tryGrow(40 << 20)).isTrue();

    assertThat(memory.createReservation(other).tryGrow(40 << 20)).isTrue();

    assertThat(first.tryGrow(41 << 20)).isTrue();
    assertThat(List.of(CALLER, other, createPrincipal("third", Set.of(3L))))
        .noneMatch(caller -> memory.createReservation(caller).tryGrow(1 << 20));
  }

  @Test
  void growingReservationsDoNotDeadlock() throws InterruptedException {
    ResponseMemory memory = new ResponseMemory(32 << 20);
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (int initialBytes : List.of(12 << 20, 20 << 20)) {
      ResponseMemory.Reservation reservation = memory.createReservation(CALLER);
      assertThat(reservation.tryGrow(initialBytes)).isTrue();
      tasks.add(
          () -> {
            try (reservation) {
              return reservation.awaitGrowth(24 << 20, 600_000);
            }
          });
    }

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(tasks, 20, TimeUnit.SECONDS))
          .noneMatch(Future::isCancelled)
          .map(Future::resultNow)
          .containsExactly(false, true);
    }
  }

  @Test
  void namesThatExceedTheBudgetAreAllWritten() throws Exception {
    NodeContext node = cluster.nodes.getContext("central-1");
    ReportQuery query =
        ReportQueryParser.parseQuery(new RequestValue("", Json.MAPPER.valueToTree(NAMES_QUERY)));
    Report report = node.getComponent(QueryService.class).execute(query).get();
    ResponseMemory memory = new ResponseMemory(32 << 20);
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    try (CatalogNames names =
        new CatalogNames(
            node.getComponent(AdvertiserCatalog.class),
            List.of(TestCluster.ADVERTISER),
            query,
            memory,
            CALLER)) {
      RowWriter writer =
          JsonReportWriter.createWriter(ReportMetadata.of(report, names, false), Map.of(), output);
      names.writeRows(report.rows(), writer);
      writer.finishOutput();
      assertThat(memory.createReservation(CALLER).tryGrow(28 << 20)).isTrue();
    }

    assertThat(Json.MAPPER.readTree(output.toByteArray()).findValuesAsText("creative_name"))
        .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(LargeResponseTest::createText).toList());
  }

  @Test
  void pageKeepsItsNamesAfterAnUpload() throws Exception {
    Map<String, Object> query = new HashMap<>(NAMES_QUERY);
    query.put("group_by", List.of("advertiser"));
    String path = runReport(query) + "/rows";
    JsonNode page = cluster.fetchJson("central-1", path, null);

    uploadEntry("Second");

    assertThat(cluster.fetchJson("central-1", path, null)).isEqualTo(page);
  }

  @Test
  void everyNodeServesAllNamesOfARun() throws Exception {
    Map<String, Object> query = new HashMap<>(NAMES_QUERY);
    query.put("group_by", List.of("advertiser", "creative"));
    String path = runReport(query) + "/rows?limit=50000";
    cluster.fetchJson(
        "central-1",
        "/v1/catalog",
        Map.of("advertisers", List.of(Map.of("id", TestCluster.ADVERTISER))));
    try {
      for (String node : List.of("central-1", "central-2", "central-3")) {
        assertThat(cluster.fetchJson(node, path, null).findValuesAsText("creative_name"))
            .isEqualTo(
                IntStream.range(0, ROW_COUNT).mapToObj(LargeResponseTest::createText).toList());
      }
    } finally {
      uploadEntry("First");
    }
  }

  /** Repeats a request without reading the responses, until the budget must be exhausted. */
  private static void assertRefusedBeyondBudget(String node, String methodAndPath, String body)
      throws IOException {
    URI url = URI.create(cluster.nodes.getDirectory().readTopology().getNode(node).url());
    String request =
        "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(methodAndPath, cluster.nodes.createToken(Scope.ADMIN), body.length(), body);
    List<Socket> sockets = new ArrayList<>();
    List<String> statusLines = new ArrayList<>();
    try {
      while (!statusLines.contains("HTTP/1.1 429")
          && sockets.size() <= MemoryBudget.RESPONSES.getBytes() / MIN_RESPONSE_BYTES) {
        Socket socket = new Socket();
        sockets.add(socket);
        socket.setReceiveBufferSize(4_096);
        socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        statusLines.add(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8));
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(statusLines).startsWith("HTTP/1.1 200").endsWith("HTTP/1.1 429");
  }

  /** Returns the path of the succeeded report. */
  private static String runReport(Map<String, Object> query) throws Exception {
    String path =
        "/v1/reports/" + cluster.fetchJson("central-1", "/v1/reports", query).get("id").asText();
    TestCluster.waitUntil(() -> cluster.fetchJson("central-1", path, null).has("row_count"));
    return path;
  }

  private static void uploadEntry(String name) throws Exception {
    Map<String, String> creatives = new HashMap<>();
    IntStream.range(0, ROW_COUNT)
        .forEach(id -> creatives.put(Integer.toString(id), createText(id)));
    cluster.fetchJson(
        "central-1",
        "/v1/catalog",
        Map.of(
            "advertisers",
            List.of(Map.of("id", TestCluster.ADVERTISER, "name", name, "creatives", creatives))));
  }

  private static String sendQuery(String token, String body) throws Exception {
    return TestCluster.getOutcome(
        cluster.nodes.sendRequest(
            cluster
                .nodes
                .createRequest("central-1", "/v1/query", token)
                .POST(HttpRequest.BodyPublishers.ofString(body))));
  }

  private static Principal createPrincipal(String tokenId, Set<Long> advertisers) {
    return new Principal("test", tokenId, Set.of(Scope.REPORT), advertisers, 0, Long.MAX_VALUE);
  }

  private static String createText(int index) {
    return "%05d".formatted(index).repeat(TEXT_LENGTH / 5);
  }
}
