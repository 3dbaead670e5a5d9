package com.caravel.adrollup.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests reports whose days are divided among the replicas of one shard. */
class StripedReportTest {
  private static final List<String> REPLICAS = List.of("central-1", "central-2", "central-3");
  private static final int DAY_COUNT = 12;
  private static final ReportQuery DAILY_COST =
      StoreCluster.createQuery("'advertiser': 1, 'group_by': ['day'], 'totals': true");

  @Test
  void eachReplicaReadsAFixedThirdAndOnlyTheDaysOfADeadOneMove() {
    StoreCluster cluster = createMarkedCluster("0ms");
    List<Long> owners = listReaders(cluster.executeQuery(DAILY_COST));
    assertThat(countDays(owners)).isEqualTo(Map.of(1L, 4L, 2L, 4L, 3L, 4L));
    assertThat(
            listReaders(
                cluster.simulation.await(
                    cluster.getNode("central-2").queries().execute(DAILY_COST))))
        .isEqualTo(owners);

    cluster.simulation.getMachine("central-3").kill();
    assertThat(listReaders(cluster.executeQuery(DAILY_COST))).hasSize(DAY_COUNT);
    cluster.simulation.runFor(5_000);
    List<Long> readers = listReaders(cluster.executeQuery(DAILY_COST));
    assertThat(countDays(readers)).isEqualTo(Map.of(1L, 6L, 2L, 6L));
    assertThat(IntStream.range(0, DAY_COUNT))
        .allMatch(day -> owners.get(day) == 3 || readers.get(day).equals(owners.get(day)));
  }

  @Test
  void smallReportIsStripedIfEveryReplicaHasADamagedDay() {
    StoreCluster cluster = createMarkedCluster("1h");
    for (int day = 0; day < REPLICAS.size(); day++) {
      ShardStore store = cluster.getNode(REPLICAS.get(day)).store();
      cluster.simulation.await(store.compact());
      long dayStartMs = StoreCluster.START_MS + day * StoreCluster.DAY_MS;
      try (StoreSnapshot snapshot = store.pinSnapshot()) {
        snapshot
            .listRollupFiles(dayStartMs, dayStartMs + 1)
            .forEach(name -> store.reportCorruptFile(name, "injected"));
      }
    }
    cluster.simulation.runFor(10);

    List<Long> readers = listReaders(cluster.executeQuery(DAILY_COST));

    assertThat(readers).hasSize(DAY_COUNT);
    assertThat(IntStream.range(0, REPLICAS.size())).noneMatch(day -> readers.get(day) == day + 1);
  }

  @Test
  void smallReportStaysOnOneReplica() {
    StoreCluster cluster = createMarkedCluster("100ms");
    assertThat(countDays(listReaders(cluster.executeQuery(DAILY_COST)))).hasSize(1);
  }

  @Test
  void mergeStartsAgainWithinASecondWhenAStripesNodePauses() throws IOException {
    List<Event> events = StoreCluster.generateEvents(2_000);
    ReportQuery query =
        StoreCluster.createQuery(
            "'group_by': ['publisher'], 'order_by': [{'field': 'cpm_micros', 'direction': 'desc'}], 'limit': 5");
    AtomicInteger mergedRangeCount = new AtomicInteger();
    StoreCluster cluster =
        new StoreCluster(
            1,
            Settings.DEFAULTS.with("striped_query_cost", "0ms"),
            events,
            loop -> new ReportGatherer(loop, 400, 1, (_, _) -> mergedRangeCount.incrementAndGet()));
    long undisturbedMs = cluster.executeQuery(query).stats().elapsedMs();

    mergedRangeCount.set(0);
    CompletableFuture<Report> result = cluster.getNode("central-1").queries().execute(query);
    cluster.simulation.runUntil(() -> mergedRangeCount.get() > 0, 10_000);
    cluster.simulation.getMachine("central-2").setPaused(true);
    Report report = cluster.simulation.await(result);

    assertThat(report.stats().elapsedMs()).isBetween(500L, 1_000 + 2 * undisturbedMs);
    checkRows(report, events);
  }

  @ParameterizedTest
  @CsvSource({
    "hour, UTC, true",
    "hour, Asia/Kolkata, false",
    "day, UTC, true",
    "day, Asia/Tokyo, false"
  })
  void topNByTimeIsExactAndCountsOnlyTheStripesOfABucket(
      String grain, String zone, boolean needsOneGuess) throws IOException {
    // The groups around midnight are the largest, but neither of their parts leads its stripe.
    List<Event> events =
        IntStream.range(0, 60 * DAY_COUNT)
            .mapToObj(
                index -> {
                  long midnightMs = StoreCluster.START_MS + index / 60 * StoreCluster.DAY_MS;
                  boolean isAtMidnight = index % 60 < 2;
                  return Event.builder(
                          "e" + index,
                          midnightMs + (isAtMidnight ? -(index % 60) : 2 * StoreCluster.HOUR_MS),
                          EventType.IMPRESSION,
                          1)
                      .setCreative(isAtMidnight ? 0 : index)
                      .setCostMicros((isAtMidnight ? 7_000 : 10_000) + index)
                      .build();
                })
            .toList();
    ReportQuery query =
        StoreCluster.createQuery(
            "'from': '2026-10-01', 'to': '2026-12-01', 'time_zone': '%s', 'group_by': ['%s', 'creative'], 'order_by': [{'field': 'cost_micros', 'direction': 'desc'}], 'limit': 5"
                .formatted(zone, grain));
    List<Boolean> proofs = new ArrayList<>();
    StoreCluster cluster =
        new StoreCluster(
            1,
            Settings.DEFAULTS.with("striped_query_cost", "0ms"),
            events,
            loop -> new ReportGatherer(loop, 4_000, 1, (_, isProven) -> proofs.add(isProven)));

    checkRows(cluster.executeQuery(query), events);
    assertThat(proofs.getFirst()).isEqualTo(needsOneGuess);
  }

  private static void checkRows(Report report, List<Event> events) throws IOException {
    ReportQuery query = report.query();
    assertThat(StoreCluster.formatRows(query, report.rows()))
        .isNotEmpty()
        .isEqualTo(
            StoreCluster.formatRows(
                query, new StoreCluster(1, Settings.DEFAULTS, events).executeQuery(query).rows()));
  }

  /** Gives each replica one event a day whose cost is the replica's number. */
  private static StoreCluster createMarkedCluster(String stripedQueryCost) {
    StoreCluster cluster =
        new StoreCluster(
            1,
            Settings.DEFAULTS
                .with("striped_query_cost", stripedQueryCost)
                .with("store_rollup_min_rows", "1"),
            List.of());
    for (String replica : REPLICAS) {
      List<Event> events =
          IntStream.range(0, DAY_COUNT)
              .mapToObj(
                  day ->
                      Event.builder(
                              "e" + day,
                              StoreCluster.START_MS + day * StoreCluster.DAY_MS,
                              EventType.IMPRESSION,
                              1)
                          .setCostMicros(1 + REPLICAS.indexOf(replica))
                          .build())
              .toList();
      cluster.simulation.await(
          cluster
              .getNode(replica)
              .store()
              .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
    }
    return cluster;
  }

  private static List<Long> listReaders(Report report) {
    return report.rows().stream().map(row -> row.getLowBits(Metric.COST_MICROS)).toList();
  }

  private static Map<Long, Long> countDays(List<Long> readers) {
    return readers.stream().collect(Collectors.groupingBy(reader -> reader, Collectors.counting()));
  }
}
