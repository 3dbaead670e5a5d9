package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.cli.billing.ReconcileCommand;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.RunStatus;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The cost of a full reconciliation at rest, the time of a statement, and their effect on reports.
 */
final class ReconciliationScenario implements Scenario {
  @Override
  public Supplier<String> execute(ScenarioLoad load, TimeWindow baseline)
      throws IOException, InterruptedException, TimeoutException {
    ClusterFile cluster = load.cluster.readClusterFile();
    try (ApiClient central =
        new ApiClient(
            cluster.createConnection(
                node -> node.role() == NodeRole.CENTRAL, cluster.tokens().admin()),
            ScenarioLoad.TIMEOUT,
            ScenarioLoad.TIMEOUT)) {
      long startMs = System.currentTimeMillis();
      reconcileAll(central);
      TimeWindow underLoad = new TimeWindow(startMs, System.currentTimeMillis());

      load.setLoad(0, 0);
      load.getClient().waitUntilCompacted(ScenarioLoad.TIMEOUT);
      double startCpuSeconds = load.readCpuSeconds();
      RunStatus run = reconcileAll(central);
      double cpuSeconds = load.readCpuSeconds() - startCpuSeconds;

      LocalDate closedDate = LocalDate.now(ZoneOffset.UTC).minusDays(3);
      long startNanos = System.nanoTime();
      int rowCount =
          central
              .sendRequest(
                  ApiRequest.of("POST", "/v1/statements")
                      .asIdempotent()
                      .withJsonBody(
                          Json.MAPPER
                              .createObjectNode()
                              .put("from", closedDate.minusDays(30).toString())
                              .put("to", closedDate.toString())))
              .parseJson()
              .path("rows")
              .size();
      double statementMs = Timing.measureSince(startNanos).latencyMs();
      load.setLoad(1, 1);
      return () ->
          "%,d events on every replica and %,d log events in %.1f CPU s, %d differences, errors %s; a statement of %,d rows in %.0f ms; under load %s"
              .formatted(
                  run.rowCount() / Topology.REPLICATION_FACTOR,
                  run.logEventCount(),
                  cpuSeconds,
                  run.differenceCount(),
                  run.errors(),
                  rowCount,
                  statementMs,
                  load.getLatencies(underLoad));
    }
  }

  private static RunStatus reconcileAll(ApiClient central)
      throws IOException, InterruptedException {
    return ReconcileCommand.waitForRun(
        central,
        central
            .postJson("/v1/reconciliation", Json.MAPPER.createObjectNode().put("full", true))
            .path("id")
            .asText());
  }
}
