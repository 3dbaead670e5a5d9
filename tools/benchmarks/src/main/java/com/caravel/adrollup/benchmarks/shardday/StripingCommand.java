package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** See "Large reports on all replicas" in docs/query-engine.md. */
@Command(
    name = "striping",
    description =
        "Measures large reports on one, three and two replicas of each shard, with the data of shard-day.")
public final class StripingCommand implements Callable<Integer> {
  private static final List<String> LABELS =
      List.of("one replica", "three replicas", "one replica down");

  /** One run of a query. {@code rows} is null if it failed. */
  private record Run(double wallSeconds, double cpuSeconds, @Nullable String rows) {}

  @Mixin private ShardDayOptions options;

  @Option(
      names = "--ad-hoc",
      description = "Ad hoc queries of the largest advertiser. Default: ${DEFAULT-VALUE}.")
  private int queryCount = 200;

  @Option(names = "--first-query", description = "Index of the first query. Default: 0.")
  private long firstIndex;

  @Option(names = "--cost", description = "The striped_query_cost. Default: that of a cluster.")
  private @Nullable String stripedQueryCost;

  @Option(names = "--timeout", description = "The query_timeout. Default: ${DEFAULT-VALUE}.")
  private String timeout = "20s";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Settings settings = Settings.DEFAULTS.with("query_timeout", timeout);
    String costKey = QuerySettings.STRIPED_QUERY_COST.key();
    Settings striped =
        stripedQueryCost == null ? settings : settings.with(costKey, stripedQueryCost);
    try (ShardDayStores stores = new ShardDayStores(options);
        QueryCluster single = new QueryCluster(options, stores, settings.with(costKey, "24h"), 3);
        QueryCluster three = new QueryCluster(options, stores, striped, 3);
        QueryCluster two = new QueryCluster(options, stores, striped, 2)) {
      List<QueryCluster> clusters = List.of(single, three, two);
      List<List<Run>> runsByQuery = new ArrayList<>();
      int warmUpCount = queryCount / 4;
      for (GeneratedQuery query :
          listQueries(stores.createQueryGenerator(), warmUpCount + queryCount)) {
        // The first run of a query pays for compilation, so the order rotates.
        List<QueryCluster> rotated = new ArrayList<>(clusters);
        Collections.rotate(rotated, runsByQuery.size());
        List<Run> runs = new ArrayList<>();
        for (QueryCluster cluster : rotated) {
          runs.add(runQuery(cluster, query));
        }
        Collections.rotate(runs, -runsByQuery.size());
        runs.forEach(
            run ->
                System.out.printf(
                    "%.3f %.3f %b ", run.wallSeconds(), run.cpuSeconds(), run.rows() != null));
        System.out.println(query.request());
        runsByQuery.add(runs);
      }
      for (int index = 0; index < clusters.size(); index++) {
        printSummary(
            LABELS.get(index), runsByQuery.subList(warmUpCount, runsByQuery.size()), index);
      }
      long differentCount =
          runsByQuery.stream()
              .filter(
                  runs ->
                      runs.stream().map(Run::rows).filter(Objects::nonNull).distinct().count() > 1)
              .count();
      System.out.println("Queries with different answers: " + differentCount);
      return differentCount == 0 ? 0 : 1;
    }
  }

  private List<GeneratedQuery> listQueries(QueryGenerator generator, int count) {
    return LongStream.iterate(firstIndex, index -> index + 1)
        .mapToObj(index -> generator.getQuery(index, QueryClass.AD_HOC))
        .filter(GeneratedQuery::isLargeAdvertiser)
        .limit(count)
        .toList();
  }

  private static Run runQuery(QueryCluster cluster, GeneratedQuery query)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Report report = null;
    try {
      report = Futures.await(cluster.executeQuery(query));
    } catch (ServiceException _) {
      // The summary counts it as unanswered.
    }
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;

    return new Run(
        wallSeconds, cluster.takeCpuSeconds(), report == null ? null : formatRows(report));
  }

  private static String formatRows(Report report) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JsonReportWriter.writeReport(report, output);
    return Json.MAPPER.readTree(output.toByteArray()).required("rows").toString();
  }

  /** Compares only the queries that every cluster has answered. */
  private static void printSummary(String label, List<List<Run>> runsByQuery, int clusterIndex) {
    List<Run> answered =
        runsByQuery.stream()
            .filter(runs -> runs.stream().allMatch(run -> run.rows() != null))
            .map(runs -> runs.get(clusterIndex))
            .toList();
    System.out.printf(
        "%s: unanswered=%d; of %d queries p50=%.3f s p90=%.3f s p99=%.3f s mean=%.3f s; mean CPU per shard=%.3f s%n",
        label,
        runsByQuery.stream().filter(runs -> runs.get(clusterIndex).rows() == null).count(),
        answered.size(),
        CostSummary.findQuantile(answered, Run::wallSeconds, 0.5),
        CostSummary.findQuantile(answered, Run::wallSeconds, 0.9),
        CostSummary.findQuantile(answered, Run::wallSeconds, 0.99),
        answered.stream().mapToDouble(Run::wallSeconds).average().orElseThrow(),
        answered.stream().mapToDouble(Run::cpuSeconds).average().orElseThrow());
  }
}
