package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.ClusterClient;
import com.caravel.adrollup.benchmarks.load.IngestDriver;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.TimeWindow;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.benchmarks.load.WorkloadOptions;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Takes one system through the phases of the comparison. Not thread-safe. */
final class SystemRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int HISTORY_BATCH_SIZE = 10_000;
  private static final int COMPARED_QUERY_COUNT = 500;
  private static final int CLIENT_COUNT = 4;
  private static final long SCAN_NANOS = 1_000_000_000;
  private static final double DASHBOARD_P99_MS = 300;
  private static final long THROUGHPUT_STEP_MS = 3_000;
  private static final double INITIAL_QUERY_RATE = 200;
  private static final double MIN_QUERY_RATE = 10;
  private static final double QUERY_RATE_PRECISION = 1.2;
  // Each phase has its own range of query indexes, so none repeats an earlier phase's queries.
  private static final long PHASE_QUERY_COUNT = 1_000_000;

  private final MeasuredSystem system;
  private final WorkloadOptions workload;
  private final EventGenerator history;
  private final QueryGenerator queries;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final Map<String, JsonNode> answers = new ConcurrentHashMap<>();

  SystemRun(MeasuredSystem system, WorkloadOptions workload, long historyEndMs) {
    this.system = system;
    this.workload = workload;
    history = workload.createHistory(historyEndMs);
    queries = new QueryGenerator(history.getCatalog(), history.getArrivalTimeMs(0), historyEndMs);
  }

  Measurement measureSystem() throws IOException, InterruptedException, TimeoutException {
    measureHistoryLoad();
    executeQueries(PHASE_QUERY_COUNT);
    answers.clear();
    addLatencies("first-time", executeQueries(0));
    addLatencies("repeated", executeQueries(0));
    measureScans();
    measureThroughput();
    if (workload.eventRate > 0) {
      measureUnderIngest("mean", workload.getMeanEventRate(), 2 * PHASE_QUERY_COUNT);
      measureUnderIngest("peak", workload.eventRate, 3 * PHASE_QUERY_COUNT);
    }
    return new Measurement(system.getVersion(), figures, answers);
  }

  /** Times the second half of the history; the first half warms up the code. */
  private void measureHistoryLoad() throws IOException, InterruptedException, TimeoutException {
    DeliveryPlan plan = new DeliveryPlan(history, HISTORY_BATCH_SIZE);
    long middleIndex = plan.getBatchCount() / 2;
    system.loadHistory(plan, 0, middleIndex);
    double startSeconds = system.getCpuSeconds();
    system.loadHistory(plan, middleIndex, plan.getBatchCount());
    long eventCount = history.getEventCount() - middleIndex * HISTORY_BATCH_SIZE;
    addFigure("ingest k/CPU s", eventCount / 1e3 / (system.getCpuSeconds() - startSeconds));
    MeasuredSystem.StorageSize size = system.getStorageSize();
    addFigure("raw B/event", size.rawBytes());
    addFigure("rollup B/event", size.rollupBytes());
    addFigure("index B/event", size.indexBytes());
  }

  private List<Timing> executeQueries(long firstIndex) throws IOException, InterruptedException {
    Queue<Timing> timings = new ConcurrentLinkedQueue<>();
    ClosedLoop.executeAll(
        COMPARED_QUERY_COUNT,
        CLIENT_COUNT,
        index -> timings.add(recordAnswer(queries.getQuery(firstIndex + index).request())));
    return List.copyOf(timings);
  }

  /** Executes request and keeps its rows. The latency of an unanswered request is infinite. */
  private Timing recordAnswer(JsonNode request) throws InterruptedException {
    long startNanos = System.nanoTime();
    try {
      String answer = system.executeQuery(request);
      Timing timing = Timing.measureSince(startNanos);
      answers.put(request.toString(), system.parseRows(request, answer));
      return timing;
    } catch (IOException e) {
      System.err.printf("Unanswered: %s; request=%s%n", e.getMessage(), request);
      return new Timing(System.currentTimeMillis(), Double.POSITIVE_INFINITY);
    }
  }

  private void measureScans() throws IOException, InterruptedException {
    JsonNode totalsRequest = ScanShape.createTotalsRequest(history);
    JsonNode totals = system.parseRows(totalsRequest, system.executeQuery(totalsRequest)).get(0);
    long rowCount =
        Stream.of("impressions", "clicks", "conversions")
            .mapToLong(name -> totals.get(name).asLong())
            .sum();
    double logarithmSum = 0;
    for (ScanShape shape : ScanShape.values()) {
      JsonNode request = shape.createRequest(history);
      repeatScan(request);
      double startSeconds = system.getCpuSeconds();
      double rate = rowCount / 1e6 * repeatScan(request) / (system.getCpuSeconds() - startSeconds);
      addFigure("scan " + shape.getLabel(), rate);
      logarithmSum += Math.log(rate);
    }
    addFigure("scan geometric mean", Math.exp(logarithmSum / ScanShape.values().length));
  }

  /** Repeats request for a second, and returns the number of answers, or 0 after a refusal. */
  private int repeatScan(JsonNode request) throws InterruptedException {
    long startNanos = System.nanoTime();
    int answerCount = 0;
    for (; System.nanoTime() - startNanos < SCAN_NANOS; answerCount++) {
      if (Double.isInfinite(recordAnswer(request).latencyMs())) {
        return 0;
      }
    }
    return answerCount;
  }

  /**
   * Finds the highest rate of dashboard queries that meets their p99, by doubling and bisection.
   */
  private void measureThroughput() throws InterruptedException, TimeoutException {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = INITIAL_QUERY_RATE;
    for (long phase = 4;
        rate >= MIN_QUERY_RATE && failedRate > passedRate * QUERY_RATE_PRECISION;
        phase++) {
      if (measureDashboardP99(rate, phase * PHASE_QUERY_COUNT) <= DASHBOARD_P99_MS) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate =
          passedRate == 0 ? rate / 2 : Math.min(2 * passedRate, Math.sqrt(passedRate * failedRate));
    }
    addFigure("dashboard queries/s", passedRate);
  }

  private double measureDashboardP99(double rate, long firstIndex)
      throws InterruptedException, TimeoutException {
    try (QueryDriver driver =
        new QueryDriver(
            system,
            index -> queries.getQuery(firstIndex + index, QueryClass.DASHBOARD),
            (_, _) -> {})) {
      driver.setRate(rate);
      Thread.sleep(THROUGHPUT_STEP_MS);
      driver.drainQueries(TIMEOUT);
      double p99Ms =
          Timing.getPercentileMs(QuerySelection.MIX.selectTimings(driver.getSamples()), 99);
      System.err.printf("  %.0f queries/s: p99 %.0f ms%n", rate, p99Ms);
      return p99Ms;
    }
  }

  private void measureUnderIngest(String phase, double eventRate, long firstIndex)
      throws InterruptedException, TimeoutException {
    LongAdder partialCount = new LongAdder();
    try (IngestDriver ingest =
            new IngestDriver(system, history.getCatalog(), system.getBatchSize(workload));
        QueryDriver reports =
            new QueryDriver(
                system,
                index -> queries.getQuery(firstIndex + index),
                (_, answer) -> partialCount.add(ClusterClient.isPartial(answer) ? 1 : 0))) {
      ingest.setRate(eventRate);
      reports.setRate(workload.queryRate);
      TimeWindow window = TimeWindow.startAfterWarmup(workload);
      Thread.sleep(window.getRemainingMs());
      ingest.setRate(0);
      reports.drainQueries(TIMEOUT);
      ingest.drainBatches(TIMEOUT);
      List<QueryDriver.Sample> samples =
          window.selectSamples(reports.getSamples(), QueryDriver.Sample::timing);
      QueryDriver.describeSlowest(samples).forEach(System.err::println);
      addFigure(phase + " k events/s", window.getEventRate(ingest.getSamples()) / 1e3);
      addLatencies(phase + " mix", QuerySelection.MIX.selectTimings(samples).toList());
      addP99(phase + " dashboard", QuerySelection.DASHBOARD.selectTimings(samples));
      addP99(
          phase + " large",
          Stream.concat(
              QuerySelection.LARGE_DASHBOARD.selectTimings(samples),
              QuerySelection.LARGE_AD_HOC.selectTimings(samples)));
      addP99(phase + " others", QuerySelection.OTHER_ADVERTISERS.selectTimings(samples));
      addFigure(
          phase + " missed %",
          100.0 * samples.stream().filter(QueryDriver.Sample::isMiss).count() / samples.size());
      addFigure(phase + " partial %", 100.0 * partialCount.sum() / reports.getSamples().size());
    }
  }

  private void addLatencies(String label, List<Timing> timings) {
    addFigure(label + " p50", Timing.getPercentileMs(timings.stream(), 50));
    addP99(label, timings.stream());
  }

  private void addP99(String label, Stream<Timing> timings) {
    addFigure(label + " p99", Timing.getPercentileMs(timings, 99));
  }

  private void addFigure(String label, double value) {
    System.err.printf("%tT %s: %.1f%n", System.currentTimeMillis(), label, value);
    figures.put(label, value);
  }
}
