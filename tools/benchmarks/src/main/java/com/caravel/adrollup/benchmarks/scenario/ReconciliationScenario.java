package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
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
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * The effect of reconciliation on reports, its CPU cost at rest, and the time of a month's
 * statement.
 */
final class ReconciliationScenario implements Scenario {
  private static final int ROUND_COUNT = 2;
  private static final long IDLE_SAMPLE_MS = 3_000;

  @Override
  public Map<String, String> getSettings() {
    // The log audit must have every event to read.
    return Map.of("log_retention", "24h");
  }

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
      StringJoiner lines = new StringJoiner("\n  ");
      lines.add("first statement, with its reconciliation: " + timeStatement(central));
      for (int repetition = 0; repetition < 3; repetition++) {
        lines.add("recomputed statement: " + timeStatement(central));
      }
      List<TimeWindow> withRun = new ArrayList<>();
      List<TimeWindow> withoutRun = new ArrayList<>();
      // The store grows meanwhile, so the two kinds of phases alternate in a balanced order.
      for (int phase = 0; phase < 2 * ROUND_COUNT; phase++) {
        if (phase % 4 == 1 || phase % 4 == 2) {
          withRun.add(reconcileForPhase(load, central));
        } else {
          withoutRun.add(load.runPhase());
        }
      }
      load.setLoad(0, 0);
      load.getClient().waitUntilCompacted(ScenarioLoad.TIMEOUT);
      for (int repetition = 0; repetition < 2; repetition++) {
        lines.add("at rest: " + measureCpu(load, central));
      }
      int nodeCount = cluster.getNodes(NodeRole.CENTRAL).size();
      load.changeSetting("reconcile_audit_nodes=" + nodeCount);
      lines.add("at rest, audited by %d nodes: %s".formatted(nodeCount, measureCpu(load, central)));
      load.setLoad(1, 1);
      return () ->
          lines
              .add("reports without a run: " + describeReports(load, withoutRun))
              .add("reports during runs: " + describeReports(load, withRun))
              .toString();
    }
  }

  private static TimeWindow reconcileForPhase(ScenarioLoad load, ApiClient central)
      throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    do {
      reconcileAll(central);
    } while (System.currentTimeMillis() - startMs < 1000L * load.workload.durationSeconds);
    return new TimeWindow(startMs, System.currentTimeMillis());
  }

  static String describeReports(ScenarioLoad load, List<TimeWindow> windows) {
    List<Timing> timings =
        windows.stream()
            .flatMap(
                window ->
                    QuerySelection.MIX.selectTimings(
                        window.selectSamples(
                            load.reports.getSamples(), QueryDriver.Sample::timing)))
            .toList();
    return "p50 %.1f, p90 %.1f, p99 %.1f ms (n=%d)"
        .formatted(
            Timing.getPercentileMs(timings.stream(), 50),
            Timing.getPercentileMs(timings.stream(), 90),
            Timing.getPercentileMs(timings.stream(), 99),
            timings.size());
  }

  /** Measures all nodes during one run, and then without one. */
  private static String measureCpu(ScenarioLoad load, ApiClient central)
      throws IOException, InterruptedException {
    long startMs = System.currentTimeMillis();
    double startSeconds = load.readCpuSeconds();
    RunStatus run = reconcileAll(central);
    double endSeconds = load.readCpuSeconds();
    long durationMs = System.currentTimeMillis() - startMs;
    Thread.sleep(IDLE_SAMPLE_MS);
    double idleSeconds = (load.readCpuSeconds() - endSeconds) * durationMs / IDLE_SAMPLE_MS;
    long eventCount = run.rowCount() / Topology.REPLICATION_FACTOR;
    return "%,d stored and %,d log events in %d ms and %.1f CPU s, less %.1f s when idle: %.2f microseconds an event"
        .formatted(
            eventCount,
            run.logEventCount(),
            durationMs,
            endSeconds - startSeconds,
            idleSeconds,
            1e6 * (endSeconds - startSeconds - idleSeconds) / eventCount);
  }

  private static String timeStatement(ApiClient central) throws IOException, InterruptedException {
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    long startNanos = System.nanoTime();
    JsonNode rows =
        central
            .sendRequest(
                ApiRequest.of("POST", "/v1/statements")
                    .asIdempotent()
                    .withJsonBody(
                        Json.MAPPER
                            .createObjectNode()
                            .put("from", today.minusDays(35).toString())
                            .put("to", today.minusDays(3).toString())))
            .parseJson()
            .path("rows");
    return "%.0f ms for %,d rows of %,d advertisers"
        .formatted(
            Timing.measureSince(startNanos).latencyMs(),
            rows.size(),
            Set.copyOf(rows.findValuesAsText("advertiser")).size());
  }

  private static RunStatus reconcileAll(ApiClient central)
      throws IOException, InterruptedException {
    RunStatus run =
        ReconcileCommand.waitForRun(
            central,
            central
                .postJson("/v1/reconciliation", Json.MAPPER.createObjectNode().put("full", true))
                .path("id")
                .asText());
    if (run.differenceCount() > 0 || !run.errors().isEmpty()) {
      throw new IOException("Expected no differences or errors: " + run);
    }
    return run;
  }
}
