package com.caravel.adrollup.benchmarks.scan;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.ReportQueryWriter;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryGenerator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Times the query engine alone, on a {@link GeneratedStore}.
 *
 * <pre>
 * EngineBenchmark DIRECTORY EVENT_COUNT shapes NAME_REGEX    raw scans of the large advertiser
 * EngineBenchmark DIRECTORY EVENT_COUNT mix QUERY_COUNT      the workload's queries, one at a time
 * </pre>
 *
 * The system property {@code shardCount} divides the events among shards that share one engine.
 * With {@code wideSchema=true} the events have declared fields, which further shapes read.
 */
public final class EngineBenchmark {
  /** An idle worker ends, and its time must not leave the sum. */
  private static final Map<Long, Long> CPU_NANOS_BY_THREAD = new ConcurrentHashMap<>();

  private static final int SHAPE_ROUND_COUNT = 7;
  private static final int SLOW_QUERY_COUNT = 25;
  private static final String ALL_DIMENSIONS =
      "'campaign','ad_group','creative','publisher','placement','country','region','device','os','browser','ad_format'";
  private static final String TOP_BY_COST =
      "'order_by':[{'field':'cost_micros','direction':'desc'}],'limit':100";
  private static final List<Shape> SHAPES =
      List.of(
          new Shape("total", "'group_by':[]"),
          new Shape("few_groups", "'group_by':['country','device']"),
          new Shape("top_publisher", "'group_by':['publisher']," + TOP_BY_COST),
          new Shape(
              "one_region",
              "'group_by':['campaign'],'filters':[{'dimension':'region','op':'in','values':['US-20']}]"),
          new Shape(
              "most_devices",
              "'group_by':['creative'],'filters':[{'dimension':'device','op':'not_in','values':['tv']}],"
                  + TOP_BY_COST),
          new Shape("hour_campaign", "'group_by':['hour','campaign']," + TOP_BY_COST),
          new Shape(
              "unselective_filter",
              "'group_by':['publisher'],'filters':[{'dimension':'device','op':'in','values':['phone']}],"
                  + TOP_BY_COST),
          new Shape(
              "selective_filter",
              "'group_by':['creative','country'],'filters':[{'dimension':'publisher','op':'in','values':['PUBLISHER']}],"
                  + TOP_BY_COST),
          new Shape(
              "contains_filter",
              "'group_by':['os'],'filters':[{'dimension':'placement','op':'contains','values':['ab']}]"),
          new Shape("declared_few_groups", "'group_by':['gender','connection']"),
          new Shape("declared_top_city", "'group_by':['city']," + TOP_BY_COST),
          new Shape("declared_top_page", "'group_by':['page_url']," + TOP_BY_COST),
          new Shape(
              "declared_filter",
              "'group_by':['campaign'],'filters':[{'dimension':'deal_id','op':'not_in','values':['']}]"),
          new Shape(
              "declared_formula",
              "'group_by':['publisher'],'metrics':['viewability','margin_micros'],'order_by':[{'field':'margin_micros','direction':'desc'}],'limit':100"),
          new Shape("all_publishers", "'group_by':['publisher']"),
          new Shape("top_day_publisher", "'group_by':['day','publisher']," + TOP_BY_COST + "0"),
          new Shape("top_by_sum", "'group_by':['creative','placement']," + TOP_BY_COST),
          new Shape("top_by_key", "'group_by':['placement','creative'],'limit':100"),
          new Shape(
              "top_by_ratio",
              "'group_by':['creative','placement'],'order_by':[{'field':'ctr','direction':'desc'}],'limit':100"),
          new Shape(
              "bottom_by_ratio",
              "'group_by':['placement','creative'],'order_by':[{'field':'ctr'}],'limit':100"),
          new Shape(
              "bottom_by_sum",
              "'group_by':['placement','creative'],'order_by':[{'field':'clicks'}],'limit':100"),
          new Shape(
              "top_by_cpm",
              "'group_by':['creative','placement'],'order_by':[{'field':'cpm_micros','direction':'desc'}],'limit':100"),
          new Shape(
              "bottom_medium",
              "'group_by':['creative','country','os'],'order_by':[{'field':'cost_micros'}],'limit':100"),
          new Shape("top_all_dimensions", "'group_by':[" + ALL_DIMENSIONS + "]," + TOP_BY_COST),
          new Shape(
              "bottom_all_dimensions",
              "'group_by':['hour',"
                  + ALL_DIMENSIONS
                  + "],'order_by':[{'field':'cpm_micros'}],'limit':100"));

  private record Shape(String name, String requestFields) {}

  private record Timing(ReportQuery query, double wallMs, double cpuMs, ScanStats stats) {}

  private final Catalog catalog;
  private final List<StoreSnapshot> snapshots;
  private final ShardEngine engine;

  private EngineBenchmark(GeneratedStore store) {
    snapshots = store.snapshots;
    catalog = store.catalog;
    engine = new ShardEngine(store.loop, Runtime.getRuntime().maxMemory() / 4);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (GeneratedStore store =
        new GeneratedStore(
            Path.of(arguments[0]),
            Long.parseLong(arguments[1]),
            Integer.getInteger("shardCount", 1))) {
      EngineBenchmark benchmark = new EngineBenchmark(store);
      for (int index = 2; index + 1 < arguments.length; index += 2) {
        switch (arguments[index]) {
          case "shapes" -> benchmark.timeShapes(arguments[index + 1]);
          case "mix" -> benchmark.timeMix(Integer.parseInt(arguments[index + 1]));
          default ->
              throw new IllegalArgumentException(
                  "Expected mode shapes or mix, but got mode=" + arguments[index]);
        }
      }
    }
  }

  /** Shapes alternate within each round, so that the JIT compiler's profiles cover all of them. */
  private void timeShapes(String nameRegex) throws InterruptedException {
    String publisher =
        new EventGenerator(catalog, 1, GeneratedStore.START_MS, GeneratedStore.END_MS)
            .getEvent(0)
            .publisher();
    Map<String, List<Timing>> timings = new LinkedHashMap<>();
    for (int round = 0; round < SHAPE_ROUND_COUNT; round++) {
      for (Shape shape : SHAPES) {
        if (shape.name().matches(nameRegex)
            && !(shape.name().startsWith("declared_") && catalog.getSchema().isEmpty())) {
          String request =
              "{'advertiser':%d,'from':%d,'to':%d,'source':'raw',%s}"
                  .formatted(
                      catalog.getAdvertiserId(0),
                      GeneratedStore.START_MS,
                      GeneratedStore.END_MS,
                      shape.requestFields());
          timings
              .computeIfAbsent(shape.name(), _ -> new ArrayList<>())
              .add(timeQuery(request.replace('\'', '"').replace("PUBLISHER", publisher)));
        }
      }
    }
    timings.forEach(
        (name, runs) -> {
          long rowCount = runs.getFirst().stats().rawRowCount();
          System.out.printf(
              "%-22s rows=%d median wall_ms=%7.1f cpu_ns_per_row=%6.2f (best %.2f)%n",
              name,
              rowCount,
              findQuantile(runs, Timing::wallMs, 0.5),
              findQuantile(runs, Timing::cpuMs, 0.5) * 1e6 / rowCount,
              findQuantile(runs, Timing::cpuMs, 0) * 1e6 / rowCount);
        });
  }

  /** Runs as many other queries first, as a warm-up. */
  private void timeMix(int queryCount) throws InterruptedException {
    QueryGenerator generator =
        new QueryGenerator(catalog, GeneratedStore.START_MS, GeneratedStore.END_MS);
    Map<String, List<Timing>> timingsByClass = new TreeMap<>();
    List<Timing> timings = new ArrayList<>();
    for (int index = 2 * queryCount - 1; index >= 0; index--) {
      GeneratedQuery query = generator.getQuery(index);
      Timing timing = timeQuery(query.request().toString());
      if (index < queryCount) {
        timings.add(timing);
        timingsByClass
            .computeIfAbsent(
                query.queryClass() + (query.isLargeAdvertiser() ? " large" : ""),
                _ -> new ArrayList<>())
            .add(timing);
      }
    }
    timings.stream()
        .sorted(Comparator.comparingDouble(Timing::wallMs).reversed())
        .limit(SLOW_QUERY_COUNT)
        .forEach(
            timing -> {
              ObjectNode request =
                  ReportQueryWriter.writeQuery(timing.query())
                      .retain("group_by", "filters", "having", "order_by", "limit");
              System.out.printf(
                  "wall_ms=%.1f cpu_ms=%.1f raw=%d rollup=%d %s%n",
                  timing.wallMs(),
                  timing.cpuMs(),
                  timing.stats().rawRowCount(),
                  timing.stats().rollupRowCount(),
                  request);
            });
    timingsByClass.forEach(EngineBenchmark::printSummary);
    printSummary("all", timings);
  }

  private static void printSummary(String name, List<Timing> runs) {
    System.out.printf(
        "%-16s count=%5d wall_ms p50=%.2f p90=%.2f p99=%.2f cpu_ms p50=%.2f mean=%.2f p99=%.2f using_rollups=%.0f%% mean_rows=%.0f%n",
        name,
        runs.size(),
        findQuantile(runs, Timing::wallMs, 0.5),
        findQuantile(runs, Timing::wallMs, 0.9),
        findQuantile(runs, Timing::wallMs, 0.99),
        findQuantile(runs, Timing::cpuMs, 0.5),
        runs.stream().mapToDouble(Timing::cpuMs).average().orElseThrow(),
        findQuantile(runs, Timing::cpuMs, 0.99),
        100.0
            * runs.stream().filter(timing -> timing.stats().rollupRowCount() > 0).count()
            / runs.size(),
        runs.stream()
            .mapToLong(timing -> timing.stats().getTotalRowCount())
            .average()
            .orElseThrow());
  }

  private Timing timeQuery(String request) throws InterruptedException {
    ReportQuery query =
        ReportQueryParser.parseQuery(
            RequestValue.parseBody(ByteBuffer.wrap(request.getBytes(StandardCharsets.UTF_8))),
            RequestContext.NONE.withSchema(catalog.getSchema()));
    long startCpuNanos = readQueryCpuNanos();
    long startNanos = System.nanoTime();
    PartialResult report =
        Futures.await(
            new LocalGatherer(engine, snapshots, snapshots.size())
                .runQuery(query, engine, new Cancellation()));
    return new Timing(
        query,
        (System.nanoTime() - startNanos) / 1e6,
        (readQueryCpuNanos() - startCpuNanos) / 1e6,
        report.getStats());
  }

  /**
   * Returns the CPU time of the query pool, which excludes the JIT compiler and garbage collector.
   */
  public static long readQueryCpuNanos() {
    var threads = ManagementFactory.getThreadMXBean();
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().startsWith("query-")) {
        long id = thread.getThreadId();
        CPU_NANOS_BY_THREAD.merge(id, threads.getThreadCpuTime(id), Math::max);
      }
    }
    return CPU_NANOS_BY_THREAD.values().stream().mapToLong(nanos -> nanos).sum();
  }

  private static double findQuantile(
      List<Timing> runs, Function<Timing, Double> value, double quantile) {
    return runs.stream().map(value).sorted().toList().get((int) (quantile * runs.size()));
  }
}
