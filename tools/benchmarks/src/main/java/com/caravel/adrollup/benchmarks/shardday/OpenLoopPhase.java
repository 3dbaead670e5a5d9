package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Sends the query mix to the engine at a fixed rate, and times each query from its scheduled start.
 */
record OpenLoopPhase(QueryRunner runner, QueryGenerator generator, long timeoutMs) {
  /** An unanswered query has an infinite latency. */
  private record Latency(QueryClass queryClass, double seconds) {}

  void printLatencies(long firstIndex, double queryRate, int seconds) throws InterruptedException {
    List<CompletableFuture<Latency>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < queryRate * seconds; index++) {
      GeneratedQuery query = generator.getQuery(firstIndex + index);
      long dueNanos = startNanos + (long) (index / queryRate * 1e9);
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      latencies.add(
          runner
              .runQuery(ReportQueryParser.parseQuery(query.request().toString()), timeoutMs)
              .handle(
                  (_, failure) ->
                      new Latency(
                          query.queryClass(),
                          failure == null
                              ? (System.nanoTime() - dueNanos) / 1e9
                              : Double.POSITIVE_INFINITY)));
    }
    List<Latency> results = Futures.await(Futures.collectAll(latencies));
    System.out.printf("Open loop at %.0f queries/s:%n", queryRate);
    for (QueryClass queryClass : QueryClass.values()) {
      printRow(
          queryClass.name(),
          results.stream().filter(latency -> latency.queryClass() == queryClass).toList());
    }
    printRow("ALL", results);
  }

  private static void printRow(String name, List<Latency> latencies) {
    System.out.printf(
        "  %-10s count=%d unanswered=%d p50=%.4f s p90=%.3f s p99=%.3f s%n",
        name,
        latencies.size(),
        latencies.stream().filter(latency -> Double.isInfinite(latency.seconds())).count(),
        CostSummary.findQuantile(latencies, Latency::seconds, 0.5),
        CostSummary.findQuantile(latencies, Latency::seconds, 0.9),
        CostSummary.findQuantile(latencies, Latency::seconds, 0.99));
  }
}
