package com.caravel.adrollup.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.control.change.UpdateSettings;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.reconcile.RunStatus;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.topology.TopologyFeature;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.StoreSnapshot;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  @Test
  void floorsAndPurgesApplyToReportsAndWrites(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of())) {
      List<Event> events =
          IntStream.range(0, 30)
              .mapToObj(
                  day -> BillingCluster.createEvent(day, BillingCluster.MARCH_MS + day * DAY_MS, 1))
              .toList();
      cluster.sendEvents(events);
      cluster.sendEvents(
          List.of(
              Event.builder("other", BillingCluster.MARCH_MS + 15 * DAY_MS, EventType.CLICK, 8)
                  .build()));
      assertThat(countClicks(cluster, "2026-03-01")).isEqualTo(31);

      // The operator's clock alone cannot expire current events.
      ClusterObservation now = observeCluster(cluster);
      var wrongClock =
          new ClusterObservation(
              now.topology(),
              Long.MAX_VALUE,
              now.siteNodes(),
              now.replicas(),
              now.diskHistories(),
              now.retiredLogs());
      assertThatThrownBy(() -> new RaiseRetentionFloors("2199-01-01", null).planStep(wrongClock))
          .hasMessageContaining("oldest watermark");

      executeChange(cluster, new RaiseRetentionFloors("2026-03-21", "2026-03-11"));
      waitForRetention(
          cluster, retention -> retention.rawFloorMs() == BillingCluster.MARCH_MS + 20 * DAY_MS);
      assertThat(countClicks(cluster, "2026-03-11")).isEqualTo(21);
      checkSqlWithoutLowerBound(cluster);
      assertThat(
              cluster
                  .sendRequest("central-1", Scope.ADMIN, "/v1/query", createQuery("2026-03-10"))
                  .body())
          .contains("data_expired");
      assertThat(
              cluster
                  .sendRequest("east-1", Scope.BACKFILL, "/v1/events", events.subList(19, 20))
                  .body())
          .contains("event_expired");
      assertThatThrownBy(() -> executeChange(cluster, new RaiseRetentionFloors("2026-03-20", null)))
          .hasMessageContaining("cannot be lowered");

      executeChange(
          cluster,
          new UpdateSettings(
              settings -> settings.with(RetentionSettings.PURGED_ADVERTISERS.key(), "7")));
      waitForRetention(cluster, retention -> retention.isPurged(7));
      assertThat(countClicks(cluster, "2026-03-11")).isEqualTo(1);
      assertThat(
              cluster
                  .sendRequest("east-1", Scope.BACKFILL, "/v1/events", events.subList(29, 30))
                  .body())
          .contains("advertiser_purged");

      JsonNode statement =
          cluster.fetchJson(
              "central-1", "/v1/statements", Map.of("from", "2026-03-11", "to", "2026-04-01"));
      assertThat(statement.get("rows").findValuesAsText("advertiser")).containsExactly("8");

      // Reconciliation must not take deleted events, which the site still has, for lost ones.
      cluster.fetchJson("central-1", "/v1/reconciliation", Map.of("full", true));
      TestCluster.waitUntil(
          () ->
              cluster
                  .fetchJson("central-1", "/v1/reconciliation", null)
                  .at("/runs/0")
                  .hasNonNull("finished_at"));
      RunStatus run =
          Json.MAPPER.treeToValue(
              cluster.fetchJson("central-1", "/v1/reconciliation", null).at("/runs/0"),
              RunStatus.class);
      assertThat(run.errors()).isEmpty();
      assertThat(run.differences()).isEmpty();
    }
  }

  @Test
  void changeFeedListsDataThatArrivesAndExpiresBetweenTwoCalls(@TempDir Path root)
      throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of())) {
      String cursor = cluster.fetchJson("central-1", "/v1/changes", null).get("cursor").asText();
      cluster.sendEvents(
          List.of(Event.builder("only", BillingCluster.MARCH_MS, EventType.CLICK, 77).build()));

      executeChange(cluster, new RaiseRetentionFloors("2026-03-11", "2026-03-11"));
      waitForRetention(cluster, retention -> retention.rollupFloorMs() > BillingCluster.MARCH_MS);

      assertThat(
              cluster.fetchJson("central-2", "/v1/changes?cursor=" + cursor, null).get("changes"))
          .map(change -> change.get("advertiser") + " " + change.get("hour").asText())
          .contains("77 2026-03-01T00:00:00Z");
    }
  }

  private static Map<String, Object> createQuery(String from) {
    return Map.of(
        "from",
        from,
        "to",
        "2026-04-01",
        "metrics",
        List.of("clicks"),
        "min_watermark",
        System.currentTimeMillis());
  }

  private static long countClicks(BillingCluster cluster, String from) throws Exception {
    return cluster
        .fetchJson("central-1", "/v1/query", createQuery(from))
        .at("/rows/0/clicks")
        .asLong();
  }

  private static ClusterObservation observeCluster(BillingCluster cluster) throws Exception {
    return Json.MAPPER.treeToValue(
        cluster.fetchJson("central-1", TopologyFeature.OBSERVATION_PATH, null),
        ClusterObservation.class);
  }

  /** The rollup floor is 11 March, and the raw floor 21 March. */
  private static void checkSqlWithoutLowerBound(BillingCluster cluster) throws Exception {
    Map<String, String> expectedRowsBySql =
        Map.of(
            "SELECT count(*) FROM events", "[[21]]",
            "SELECT min(event_time)::date FROM (SELECT * FROM events LIMIT 100) e",
                "[[\"2026-03-21\"]]",
            "SELECT DISTINCT creative, publisher, os FROM events", "[[0,\"\",\"\"]]");
    for (Map.Entry<String, String> entry : expectedRowsBySql.entrySet()) {
      assertThat(
              cluster.fetchJson("central-1", "/v1/sql", Map.of("sql", entry.getKey())).get("rows"))
          .hasToString(entry.getValue());
    }
    for (String sql :
        List.of(
            "SELECT creative, publisher, os, count(*) FROM events GROUP BY 1, 2, 3",
            "SELECT sum(cost_micros / 2) FROM events")) {
      assertThat(
              TestCluster.getOutcome(
                  cluster.sendRequest("central-1", Scope.ADMIN, "/v1/sql", Map.of("sql", sql))))
          .isEqualTo("400 data_expired");
    }
  }

  private static void executeChange(BillingCluster cluster, TopologyChange change)
      throws Exception {
    TestCluster.waitUntil(
        () -> {
          Step step = change.planStep(observeCluster(cluster));
          if (step instanceof Step.Publish publish) {
            byte[] body =
                Json.toBytes(cluster.nodes.getDirectory().signTopology(publish.successor()));
            HttpRequest.Builder request =
                cluster
                    .nodes
                    .createRequest(
                        "central-1",
                        TopologyFeature.TOPOLOGY_PATH
                            + "?discard_unbilled="
                            + (change instanceof UpdateSettings),
                        cluster.nodes.createToken(Scope.ADMIN))
                    .header("Content-Type", "application/json")
                    .PUT(HttpRequest.BodyPublishers.ofByteArray(body));
            assertThat(TestCluster.getOutcome(cluster.nodes.sendRequest(request))).isEqualTo("200");
          }
          return step instanceof Step.Done;
        });
  }

  private static void waitForRetention(BillingCluster cluster, Predicate<Retention> condition)
      throws Exception {
    for (String nodeName : List.of("central-1", "central-2", "central-3")) {
      Replica replica = cluster.nodes.getContext(nodeName).getComponent(Replica.class);
      TestCluster.waitUntil(
          () -> {
            try (StoreSnapshot snapshot = replica.pinSnapshot()) {
              return condition.test(snapshot.getRetention());
            }
          });
    }
  }
}
