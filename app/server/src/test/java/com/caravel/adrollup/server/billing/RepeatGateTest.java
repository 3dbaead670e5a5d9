package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatRequest;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.store.StoreSnapshot;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bills chains that receive re-stamped copies. Each test has its own advertiser. */
class RepeatGateTest {
  private static final String REFUSAL = "409 repeated_events";

  @TempDir private static Path root;
  private static BillingCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new BillingCluster(root);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesACopyInABilledPeriodWhoseSumsAVoidKeepsEqual() throws Exception {
    Event other = createConversion(1, "other", "2026-01-12T10:00:00Z");
    cluster.sendEvents(List.of(createConversion(1, "order", "2026-01-10T10:00:00Z"), other));
    String januaryId = createStatement(1, 1, Map.of());
    Event copy = createConversion(1, "order", "2026-01-10T12:05:00Z");

    cluster.sendEvents(List.of(copy, createVoid(other)));
    assertThat(TestCluster.getOutcome(requestStatement(1, 2, Map.of("previous", januaryId))))
        .isEqualTo(REFUSAL);

    cluster.sendEvents(List.of(createVoid(copy)));
    createStatement(1, 2, Map.of("previous", januaryId));
  }

  @Test
  void refusesARepricedCopyOfAnEventBeforeTheChain() throws Exception {
    cluster.sendEvents(List.of(createConversion(2, "order", "2026-01-31T23:59:58Z")));
    Event copy = createConversion(2, "order", "2026-02-01T00:00:03Z");
    cluster.sendEvents(List.of(copy));
    cluster.sendEvents(List.of(copy.toBuilder().setRevision(1).setCostMicros(8).build()));

    HttpResponse<String> response = requestStatement(2, 2, Map.of());

    assertThat(TestCluster.getOutcome(response)).isEqualTo(REFUSAL);
    assertThat(response.body()).contains("events=1 cost_micros=8 ");
  }

  @Test
  void acceptanceCoversOnlyTheCopiesThatWereBilled() throws Exception {
    Event other = createConversion(3, "other", "2026-01-12T10:00:00Z");
    cluster.sendEvents(
        List.of(
            createConversion(3, "order", "2026-01-10T10:00:00Z"),
            createConversion(3, "order", "2026-01-11T10:00:00Z"),
            other));
    String januaryId = createStatement(3, 1, Map.of("accept_repeats", true));
    String februaryId = createStatement(3, 2, Map.of("previous", januaryId));

    cluster.sendEvents(
        List.of(createConversion(3, "order", "2026-01-13T10:00:00Z"), createVoid(other)));
    HttpResponse<String> response = requestStatement(3, 3, Map.of("previous", februaryId));

    assertThat(TestCluster.getOutcome(response)).isEqualTo(REFUSAL);
    assertThat(response.body()).contains("events=1 ");
  }

  @Test
  void rawRowsOfAnUnbilledCopyCannotExpire() throws Exception {
    cluster.sendEvents(
        List.of(
            createConversion(5, "order", "2025-06-10T10:00:00Z"),
            createConversion(5, "order", "2025-06-11T10:00:00Z")));
    cluster.fetchJson(
        "central-1",
        "/v1/statements",
        Map.of("advertiser", 5, "from", "2025-06-01", "to", "2025-07-01", "accept_repeats", true));
    String path = "/v1/unbilled?raw_before=2025-08-01";
    assertThat(cluster.fetchJson("central-1", path, null).get("obstacles")).isEmpty();

    cluster.sendEvents(List.of(createConversion(5, "order", "2025-07-10T10:00:00Z")));

    assertThat(cluster.fetchJson("central-1", path, null).get("obstacles").findValuesAsText("from"))
        .containsExactly("2025-07-10T10:00:00.000Z");
  }

  @Test
  void acceptanceOfOneAdvertiserDoesNotLetTheCopyOfAnotherExpire() throws Exception {
    cluster.sendEvents(List.of(createConversion(6, "order", "2024-06-10T10:00:00Z")));
    Event copy = createConversion(6, "order", "2024-06-11T10:00:00Z");
    cluster.sendEvents(List.of(copy));
    cluster.fetchJson(
        "central-1",
        "/v1/statements",
        Map.of("advertiser", 6, "from", "2024-05-01", "to", "2024-06-01"));
    cluster.fetchJson(
        "central-1",
        "/v1/statements",
        Map.of("advertiser", 7, "from", "2024-06-01", "to", "2024-07-01", "accept_repeats", true));

    List<String> obstacles = listObstacles("2024-07-01");
    cluster.sendEvents(List.of(createVoid(copy)));

    assertThat(obstacles).singleElement().asString().contains("advertiser=6 ");
  }

  @Test
  void originalOfAnUnbilledCopyCannotExpire() throws Exception {
    cluster.sendEvents(List.of(createConversion(8, "order", "2023-06-30T23:59:58Z")));
    Event copy = createConversion(8, "order", "2023-07-01T00:00:03Z");
    cluster.sendEvents(List.of(copy));
    cluster.fetchJson(
        "central-1",
        "/v1/statements",
        Map.of("advertiser", 8, "from", "2023-06-01", "to", "2023-07-01"));

    List<String> obstaclesBeforeOriginal = listObstacles("2023-06-30");
    List<String> obstaclesAfterOriginal = listObstacles("2023-07-01");
    cluster.sendEvents(List.of(createVoid(copy)));

    assertThat(obstaclesBeforeOriginal).isEmpty();
    assertThat(obstaclesAfterOriginal).singleElement().asString().contains("advertiser=8 ");
    assertThat(listObstacles("2023-07-01")).isEmpty();
  }

  @Test
  void originalOfACopyInAnOpenDayCannotExpire() throws Exception {
    Instant now = Instant.now();
    LocalDate day = LocalDate.ofInstant(now, ZoneOffset.UTC).minusDays(10);
    cluster.sendEvents(List.of(createConversion(9, "order", day + "T10:00:00Z")));
    cluster.sendEvents(List.of(createConversion(9, "order", now.minusSeconds(60).toString())));
    long rawFloorMs = day.plusDays(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
    for (String replica : List.of("central-1", "central-2", "central-3")) {
      cluster.waitUntilFolded(replica);
    }

    assertThat(findCopiesAtExpiry(9, rawFloorMs - Duration.ofDays(1).toMillis())).isEmpty();
    assertThat(findCopiesAtExpiry(9, rawFloorMs)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "Impressions are compared only if one time is the other's, rounded",
      withExceptions = AssertionError.class)
  void refusesAnImpressionThatWasRetriedWithALaterTime() throws Exception {
    long timeMs = Instant.parse("2026-01-10T10:00:00.123Z").toEpochMilli();
    cluster.sendEvents(
        List.of(
            Event.builder("view", timeMs, EventType.IMPRESSION, 10).build(),
            Event.builder("view", timeMs + 2_345, EventType.IMPRESSION, 10).build()));

    assertThat(TestCluster.getOutcome(requestStatement(10, 1, Map.of()))).isEqualTo(REFUSAL);
  }

  @Test
  @ExpectedToFail(
      value = "An expired original leaves no id to compare",
      withExceptions = AssertionError.class)
  void refusesACopyThatArrivesAfterItsOriginalHasExpired() throws Exception {
    cluster.sendEvents(List.of(createConversion(11, "order", "2022-01-31T23:00:00Z")));
    cluster.installSetting(RetentionSettings.RAW_FLOOR.key(), "2022-02-01");
    for (String replica : List.of("central-1", "central-2", "central-3")) {
      TestCluster.waitUntil(
          () -> {
            try (StoreSnapshot snapshot = cluster.getStore(replica).pinSnapshot()) {
              return snapshot.getRetention().rawFloorMs() > 0;
            }
          });
    }
    cluster.sendEvents(List.of(createConversion(11, "order", "2022-02-01T01:00:00Z")));

    HttpResponse<String> response =
        cluster.requestStatement(
            Map.of("advertiser", 11, "from", "2022-02-01", "to", "2022-03-01"));

    assertThat(TestCluster.getOutcome(response)).isEqualTo(REFUSAL);
  }

  @Test
  @ExpectedToFail(
      value = "Clicks are compared only if one time is the other's, rounded",
      withExceptions = AssertionError.class)
  void refusesAClickThatWasRetriedWithALaterTime() throws Exception {
    long timeMs = Instant.parse("2026-01-10T10:00:00.123Z").toEpochMilli();
    cluster.sendEvents(List.of(Event.builder("click", timeMs, EventType.CLICK, 4).build()));
    cluster.sendEvents(List.of(Event.builder("click", timeMs + 2_345, EventType.CLICK, 4).build()));

    assertThat(TestCluster.getOutcome(requestStatement(4, 1, Map.of()))).isEqualTo(REFUSAL);
  }

  private static List<Event> findCopiesAtExpiry(long advertiser, long rawFloorMs) throws Exception {
    TimeRange range = new TimeRange(rawFloorMs, RepeatFinder.computeSearchEndMs(rawFloorMs));
    RepeatRequest request =
        new RepeatRequest(
            range,
            id -> id == advertiser ? List.of(range) : List.of(),
            CompletenessRequirement.NONE,
            Map.of(),
            _ -> false,
            rawFloorMs);
    RepeatFinder finder = cluster.nodes.getContext("central-1").getComponent(RepeatFinder.class);
    return BillingCluster.retryUntilReconciled(() -> finder.findCopiesAtExpiry(request));
  }

  private static List<String> listObstacles(String rawFloor) throws Exception {
    return cluster
        .fetchJson("central-1", "/v1/unbilled?raw_before=" + rawFloor, null)
        .get("obstacles")
        .findValuesAsText("detail");
  }

  private static Event createConversion(long advertiser, String id, String time) {
    return Event.builder(id, Instant.parse(time).toEpochMilli(), EventType.CONVERSION, advertiser)
        .setCostMicros(9)
        .build();
  }

  private static Event createVoid(Event event) {
    return event.toBuilder().setRevision(1).setVoid(true).build();
  }

  private static String createStatement(long advertiser, int month, Map<String, Object> fields)
      throws Exception {
    HttpResponse<String> response = requestStatement(advertiser, month, fields);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body()).get("id").asText();
  }

  /** Requests the statement of a month of 2026. */
  private static HttpResponse<String> requestStatement(
      long advertiser, int month, Map<String, Object> fields) throws Exception {
    Map<String, Object> request = new HashMap<>(fields);
    request.put("advertiser", advertiser);
    request.put("from", YearMonth.of(2026, month).atDay(1).toString());
    request.put("to", YearMonth.of(2026, month + 1).atDay(1).toString());
    return cluster.requestStatement(request);
  }
}
