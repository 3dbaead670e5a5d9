package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatementTest {
  private static final List<String> CENTRAL_NODES = List.of("central-1", "central-2", "central-3");
  private static final String PATH = "/v1/statements";
  private static final Map<String, String> MARCH = Map.of("from", "2026-03-01", "to", "2026-04-01");

  @Test
  void billsEachMicroOnceAlongAChain(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      Event first = BillingCluster.createEvent(0, BillingCluster.MARCH_MS, Long.MAX_VALUE);
      Event second = BillingCluster.createEvent(1, BillingCluster.MARCH_MS, 20);
      cluster.sendEvents(
          List.of(first, second, BillingCluster.createEvent(2, BillingCluster.MARCH_MS, 3)));
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest(
                      "central-1",
                      Scope.BILLING,
                      PATH,
                      Map.of("from", "2026-03-01", "to", "2100-01-01"))))
          .isEqualTo("503 not_closed");
      assertThat(
              TestCluster.getOutcome(cluster.sendRequest("central-1", Scope.BILLING, PATH, MARCH)))
          .isEqualTo("503 not_reconciled");
      JsonNode march = cluster.fetchJson("central-1", PATH, MARCH);
      String marchId = march.get("id").asText();
      assertThat(march.get("rows").findValuesAsText("cost_micros"))
          .containsExactly("9223372036854775810", "20");
      assertThat(cluster.fetchJson("central-2", PATH, MARCH)).isEqualTo(march);

      cluster.nodes.stopNode("central-1");
      long aprilMs = Instant.parse("2026-04-01T00:00:00Z").toEpochMilli();
      cluster.sendEvents(
          List.of(
              second.toBuilder().setRevision(1).setVoid(true).build(),
              second,
              BillingCluster.createEvent(4, aprilMs - 1, 500),
              BillingCluster.createEvent(6, aprilMs, 7)));
      assertThat(cluster.fetchJson("central-3", PATH + "/" + marchId, null)).isEqualTo(march);
      assertThat(fetchAdjustments(cluster, marchId)).containsExactly("500", "-20");

      JsonNode april =
          cluster.fetchJson(
              "central-3",
              PATH,
              Map.of("from", "2026-04-01", "to", "2026-05-01", "previous", marchId));
      assertThat(april.get("rows").findValuesAsText("cost_micros")).containsExactly("7");
      assertThat(april.get("adjustments").findValuesAsText("cost_micros"))
          .containsExactly("500", "-20");
      assertThat(fetchAdjustments(cluster, april.get("id").asText())).isEmpty();
      cluster.sendEvents(List.of(second.toBuilder().setRevision(2).setCostMicros(15).build()));
      assertThat(fetchAdjustments(cluster, april.get("id").asText())).containsExactly("15");

      assertThat(cluster.fetchJson("central-2", PATH, null).findValuesAsText("id"))
          .containsExactly(marchId, april.get("id").asText());
      for (String overlapOrGap : List.of("2026-03-31", "2026-04-01T05:30:00Z")) {
        assertThat(
                TestCluster.getOutcome(
                    cluster.sendRequest(
                        "central-2",
                        Scope.BILLING,
                        PATH,
                        Map.of("from", overlapOrGap, "to", "2026-05-01", "previous", marchId))))
            .isEqualTo("400 invalid_previous");
      }
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest(
                      "central-2", Scope.BILLING, PATH + "/" + "0".repeat(64), null)))
          .isEqualTo("404 statement_not_found");
    }
  }

  @Test
  void billsInCatalogZonesAndAllowsOneSuccessor(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.fetchJson(
          "central-1",
          "/v1/catalog",
          Map.of(
              "advertisers",
              List.of(
                  Map.of("id", "7", "currency", "JPY", "time_zone", "Asia/Tokyo"),
                  Map.of("id", "8", "currency", "USD", "time_zone", "America/New_York"),
                  Map.of("id", "9"))));
      long lateMarchMs = Instant.parse("2026-03-31T20:00:00Z").toEpochMilli();
      cluster.sendEvents(
          LongStream.of(7, 8, 9)
              .mapToObj(
                  advertiser ->
                      Event.builder("click", lateMarchMs, EventType.CLICK, advertiser)
                          .setCostMicros(100 * advertiser)
                          .build())
              .toList());
      cluster.sendEvents(
          List.of(
              Event.builder("click", lateMarchMs, EventType.CLICK, 8).setCostMicros(801).build()));
      JsonNode march = cluster.fetchJson("central-2", PATH, MARCH);
      String marchId = march.get("id").asText();
      assertThat(march.get("rows").findValuesAsText("cost_micros")).containsExactly("800", "900");
      assertThat(march.get("rows").findValuesAsText("currency")).containsExactly("USD", "null");
      assertThat(march.get("conflicts")).hasToString("[{\"advertiser\":8,\"count\":1}]");

      Map<String, String> aprilRequest =
          Map.of("from", "2026-04-01", "to", "2026-05-01", "previous", marchId);
      JsonNode april = cluster.fetchJson("central-3", PATH, aprilRequest);
      String aprilId = april.get("id").asText();
      assertThat(april.get("rows").findValuesAsText("cost_micros")).containsExactly("700");
      assertThat(april.get("rows").findValuesAsText("currency")).containsExactly("JPY");

      // The last ledger entry is voted on again under a new topology version.
      cluster.installSetting(RetentionSettings.PURGED_ADVERTISERS.key(), "10");
      // A request that is in progress when the purge reaches its node gets retention_changed.
      NodeEnvironment site = cluster.nodes.getContext("east-1").getEnvironment();
      TestCluster.waitUntil(
          () -> RetentionSettings.getRejectedAdvertisers(site.settings()).contains(10L));
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      Map<String, String> replacementRequest =
          Map.of("from", "2026-04-01", "to", "2026-05-01", "replaces", aprilId);
      for (Map<String, String> request :
          List.of(
              aprilRequest,
              Map.of("from", "2026-04-01", "to", "2026-05-01"),
              Map.of("from", "2026-04-01", "to", "2026-04-15", "previous", marchId),
              Map.of("from", "2026-03-01", "to", "2026-04-01", "replaces", marchId))) {
        assertConflict(cluster, request, "statement_conflict");
      }
      JsonNode replacement = cluster.fetchJson("central-1", PATH, replacementRequest);
      String replacementId = replacement.get("id").asText();
      assertThat(replacement.get("previous").asText()).isEqualTo(marchId);
      assertThat(replacement.get("adjustments").findValuesAsText("period_from"))
          .containsExactly("2026-02-28T15:00:00.000Z");
      assertThat(cluster.fetchJson("central-2", PATH, replacementRequest)).isEqualTo(replacement);
      assertConflict(
          cluster,
          Map.of("from", "2026-05-01", "to", "2026-06-01", "previous", aprilId),
          "statement_conflict");
      JsonNode replaced =
          cluster.fetchJson("central-3", PATH + "?replaced=true", null).get("statements");
      assertThat(replaced.findValuesAsText("replaced_by")).containsExactly(replacementId);
      assertThat(Instant.parse(replaced.at("/0/created_at").asText())).isBefore(Instant.now());
      assertThat(
              cluster
                  .fetchJson("central-3", PATH + "?to=2026-04-01&advertiser=8", null)
                  .findValuesAsText("id"))
          .containsExactly(marchId);

      assertConflict(
          cluster,
          Map.of("from", "2026-03-01", "to", "2026-04-01", "advertiser", "8"),
          "statement_conflict");
      String juneId =
          cluster
              .fetchJson(
                  "central-1",
                  PATH,
                  Map.of("from", "2026-05-31", "to", "2026-07-01", "advertiser", 8))
              .get("id")
              .asText();
      assertThat(fetchAsAdvertiser(cluster, PATH).findValuesAsText("id"))
          .containsExactly(marchId, aprilId, replacementId);
      for (String id : List.of(marchId, replacementId)) {
        JsonNode own = fetchAsAdvertiser(cluster, PATH + "/" + id);
        assertThat(own.findValuesAsText("advertiser")).containsOnly("null", "7");
        assertThat(own.has("purged_advertisers")).isFalse();
      }
      assertThat(fetchAsAdvertiser(cluster, PATH + "/" + juneId).get("code").asText())
          .isEqualTo("statement_not_found");
      assertThat(
              fetchAsAdvertiser(cluster, PATH + "/" + marchId + "?advertiser=8")
                  .get("code")
                  .asText())
          .isEqualTo("advertiser_forbidden");

      // Copies in a period that is already billed would become an adjustment.
      cluster.sendEvents(
          LongStream.of(1, 2)
              .mapToObj(
                  offsetMs ->
                      Event.builder("order", lateMarchMs + offsetMs, EventType.CONVERSION, 9)
                          .build())
              .toList());
      Map<String, String> mayRequest =
          Map.of("from", "2026-05-01", "to", "2026-06-01", "previous", replacementId);
      assertThat(assertConflict(cluster, mayRequest, "repeated_events").get("repeats"))
          .hasToString("[{\"advertiser\":9,\"events\":1,\"cost_micros\":0,\"revenue_micros\":0}]");
      cluster.fetchJson(
          "central-1",
          "/v1/catalog",
          Map.of("advertisers", List.of(Map.of("id", "9", "accept_repeats", true))));
      JsonNode may = cluster.fetchJson("central-2", PATH, mayRequest);
      assertThat(may.findValuesAsText("conversions")).containsExactly("2");
      assertThat(may.get("overlaps"))
          .hasToString("[{\"advertiser\":8,\"statement\":\"%s\"}]", juneId);
      assertThat(may.at("/bounds/1/to").asText()).isEqualTo("2026-05-31T04:00:00.000Z");
    }
  }

  private static JsonNode fetchAsAdvertiser(BillingCluster cluster, String path) throws Exception {
    return Json.MAPPER.readTree(cluster.sendRequest("central-2", Scope.REPORT, path, null).body());
  }

  /** Returns the response body. */
  private static JsonNode assertConflict(
      BillingCluster cluster, Map<String, String> request, String expectedCode) throws Exception {
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          response.set(cluster.sendRequest("central-2", Scope.BILLING, PATH, request));
          return response.get().statusCode() != 503;
        });
    assertThat(TestCluster.getOutcome(response.get()))
        .as("%s", request)
        .isEqualTo("409 " + expectedCode);
    return Json.MAPPER.readTree(response.get().body());
  }

  @Test
  void refusesToDenyAStatementWhileOneCopyIsLostAndTheOtherIsUnreachable(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.nodes.stopNode("central-3");
      String id = cluster.fetchJson("central-1", PATH, MARCH).get("id").asText();
      cluster.nodes.stopNode("central-1");
      cluster.nodes.stopNode("central-2");
      Files.move(Path.of(cluster.nodes.readConfig("central-2").dataDir()), root.resolve("lost"));
      cluster.nodes.startNode("central-2", Features.ALL);
      cluster.nodes.startNode("central-3", Features.ALL);

      for (String node : List.of("central-2", "central-3")) {
        for (String path : List.of(PATH, PATH + "/" + id)) {
          assertThat(TestCluster.getOutcome(cluster.sendRequest(node, Scope.BILLING, path, null)))
              .isEqualTo("503 documents_unavailable");
        }
      }
      cluster.nodes.startNode("central-1", Features.ALL);
      assertThat(cluster.fetchJson("central-2", PATH, null).findValuesAsText("id"))
          .containsExactly(id);
    }
  }

  @Test
  void refundsNothingWhileReplicasApplyAPurge(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      String id = cluster.fetchJson("central-1", PATH, MARCH).get("id").asText();
      // Replicas apply a purge once per poll interval. This test applies it to one after another.
      cluster.installSetting(MirrorSettings.POLL_INTERVAL.key(), "1m");
      // A query waits this long at each replica that lacks the purge, and then tries the next.
      cluster.installSetting(QuerySettings.WATERMARK_WAIT.key(), "200ms");
      Thread.sleep(500);
      cluster.installSetting(
          RetentionSettings.PURGED_ADVERTISERS.key(), Long.toString(TestCluster.ADVERTISER));
      Retention purge =
          new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(TestCluster.ADVERTISER));

      for (String replica : CENTRAL_NODES) {
        NodeContext context = cluster.nodes.getContext(replica);
        Futures.await(
            Futures.composeOn(
                context.getEnvironment().loop(),
                () -> context.getComponent(Replica.class).getStore().applyRetention(purge)));
        for (String coordinator : CENTRAL_NODES) {
          assertThat(
                  cluster
                      .fetchJson(coordinator, PATH + "/" + id + "/adjustments", null)
                      .get("rows"))
              .isEmpty();
        }
      }
    }
  }

  private static List<String> fetchAdjustments(BillingCluster cluster, String id) throws Exception {
    return cluster
        .fetchJson(
            "central-2",
            "%s/%s/adjustments?min_watermark=%d"
                .formatted(PATH, id, System.currentTimeMillis() + 1),
            null)
        .findValuesAsText("cost_micros");
  }
}
