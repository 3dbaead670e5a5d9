package com.caravel.adrollup.benchmarks.run;

import com.caravel.adrollup.benchmarks.load.AnswerChecker;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.FreshnessDriver;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.PauseMeter;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Measures the main job on a running cluster, and checks the answers. */
@Command(
    name = "run",
    description =
        "Loads history into a running, empty cluster, then times ingest and reports together. Exits with 1 if an answer is wrong.")
public final class RunCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int HISTORY_BATCH_SIZE = 10_000;
  private static final int PROBES_PER_SECOND = 10;

  @Spec private CommandSpec spec;
  @Mixin private WorkloadOptions workload;

  @Option(names = "--data-dir", required = true, description = "The directory of cluster.json.")
  private Path dataDirectory;

  @Option(
      names = "--checked-queries",
      description =
          "Queries that are checked against the reference, during ingest and again after it (default: ${DEFAULT-VALUE}).")
  private int checkedQueryCount = 500;

  @Option(names = "--columnar", description = "Sends columnar batches instead of NDJSON.")
  private boolean isColumnar;

  private final AnswerChecker checker = new AnswerChecker();
  private final RunSummary summary = new RunSummary();
  private final LongAdder partialAnswerCount = new LongAdder();

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    long endMs = System.currentTimeMillis();
    EventGenerator history = workload.createHistory(endMs);
    QueryGenerator queries =
        new QueryGenerator(history.getCatalog(), history.getArrivalTimeMs(0), endMs);
    summary.addLine(workload.toString());
    try (ClusterClient cluster = new ClusterClient(dataDirectory)) {
      if (cluster.readMetrics(NodeRole.CENTRAL).getSum("adrollup_stored_events") > 0) {
        throw new IOException(
            "The cluster in %s must be empty for its answers to be checked"
                .formatted(dataDirectory));
      }
      cluster.setColumnar(isColumnar);
      loadHistory(cluster, history);
      List<AnswerChecker.Delivery> deliveries = runLoad(cluster, history.getCatalog(), queries);
      if (checkedQueryCount == 0) {
        summary.addLine(
            "answers: not checked; %d marked partial".formatted(partialAnswerCount.sum()));
        return 0;
      }
      printProgress("Checking answers");
      repeatCheckedQueries(cluster, queries);
      AnswerChecker.Result result = checker.checkAnswers(history, deliveries);
      result.differences().stream().limit(10).forEach(this::printProgress);
      summary.addLine(
          "answers: %d checked exactly, %d against bounds, %d wrong; %d marked partial"
              .formatted(
                  result.exactCount(),
                  result.boundedCount(),
                  result.differences().size(),
                  partialAnswerCount.sum()));
      return result.differences().isEmpty() ? 0 : 1;
    } finally {
      spec.commandLine().getOut().println(summary);
    }
  }

  private void loadHistory(ClusterClient cluster, EventGenerator history)
      throws IOException, InterruptedException, TimeoutException {
    printProgress("Loading history");
    RunSummary.Usage before = RunSummary.Usage.read(cluster);
    DeliveryPlan plan = new DeliveryPlan(history, HISTORY_BATCH_SIZE);
    cluster.sendHistory(plan, 0, plan.getBatchCount(), TIMEOUT);
    double savedSeconds = before.getAgeSeconds();
    cluster.waitUntilVisible(TIMEOUT);
    double visibleSeconds = before.getAgeSeconds();
    cluster.waitUntilCompacted(TIMEOUT);
    summary.addLine(
        "history: saved after %.1f s, visible %.1f s, compacted %.1f s"
            .formatted(savedSeconds, visibleSeconds, before.getAgeSeconds()));
    summary.addUsage("history", history.getEventCount(), before, RunSummary.Usage.read(cluster));
  }

  private List<AnswerChecker.Delivery> runLoad(
      ClusterClient cluster, Catalog catalog, QueryGenerator queries)
      throws IOException, InterruptedException, TimeoutException {
    printProgress("Sending events and queries");
    RunSummary.Usage before = RunSummary.Usage.read(cluster);
    try (IngestDriver ingest = new IngestDriver(cluster, catalog, workload.getBatchSize());
        QueryDriver reports = new QueryDriver(cluster, queries::getQuery, this::recordAnswer);
        PauseMeter pauses = new PauseMeter();
        FreshnessDriver freshness = new FreshnessDriver(cluster, cluster)) {
      ingest.setRate(workload.getMeanEventRate());
      reports.setRate(workload.queryRate);
      freshness.setRate(PROBES_PER_SECOND);
      // Code is compiled at the mean rate first; a cold start at the peak rate leaves a backlog.
      Thread.sleep(Duration.ofSeconds(2L * workload.warmupSeconds));
      ingest.setRate(workload.eventRate);
      TimeWindow window = TimeWindow.startAfterWarmup(workload);
      monitorCluster(cluster, window);
      ingest.setRate(0);
      reports.setRate(0);
      freshness.drainProbes(TIMEOUT);
      ingest.drainBatches(TIMEOUT);
      reports.drainQueries(TIMEOUT);
      List<QueryDriver.Sample> samples =
          window.selectSamples(reports.getSamples(), QueryDriver.Sample::timing);
      QueryDriver.describeSlowest(samples).forEach(this::printProgress);
      summary.addQueries(samples);
      summary.addIngest(ingest, freshness, window);
      summary.addLine(
          "longest pause of the load driver: %.0f ms".formatted(pauses.getLongestPauseMs(window)));
      cluster.waitUntilCompacted(TIMEOUT);
      summary.addUsage(
          "live with reports", ingest.getEventCount(), before, RunSummary.Usage.read(cluster));
      return AnswerChecker.listDeliveries(ingest, freshness);
    }
  }

  /** Prints, until window ends, the gauges that show whether folding and compaction keep up. */
  private void monitorCluster(ClusterClient cluster, TimeWindow window)
      throws IOException, InterruptedException {
    while (window.getRemainingMs() > 0) {
      try {
        printProgress(cluster.readMetrics(NodeRole.CENTRAL).describeReplicas());
      } catch (IOException e) {
        printProgress("replica maxima are unavailable: " + e.getMessage());
      }
      Thread.sleep(Math.min(5_000, window.getRemainingMs()));
    }
  }

  private void recordAnswer(QueryDriver.Sample sample, String json) {
    if (ClusterClient.isPartial(json)) {
      partialAnswerCount.increment();
    }
    if (sample.index() % getCheckStride() == 0
        && sample.index() / getCheckStride() < checkedQueryCount) {
      checker.addAnswer(sample.query().request(), json);
    }
  }

  /** Asks the checked queries again at rest, and for totals that show any loss or double count. */
  private void repeatCheckedQueries(ClusterClient cluster, QueryGenerator queries)
      throws IOException, InterruptedException {
    ObjectNode totals =
        Json.MAPPER
            .createObjectNode()
            .put("from", "2000-01-01T00:00:00Z")
            .put(
                "to",
                Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.HOURS).toString());
    totals.putArray("group_by").add("advertiser");
    checker.addAnswer(totals, cluster.executeQuery(totals));
    for (int index = 0; index < checkedQueryCount; index++) {
      JsonNode request = queries.getQuery(index * getCheckStride()).request();
      try {
        checker.addAnswer(request, cluster.executeQuery(request));
      } catch (ApiException e) {
        summary.addLine("refused at rest: " + e.getCode());
      }
    }
  }

  private long getCheckStride() {
    long queryCount =
        (long) workload.queryRate * (workload.warmupSeconds + workload.durationSeconds);
    return Math.max(1, queryCount / Math.max(1, checkedQueryCount));
  }

  private void printProgress(String message) {
    spec.commandLine().getErr().println(message);
  }
}
