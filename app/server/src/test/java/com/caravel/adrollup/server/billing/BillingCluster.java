package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.reconcile.StatementGate;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A running cluster, with the requests that the billing and backup tests share. */
public final class BillingCluster implements AutoCloseable {
  public static final long MARCH_MS = Instant.parse("2026-03-01T00:00:00Z").toEpochMilli();

  public final TestCluster nodes;

  /** Only runs and statements audit the logs of this cluster. */
  BillingCluster(Path root) throws Exception {
    this(
        root,
        Map.of(
            StoreSettings.ROLLUP_MIN_ROWS.key(),
            "1",
            ReconcileSettings.AUDIT_NODES.key(),
            "3",
            ReconcileSettings.AUDIT_INTERVAL.key(),
            "1h"));
  }

  public BillingCluster(Path root, Map<String, String> settings) throws Exception {
    this(root, settings, 1);
  }

  BillingCluster(Path root, Map<String, String> settings, int shardCount) throws Exception {
    nodes = new TestCluster(root, "http", shardCount);
    new ClusterInitializer(nodes.getDirectory()).updateSettings(settings);
    nodes.startAllNodes();
  }

  public static Event createEvent(int index, long timeMs, long costMicros) {
    return Event.builder("event-" + index, timeMs, EventType.CLICK, TestCluster.ADVERTISER)
        .setCampaign(index & 1)
        .setCostMicros(costMicros)
        .build();
  }

  public void sendEvents(List<Event> events) throws Exception {
    HttpResponse<String> response = sendRequest("east-1", Scope.BACKFILL, "/v1/events", events);
    assertThat(response.statusCode()).as("%s", response.body()).isEqualTo(200);
  }

  /** Waits until the store of node has every acknowledged event. A report may read another one. */
  public void waitUntilFolded(String node) throws Exception {
    long nowMs = System.currentTimeMillis();
    TestCluster.waitUntil(
        () -> {
          try (StoreSnapshot snapshot = getStore(node).pinSnapshot()) {
            return snapshot.getWatermarksMs().getOrDefault("east", 0L) > nowMs;
          }
        });
  }

  public HttpResponse<String> sendRequest(
      String node, Scope scope, String path, @Nullable Object body) throws Exception {
    HttpRequest.Builder request =
        nodes
            .createRequest(node, path, nodes.createToken(scope))
            .header("Content-Type", "application/json");
    return nodes.sendRequest(
        body == null
            ? request
            : request.POST(HttpRequest.BodyPublishers.ofByteArray(Json.toBytes(body))));
  }

  /** Repeats a request while it is refused, and returns its successful answer. */
  public JsonNode fetchJson(String node, String path, @Nullable Object body) throws Exception {
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    try {
      TestCluster.waitUntil(
          () -> {
            response.set(sendRequest(node, Scope.ADMIN, path, body));
            return response.get().statusCode() != 503;
          });
    } catch (IOException e) {
      throw response.get() == null
          ? e
          : new IOException("Last response: " + response.get().body(), e);
    }
    assertThat(response.get().statusCode()).as("%s", response.get().body()).isIn(200, 202);
    return Json.MAPPER.readTree(response.get().body());
  }

  /** Repeats a request for a statement, and returns the first response whose status is not 503. */
  HttpResponse<String> requestStatement(Map<String, ?> request) throws Exception {
    AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          response.set(sendRequest("central-1", Scope.BILLING, "/v1/statements", request));
          return response.get().statusCode() != 503;
        });
    return response.get();
  }

  /** Runs a reconciliation on central-1, which must have no errors. */
  JsonNode reconcile(boolean full) throws Exception {
    JsonNode run = runReconciliation(full);
    assertThat(run.get("errors")).isEmpty();
    return run;
  }

  /** Runs a reconciliation on central-1, and returns its final status. */
  JsonNode runReconciliation(boolean full) throws Exception {
    fetchJson("central-1", "/v1/reconciliation", Map.of("full", full));
    Callable<JsonNode> fetchRun =
        () -> fetchJson("central-1", "/v1/reconciliation", null).at("/runs/0");
    TestCluster.waitUntil(() -> fetchRun.call().hasNonNull("finished_at"));

    return fetchRun.call();
  }

  /** Repeats call while it throws {@code not_reconciled}. */
  static <T> T retryUntilReconciled(Callable<T> call) throws Exception {
    AtomicReference<T> result = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          try {
            result.set(call.call());
          } catch (ServiceException e) {
            assertThat(e).hasFieldOrPropertyWithValue("code", StatementGate.NOT_RECONCILED);
          }
          return result.get() != null;
        });
    return result.get();
  }

  /** Gives every node a topology in which key has value, so that none installs it mid-request. */
  public void installSetting(String key, String value) throws InterruptedException {
    installTopology(current -> current.withSettings(current.settings().with(key, value)));
  }

  void installTopology(UnaryOperator<Topology> change) throws InterruptedException {
    Topology current = nodes.getContext("central-1").getEnvironment().topology();
    Topology next = nodes.getDirectory().signTopology(change.apply(current));
    for (NodeSpec node : current.nodes()) {
      NodeEnvironment environment = nodes.getContext(node.name()).getEnvironment();
      Futures.await(
          Futures.composeOn(environment.loop(), () -> environment.topologyStore().install(next)));
    }
  }

  ShardStore getStore(String node) {
    return nodes.getContext(node).getComponent(Replica.class).getStore();
  }

  /** Calls action on the node's event loop, and waits for its result. */
  <T> void callStore(String node, Function<ShardStore, CompletableFuture<T>> action)
      throws InterruptedException {
    Futures.await(
        Futures.composeOn(
            nodes.getContext(node).getEnvironment().loop(), () -> action.apply(getStore(node))));
  }

  @Override
  public void close() {
    nodes.close();
  }
}
