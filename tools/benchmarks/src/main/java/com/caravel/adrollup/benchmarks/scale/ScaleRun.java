package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.compare.ScanShape;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.ClusterMetrics;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;

/** The measurements of one cluster size. */
final class ScaleRun {
  private static final Duration HISTORY_DURATION = Duration.ofDays(2);
  private static final Duration IDLE_DURATION = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_ATTEMPTS = 500;
  private static final String SENT_BYTES_METRIC = "adrollup_rpc_sent_bytes_total";
  private static final int BATCH_SIZE = 5_000;
  private static final int SCAN_CLIENT_COUNT = 32;
  private static final int DASHBOARD_CLIENTS_PER_NODE = 4;
  private static final int CHECKED_DASHBOARD_COUNT = 10;

  /** Short scans give each of many coordinators enough queries to compile its code. */
  private static final Duration WARMUP_RANGE = Duration.ofHours(1);

  private static final List<ScanShape> SHAPES =
      List.of(ScanShape.FEW_GROUPS, ScanShape.MANY_GROUPS, ScanShape.UNSELECTIVE, ScanShape.TOP_N);

  private final PinnedCluster cluster;
  private final ClusterClient client;
  private final ResultTable.Column column;
  private final EventGenerator history;
  private final DeliveryPlan plan;
  private final DistinctAnswers answers = new DistinctAnswers();
  private final LongAdder refusalCount = new LongAdder();

  ScaleRun(
      PinnedCluster cluster,
      ClusterClient client,
      ResultTable.Column column,
      Catalog catalog,
      long eventCount) {
    this.cluster = cluster;
    this.client = client;
    this.column = column;
    long endMs = System.currentTimeMillis();
    history = new EventGenerator(catalog, eventCount, endMs - HISTORY_DURATION.toMillis(), endMs);
    plan = new DeliveryPlan(history, BATCH_SIZE);
  }

  void measureCluster(Duration queryDuration, boolean timesDashboards)
      throws IOException, InterruptedException, TimeoutException {
    new ReplayRun(cluster, client, column, plan).measureIngest();
    measureScans(queryDuration);
    if (timesDashboards) {
      measureDashboards(DashboardLoad.ALL, queryDuration);
      measureDashboards(DashboardLoad.SMALL, queryDuration);
    }
    cluster.setPinned(false);
    measureIdleTraffic();
    column.addValue("Refused and repeated queries", refusalCount.doubleValue());
    column.addValue("Distinct answers checked", answers.checkAnswers(history));
  }

  /** Times raw scans of all of the large advertiser's events, and checks every answer. */
  private void measureScans(Duration duration) throws IOException, InterruptedException {
    ObjectNode totals = ScanShape.createTotalsRequest(history);
    long rowCount =
        Json.MAPPER.readTree(client.executeQuery(totals)).at("/stats/raw_rows_scanned").asLong();
    totals.remove(List.of("advertiser", "source")).putArray("group_by").add("advertiser");
    answers.addAnswer(totals, client.executeQuery(totals));

    Duration warmupDuration = duration.multipliedBy(3).dividedBy(2);
    long startMs = history.getArrivalTimeMs(0);
    createScanLoop(startMs + WARMUP_RANGE.toMillis()).runFor(warmupDuration);
    column.printProgress("Warming up with full scans");
    TimedLoop loop = createScanLoop(history.getArrivalTimeMs(history.getEventCount()));
    loop.runFor(warmupDuration);
    cluster.setPinned(true);
    column.printProgress("Timing the scans");
    double[] before = cluster.readCentralCpuSeconds();
    double compilerSeconds = cluster.readCompilerCpuSeconds();
    TimedLoop.Result result = loop.runFor(duration);
    DoubleSummaryStatistics cpuSeconds =
        ResultTable.summarizeIncrease(before, cluster.readCentralCpuSeconds());
    column.addThroughput("Large queries, million rows/s", result.getRate() * rowCount / 1e6);
    column.addValue(
        "Central CPU use during them, %", 100 * cpuSeconds.getAverage() / result.seconds());
    column.addValue(
        "Central CPU nanoseconds per row",
        cpuSeconds.getSum() * 1e9 / result.operationCount() / rowCount);
    column.addValue(
        "JIT compilers' CPU during them, % of the nodes'",
        100 * (cluster.readCompilerCpuSeconds() - compilerSeconds) / cpuSeconds.getSum());
  }

  /** Returns the large query with index; they take several shapes in turn. */
  static ObjectNode createScanRequest(EventGenerator history, long index) throws IOException {
    return SHAPES.get((int) (index % SHAPES.size())).createRequest(history);
  }

  private TimedLoop createScanLoop(long toMs) {
    return new TimedLoop(
        SCAN_CLIENT_COUNT,
        index -> {
          JsonNode request =
              createScanRequest(history, index).put("to", Instant.ofEpochMilli(toMs).toString());
          answers.addAnswer(request, executeWithRetries(request));
        });
  }

  private void measureDashboards(DashboardLoad load, Duration duration)
      throws IOException, InterruptedException {
    LongFunction<JsonNode> requests = load.createRequests(history);
    TimedLoop loop =
        new TimedLoop(
            DASHBOARD_CLIENTS_PER_NODE * cluster.getCentralCount(),
            index -> {
              JsonNode request = requests.apply(index);
              String answer = executeWithRetries(request);
              if (index < CHECKED_DASHBOARD_COUNT) {
                answers.addAnswer(request, answer);
              }
            });
    loop.runFor(duration);
    column.addThroughput(
        load.getLabel() + " per second", loop.runFor(duration.dividedBy(2)).getRate());
  }

  /**
   * A closed loop saturates the cluster, so refusals are expected. They do not count as answers.
   */
  private String executeWithRetries(JsonNode request) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return client.executeQuery(request);
      } catch (ApiException e) {
        if (!e.isRetryable() || attempt == MAX_ATTEMPTS) {
          throw e;
        }
        refusalCount.increment();
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void measureIdleTraffic() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    double[] before = readNodeValues(SENT_BYTES_METRIC);
    Thread.sleep(IDLE_DURATION);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    DoubleSummaryStatistics sentBytes =
        ResultTable.summarizeIncrease(before, readNodeValues(SENT_BYTES_METRIC));
    column.addValue("Idle bytes/s per central node, mean", sentBytes.getAverage() / seconds);
    column.addValue("Idle bytes/s per central node, maximum", sentBytes.getMax() / seconds);
  }

  private double[] readNodeValues(String series) throws IOException, InterruptedException {
    return client.readMetrics(NodeRole.CENTRAL).pages().stream()
        .mapToDouble(page -> new ClusterMetrics(List.of(page)).getSum(series))
        .toArray();
  }
}
