package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentSnapshot;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.Revision;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks before a statement or a deletion must see every acknowledged event. */
class DeletionGateTest {
  @Test
  void watermarksAheadOfTheCoordinatorsClockDoNotHideACutOffSite(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      String marchId =
          cluster
              .fetchJson(
                  "central-1", "/v1/statements", Map.of("from", "2026-03-01", "to", "2026-04-01"))
              .get("id")
              .asText();
      List.of("east-1", "east-2", "east-3").forEach(cluster.nodes::stopNode);

      assertThat(
              List.of(
                  TestCluster.getOutcome(sendBehindWatermarks(cluster, "/v1/unbilled", null)),
                  createApril(cluster, marchId).path("cut_off_sites").toString()))
          .containsExactly("503 site_unreachable", "[\"east\"]");
    }
  }

  @Test
  void siteDoesNotAcknowledgeARequestThatBeganBeforeThePurgesFence(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      NodeEnvironment site = cluster.nodes.getContext("east-1").getEnvironment();
      Topology topology = site.topology();
      URI url = URI.create(topology.getNode("east-1").url());
      byte[] event = Json.toBytes(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5));
      // A small body would be received before the handler starts.
      byte[] padding = "\n".repeat(1 << 20).getBytes(StandardCharsets.UTF_8);
      try (Socket socket = new Socket(url.getHost(), url.getPort())) {
        OutputStream output = socket.getOutputStream();
        output.write(
            "POST /v1/events HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer %s\r\nContent-Type: application/x-ndjson\r\nContent-Length: %d\r\n\r\n"
                .formatted(cluster.nodes.createToken(Scope.BACKFILL), padding.length + event.length)
                .getBytes(StandardCharsets.UTF_8));
        output.write(padding);
        TestCluster.waitUntil(
            () ->
                cluster
                    .sendRequest("east-1", Scope.ADMIN, "/metrics", null)
                    .body()
                    .matches("(?s).*\nadrollup_ingest_buffered_bytes(\\{[^}]*})? [1-9].*"));
        Topology fenced =
            cluster
                .nodes
                .getDirectory()
                .signTopology(
                    topology.withSettings(
                        RetentionSettings.addId(
                            topology.settings(),
                            RetentionSettings.PURGING_ADVERTISERS,
                            TestCluster.ADVERTISER)));
        Futures.await(Futures.composeOn(site.loop(), () -> site.topologyStore().install(fenced)));

        output.write(event);

        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .startsWith("HTTP/1.1 503")
            .contains("retention_changed");
      }
    }
  }

  @Test
  void statementWaitsForAPendingPurge(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      Map<String, String> request = Map.of("from", "2026-03-01", "to", "2026-04-01");
      cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "7");
      AtomicReference<String> outcome = new AtomicReference<>();
      TestCluster.waitUntil(
          () -> {
            outcome.set(
                TestCluster.getOutcome(
                    cluster.sendRequest("central-1", Scope.BILLING, "/v1/statements", request)));
            return Set.of("200", "503 retention_changed").contains(outcome.get());
          });

      assertThat(outcome).hasValue("503 retention_changed");
      cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "");
      assertThat(cluster.requestStatement(request).statusCode()).isEqualTo(200);
    }
  }

  @Test
  void pendingAppendCannotFollowTheCheckBeforeAPurge(@TempDir Path root) throws Exception {
    assertPendingAppendIsFenced(root, 1);
  }

  @Test
  void pendingFirstAppendCannotFollowTheCheckBeforeAPurge(@TempDir Path root) throws Exception {
    assertPendingAppendIsFenced(root, 0);
  }

  @Test
  void topologyThatDeletesUnbilledAmountsIsRefusedWithoutTheCommand(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.fetchJson(
          "central-1", "/v1/statements", Map.of("from", "2026-02-01", "to", "2026-03-01"));
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      String purged = RetentionSettings.PURGED_ADVERTISERS.key();

      assertThat(publishSetting(cluster, purged, "")).isEqualTo("409 topology_conflict");
      assertThat(publishSetting(cluster, RetentionSettings.PURGING_ADVERTISERS.key(), ""))
          .isEqualTo("200");
      assertThat(publishSetting(cluster, purged, "")).isEqualTo("409 unbilled_amounts");
      assertThat(publishSetting(cluster, purged, "?discard_unbilled=true")).isEqualTo("200");
    }
  }

  /** Sets key to the test's advertiser, and returns the first outcome that is not 503. */
  private static String publishSetting(BillingCluster cluster, String key, String query)
      throws Exception {
    Topology current = cluster.nodes.getContext("central-1").getEnvironment().topology();
    Topology next =
        cluster
            .nodes
            .getDirectory()
            .signTopology(
                current.withSettings(
                    current.settings().with(key, Long.toString(TestCluster.ADVERTISER))));
    HttpRequest.Builder request =
        cluster
            .nodes
            .createRequest(
                "central-1", "/v1/topology" + query, cluster.nodes.createToken(Scope.ADMIN))
            .header("Content-Type", "application/json")
            .PUT(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(next)));
    AtomicReference<String> outcome = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          outcome.set(TestCluster.getOutcome(cluster.nodes.sendRequest(request)));
          return !outcome.get().startsWith("503");
        });
    return outcome.get();
  }

  @Test
  void firstAppendThatBeganBeforeAPurgeAddsNoEntry(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      DocumentStore documents =
          cluster.nodes.getContext("central-1").getComponent(DocumentStore.class);
      DocumentSnapshot snapshot = documents.readSnapshot();
      cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "7");
      cluster.fetchJson("central-2", "/v1/unbilled?advertiser=7", null);
      cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "");

      assertThat(new Ledger(documents).appendEntry(snapshot, "delayed", List.of())).isFalse();

      Map<String, String> request = Map.of("from", "2026-03-01", "to", "2026-04-01");
      String id = cluster.fetchJson("central-1", "/v1/statements", request).get("id").asText();
      assertThat(cluster.fetchJson("central-2", "/v1/statements", null).findValuesAsText("id"))
          .containsExactly(id);
    }
  }

  @Test
  void reportCountsNoPartOfAnAdvertiserWhileShardsApplyItsPurge(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of(), 2)) {
      cluster.sendEvents(
          IntStream.range(0, 50)
              .mapToObj(index -> BillingCluster.createEvent(index, BillingCluster.MARCH_MS, 1))
              .toList());
      Topology topology = cluster.nodes.getDirectory().readTopology();
      for (NodeSpec node : topology.getCentralNodes()) {
        cluster.waitUntilFolded(node.name());
      }
      // Replicas apply a purge once per poll interval. This test applies it to each shard itself.
      cluster.installSetting(QuerySettings.WATERMARK_WAIT.key(), "100ms");
      cluster.installSetting(MirrorSettings.POLL_INTERVAL.key(), "1m");
      Thread.sleep(1_000);
      cluster.installSetting(
          RetentionSettings.PURGED_ADVERTISERS.key(), Long.toString(TestCluster.ADVERTISER));
      Retention purge =
          new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(TestCluster.ADVERTISER));
      Map<String, Object> query =
          Map.of("from", "2026-03-01", "to", "2026-03-02", "metrics", List.of("clicks"));

      List<String> outcomes = new ArrayList<>();
      for (Shard shard : topology.shards()) {
        for (String replica : shard.replicas()) {
          cluster.callStore(replica, store -> store.applyRetention(purge));
        }
        HttpResponse<String> response =
            cluster.sendRequest("central-1", Scope.ADMIN, "/v1/query", query);
        outcomes.add(
            response.statusCode() == 200
                ? "clicks=" + Json.MAPPER.readTree(response.body()).at("/rows/0/clicks").asLong()
                : TestCluster.getOutcome(response));
      }

      assertThat(outcomes.getFirst()).isIn("503 shard_unavailable", "clicks=0");
      assertThat(outcomes.getLast()).isEqualTo("clicks=0");
    }
  }

  /** Delays the append after entryCount entries, as a coordinator does that is paused. */
  private static void assertPendingAppendIsFenced(Path root, int entryCount) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      DocumentStore documents =
          cluster.nodes.getContext("central-1").getComponent(DocumentStore.class);
      for (int index = 0; index < entryCount; index++) {
        cluster.fetchJson(
            "central-1",
            "/v1/statements",
            Map.of("from", "2026-01-01", "to", "2026-02-01", "advertiser", index + 1));
      }
      Map<String, String> period =
          Map.of("from", "2026-03-01T00:00:00Z", "to", "2026-04-01T00:00:00Z", "time_zone", "UTC");
      byte[] content =
          Json.toBytes(
              Map.of(
                  "format_version",
                  2,
                  "period",
                  period,
                  "rows",
                  List.of(),
                  "adjustments",
                  List.of(),
                  "data_loss",
                  List.of()));
      String id = DocumentId.computeDigest(content);

      String entry =
          Json.MAPPER.writeValueAsString(
              Map.of(
                  "format_version",
                  1,
                  "id",
                  id,
                  "created_at",
                  "2026-04-02T00:00:00Z",
                  "period",
                  period));
      DocumentSnapshot snapshot = documents.readSnapshot();

      cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "7");
      cluster.fetchJson("central-2", "/v1/unbilled?advertiser=7", null);

      List<Revision> attachments = List.of(Revision.create("statement-content", id, 0, content));
      assertThat(new Ledger(documents).appendEntry(snapshot, entry, attachments)).isFalse();
      assertThat(cluster.fetchJson("central-2", "/v1/statements", null).findValuesAsText("id"))
          .hasSize(entryCount);
    }
  }

  private static JsonNode createApril(BillingCluster cluster, String marchId) throws Exception {
    Map<String, String> request =
        Map.of("from", "2026-04-01", "to", "2026-05-01", "previous", marchId);
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          response.set(sendBehindWatermarks(cluster, "/v1/statements", request));
          return response.get().statusCode() == 200;
        });
    return Json.MAPPER.readTree(response.get().body());
  }

  /** Sends a request to a coordinator that sees the same watermarks as with a slow clock. */
  private static HttpResponse<String> sendBehindWatermarks(
      BillingCluster cluster, String path, @Nullable Object body) throws Exception {
    // Replicas discard a watermark that is over 5 s ahead.
    Map<String, Long> watermarksMs = Map.of("east", System.currentTimeMillis() + 4_500);
    for (String replica : List.of("central-1", "central-2", "central-3")) {
      cluster.callStore(replica, store -> store.fold(List.of(), Coverage.EMPTY, watermarksMs));
    }
    return cluster.sendRequest("central-1", Scope.BILLING, path, body);
  }
}
