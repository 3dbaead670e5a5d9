package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.benchmarks.scale.InMemoryNetwork;
import com.caravel.adrollup.benchmarks.scan.LocalGatherer;
import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.transport.system.ThreadEventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** See "Page URLs" in docs/performance.md. */
@Command(
    name = "dictionaries",
    description =
        "Measures a store's size, start and placement queries, optionally with page URLs.")
public final class DictionaryCommand implements Callable<Integer> {
  private static final long START_MS = Instant.parse("2026-11-27T00:00:00Z").toEpochMilli();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long PHASE_NANOS = Duration.ofSeconds(4).toNanos();

  @Option(names = "--data-dir", required = true, description = "Keeps the store for later runs.")
  private Path dataDirectory = Path.of("");

  @Option(names = "--events", description = "Default: ${DEFAULT-VALUE}.")
  private long eventCount = 10_800_000;

  @Option(names = "--days", description = "Default: ${DEFAULT-VALUE}.")
  private int dayCount = 1;

  @Option(names = "--page-urls", description = "Draws placements from 20 million page URLs.")
  private boolean hasPageUrls;

  @Option(names = "--seal", description = "Seals all days before the queries.")
  private boolean sealsDays;

  @Override
  public Integer call() throws IOException {
    Catalog catalog = new Catalog(1, hasPageUrls);
    EventGenerator generator = new EventGenerator(catalog, eventCount, START_MS, getEndMs());
    try (ThreadEventLoop loop = new ThreadEventLoop(InMemoryNetwork::exitWithFailure)) {
      long startNanos = System.nanoTime();
      StandaloneStore shard = StandaloneStore.open(loop, dataDirectory, Settings.DEFAULTS);
      System.out.printf("open: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
      prepareStore(shard, generator);
      ShardEngine engine = new ShardEngine(loop, Runtime.getRuntime().maxMemory() / 4);
      try (StoreSnapshot snapshot = shard.store().pinSnapshot()) {
        LocalGatherer gatherer = new LocalGatherer(engine, List.of(snapshot), 1);
        Consumer<ReportQuery> runner =
            query -> gatherer.runQuery(query, engine, new Cancellation()).join();
        for (int rank : new int[] {0, 100}) {
          ReportQuery query =
              ReportQuery.builder(START_MS, getEndMs())
                  .advertiser(catalog.getAdvertiserId(rank))
                  .build();
          timeQueries(
              "rank %d, one placement".formatted(rank),
              index -> filterPlacement(query, generator.getEvent(index % eventCount)),
              runner);
          timeQueries(
              "rank %d, top placements".formatted(rank), _ -> rankPlacements(query), runner);
        }
      }
    }
    return 0;
  }

  private long getEndMs() {
    return START_MS + dayCount * DAY_MS;
  }

  private void prepareStore(StandaloneStore shard, EventGenerator generator) {
    CpuMeter meter = new CpuMeter();
    if (shard.store().getStatus().eventCount() == 0) {
      shard.foldEvents(0, eventCount, generator::getEvent);
      meter.printCpuTime("load", eventCount);
    }
    printSizes(shard.runOperation(ShardStore::compact));
    meter.printCpuTime("compaction", eventCount);
    if (sealsDays) {
      for (long dayMs = START_MS - EventGenerator.MAX_LATENESS_MS;
          dayMs < getEndMs();
          dayMs += DAY_MS) {
        shard.sealDay(dayMs);
      }
      printSizes(shard.runOperation(ShardStore::compact));
      meter.printCpuTime("sealing", eventCount);
    }
  }

  private static void printSizes(StoreStatus status) {
    double divisor = (double) status.eventCount();
    System.out.printf(
        "bytes per event: raw %.1f, filters %.1f, cubes %.1f, dictionaries %.1f%n",
        status.rawBytes() / divisor,
        status.filterBytes() / divisor,
        status.rollupBytes() / divisor,
        status.dictionaryBytes() / divisor);
  }

  private static ReportQuery filterPlacement(ReportQuery query, Event event) {
    return query.toBuilder()
        .groupBy(List.of(new DimensionKey(Dimension.CAMPAIGN)))
        .filter(new Filter.TextIn(Dimension.PLACEMENT, List.of(event.placement())))
        .build();
  }

  private static ReportQuery rankPlacements(ReportQuery query) {
    return query.toBuilder()
        .groupBy(List.of(new DimensionKey(Dimension.PLACEMENT)))
        .orderBy(List.of(new SortKey(Metric.COST_MICROS, true)))
        .limit(100)
        .build();
  }

  private static void timeQueries(
      String name, LongFunction<ReportQuery> queries, Consumer<ReportQuery> runner) {
    List<Double> latenciesMs = new ArrayList<>();
    long endNanos = System.nanoTime() + PHASE_NANOS;
    while (System.nanoTime() < endNanos || latenciesMs.size() < 3) {
      ReportQuery query = queries.apply(latenciesMs.size());
      long startNanos = System.nanoTime();
      runner.accept(query);
      latenciesMs.add((System.nanoTime() - startNanos) / 1e6);
    }
    System.out.printf(
        "%s: first %.1f ms, median of %d %.2f ms%n",
        name,
        latenciesMs.getFirst(),
        latenciesMs.size(),
        latenciesMs.stream().sorted().toList().get(latenciesMs.size() / 2));
  }
}
