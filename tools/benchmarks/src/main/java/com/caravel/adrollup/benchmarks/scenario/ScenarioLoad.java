package com.caravel.adrollup.benchmarks.scenario;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.FreshnessDriver;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.cli.local.LocalCluster;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;

/** The continuous load on a local cluster, and the figures that a scenario takes from it. */
final class ScenarioLoad implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** The p99 latencies of one phase. An unanswered report counts as infinitely slow. */
  record Latencies(
      double reportMs,
      double acknowledgementMs,
      double maxAcknowledgementMs,
      double freshnessMs,
      long unansweredCount) {
    @Override
    public String toString() {
      return "p99 report %.0f, acknowledgement %.0f (max %.0f), freshness %.0f ms; %d reports unanswered"
          .formatted(
              reportMs, acknowledgementMs, maxAcknowledgementMs, freshnessMs, unansweredCount);
    }
  }

  final LocalCluster cluster;
  final WorkloadOptions workload;
  final EventGenerator history;
  final QueryGenerator queries;
  final IngestDriver ingest;
  final QueryDriver reports;
  final FreshnessDriver freshness;
  private final Queue<Timing> lags = new ConcurrentLinkedQueue<>();
  private final List<ClusterClient> clients = new CopyOnWriteArrayList<>();

  ScenarioLoad(LocalCluster cluster, WorkloadOptions workload) throws IOException {
    this.cluster = cluster;
    this.workload = workload;
    long nowMs = System.currentTimeMillis();
    history = workload.createHistory(nowMs);
    queries = new QueryGenerator(history.getCatalog(), history.getArrivalTimeMs(0), nowMs);
    avoidNodes(List.of());
    ingest = new IngestDriver(this::sendBatch, history.getCatalog(), workload.getBatchSize());
    reports =
        new QueryDriver(this::executeQuery, queries::getQuery, (_, answer) -> recordLag(answer));
    freshness = new FreshnessDriver(this::sendBatch, this::executeQuery);
  }

  ClusterClient getClient() {
    return clients.getLast();
  }

  /** Sends later requests to all nodes except nodeNames. */
  void avoidNodes(List<String> nodeNames) throws IOException {
    ClusterFile file = cluster.readClusterFile();
    clients.add(
        new ClusterClient(
            new ClusterFile(
                file.nodes().stream().filter(node -> !nodeNames.contains(node.name())).toList(),
                file.tokens(),
                file.caFile())));
  }

  /** Sets the event and query rates as shares of the peak. */
  void setLoad(double eventShare, double queryShare) {
    ingest.setRate(eventShare * workload.eventRate);
    reports.setRate(queryShare * workload.queryRate);
    freshness.setRate(Math.min(eventShare, queryShare) * 12);
  }

  void changeSetting(String assignment) throws IOException {
    changeTopology("set", assignment);
  }

  void changeTopology(String command, String argument) throws IOException {
    if (Main.runCommand(
            "topology", command, argument, "--data-dir", cluster.getDirectory().root().toString())
        != 0) {
      throw new IOException("The command 'topology %s %s' failed".formatted(command, argument));
    }
  }

  void setCut(String site, boolean cut) throws IOException {
    cluster.getLinks().updateConditions(site, conditions -> conditions.withCut(cut));
  }

  /** Waits for one phase, of --seconds. */
  TimeWindow runPhase() throws InterruptedException {
    long startMs = System.currentTimeMillis();
    Thread.sleep(Duration.ofSeconds(workload.durationSeconds));
    return new TimeWindow(startMs, System.currentTimeMillis());
  }

  /** Waits until an answer includes every event that was acknowledged before this call. */
  TimeWindow waitForWatermark() throws InterruptedException, TimeoutException {
    long startMs = System.currentTimeMillis();
    while (lags.stream().noneMatch(lag -> lag.startMs() - lag.latencyMs() >= startMs)) {
      if (System.currentTimeMillis() - startMs > TIMEOUT.toMillis()) {
        throw new TimeoutException("The watermark has not caught up after timeout=" + TIMEOUT);
      }
      Thread.sleep(100);
    }
    return new TimeWindow(startMs, System.currentTimeMillis());
  }

  /** Only complete once the drivers are drained, because a running request has no sample yet. */
  Latencies getLatencies(TimeWindow window) {
    List<Timing> acknowledgements =
        window.selectSamples(
            ingest.getSamples().stream().map(IngestDriver.Sample::timing).toList(),
            timing -> timing);
    return new Latencies(
        getReportP99Ms(window, QuerySelection.MIX),
        Timing.getPercentileMs(acknowledgements.stream(), 99),
        Timing.getPercentileMs(acknowledgements.stream(), 100),
        Timing.getPercentileMs(
            window.selectSamples(freshness.getSamples(), FreshnessDriver.Sample::timing).stream()
                .map(FreshnessDriver.Sample::timing),
            99),
        window.selectSamples(reports.getSamples(), QueryDriver.Sample::timing).stream()
            .filter(sample -> sample.error() != null)
            .count());
  }

  double getReportP99Ms(TimeWindow window, QuerySelection selection) {
    return Timing.getPercentileMs(
        selection.selectTimings(
            window.selectSamples(reports.getSamples(), QueryDriver.Sample::timing)),
        99);
  }

  Map<String, List<Timing>> getTimingsBySeries() {
    return new TreeMap<>(
        Map.of(
            "watermark lag",
            List.copyOf(lags),
            "report",
            reports.getSamples().stream().map(QueryDriver.Sample::timing).toList(),
            "acknowledgement",
            ingest.getSamples().stream().map(IngestDriver.Sample::timing).toList(),
            "saved to visible",
            freshness.getSamples().stream().map(FreshnessDriver.Sample::timing).toList()));
  }

  double readCpuSeconds() throws IOException, InterruptedException {
    return getClient().readMetrics(NodeRole.SITE).getCpuSeconds()
        + getClient().readMetrics(NodeRole.CENTRAL).getCpuSeconds();
  }

  void drainDrivers() throws InterruptedException, TimeoutException {
    setLoad(0, 0);
    ingest.drainBatches(TIMEOUT);
    freshness.drainProbes(TIMEOUT);
    reports.drainQueries(TIMEOUT);
  }

  String executeQuery(JsonNode request) throws IOException, InterruptedException {
    return getClient().executeQuery(request);
  }

  void sendBatch(int siteIndex, byte[] ndjson) throws IOException, InterruptedException {
    getClient().sendBatch(siteIndex, ndjson);
  }

  @Override
  public void close() {
    ingest.close();
    reports.close();
    freshness.close();
    clients.forEach(ClusterClient::close);
  }

  /** Finds the watermark without parsing the rows, which precede it. */
  private void recordLag(String answer) {
    String key = "\"watermark\":\"";
    int start = answer.indexOf(key, answer.lastIndexOf("\"completeness\"")) + key.length();
    long nowMs = System.currentTimeMillis();
    lags.add(
        new Timing(
            nowMs,
            (double)
                (nowMs
                    - Instant.parse(answer.substring(start, answer.indexOf('"', start)))
                        .toEpochMilli())));
  }
}
