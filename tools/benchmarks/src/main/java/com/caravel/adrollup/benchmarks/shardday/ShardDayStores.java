package com.caravel.adrollup.benchmarks.shardday;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.benchmarks.store.CpuMeter;
import com.caravel.adrollup.benchmarks.store.StandaloneStore;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.ScanSource;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** The stores of all {@link AdvertiserSample}s and stored shards, loaded on first use. */
final class ShardDayStores implements AutoCloseable {
  final ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure);
  final Catalog catalog;
  private final ShardDayOptions options;
  private final List<StoreSnapshot> openSnapshots = new ArrayList<>();
  private final List<ShardStore> openStores = new ArrayList<>();
  private final List<ScanSource> shards = new ArrayList<>();

  ShardDayStores(ShardDayOptions options) throws IOException {
    this.options = options;
    catalog = new Catalog(options.seed, options.hasPageUrls);
    for (int shardIndex = 0; shardIndex < options.storedShardCount; shardIndex++) {
      List<StoreSnapshot> snapshots = new ArrayList<>();
      for (AdvertiserSample sample : AdvertiserSample.ALL) {
        snapshots.add(openStore(sample, shardIndex).pinSnapshot());
      }
      openSnapshots.addAll(snapshots);
      shards.add(new RepeatedDays(snapshots, options.storedDayCount, options.dayCount));
    }
  }

  QueryGenerator createQueryGenerator() {
    return new QueryGenerator(
        catalog,
        ShardDayOptions.START_MS,
        ShardDayOptions.START_MS + options.dayCount * ShardDayOptions.DAY_MS,
        AdvertiserSample::mapRank);
  }

  /**
   * Builds the cubes of the store with most events again. Queries keep reading the earlier ones.
   */
  CompletableFuture<?> rebuildLargestCube() {
    ShardStore store =
        Collections.max(
            openStores, Comparator.comparingLong(open -> open.getStatus().eventCount()));
    return Futures.composeOn(
        loop,
        () ->
            store.rebuildRollups(Long.MIN_VALUE, Long.MAX_VALUE).thenCompose(_ -> store.compact()));
  }

  /** Returns one source for each stored shard. */
  List<ScanSource> getShards() {
    return shards;
  }

  @Override
  public void close() {
    openSnapshots.forEach(StoreSnapshot::close);
    loop.close();
  }

  private ShardStore openStore(AdvertiserSample sample, int shardIndex) throws IOException {
    Path directory =
        options
            .dataDirectory
            .resolve(sample.name() + (options.hasPageUrls ? "-urls" : ""))
            .resolve(
                "%d-%d-%d-%d"
                    .formatted(
                        options.seed, options.dayEventCount, options.storedDayCount, shardIndex));
    Path loadedMarker = directory.resolve("loaded");
    StandaloneStore shard = StandaloneStore.open(loop, directory, createSettings(sample));
    shard.store().setAdvertiserZones(StandaloneStore.createZones(catalog, sample.ranks()));
    CpuMeter meter = new CpuMeter();
    AdvertiserSample.Events events = sample.createEvents(catalog, options, shardIndex);
    if (!Files.exists(loadedMarker)) {
      shard.foldEvents(0, events.count(), events.factory());
      shard.runOperation(ShardStore::flush);
      Files.createFile(loadedMarker);
      meter.printCpuTime(sample.name() + " load", events.count());
    }
    if (options.keepsDayOpen) {
      AtomicLong nextIndex = new AtomicLong(events.count());
      waitUntil(
          () -> {
            // Without further events the day would become idle, and get a single cube.
            Event event = events.factory().apply(nextIndex.decrementAndGet());
            shard.foldEvents(0, 1, _ -> copyWithNewId(event));
            return shard.store().getStatus().runningJobCount() == 0
                && hasCommonCodes(shard.store());
          });
      return shard.store();
    }
    if (options.rebuildsCubes) {
      shard.runOperation(store -> store.rebuildRollups(Long.MIN_VALUE, Long.MAX_VALUE));
    }
    StoreStatus compacted =
        shard.runOperation(
            store ->
                store
                    .compact()
                    .completeOnTimeout(null, options.compactionTimeoutSeconds, TimeUnit.SECONDS));
    StoreStatus status = shard.store().getStatus();
    meter.printCpuTime(
        sample.name() + (compacted == null ? " UNFINISHED compaction" : " compaction"),
        status.eventCount());
    if (options.sealsDays) {
      for (int day = 0; day < options.storedDayCount; day++) {
        shard.sealDay(ShardDayOptions.START_MS + day * ShardDayOptions.DAY_MS);
      }
      status = shard.runOperation(ShardStore::compact);
      meter.printCpuTime(sample.name() + " sealing", status.eventCount());
    }
    if (sample.ranks().contains(0)) {
      foldChanges(
          shard,
          events,
          options.voidPercent,
          event -> event.toBuilder().setRevision(1).setVoid(true).build());
      foldChanges(shard, events, options.backfillPercent, ShardDayStores::copyWithNewId);
    }
    double eventCount = (double) status.eventCount();
    System.out.printf(
        "%s: %d events; bytes per event: raw %.2f, filters %.2f, rollups %.2f%n",
        sample.name(),
        status.eventCount(),
        status.rawBytes() / eventCount,
        status.filterBytes() / eventCount,
        status.rollupBytes() / eventCount);
    if (options.listsTables) {
      printTables(shard.store());
    }
    openStores.add(shard.store());
    return shard.store();
  }

  /** An open day's partitions must span as much time as those of a shard with all advertisers. */
  private Settings createSettings(AdvertiserSample sample) {
    long segmentRowCount =
        (long) (Settings.DEFAULTS.get(StoreSettings.SEGMENT_ROWS) * sample.getTrafficShare());
    return options.keepsDayOpen
        ? Settings.DEFAULTS.with("store_segment_rows", Long.toString(segmentRowCount))
        : Settings.DEFAULTS;
  }

  /**
   * Folds changed copies of {@code percent} of the events, and waits for the compactions that are
   * due.
   */
  private static void foldChanges(
      StandaloneStore shard,
      AdvertiserSample.Events events,
      double percent,
      UnaryOperator<Event> change) {
    if (percent > 0) {
      shard.foldEvents(
          0,
          (long) (events.count() * percent / 100),
          index -> change.apply(events.factory().apply((long) (index * 100 / percent))));
      shard.runOperation(ShardStore::flush);
      waitUntil(
          () -> shard.store().getStatus().pendingDayCount() == 0 && hasCommonCodes(shard.store()));
    }
  }

  /**
   * The first plan starts to translate new tuples, and a snapshot from before that never uses them.
   */
  private static boolean hasCommonCodes(ShardStore store) {
    ScanRequest request =
        new ScanRequest(
            null,
            ShardDayOptions.START_MS,
            ShardDayOptions.START_MS + ShardDayOptions.DAY_MS,
            Set.of(Dimension.CREATIVE, Dimension.PLACEMENT, Dimension.REGION, Dimension.OS),
            ScanRequest.SINGLE_BUCKET,
            false);
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      return snapshot.planScans(request).stream().map(Scan::getDictionary).distinct().count() <= 1;
    }
  }

  private static Event copyWithNewId(Event event) {
    return event.toBuilder().setEventId(event.eventId() + "b").build();
  }

  private static void waitUntil(BooleanSupplier condition) {
    do {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
    } while (!condition.getAsBoolean());
  }

  private static void printTables(ShardStore store) {
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      for (RollupSet set : snapshot.listRollupSets(ShardDayOptions.START_MS, Set.of())) {
        set.rollups()
            .forEach(
                table ->
                    System.out.printf(
                        "table advertiser=%d type=%d rows=%d time_cells=%d %s%n",
                        set.advertiser(),
                        table.typeCode(),
                        table.countRows(),
                        table.cellStartsMs().size(),
                        table.dimensions()));
      }
    }
  }
}
