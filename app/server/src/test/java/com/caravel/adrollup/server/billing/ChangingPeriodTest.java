package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.reconcile.OpenVoids;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatGate;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Bills periods that change after each reconciliation. The last test leaves nodes stopped. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ChangingPeriodTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final List<String> REPLICAS = List.of("central-1", "central-2", "central-3");
  private static final int MAX_REQUEST_COUNT = 4;

  private static BillingCluster cluster;
  private static int nextEventIndex;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void billsAPeriodThatABackfillChangesBeforeEveryRequest() throws Exception {
    assertBilledDuringBackfill("2026-03-01", "2026-03-02", BillingCluster.MARCH_MS);
  }

  @Test
  @Order(2)
  void discardsWhatItReadFromAReplicaWithARowThatItsPeersLack() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    sendEvent(dayStartMs);
    for (String replica : REPLICAS) {
      cluster.waitUntilFolded(replica);
    }
    StatementGate gate = cluster.nodes.getContext("central-1").getComponent(StatementGate.class);
    BillingCluster.retryUntilReconciled(() -> gate.openView(List.of(day), ReadPosition.EMPTY));
    waitForRun();
    for (String replica : REPLICAS) {
      var wrongRows =
          List.of(
              EventBatch.of(List.of(BillingCluster.createEvent(nextEventIndex++, dayStartMs, 1))));
      cluster.callStore(replica, store -> store.fold(wrongRows, Coverage.EMPTY, Map.of()));
    }
    ReconciledView view = gate.openView(List.of(day), ReadPosition.EMPTY);
    var _ = view.executeQuery(ReportQuery.builder(day.fromMs(), day.toMs()).build());

    assertThatThrownBy(view::confirmReads).hasMessageContaining("a run has been started");
    assertThat(waitForRun().get("repaired").asBoolean()).isTrue();
    assertThatThrownBy(view::confirmReads).hasMessageContaining("was repaired");
  }

  @Test
  @Order(2)
  void queryRefusesAnEventThatArrivesAfterTheCheckOfItsOpenVoid() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + 4 * DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    cluster.fetchJson(
        "central-1",
        "/v1/open-voids",
        Map.of("advertiser", 9, "from", "2026-03-05", "to", "2026-03-06"));
    ReconciledView view = openChangingView(day);
    cluster
        .nodes
        .getContext("central-1")
        .getComponent(OpenVoids.class)
        .checkApplied(view, day, _ -> List.of(day));
    ReportQuery query = ReportQuery.builder(day.fromMs(), day.toMs()).build();
    assertThat(view.executeQuery(query).rows()).hasSize(1);

    foldEvents(Event.builder("late", dayStartMs, EventType.CLICK, 9).setCostMicros(777).build());

    assertThatThrownBy(() -> view.executeQuery(query))
        .hasFieldOrPropertyWithValue("code", "unvoided_events");
  }

  @Test
  @Order(2)
  void refusesAmountsThatAVoidOpenedDuringTheReadsMaySelect() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + 20 * DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    OpenVoids voids = cluster.nodes.getContext("central-1").getComponent(OpenVoids.class);
    List<OpenVoids.OpenVoid> checked = voids.listVoids();
    voids.checkNoneAdded(checked, day, Set.of(11L));

    cluster.fetchJson(
        "central-2",
        "/v1/open-voids",
        Map.of("advertiser", 11, "from", "2026-03-21", "to", "2026-03-22"));

    assertThatThrownBy(() -> voids.checkNoneAdded(checked, day, Set.of(11L)))
        .hasFieldOrPropertyWithValue("code", "not_reconciled");
    voids.checkNoneAdded(checked, day, Set.of(12L));
    voids.checkNoneAdded(checked, new TimeRange(dayStartMs - DAY_MS, dayStartMs), Set.of(11L));
    voids.checkNoneAdded(voids.listVoids(), day, Set.of(11L));
  }

  @Test
  @Order(2)
  void refusesACopyThatIsVoidedAfterItsAmountWasRead() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + 6 * DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    Event copy = Event.builder("order", dayStartMs + 5_000, EventType.CONVERSION, 10).build();
    foldEvents(Event.builder("order", dayStartMs, EventType.CONVERSION, 10).build());
    ReconciledView view = openChangingView(day);
    RepeatFinder repeats = cluster.nodes.getContext("central-1").getComponent(RepeatFinder.class);
    new RepeatGate(repeats, view, day, _ -> List.of(day)).checkNoRepeats(_ -> false);
    ReportQuery query = ReportQuery.builder(day.fromMs(), day.toMs()).build();

    foldEvents(copy);
    assertThatThrownBy(() -> view.executeQuery(query))
        .hasFieldOrPropertyWithValue("code", "repeated_events");

    foldEvents(copy.toBuilder().setVoid(true).setRevision(1).build());
    assertThat(view.executeQuery(query).rows()).hasSize(1);
  }

  @Test
  @Order(2)
  void discardsTheAmountOfAVoidedCopyWhoseAcceptanceIsNotConfirmed() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + 8 * DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    Event copy = Event.builder("order", dayStartMs + 5_000, EventType.CONVERSION, 11).build();
    foldEvents(Event.builder("order", dayStartMs, EventType.CONVERSION, 11).build(), copy);
    ReconciledView view = openChangingView(day);
    RepeatFinder repeats = cluster.nodes.getContext("central-1").getComponent(RepeatFinder.class);
    RepeatGate gate = new RepeatGate(repeats, view, day, _ -> List.of(day));
    gate.checkNoRepeats(_ -> true);

    gate.confirmAcceptedCopies(_ -> true);
    assertThatThrownBy(() -> gate.confirmAcceptedCopies(_ -> false))
        .hasFieldOrPropertyWithValue("code", "repeated_events");

    foldEvents(copy.toBuilder().setVoid(true).setRevision(1).build());
    assertThatThrownBy(() -> gate.confirmAcceptedCopies(_ -> false))
        .hasMessageContaining("was voided");
  }

  @Test
  @Order(2)
  void readsAChangingPeriodWhoseChecksOutlastTheQueryTimeout() throws Exception {
    long dayStartMs = BillingCluster.MARCH_MS + 10 * DAY_MS;
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + DAY_MS);
    ReconciledView view = openChangingView(day);
    view.addQueryCheck((_, _) -> Thread.sleep(1_500));
    cluster.installSetting("query_timeout", "1s");
    try {
      assertThat(view.executeQuery(ReportQuery.builder(day.fromMs(), day.toMs()).build()).rows())
          .singleElement()
          .extracting(row -> row.getLowBits(Metric.COST_MICROS))
          .isEqualTo(2L);
      view.confirmReads();
    } finally {
      cluster.installSetting("query_timeout", "60s");
      waitForRun();
    }
  }

  @Test
  @Order(3)
  void billsSuchAPeriodWithoutOneCentralNodeAndOneSiteNode() throws Exception {
    List.of("central-3", "east-3").forEach(cluster.nodes::stopNode);
    assertBilledDuringBackfill("2026-03-03", "2026-03-04", BillingCluster.MARCH_MS + 2 * DAY_MS);
  }

  /** Each run ends before the next event, so no request finds the period verified. */
  private static void assertBilledDuringBackfill(String from, String to, long timeMs)
      throws Exception {
    long expectedCostMicros = 0;
    HttpResponse<String> response;
    do {
      sendEvent(timeMs);
      expectedCostMicros++;
      response =
          cluster.sendRequest(
              "central-1", Scope.BILLING, "/v1/statements", Map.of("from", from, "to", to));
      waitForRun();
    } while (response.statusCode() == 503 && expectedCostMicros < MAX_REQUEST_COUNT);

    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
    JsonNode statement = Json.MAPPER.readTree(response.body());
    assertThat(statement.findValues("cost_micros").stream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(expectedCostMicros);
    assertThat(statement.has("unaudited")).isFalse();
  }

  /** Opens a view of day, which has changed since its last reconciliation. */
  private static ReconciledView openChangingView(TimeRange day) throws Exception {
    StatementGate gate = cluster.nodes.getContext("central-1").getComponent(StatementGate.class);
    foldEvents(BillingCluster.createEvent(nextEventIndex++, day.fromMs(), 1));
    BillingCluster.retryUntilReconciled(() -> gate.openView(List.of(day), ReadPosition.EMPTY));
    waitForRun();
    foldEvents(BillingCluster.createEvent(nextEventIndex++, day.fromMs(), 1));
    return gate.openView(List.of(day), ReadPosition.EMPTY);
  }

  private static void foldEvents(Event... events) throws Exception {
    cluster.sendEvents(List.of(events));
    for (String replica : REPLICAS) {
      cluster.waitUntilFolded(replica);
    }
  }

  private static void sendEvent(long timeMs) throws Exception {
    cluster.sendEvents(List.of(BillingCluster.createEvent(nextEventIndex++, timeMs, 1)));
  }

  /** Returns the latest run once it has finished, or a missing node if there is none. */
  private static JsonNode waitForRun() throws Exception {
    TestCluster.waitUntil(
        () -> fetchRuns().valueStream().allMatch(run -> run.hasNonNull("finished_at")));
    return fetchRuns().path(0);
  }

  private static JsonNode fetchRuns() throws Exception {
    return cluster.fetchJson("central-1", "/v1/reconciliation", null).get("runs");
  }
}
