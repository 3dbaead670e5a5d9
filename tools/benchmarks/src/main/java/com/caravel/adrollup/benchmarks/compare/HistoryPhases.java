package com.caravel.adrollup.benchmarks.compare;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.benchmarks.load.QueryDriver;
import com.caravel.adrollup.benchmarks.load.QuerySelection;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.benchmarks.peer.MeasuredSystem;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.WideQueries;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The phases that load the history and query it without ingest. Not thread-safe. */
record HistoryPhases(MeasuredSystem system, EventGenerator history, Measurement result) {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int HISTORY_BATCH_SIZE = 10_000;
  // Bounds adrollup's unreleased site logs and the rows that DuckDB sorts at once.
  private static final int BATCHES_PER_LOAD = 5_000;
  private static final int QUERY_COUNT = 500;
  private static final int WARMUP_QUERY_COUNT = 300;
  private static final int CLIENT_COUNT = 4;
  private static final long SCAN_NANOS = 1_500_000_000;
  private static final double DASHBOARD_P99_MS = 300;
  private static final long MIN_STEP_MS = 4_000;
  private static final long MAX_STEP_MS = 10_000;
  private static final double INITIAL_QUERY_RATE = 200;
  private static final double MIN_QUERY_RATE = 25;
  private static final double QUERY_RATE_PRECISION = 1.2;
  private static final long MAX_STEP_QUERY_COUNT = 1_000_000;

  /** Loads the history, and times its second half; the first half warms up the code. */
  void loadHistory() throws IOException, InterruptedException, TimeoutException {
    DeliveryPlan plan = new DeliveryPlan(history, HISTORY_BATCH_SIZE);
    long middleIndex = plan.getBatchCount() / 2;
    loadBatches(plan, 0, middleIndex);
    double startSeconds = system.getCpuSeconds();
    loadBatches(plan, middleIndex, plan.getBatchCount());
    long eventCount = history.getEventCount() - middleIndex * HISTORY_BATCH_SIZE;
    result.addFigure(
        "backfill k/CPU s", eventCount / 1e3 / (system.getCpuSeconds() - startSeconds));
    system.optimizeHistory();
    MeasuredSystem.StorageSize size = system.getStorageSize();
    result.addFigure("raw B/event", size.rawBytes());
    result.addFigure("rollup B/event", size.rollupBytes());
    result.addFigure("index B/event", size.indexBytes());
    System.err.println(system.describeState());
  }

  /** Times distinct queries that the system has not seen, then the same ones again. */
  void measureQueries(LongFunction<GeneratedQuery> queries)
      throws IOException, InterruptedException {
    List<GeneratedQuery> timedQueries = warmUp(queries);
    List<QueryDriver.Sample> samples = executeQueries("first-time", timedQueries);
    QueryDriver.describeSlowest(samples).forEach(System.err::println);
    result.addLatencies("first-time", samples);
    result.addLatencies("repeated", executeQueries("repeated", timedQueries));
    List<GeneratedQuery> dashboards =
        timedQueries.stream().filter(query -> query.queryClass() == QueryClass.DASHBOARD).toList();
    measureDashboards("dashboards", dashboards);
    if (!history.getCatalog().getSchema().isEmpty()) {
      SplittableRandom random = new SplittableRandom(1);
      measureDashboards(
          "declared dashboards",
          dashboards.stream()
              .flatMap(
                  query ->
                      WideQueries.replaceBreakdown(query.request(), random)
                          .map(
                              request ->
                                  new GeneratedQuery(
                                      query.queryClass(), query.isLargeAdvertiser(), request))
                          .stream())
              .toList());
    }
  }

  /** Times the second of two executions. */
  private void measureDashboards(String label, List<GeneratedQuery> queries)
      throws IOException, InterruptedException {
    executeQueries(label, queries);
    double startSeconds = system.getCpuSeconds();
    List<QueryDriver.Sample> samples = executeQueries(label, queries);
    result.addFigure(
        label + " CPU ms", (system.getCpuSeconds() - startSeconds) * 1e3 / queries.size());
    result.addLatencies(label, samples);
  }

  /** Times first-time queries while the page cache is limited to about pageCacheBytes. */
  void measureUncachedQueries(LongFunction<GeneratedQuery> queries, long pageCacheBytes)
      throws IOException, InterruptedException {
    try (MemoryBalloon balloon = new MemoryBalloon(pageCacheBytes)) {
      long startBytes = MachineUsage.read().readBytes();
      List<QueryDriver.Sample> samples =
          executeQueries("uncached", listDistinctQueries(queries, QUERY_COUNT));
      if (!balloon.isAlive()) {
        System.err.println("No figures: the machine ran out of memory. Raise --page-cache-gib.");
        return;
      }
      result.addLatencies("uncached", samples);
      result.addFigure(
          "uncached MB/query", (MachineUsage.read().readBytes() - startBytes) / 1e6 / QUERY_COUNT);
    }
  }

  void measureScans() throws IOException, InterruptedException {
    JsonNode totalsRequest = ScanShape.createTotalsRequest(history);
    JsonNode totals = system.parseRows(totalsRequest, system.executeQuery(totalsRequest)).get(0);
    long rowCount =
        Stream.of("impressions", "clicks", "conversions")
            .mapToLong(name -> totals.get(name).asLong())
            .sum();
    double logarithmSum = 0;
    for (ScanShape shape : ScanShape.listShapes(history)) {
      JsonNode request = shape.createRequest(history);
      long startNanos = System.nanoTime();
      double scanRate = repeatScan(request);
      // The first round is a warm-up, unless it is so long that warming up does not matter.
      if (System.nanoTime() - startNanos < 4 * SCAN_NANOS) {
        scanRate = repeatScan(request);
      }
      result.addFigure("scan " + shape.getLabel(), rowCount / 1e6 * scanRate);
      logarithmSum += Math.log(rowCount / 1e6 * scanRate);
    }
    result.addFigure(
        "scan geometric mean", Math.exp(logarithmSum / ScanShape.listShapes(history).size()));
  }

  /**
   * Finds the highest rate of dashboard queries that meets their p99, by doubling and bisection.
   */
  void measureThroughput(LongFunction<GeneratedQuery> queries)
      throws InterruptedException, TimeoutException {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = INITIAL_QUERY_RATE;
    for (long step = 0;
        rate >= MIN_QUERY_RATE && failedRate > passedRate * QUERY_RATE_PRECISION;
        step++) {
      long firstIndex = step * MAX_STEP_QUERY_COUNT;
      if (measureP99(rate, index -> queries.apply(firstIndex + index)) <= DASHBOARD_P99_MS) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate =
          passedRate == 0 ? rate / 2 : Math.min(2 * passedRate, Math.sqrt(passedRate * failedRate));
    }
    result.addFigure("dashboard queries/s", passedRate);
  }

  private void loadBatches(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException, TimeoutException {
    for (long index = startIndex; index < endIndex; index += BATCHES_PER_LOAD) {
      system.loadHistory(plan, index, Math.min(endIndex, index + BATCHES_PER_LOAD));
    }
    system.waitUntilCompacted();
  }

  /** Executes untimed queries, and returns different ones to time. */
  private List<GeneratedQuery> warmUp(LongFunction<GeneratedQuery> queries)
      throws IOException, InterruptedException {
    List<GeneratedQuery> distinct = listDistinctQueries(queries, QUERY_COUNT + WARMUP_QUERY_COUNT);
    executeQueries("warm-up", distinct.subList(QUERY_COUNT, distinct.size()));
    return distinct.subList(0, QUERY_COUNT);
  }

  private static List<GeneratedQuery> listDistinctQueries(
      LongFunction<GeneratedQuery> queries, int count) {
    return LongStream.range(0, Long.MAX_VALUE).mapToObj(queries).distinct().limit(count).toList();
  }

  /** Executes queries closed-loop, and then records their rows under label. */
  private List<QueryDriver.Sample> executeQueries(String label, List<GeneratedQuery> queries)
      throws IOException, InterruptedException {
    Queue<QueryDriver.Sample> samples = new ConcurrentLinkedQueue<>();
    Map<JsonNode, String> answers = new ConcurrentHashMap<>();
    ClosedLoop.executeAll(
        queries.size(),
        CLIENT_COUNT,
        index -> {
          GeneratedQuery query = queries.get((int) index);
          long startNanos = System.nanoTime();
          String error = null;
          try {
            answers.put(query.request(), system.executeQuery(query.request()));
          } catch (IOException e) {
            error = e.toString();
          }
          samples.add(new QueryDriver.Sample(Timing.measureSince(startNanos), index, query, error));
        });
    result.addAnswers(label, answers, system);
    return List.copyOf(samples);
  }

  /** Repeats request, and returns the answers per CPU second, or 0 after a refusal. */
  private double repeatScan(JsonNode request) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    double startSeconds = system.getCpuSeconds();
    int answerCount = 0;
    String answer;
    try {
      do {
        answer = system.executeQuery(request);
        answerCount++;
      } while (System.nanoTime() - startNanos < SCAN_NANOS);
    } catch (IOException e) {
      System.err.printf("Unanswered: %s; request=%s%n", e.getMessage(), request);
      return 0;
    }
    double cpuSeconds = system.getCpuSeconds() - startSeconds;
    result.addAnswers("scan", Map.of(request, answer), system);
    return answerCount / cpuSeconds;
  }

  private double measureP99(double rate, LongFunction<GeneratedQuery> queries)
      throws InterruptedException, TimeoutException {
    double startSeconds = system.getCpuSeconds();
    try (QueryDriver driver = new QueryDriver(system, queries, (_, _) -> {})) {
      driver.setRate(rate);
      Thread.sleep(Math.clamp((long) (QUERY_COUNT * 1e3 / rate), MIN_STEP_MS, MAX_STEP_MS));
      driver.drainQueries(TIMEOUT);
      List<QueryDriver.Sample> samples = driver.getSamples();
      double p99Ms = Timing.getPercentileMs(QuerySelection.MIX.selectTimings(samples), 99);
      System.err.printf(
          "  %.0f queries/s: p99 %.0f ms, %.1f CPU ms each%n",
          rate, p99Ms, (system.getCpuSeconds() - startSeconds) * 1e3 / samples.size());
      return p99Ms;
    }
  }
}
