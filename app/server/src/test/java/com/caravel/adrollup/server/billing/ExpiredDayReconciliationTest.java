package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReadPosition;
import com.caravel.adrollup.reconcile.ReconciledView;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpiredDayReconciliationTest {
  private static final String FAULTY_NODE = "central-1";
  private static final List<String> CENTRAL_NODES = List.of(FAULTY_NODE, "central-2", "central-3");
  private static final long FLOOR_MS = BillingCluster.MARCH_MS + Duration.ofDays(10).toMillis();
  private static final Retention RETENTION = new Retention(FLOOR_MS, Long.MIN_VALUE, Set.of());
  private static final Map<String, String> PERIOD =
      Map.of("from", "2026-03-01", "to", "2026-04-01");

  private BillingCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    cluster = new BillingCluster(root);
    cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 10)));
    for (String node : CENTRAL_NODES) {
      cluster.waitUntilFolded(node);
    }
    cluster.reconcile(true);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsAndRepairsTheMinority() throws Exception {
    expireWithExtraEvent();
    publishFloor();

    JsonNode run = cluster.reconcile(true);

    assertThat(run.get("differences").findValuesAsText("node")).containsExactly(FAULTY_NODE);
    assertThat(run.get("repaired").asBoolean()).isTrue();
    assertThat(cluster.reconcile(true).get("differences")).isEmpty();
    assertThat(fetchBilledCosts()).containsExactly("10");
  }

  @Test
  void statementDoesNotReadTheMinority() throws Exception {
    expireWithExtraEvent();
    publishFloor();
    StatementGate gate = cluster.nodes.getContext(FAULTY_NODE).getComponent(StatementGate.class);
    TimeRange range = new TimeRange(BillingCluster.MARCH_MS, FLOOR_MS);
    for (String node : List.of("central-2", "central-3")) {
      Replica replica = cluster.nodes.getContext(node).getComponent(Replica.class);
      TestCluster.waitUntil(() -> replica.getExpiredDayVerifier().isVerified(range));
    }
    ReconciledView view = gate.openView(List.of(range), ReadPosition.EMPTY);
    cluster.nodes.stopNode("central-2");
    cluster.nodes.stopNode("central-3");

    assertThatThrownBy(
            () -> view.executeQuery(ReportQuery.builder(range.fromMs(), range.toMs()).build()))
        .hasFieldOrPropertyWithValue("code", StatementGate.NOT_RECONCILED);
  }

  @Test
  void statementWaitsForAMajority() throws Exception {
    expireWithExtraEvent();
    cluster.nodes.stopNode("central-3");
    publishFloor();
    cluster.runReconciliation(true);

    assertThat(cluster.sendRequest(FAULTY_NODE, Scope.BILLING, "/v1/statements", PERIOD).body())
        .contains(StatementGate.NOT_RECONCILED);

    cluster.nodes.startNode("central-3", Features.ALL);
    assertThat(fetchBilledCosts()).containsExactly("10");
  }

  @Test
  void floorOrPurgeThatOnlyOneReplicaHasAppliedIsNoDifference() throws Exception {
    cluster.callStore(FAULTY_NODE, store -> store.applyRetention(RETENTION));
    cluster.callStore(
        "central-2",
        store ->
            store.applyRetention(
                new Retention(FLOOR_MS, Long.MIN_VALUE, Set.of(TestCluster.ADVERTISER))));
    cluster.callStore(FAULTY_NODE, ShardStore::compact);
    cluster.callStore("central-2", ShardStore::compact);

    assertThat(cluster.sendRequest(FAULTY_NODE, Scope.BILLING, "/v1/statements", PERIOD).body())
        .contains("a run has been started");

    Callable<JsonNode> fetchRun =
        () -> cluster.fetchJson(FAULTY_NODE, "/v1/reconciliation", null).at("/runs/0");
    TestCluster.waitUntil(() -> fetchRun.call().hasNonNull("finished_at"));
    assertThat(fetchRun.call().get("differences")).isEmpty();
  }

  /** The restart keeps the faulty node from comparing the day on its own. */
  private void expireWithExtraEvent() throws Exception {
    EventBatch batch =
        EventBatch.of(List.of(BillingCluster.createEvent(2, BillingCluster.MARCH_MS, 5)));
    cluster.callStore(FAULTY_NODE, store -> store.fold(List.of(batch), Coverage.EMPTY, Map.of()));
    cluster.callStore(FAULTY_NODE, store -> store.applyRetention(RETENTION));
    cluster.nodes.stopNode(FAULTY_NODE);
    cluster.nodes.startNode(FAULTY_NODE, Features.ALL);
    TestCluster.waitUntil(
        () -> cluster.nodes.getContext(FAULTY_NODE).collectNotReadyReasons().isEmpty());
  }

  private void publishFloor() throws Exception {
    NodeEnvironment environment = cluster.nodes.getContext("central-2").getEnvironment();
    Topology current = environment.topology();
    Topology next =
        cluster
            .nodes
            .getDirectory()
            .signTopology(
                current.withSettings(
                    current.settings().with(RetentionSettings.RAW_FLOOR.key(), "2026-03-11")));
    cluster.callStore(
        "central-2",
        store ->
            environment
                .topologyStore()
                .install(next)
                .thenCompose(_ -> store.applyRetention(RETENTION))
                .thenCompose(_ -> store.compact()));
  }

  private List<String> fetchBilledCosts() throws Exception {
    return cluster
        .fetchJson(FAULTY_NODE, "/v1/statements", PERIOD)
        .get("rows")
        .findValuesAsText("cost_micros");
  }
}
