package com.caravel.adrollup.benchmarks.store;

import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.store.ScanRequest;
import com.caravel.adrollup.store.rollup.Cuboid;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.GeneratedQuery;
import com.caravel.adrollup.workload.QueryClass;
import com.caravel.adrollup.workload.QueryGenerator;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Projects the rows that the query mix reads on a shard too large to store on a test machine. */
@Command(
    name = "projection",
    description =
        "Counts the rollup rows of the largest advertisers in one generated day of a production shard, and plans the query mix over 35 such days. Prints the share of queries that a rollup serves, and that takes over 3 s.")
public final class ProjectionCommand implements Runnable {
  private static final long START_MS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int DAY_COUNT = 35;
  private static final long END_MS = START_MS + Duration.ofDays(DAY_COUNT).toMillis();
  private static final long OPEN_FROM_MS = END_MS - Duration.ofDays(3).toMillis();
  private static final int QUERY_COUNT = 200_000;
  private static final int SHARE_SAMPLE_SIZE = 1_000_000;
  private static final double MAX_SECONDS = 3;

  @Spec private CommandSpec command;

  @Option(
      names = "--day-events",
      description = "A shard's events per day (default: ${DEFAULT-VALUE}).")
  private long dayEventCount = 2_500_000_000L;

  @Option(
      names = "--scan-rate",
      description =
          "Raw rows per second that one replica scans with all its cores (default: ${DEFAULT-VALUE}).")
  private long scanRate = 32 * 60_000_000L;

  @Option(
      names = "--rollup-row-costs",
      split = ",",
      description = "Assumed costs of a rollup row, in raw rows (default: ${DEFAULT-VALUE}).")
  private List<Double> rollupRowCosts = List.of(1.0, 1.5, 2.0);

  @Option(names = "--seed", description = "Seed of the data and the queries (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Override
  public void run() {
    getOutput().printf("seed %d, %,d events a day%n", seed, dayEventCount);
    EventGenerator events = new EventGenerator(seed, dayEventCount, START_MS, END_MS);
    Catalog catalog = events.getCatalog();
    QueryGenerator generator = new QueryGenerator(catalog, START_MS, END_MS);
    List<GeneratedQuery> queries =
        LongStream.range(0, QUERY_COUNT).mapToObj(generator::getQuery).toList();
    for (int rank = 0; rank < Catalog.ADVERTISER_COUNT; rank++) {
      long advertiser = catalog.getAdvertiserId(rank);
      long sampledCount =
          LongStream.range(0, SHARE_SAMPLE_SIZE)
              .filter(index -> events.getEvent(index % dayEventCount).advertiser() == advertiser)
              .count();
      long eventCount = dayEventCount * sampledCount / SHARE_SAMPLE_SIZE;
      getOutput().printf("advertiser %d: %,d events a day%n", rank + 1, eventCount);
      if ((double) eventCount * (DAY_COUNT + 1) / scanRate < MAX_SECONDS) {
        getOutput()
            .println("  This and all smaller advertisers scan all their raw rows within 3 s.");
        return;
      }
      printAdvertiser(events, rank, eventCount, queries);
    }
  }

  private void printAdvertiser(
      EventGenerator events, int rank, long eventCount, List<GeneratedQuery> queries) {
    AdvertiserLattice lattice =
        new AdvertiserLattice(index -> events.getAdvertiserEvent(index, rank), eventCount);
    Long advertiser = events.getCatalog().getAdvertiserId(rank);
    for (boolean wide : List.of(false, true)) {
      double rowsPerEvent =
          lattice.selectRollups(
              Cuboid.LATTICE.stream().filter(cuboid -> wide || !cuboid.isWide()).toList());
      getOutput()
          .printf(
              "  %s wide rollups: %.2f rollup rows per event%n",
              wide ? "with" : "without", rowsPerEvent);
      for (QueryClass queryClass : List.of(QueryClass.DASHBOARD, QueryClass.AD_HOC)) {
        printPlans(
            queryClass,
            queries.stream()
                .filter(query -> query.queryClass() == queryClass)
                .map(ProjectionCommand::createRequest)
                .filter(request -> Objects.equals(request.advertiser(), advertiser))
                .map(request -> lattice.planRequest(request, OPEN_FROM_MS))
                .toList());
      }
    }
  }

  private void printPlans(QueryClass queryClass, List<AdvertiserLattice.PlanSize> plans) {
    getOutput()
        .printf(
            "    %s: %.1f%% use a rollup; mean %,.0f rows; over 3 s, of the whole mix:",
            queryClass,
            100.0 * plans.stream().filter(plan -> plan.rollupRowCount() > 0).count() / plans.size(),
            plans.stream()
                .mapToDouble(plan -> plan.rawRowCount() + plan.rollupRowCount())
                .average()
                .orElse(0));
    for (double cost : rollupRowCosts) {
      long slowCount =
          plans.stream()
              .filter(
                  plan ->
                      plan.rawRowCount() + cost * plan.rollupRowCount() > MAX_SECONDS * scanRate)
              .count();
      getOutput().printf(" %.2f%% at cost %.1f;", 100.0 * slowCount / QUERY_COUNT, cost);
    }
    getOutput().println();
  }

  private static ScanRequest createRequest(GeneratedQuery query) {
    return ReadMeasurements.createRequest(
        ReportQueryParser.parseQuery(query.request().toString()), false);
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
