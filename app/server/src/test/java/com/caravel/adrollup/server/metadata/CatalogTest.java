package com.caravel.adrollup.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.MetadataLog;
import com.caravel.adrollup.metadata.catalog.AdvertiserCatalog;
import com.caravel.adrollup.metadata.catalog.CatalogZones;
import com.caravel.adrollup.metadata.catalog.CurrencyChange;
import com.caravel.adrollup.metadata.catalog.FormerZones;
import com.caravel.adrollup.metadata.catalog.UploadedEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
  private static final String UPLOAD =
      """
      {"advertisers": [
        {"id": 7, "name": "%s", "currency": "EUR", "time_zone": "Europe/Berlin",
         "campaigns": {"9223372036854775807": "<b>Winter</b>"}},
        {"id": "8", "name": "Other"}]}
      """;

  @Test
  void stalledUploadDoesNotDelayAnother(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      cluster.startAllNodes();
      URI url = URI.create(cluster.getDirectory().readTopology().getNode("central-1").url());
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        String head =
            "POST /v1/catalog HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(cluster.createToken(Scope.ADMIN), 32 << 20);
        socket.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        // This exceeds the socket buffers, so the handler is reading when the write returns.
        socket.getOutputStream().write(new byte[24 << 20]);

        FutureTask<Integer> status =
            new FutureTask<>(() -> uploadCatalog(cluster, UPLOAD).statusCode());
        Thread.ofVirtual().start(status);
        assertThat(status).succeedsWithin(Duration.ofSeconds(20)).isEqualTo(200);
      }
    }
  }

  @Test
  void servesTheNewestEntriesAfterNodeAndFileLoss(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      cluster.startAllNodes();
      assertThat(uploadCatalog(cluster, UPLOAD.formatted("First")).statusCode()).isEqualTo(200);
      assertThat(uploadCatalog(cluster, UPLOAD.replace("EUR", "Euro")).body())
          .contains("currency=Euro");
      String inYen = UPLOAD.replace("EUR", "JPY");
      assertThat(TestCluster.getOutcome(uploadCatalog(cluster, inYen)))
          .isEqualTo("409 currency_changed");
      assertThat(readCatalog(cluster, "/7").body()).contains("EUR");
      for (String currency : List.of("JPY", "EUR")) {
        assertThat(
                uploadCatalog(cluster, "?relabel_unbilled=true", UPLOAD.replace("EUR", currency))
                    .statusCode())
            .isEqualTo(200);
        assertThat(readCatalog(cluster, "/7").body()).contains(currency);
      }
      cluster.stopNode("central-3");
      assertThat(uploadCatalog(cluster, UPLOAD.formatted("Second")).statusCode()).isEqualTo(200);

      cluster.stopNode("central-1");
      cluster.startNode("central-3", Features.ALL);
      TestCluster.waitUntil(() -> readCatalog(cluster, "/7").statusCode() != 503);
      assertThat(readCatalog(cluster, "/7").body())
          .contains("Second", "\"9223372036854775807\":\"<b>Winter</b>\"");

      try (Stream<Path> files =
          Files.list(Path.of(cluster.readConfig("central-3").dataDir(), "metadata", "segments"))) {
        for (Path file : files.toList()) {
          Files.writeString(file, "{\"id\": 7, \"name\": \"Corrupt\"}");
        }
      }
      assertThat(readCatalog(cluster, "/7").body()).contains("Second");
      assertThat(readCatalog(cluster, "").body())
          .contains("Second")
          .doesNotContain("Other", "Winter");
      assertThat(TestCluster.getOutcome(readCatalog(cluster, "/8")))
          .isEqualTo("403 advertiser_forbidden");

      cluster.stopNode("central-2");
      assertThat(TestCluster.getOutcome(readCatalog(cluster, "/7")))
          .isEqualTo("503 documents_unavailable");
    }
  }

  @Test
  void servesEntriesAndBecomesReadyWhileOneNodeOfEachShardIsDown(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http", 2)) {
      List<Feature> features = List.of(new MetadataFeature());
      for (NodeSpec node : cluster.getDirectory().readTopology().getCentralNodes()) {
        cluster.startNode(node.name(), features);
      }
      TestCluster.waitUntil(
          () -> uploadCatalog(cluster, UPLOAD.formatted("First")).statusCode() == 200);
      List.of("central-1", "central-3", "central-4").forEach(cluster::stopNode);
      cluster.startNode("central-3", features);

      assertThat(readCatalog(cluster, "/7").body()).contains("First");
      TestCluster.waitUntil(
          () -> cluster.getContext("central-3").collectNotReadyReasons().isEmpty());
    }
  }

  @Test
  void uploadIsRefusedByNodesThatMayHaveMissedAnEarlierOne(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http", 2)) {
      List<Feature> features = List.of(new MetadataFeature());
      List<String> staleNodes = List.of("central-1", "central-2", "central-3");
      List<String> holders = List.of("central-4", "central-5", "central-6");
      byte[] entry = "{\"id\":\"7\",\"currency\":\"JPY\"}".getBytes(StandardCharsets.UTF_8);
      for (String nodeName : holders) {
        DocumentStore documents =
            cluster.startNode(nodeName, features).getContext().getComponent(DocumentStore.class);
        documents.importRevision(
            new DocumentId("catalog", "7", 1, DocumentId.computeDigest(entry)), entry);
      }
      holders.forEach(cluster::stopNode);
      for (String nodeName : staleNodes) {
        cluster.startNode(nodeName, features);
      }
      TestCluster.waitUntil(
          cluster.getContext("central-1").getComponent(DocumentStore.class)::isCaughtUp);

      assertThat(TestCluster.getOutcome(uploadCatalog(cluster, UPLOAD.formatted("Euro"))))
          .isEqualTo("503 documents_unavailable");

      for (String nodeName : holders) {
        cluster.startNode(nodeName, features);
      }
      TestCluster.waitUntil(
          () -> uploadCatalog(cluster, UPLOAD.formatted("Euro")).statusCode() == 409);
    }
  }

  @Test
  void nodeThatMissedAnUploadOfAnEarlierReleaseServesNoEntryBeforeTheMigration(@TempDir Path root)
      throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      List<Feature> features = List.of(new MetadataFeature());
      for (int version : List.of(1, 2)) {
        byte[] entry = Json.toBytes(Map.of("id", "7", "name", "Version " + version));
        Path path =
            Path.of(
                cluster.readConfig(version == 1 ? "central-3" : "central-1").dataDir(),
                DocumentStore.getPath(
                    new DocumentId("catalog", "7", version, DocumentId.computeDigest(entry))));
        Files.createDirectories(path.getParent());
        Files.write(path, entry);
      }
      cluster.startNode("central-1", features);
      TestCluster.waitUntil(
          cluster.startNode("central-3", features).getContext().getComponent(DocumentStore.class)
              ::isCaughtUp);

      assertThat(TestCluster.getOutcome(readCatalog(cluster, "/7")))
          .isEqualTo("503 documents_unavailable");
      assertThat(TestCluster.getOutcome(readCatalog(cluster, "")))
          .isEqualTo("503 documents_unavailable");

      cluster.startNode("central-2", features);
      TestCluster.waitUntil(() -> readCatalog(cluster, "/7").statusCode() != 503);
      assertThat(readCatalog(cluster, "/7").body()).contains("Version 2");
    }
  }

  @Test
  void entryWithAWithdrawnZoneIsReadAndReplaced(@TempDir Path root) throws Exception {
    try (TestCluster cluster = startCatalogNodes(root)) {
      DocumentStore documents = cluster.getContext("central-1").getComponent(DocumentStore.class);
      documents.putDocument(
          "catalog", "7", 1, Json.toBytes(Map.of("id", "7", "time_zone", "Asia/Newcity")));
      documents.putDocument(
          FormerZones.DOCUMENT_KIND,
          "7",
          1,
          Json.toBytes(new FormerZones(1, new TreeMap<>(Map.of(0L, "Asia/Newcity")))));

      assertThat(readCatalog(cluster, "").body()).contains("\"time_zone\":\"Asia/Newcity\"");
      assertThat(uploadCatalog(cluster, UPLOAD.replace("Europe/Berlin", "Asia/Newcity")).body())
          .contains("is not an IANA name");
      assertThat(uploadCatalog(cluster, UPLOAD).statusCode()).isEqualTo(200);
      assertThat(new CatalogZones(documents).getOffsetMs(7, 1)).isEqualTo(3_600_000);
    }
  }

  @Test
  void simultaneousUploadsDoNotBothGiveAFirstCurrency(@TempDir Path root) throws Exception {
    try (TestCluster cluster = startCatalogNodes(root);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // The uploads have only advertiser 7 in common.

      List<Callable<String>> uploads = new ArrayList<>();
      Map.of(1, "JPY", 2, "USD")
          .forEach(
              (nodeNumber, currency) -> {
                List<?> entries =
                    IntStream.concat(
                            IntStream.range(100 * nodeNumber, 100 * nodeNumber + 30),
                            IntStream.of(7))
                        .mapToObj(id -> Map.of("id", id, "currency", currency))
                        .toList();
                HttpRequest.Builder request =
                    cluster
                        .createRequest(
                            "central-" + nodeNumber,
                            "/v1/catalog",
                            cluster.createToken(Scope.ADMIN))
                        .POST(
                            HttpRequest.BodyPublishers.ofByteArray(
                                Json.toBytes(Map.of("advertisers", entries))));
                uploads.add(() -> TestCluster.getOutcome(cluster.sendRequest(request)));
              });

      assertThat(executor.invokeAll(uploads))
          .map(Future::resultNow)
          .containsExactlyInAnyOrder("200", "409 currency_changed");
      // The refused upload has stored none of its entries.
      assertThat(
              cluster
                  .getContext("central-3")
                  .getComponent(AdvertiserCatalog.class)
                  .openCommittedListing()
                  .getEntries())
          .hasSize(31);
      assertThat(List.of(uploads.getFirst().call(), uploads.getLast().call()))
          .containsExactlyInAnyOrder("200", "409 currency_changed");
    }
  }

  @Test
  void uploadOfMoreEntriesThanTheHeapAllowsIsRefused(@TempDir Path root) throws Exception {
    try (TestCluster cluster = startCatalogNodes(root)) {
      String upload = "{\"advertisers\": [" + "{\"id\":1},".repeat(3_000_000) + "{\"id\":2}]}";

      assertThat(TestCluster.getOutcome(uploadCatalog(cluster, upload)))
          .isEqualTo("413 catalog_too_large");
    }
  }

  @Test
  void listingHasNoPartOfALaterUpload(@TempDir Path root) throws Exception {
    try (TestCluster cluster = startCatalogNodes(root)) {
      String upload =
          "{\"advertisers\": [{\"id\":1,\"name\":\"%1$s\"},{\"id\":2,\"name\":\"%1$s%2$s\"}]}";
      String suffix = "x".repeat(150);
      assertSuccess(uploadCatalog(cluster, upload.formatted("old", suffix)));
      AdvertiserCatalog.Listing listing =
          cluster
              .getContext("central-1")
              .getComponent(AdvertiserCatalog.class)
              .openListing(_ -> true);

      assertSuccess(uploadCatalog(cluster, upload.formatted("new", suffix)));

      assertThat(listing.readNamedEntry(0).name()).isEqualTo("old");
      assertThat(listing.readNamedEntry(1).name()).isEqualTo("old" + suffix);
    }
  }

  @Test
  void storedCatalogAboveTheLimitCanBeReplacedAndExtended(@TempDir Path root) throws Exception {
    try (TestCluster cluster = startCatalogNodes(root)) {
      NodeContext node = cluster.getContext("central-1");
      AdvertiserCatalog catalog =
          new AdvertiserCatalog(
              node.getComponent(DocumentStore.class),
              node.getEnvironment().clock(),
              /* entryLimit= */ 2);
      List<UploadedEntry> entries =
          List.of(
              Json.MAPPER.readValue(
                  "[{\"id\":1},{\"id\":2},{\"id\":3},{\"id\":4}]".getBytes(StandardCharsets.UTF_8),
                  UploadedEntry[].class));
      assertThatThrownBy(
              () ->
                  catalog.putEntries(
                      entries, new CurrencyChange.None(), RetentionSettings.NO_FLOOR))
          .hasFieldOrPropertyWithValue("code", "catalog_too_large");
      assertThat(
              uploadCatalog(cluster, "{\"advertisers\": [{\"id\":1},{\"id\":2},{\"id\":3}]}")
                  .statusCode())
          .isEqualTo(200);

      catalog.checkUploadSize(entries.size());
      catalog.putEntries(entries, new CurrencyChange.None(), RetentionSettings.NO_FLOOR);

      assertThat(catalog.openCommittedListing().getEntries()).hasSize(4);
      assertThatThrownBy(() -> catalog.checkUploadSize(7))
          .hasFieldOrPropertyWithValue("code", "catalog_too_large");
    }
  }

  @Test
  void uploadValidatesAndNormalizesTheNamesOfAds(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      cluster.startAllNodes();
      String upload = "{\"advertisers\": [{\"id\": 7, \"name\": \"%s\", \"creatives\": %s}]}";
      for (String names :
          List.of(
              "[]",
              "{'x': 'a'}",
              "{'1': ''}",
              "{'1': null}",
              "{'1': {}}",
              "{'1': 'a', '01': 'b'}")) {
        assertThat(uploadCatalog(cluster, upload.formatted("A", names.replace('\'', '"'))).body())
            .contains("invalid_json", "creatives");
      }
      String longName = "n".repeat(1_024);

      assertThat(uploadCatalog(cluster, upload.formatted(longName, "{\"02\": 5}")).statusCode())
          .isEqualTo(200);

      assertThat(readCatalog(cluster, "/7").body())
          .endsWith("\"campaigns\":{},\"ad_groups\":{},\"creatives\":{\"2\":\"5\"}}");
      assertThat(readCatalog(cluster, "").body()).contains(longName);
    }
  }

  @Test
  void answersReportsFromTheLocalCatalogWhileAllPeersAreDown(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      cluster.startAllNodes();
      String upload =
          UPLOAD.formatted("First").replace("\"name\": \"Other\"", "\"currency\": \"USD\"");
      assertThat(uploadCatalog(cluster, upload).statusCode()).isEqualTo(200);
      List.of("central-1", "central-2").forEach(cluster::stopNode);

      assertThat(querySpend(cluster, "country")).isEqualTo("400 mixed_currencies");
      assertThat(querySpend(cluster, "advertiser")).isEqualTo("200");
    }
  }

  @Test
  void alignsCubesWithTheAdvertisersZoneWhileAllPeersAreDown(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "http")) {
      List<String> nodeNames = List.of("central-1", "central-2", "central-3");
      for (String nodeName : nodeNames) {
        cluster.startNode(nodeName, Features.ALL);
      }
      TestCluster.waitUntil(
          () -> uploadCatalog(cluster, UPLOAD.formatted("First")).statusCode() == 200);
      nodeNames.forEach(cluster::stopNode);
      NodeContext node = cluster.startNode("central-1", Features.ALL).getContext();
      Replica replica = node.getComponent(Replica.class);
      TestCluster.waitUntil(() -> replica.getStatus().store() != null);
      ShardStore store = replica.getStore();
      long dayStartMs = Instant.parse("2026-07-01T00:00:00Z").toEpochMilli();
      EventBatch batch =
          EventBatch.of(
              LongStream.range(0, 300)
                  .mapToObj(
                      index -> Event.builder("a", dayStartMs + index, EventType.CLICK, 7).build())
                  .toList());

      Futures.composeOn(
              node.getEnvironment().loop(),
              () ->
                  store
                      .fold(List.of(batch), Coverage.EMPTY, Map.of())
                      .thenCompose(_ -> store.compact()))
          .get();

      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        assertThat(
                snapshot
                    .listRollupSets(dayStartMs, Set.of())
                    .getFirst()
                    .rollups()
                    .getFirst()
                    .cellStartsMs())
            .containsExactly(dayStartMs, Instant.parse("2026-07-02T00:00:00+02:00").toEpochMilli());
      }
    }
  }

  private static TestCluster startCatalogNodes(Path root) throws Exception {
    TestCluster cluster = new TestCluster(root, "http");
    List<MetadataLog> logs = new ArrayList<>();
    for (NodeSpec node : cluster.getDirectory().readTopology().getCentralNodes()) {
      logs.add(
          cluster
              .startNode(node.name(), List.of(new MetadataFeature()))
              .getContext()
              .getComponent(MetadataLog.class));
    }
    TestCluster.waitUntil(
        () ->
            logs.stream()
                .allMatch(
                    log ->
                        log.isCaughtUp()
                            && log.getStatus().canVote()
                            && log.getStatus().awaitedImports().isEmpty()));
    return cluster;
  }

  private static void assertSuccess(HttpResponse<String> response) {
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
  }

  private static String querySpend(TestCluster cluster, String groupKey) throws Exception {
    String token =
        cluster
            .getDirectory()
            .createTokenIssuer()
            .createToken("agency", List.of(Scope.REPORT), List.of(7L, 8L), Duration.ofHours(1));
    String body =
        """
        {"advertiser": [7, 8], "from": "today", "to": "today+1d", "group_by": ["%s"],
         "metrics": ["cost_micros"], "names": true}
        """
            .formatted(groupKey);
    return TestCluster.getOutcome(
        cluster.sendRequest(
            cluster
                .createRequest("central-3", "/v1/query", token)
                .POST(HttpRequest.BodyPublishers.ofString(body))));
  }

  private static HttpResponse<String> uploadCatalog(TestCluster cluster, String body)
      throws Exception {
    return uploadCatalog(cluster, "", body);
  }

  private static HttpResponse<String> uploadCatalog(TestCluster cluster, String query, String body)
      throws Exception {
    return cluster.sendRequest(
        cluster
            .createRequest("central-1", "/v1/catalog" + query, cluster.createToken(Scope.ADMIN))
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpResponse<String> readCatalog(TestCluster cluster, String suffix)
      throws Exception {
    return cluster.sendRequest(
        cluster.createRequest(
            "central-3", "/v1/catalog" + suffix, cluster.createToken(Scope.REPORT)));
  }
}
