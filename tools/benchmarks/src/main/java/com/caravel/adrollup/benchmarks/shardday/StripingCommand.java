package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.QuerySettings;
import com.caravel.adrollup.query.output.JsonReportWriter;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  /** The query services of all central nodes, each with threads of its own. */
  private static final class Cluster implements AutoCloseable {
    final String label;
    final List<ThreadEventLoop> loops = new ArrayList<>();
    final List<MeteredLoop> meters = new ArrayList<>();
    final List<QueryService> services = new ArrayList<>();

    Cluster(String label) {
      this.label = label;
    }

    @Override
    public void close() {
      loops.forEach(ThreadEventLoop::close);
    }
  }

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
    Settings settings =
        Settings.DEFAULTS.with("query_timeout", timeout).with("slow_query_threshold", "1h");
    String costKey = QuerySettings.STRIPED_QUERY_COST.key();
    Settings striped =
        stripedQueryCost == null ? settings : settings.with(costKey, stripedQueryCost);
    try (ShardDayStores stores = new ShardDayStores(options);
        Cluster single = startCluster("one replica", stores, settings.with(costKey, "24h"), 3);
        Cluster three = startCluster("three replicas", stores, striped, 3);
        Cluster two = startCluster("one replica down", stores, striped, 2)) {
      List<Cluster> clusters = List.of(single, three, two);
      List<List<Run>> runsByQuery = new ArrayList<>();
      int warmUpCount = queryCount / 4;
      for (GeneratedQuery query : listQueries(stores.catalog, warmUpCount + queryCount)) {
        List<Run> runs = new ArrayList<>();
        for (Cluster cluster : clusters) {
          runs.add(runQuery(cluster, ReportQueryParser.parseQuery(query.request().toString())));
          System.out.printf(
              "%.3f %.3f %b ",
              runs.getLast().wallSeconds(),
              runs.getLast().cpuSeconds(),
              runs.getLast().rows() != null);
        }
        System.out.println(query.request());
        runsByQuery.add(runs);
      }
      for (int index = 0; index < clusters.size(); index++) {
        printSummary(
            clusters.get(index).label, runsByQuery.subList(warmUpCount, runsByQuery.size()), index);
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

  private List<GeneratedQuery> listQueries(Catalog catalog, int count) {
    QueryGenerator generator =
        new QueryGenerator(
            catalog,
            ShardDayOptions.START_MS,
            ShardDayOptions.START_MS + options.dayCount * ShardDayOptions.DAY_MS);
    return LongStream.iterate(firstIndex, index -> index + 1)
        .mapToObj(index -> generator.getQuery(index, QueryClass.AD_HOC))
        .filter(GeneratedQuery::isLargeAdvertiser)
        .limit(count)
        .toList();
  }

  private Cluster startCluster(
      String label, ShardDayStores stores, Settings settings, int liveReplicaCount)
      throws IOException {
    Cluster cluster = new Cluster(label);
    InMemoryNetwork network = new InMemoryNetwork(options.shardCount, settings);
    for (int shard = 0; shard < options.shardCount; shard++) {
      ScanSource source = stores.getShards().get(shard % stores.getShards().size());
      for (int replica = 0; replica < liveReplicaCount; replica++) {
        cluster.loops.add(new ThreadEventLoop(InMemoryNetwork::exitWithFailure));
        cluster.meters.add(new MeteredLoop(cluster.loops.getLast()));
        NodeEnvironment environment =
            network.createEnvironment(
                shard * Topology.REPLICATION_FACTOR + replica,
                cluster.meters.getLast(),
                Files.createTempDirectory(options.dataDirectory, "node-"));
        cluster.services.add(new QueryService(environment, () -> createSnapshot(source)));
      }
    }
    return cluster;
  }

  /** Returns a snapshot that supports only reports. */
  @SuppressWarnings("ReferenceEquality") // It implements Object.equals.
  private static StoreSnapshot createSnapshot(ScanSource source) {
    return (StoreSnapshot)
        Proxy.newProxyInstance(
            StoreSnapshot.class.getClassLoader(),
            new Class<?>[] {StoreSnapshot.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getWatermarksMs", "close" -> Map.of();
                  case "equals" -> proxy == arguments[0];
                  default -> method.invoke(source, arguments);
                });
  }

  private Run runQuery(Cluster cluster, ReportQuery query)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Report report = null;
    try {
      report = Futures.await(cluster.services.getFirst().execute(query));
    } catch (ServiceException _) {
      // The summary counts it as unanswered.
    }
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = cluster.meters.stream().mapToDouble(MeteredLoop::takeCpuSeconds).sum();
    return new Run(
        wallSeconds, cpuSeconds / options.shardCount, report == null ? null : formatRows(report));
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
