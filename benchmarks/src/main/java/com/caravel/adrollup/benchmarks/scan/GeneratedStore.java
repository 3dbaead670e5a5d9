package com.caravel.adrollup.benchmarks.scan;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Compacted shards of 35 days of generated events, in this process and without a cluster. */
final class GeneratedStore implements AutoCloseable {
  static final long END_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  static final long START_MS = END_MS - Duration.ofDays(35).toMillis();

  private static final int BATCH_EVENT_COUNT = 8192;

  final Catalog catalog = new Catalog(1);
  final ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure);
  final List<StoreSnapshot> snapshots = new ArrayList<>();

  /** Opens the store in {@code directory}, and loads {@code eventCount} events if it is new. */
  GeneratedStore(Path directory, long eventCount, int shardCount)
      throws IOException, InterruptedException {
    for (int index = 0; index < shardCount; index++) {
      // Generators with different counts are independent samples of the same traffic.
      EventGenerator generator =
          new EventGenerator(catalog, eventCount / shardCount + index, START_MS, END_MS);
      snapshots.add(openShard(directory.resolve("shard-" + index), generator).pinSnapshot());
    }
  }

  private ShardStore openShard(Path directory, EventGenerator generator)
      throws IOException, InterruptedException {
    boolean isNew = !Files.exists(directory);
    NodeEnvironment environment =
        new InMemoryNetwork(1, Settings.DEFAULTS).createEnvironment(0, loop, directory);
    ShardStore store = Futures.await(callOnLoop(() -> ShardStore.open(environment)));
    if (isNew) {
      loadEvents(store, generator);
    }
    Futures.await(callOnLoop(store::compact));
    return store;
  }

  @Override
  public void close() {
    snapshots.forEach(StoreSnapshot::close);
    loop.close();
  }

  private void loadEvents(ShardStore store, EventGenerator generator) throws InterruptedException {
    long batchCount = Math.ceilDiv(generator.getEventCount(), BATCH_EVENT_COUNT);
    int batchesPerFold = 4 * Runtime.getRuntime().availableProcessors();
    CompletableFuture<?> previousFold = CompletableFuture.completedFuture(true);
    for (long firstBatch = 0; firstBatch < batchCount; firstBatch += batchesPerFold) {
      List<EventBatch> batches =
          LongStream.range(firstBatch, Math.min(batchCount, firstBatch + batchesPerFold))
              .parallel()
              .mapToObj(
                  batch ->
                      EventBatch.of(
                          generator.getEvents(
                              batch * BATCH_EVENT_COUNT,
                              Math.min(
                                  generator.getEventCount(), (batch + 1) * BATCH_EVENT_COUNT))))
              .toList();
      Futures.await(previousFold);
      previousFold = callOnLoop(() -> store.fold(batches, Coverage.EMPTY, Map.of()));
    }
    Futures.await(previousFold);
  }

  private <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
    return Futures.composeOn(loop, action);
  }
}
