package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.AdvertiserZones;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One store on the local disk, without a cluster. Methods block, so call them off the loop. */
public record StandaloneStore(ThreadEventLoop loop, ShardStore store) {
  private static final int BATCH_EVENT_COUNT = 2000;
  private static final int MAX_OUTSTANDING_BATCHES = 128;

  public static StandaloneStore open(ThreadEventLoop loop, Path directory, Settings settings)
      throws IOException {
    NodeEnvironment environment =
        new InMemoryNetwork(1, settings).createEnvironment(0, loop, directory);
    return new StandaloneStore(
        loop, Futures.composeOn(loop, () -> ShardStores.openStore(environment)).join());
  }

  /** Runs operation on the store's loop, and returns its result. */
  public <T> T runOperation(Function<ShardStore, CompletableFuture<T>> operation) {
    return Futures.composeOn(loop, () -> operation.apply(store)).join();
  }

  public void sealDay(long dayStartMs) {
    runOperation(_ -> store.startSealing().sealDay(dayStartMs));
  }

  /** Folds the events in [startIndex, endIndex). Half of the cores call eventFactory. */
  public void foldEvents(long startIndex, long endIndex, LongFunction<Event> eventFactory) {
    Semaphore permits = new Semaphore(MAX_OUTSTANDING_BATCHES);
    AtomicLong nextIndex = new AtomicLong(startIndex);
    IntStream.range(0, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2))
        .parallel()
        .forEach(
            _ -> {
              long index;
              while ((index = nextIndex.getAndAdd(BATCH_EVENT_COUNT)) < endIndex) {
                EventBatch batch =
                    EventBatch.of(
                        LongStream.range(index, Math.min(endIndex, index + BATCH_EVENT_COUNT))
                            .mapToObj(eventFactory)
                            .toList());
                permits.acquireUninterruptibly();
                loop.haltOnFailure(foldBatch(batch).thenRun(permits::release));
              }
            });
    permits.acquireUninterruptibly(MAX_OUTSTANDING_BATCHES);
  }

  private CompletableFuture<?> foldBatch(EventBatch batch) {
    return Futures.composeOn(loop, () -> store.fold(List.of(batch), Coverage.EMPTY, Map.of()));
  }

  /** Returns the zones that catalog has for the advertisers of ranks, and UTC for any other. */
  public static AdvertiserZones createZones(Catalog catalog, Collection<Integer> ranks) {
    Map<Long, ZoneId> zones =
        ranks.stream().collect(Collectors.toMap(catalog::getAdvertiserId, catalog::getTimeZone));
    AdvertiserZones offsets =
        (advertiser, timeMs) ->
            1000L
                * zones
                    .getOrDefault(advertiser, ZoneOffset.UTC)
                    .getRules()
                    .getOffset(Instant.ofEpochMilli(timeMs))
                    .getTotalSeconds();
    return offsets.withZoneCondition(zones::containsKey);
  }
}
