package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;

/** The phases that send live events at the peak rate. Not thread-safe. */
record LivePhases(
    MeasuredSystem system, WorkloadOptions workload, EventGenerator history, Measurement result) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Measures the CPU time from request to compacted, without queries. */
  void measureIngest() throws IOException, InterruptedException, TimeoutException {
    system.waitUntilCompacted();
    double startSeconds = system.getCpuSeconds();
    try (IngestDriver ingest = startIngest()) {
      Thread.sleep(Duration.ofSeconds(workload.durationSeconds));
      ingest.drainBatches(TIMEOUT);
      system.waitUntilCompacted();
      double driverSeconds = system.isEmbedded() ? ingest.getGenerationCpuSeconds() : 0;
      result.addFigure(
          "ingest k/CPU s",
          ingest.getEventCount() / 1e3 / (system.getCpuSeconds() - startSeconds - driverSeconds));
    }
  }

  /** Times queries during ingest, and keeps the answers that no live event can change. */
  void measureReports(
      String label, LongFunction<GeneratedQuery> queries, double queryRate, int durationSeconds)
      throws IOException, InterruptedException, TimeoutException {
    long closedEndMs =
        history.getArrivalTimeMs(history.getEventCount()) - EventGenerator.MAX_LATENESS_MS;
    Map<JsonNode, String> closedAnswers = new ConcurrentHashMap<>();
    LongAdder partialCount = new LongAdder();
    try (IngestDriver ingest = startIngest();
        QueryDriver reports =
            new QueryDriver(
                system,
                queries,
                (sample, answer) -> {
                  partialCount.add(ClusterClient.isPartial(answer) ? 1 : 0);
                  JsonNode request = sample.query().request();
                  if (ReferenceReport.parseTimeMs(request.get("to")) <= closedEndMs) {
                    closedAnswers.put(request, answer);
                  }
                })) {
      reports.setRate(queryRate);
      long startMs = System.currentTimeMillis() + workload.warmupSeconds * 1_000L;
      TimeWindow window = new TimeWindow(startMs, startMs + durationSeconds * 1_000L);
      Thread.sleep(window.getRemainingMs());
      ingest.setRate(0);
      reports.setRate(0);
      System.err.println(system.describeState());
      reports.drainQueries(TIMEOUT);
      ingest.drainBatches(TIMEOUT);
      result.addFigure(label + " k events/s", window.getEventRate(ingest.getSamples()) / 1e3);
      addQueryFigures(
          label, window.selectSamples(reports.getSamples(), QueryDriver.Sample::timing));
      result.addFigure(
          label + " partial %", 100.0 * partialCount.sum() / reports.getSamples().size());
    }
    result.addAnswers(label, closedAnswers, system);
  }

  private void addQueryFigures(String label, List<QueryDriver.Sample> samples) {
    QueryDriver.describeSlowest(samples).forEach(System.err::println);
    result.addLatencies(label, samples);
    result.addPercentile(label + " dashboard p99", 99, samples, QuerySelection.DASHBOARD);
    result.addFigure(
        label + " missed %",
        100.0 * samples.stream().filter(QueryDriver.Sample::isMiss).count() / samples.size());
  }

  private IngestDriver startIngest() {
    IngestDriver ingest =
        new IngestDriver(system, history.getCatalog(), system.getBatchSize(workload));
    ingest.setRate(workload.eventRate);
    return ingest;
  }
}
