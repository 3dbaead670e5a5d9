package com.caravel.adrollup.benchmarks.scan;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.benchmarks.store.StandaloneStore;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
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

/** Compacted shards of 35 days of generated events, in this process and without a cluster. */
final class GeneratedStore implements AutoCloseable {
  static final long END_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  static final long START_MS = END_MS - Duration.ofDays(35).toMillis();

  final Catalog catalog =
      Boolean.getBoolean("wideSchema") ? new Catalog(1).withWideSchema() : new Catalog(1);
  final ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure);
  final List<StoreSnapshot> snapshots = new ArrayList<>();

  /** Opens the store in {@code directory}, and loads {@code eventCount} events if it is new. */
  GeneratedStore(Path directory, long eventCount, int shardCount) throws IOException {
    for (int index = 0; index < shardCount; index++) {
      // Generators with different counts are independent samples of the same traffic.
      EventGenerator generator =
          new EventGenerator(catalog, eventCount / shardCount + index, START_MS, END_MS);
      snapshots.add(openShard(directory.resolve("shard-" + index), generator).pinSnapshot());
    }
  }

  private ShardStore openShard(Path directory, EventGenerator generator) throws IOException {
    boolean isNew = !Files.exists(directory);
    StandaloneStore shard = StandaloneStore.open(loop, directory, Settings.DEFAULTS);
    if (isNew) {
      shard.foldEvents(0, generator.getEventCount(), generator::getEvent);
    }
    shard.runOperation(ShardStore::compact);
    return shard.store();
  }

  @Override
  public void close() {
    snapshots.forEach(StoreSnapshot::close);
    loop.close();
  }
}
