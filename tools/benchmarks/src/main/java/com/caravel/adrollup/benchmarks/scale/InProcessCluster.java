package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The production stores, engines and coordinators of many central nodes in one process, without
 * sites or mirrors. Each node answers queries on one thread, and a shard's replicas share one
 * store.
 */
final class InProcessCluster implements AutoCloseable {
  private final Path directory;
  private final List<SingleThreadLoop> loops;
  private final List<OpenStore> openStores = new ArrayList<>();

  private record OpenStore(EventLoop loop, ShardStore store) {
    <T> CompletableFuture<T> callOnLoop(Function<ShardStore, CompletableFuture<T>> action) {
      return Futures.composeOn(loop, () -> action.apply(store));
    }
  }

  InProcessCluster(Path directory, int shardCount) {
    this.directory = directory;
    loops =
        Stream.generate(SingleThreadLoop::new)
            .limit((long) Topology.REPLICATION_FACTOR * shardCount)
            .toList();
  }

  double[] getCpuSecondsByNode() {
    return loops.stream().mapToDouble(SingleThreadLoop::getCpuSeconds).toArray();
  }

  /** Returns one compacted store for each part that splitter returns. */
  List<ShardStore> loadStores(
      List<EventBatch> batches, Function<EventBatch, List<EventBatch>> splitter)
      throws IOException, InterruptedException {
    List<OpenStore> stores = openStores(splitter.apply(batches.getFirst()).size());
    ClosedLoop.executeAll(
        batches.size(),
        Runtime.getRuntime().availableProcessors(),
        batchIndex -> {
          List<EventBatch> parts = splitter.apply(batches.get((int) batchIndex));
          callAll(
              stores,
              (store, index) -> store.fold(List.of(parts.get(index)), Coverage.EMPTY, Map.of()));
        });
    callAll(stores, (store, _) -> store.compact());
    return stores.stream().map(OpenStore::store).toList();
  }

  /** Starts, on the nodes from firstShardIndex onward, query services that see only shards. */
  List<QueryService> startServices(int firstShardIndex, List<ShardStore> shards)
      throws IOException {
    InMemoryNetwork network = new InMemoryNetwork(shards.size(), Settings.DEFAULTS);
    List<QueryService> services = new ArrayList<>();
    for (int index = 0; index < Topology.REPLICATION_FACTOR * shards.size(); index++) {
      EventLoop loop = loops.get(Topology.REPLICATION_FACTOR * firstShardIndex + index);
      QueryService service =
          new QueryService(
              network.createEnvironment(index, loop, Files.createTempDirectory(directory, "node-")),
              shards.get(index / Topology.REPLICATION_FACTOR)::pinSnapshot);
      services.add(service);
    }
    return services;
  }

  /** Stops the nodes and deletes their files. */
  @Override
  public void close() throws IOException {
    openStores.forEach(open -> Futures.composeOn(open.loop(), open.store()::close).join());
    // Closing a store queues the tasks that unmap its files.
    loops.forEach(loop -> CompletableFuture.runAsync(loop::close, loop).join());
    DataDirectories.deleteRecursively(directory);
  }

  private List<OpenStore> openStores(int storeCount) throws IOException, InterruptedException {
    List<OpenStore> stores = new ArrayList<>();
    for (EventLoop loop : loops.subList(0, storeCount)) {
      NodeEnvironment environment =
          new InMemoryNetwork(1, Settings.DEFAULTS)
              .createEnvironment(0, loop, Files.createTempDirectory(directory, "store-"));
      stores.add(
          new OpenStore(
              loop,
              Futures.await(Futures.composeOn(loop, () -> ShardStores.openStore(environment)))));
    }
    openStores.addAll(stores);
    return stores;
  }

  private static <T> void callAll(
      List<OpenStore> stores, BiFunction<ShardStore, Integer, CompletableFuture<T>> action)
      throws InterruptedException {
    Futures.await(
        Futures.collectAll(
            IntStream.range(0, stores.size())
                .mapToObj(
                    index -> stores.get(index).callOnLoop(store -> action.apply(store, index)))
                .toList()));
  }
}
