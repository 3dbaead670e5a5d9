package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.GeneratedQuery;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The query services of central nodes in this process, each with threads of its own. */
final class QueryCluster implements AutoCloseable {
  private final List<ThreadEventLoop> loops = new ArrayList<>();
  private final List<MeteredLoop> meters = new ArrayList<>();
  private final List<QueryService> services = new ArrayList<>();
  private final int shardCount;

  /** Starts the first {@code liveReplicaCount} replicas of each shard. The others never answer. */
  QueryCluster(
      ShardDayOptions options, ShardDayStores stores, Settings settings, int liveReplicaCount)
      throws IOException {
    shardCount = options.shardCount;
    InMemoryNetwork network =
        new InMemoryNetwork(shardCount, settings.with("slow_query_threshold", "1h"));
    for (int shard = 0; shard < shardCount; shard++) {
      ScanSource source = stores.getShards().get(shard % stores.getShards().size());
      for (int replica = 0; replica < liveReplicaCount; replica++) {
        loops.add(new ThreadEventLoop(InMemoryNetwork::exitWithFailure));
        meters.add(new MeteredLoop(loops.getLast()));
        NodeEnvironment environment =
            network.createEnvironment(
                shard * Topology.REPLICATION_FACTOR + replica,
                meters.getLast(),
                Files.createTempDirectory(options.dataDirectory, "node-"));
        services.add(new QueryService(environment, () -> createSnapshot(source)));
      }
    }
  }

  CompletableFuture<Report> executeQuery(GeneratedQuery query) {
    return services.getFirst().execute(ReportQueryParser.parseQuery(query.request().toString()));
  }

  /** Waits for the running tasks, and returns the CPU seconds per shard since the previous call. */
  double takeCpuSeconds() {
    return meters.stream().mapToDouble(MeteredLoop::takeCpuSeconds).sum() / shardCount;
  }

  @Override
  public void close() {
    loops.forEach(ThreadEventLoop::close);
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
                  case "getWatermarksMs", "close", "retainRevocably" -> Map.of();
                  case "retainFor" -> CompletableFuture.completedFuture(proxy);
                  case "equals" -> proxy == arguments[0];
                  default -> method.invoke(source, arguments);
                });
  }
}
