package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.load.OpenLoop;
import com.caravel.adrollup.benchmarks.load.Timing;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code isolation} command; journal/fault-scenarios.md has its results. */
@Command(
    name = "isolation",
    description =
        "Measures the query mix on one replica of each shard: alone, beside its most expensive queries, and beside cube builds. It uses the data of shard-day.")
public final class IsolationCommand implements Callable<Integer> {
  @Mixin private ShardDayOptions options;

  @Option(names = "--rate", description = "Queries per second. Default: ${DEFAULT-VALUE}.")
  private int queryRate = 167;

  @Option(names = "--seconds", description = "Length of a phase. Default: ${DEFAULT-VALUE}.")
  private int phaseSeconds = 15;

  @Option(names = "--rounds", description = "Runs of each phase. Default: ${DEFAULT-VALUE}.")
  private int roundCount = 3;

  private record CostedQuery(GeneratedQuery query, double cpuSeconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    try (ShardDayStores stores = new ShardDayStores(options);
        QueryCluster cluster = new QueryCluster(options, stores, Settings.DEFAULTS, 1)) {
      List<CostedQuery> mix = measureCosts(cluster, stores.createQueryGenerator());
      List<CostedQuery> adHoc =
          mix.stream()
              .filter(costed -> costed.query().queryClass() == QueryClass.AD_HOC)
              .sorted(Comparator.comparingDouble(CostedQuery::cpuSeconds).reversed())
              .toList();
      List<CostedQuery> expensive = adHoc.subList(0, Math.ceilDiv(adHoc.size(), 100));
      mix.removeAll(expensive);
      System.out.printf(
          "The most expensive 1%% of ad hoc queries take %s CPU s; the others need %.1f cores%n",
          expensive.stream().map(costed -> "%.1f".formatted(costed.cpuSeconds())).toList(),
          mix.stream().mapToDouble(CostedQuery::cpuSeconds).sum() / phaseSeconds);
      for (int round = 0; round < roundCount; round++) {
        runPhase("alone", cluster, mix, null);
        runPhase(
            "beside expensive queries",
            cluster,
            mix,
            index -> cluster.executeQuery(expensive.get(index % expensive.size()).query()));
        runPhase("beside cube builds", cluster, mix, _ -> stores.rebuildLargestCube());
      }
      return 0;
    }
  }

  private List<CostedQuery> measureCosts(QueryCluster cluster, QueryGenerator generator)
      throws InterruptedException {
    List<CostedQuery> queries = new ArrayList<>();
    for (int index = 0; index < queryRate * phaseSeconds; index++) {
      GeneratedQuery query = generator.getQuery(index);
      Futures.await(cluster.executeQuery(query).handle((_, _) -> true));
      queries.add(new CostedQuery(query, cluster.takeCpuSeconds()));
    }
    return queries;
  }

  /** Sends {@code mix} while jobs of {@code jobStarter} run one after another. */
  private void runPhase(
      String label,
      QueryCluster cluster,
      List<CostedQuery> mix,
      @Nullable IntFunction<CompletableFuture<?>> jobStarter)
      throws InterruptedException, TimeoutException {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(phaseSeconds);
    Queue<Timing> timings = new ConcurrentLinkedQueue<>();
    int jobCount = 0;
    int failedJobCount = 0;
    try (OpenLoop loop =
        new OpenLoop(
            "query",
            mix.size(),
            (index, scheduledNanos) -> {
              if (index < mix.size()) {
                timings.add(
                    Futures.await(
                        cluster
                            .executeQuery(mix.get((int) index).query())
                            .handle(
                                (_, failure) ->
                                    failure == null
                                        ? Timing.measureSince(scheduledNanos)
                                        : new Timing(0, Double.POSITIVE_INFINITY))));
              }
            })) {
      loop.setRate(queryRate);
      while (jobStarter != null && System.nanoTime() < endNanos) {
        failedJobCount +=
            Futures.await(
                jobStarter.apply(jobCount++).handle((_, failure) -> failure == null ? 0 : 1));
      }
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
      loop.drainOperations(Duration.ofMinutes(2));
    }
    System.out.printf(
        "%s: p50=%.1f ms p90=%.0f ms p99=%.0f ms unanswered=%d; %d jobs in %.1f s, %d failed%n",
        label,
        Timing.getPercentileMs(timings.stream(), 50),
        Timing.getPercentileMs(timings.stream(), 90),
        Timing.getPercentileMs(timings.stream(), 99),
        timings.stream().filter(timing -> Double.isInfinite(timing.latencyMs())).count(),
        jobCount,
        (System.nanoTime() - startNanos) / 1e9,
        failedJobCount);
  }
}
