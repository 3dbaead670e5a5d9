package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.coordinator.QueryKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives open-loop load through admission control. All times are simulated, so they are exact. */
class OverloadTest {
  private static final int QUERY_CPU_MS = 40;

  /** A shard has three replicas with two threads each, and every query visits every shard. */
  private static final double CAPACITY_PER_SECOND = 6 * 1_000.0 / QUERY_CPU_MS;

  private static final int DURATION_MS = Integer.getInteger("overload.durationMs", 5_000);

  /** A Poisson stream of queries and its outcomes. */
  private static final class Load {
    final List<Long> answerTimesMs = new ArrayList<>();
    final List<Long> refusalTimesMs = new ArrayList<>();
    final List<Throwable> otherFailures = new ArrayList<>();

    Load(
        TimedCluster cluster,
        double queriesPerSecond,
        int cpuTimeMs,
        int firstAdvertiser,
        int advertiserCount) {
      RandomGenerator random = new SplittableRandom(firstAdvertiser);
      for (double timeMs = 0;
          timeMs < DURATION_MS;
          timeMs += random.nextExponential() * 1_000 / queriesPerSecond) {
        String coordinator = "central-" + (1 + random.nextInt(cluster.nodes.size()));
        int advertiser = firstAdvertiser + random.nextInt(advertiserCount);
        cluster
            .simulation
            .getScheduler()
            .schedule((long) timeMs, () -> sendQuery(cluster, coordinator, advertiser, cpuTimeMs));
      }
    }

    private void sendQuery(
        TimedCluster cluster, String coordinator, int advertiser, int cpuTimeMs) {
      long startTimeMs = cluster.simulation.getTimeMs();
      var _ =
          cluster
              .runQuery(coordinator, advertiser, cpuTimeMs)
              .whenComplete(
                  (_, failure) -> {
                    long elapsedMs = cluster.simulation.getTimeMs() - startTimeMs;
                    if (failure == null) {
                      answerTimesMs.add(elapsedMs);
                    } else if (failure instanceof ServiceException error
                        && error.getCode().equals("query_overloaded")
                        && error.getRetryAfterMs() > 0) {
                      refusalTimesMs.add(elapsedMs);
                    } else {
                      otherFailures.add(failure);
                    }
                  });
    }

    long getAnswerP99Ms() {
      return answerTimesMs.stream().sorted().toList().get(answerTimesMs.size() * 99 / 100);
    }

    void assertAllAnswered() {
      assertThat(refusalTimesMs).isEmpty();
      assertThat(otherFailures).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void refusesNothingBelowCapacity(int advertiserCount) {
    TimedCluster cluster = new TimedCluster(2);
    Load load = new Load(cluster, 0.9 * CAPACITY_PER_SECOND, QUERY_CPU_MS, 1, advertiserCount);
    cluster.simulation.runFor(DURATION_MS);
    System.out.printf(
        "90%% load: advertiserCount=%s p99Ms=%s%n", advertiserCount, load.getAnswerP99Ms());
    load.assertAllAnswered();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void keepsGoodputAtFiveTimesCapacity(int advertiserCount) {
    TimedCluster cluster = new TimedCluster(4);
    Load load = new Load(cluster, 5 * CAPACITY_PER_SECOND, QUERY_CPU_MS, 1, advertiserCount);
    cluster.simulation.runFor(DURATION_MS);
    double goodputShare = load.answerTimesMs.size() / (CAPACITY_PER_SECOND * DURATION_MS / 1_000);
    System.out.printf(
        "500%% load: advertiserCount=%s goodputShare=%s p99Ms=%s maxRefusalMs=%s messageCount=%s%n",
        advertiserCount,
        goodputShare,
        load.getAnswerP99Ms(),
        Collections.max(load.refusalTimesMs),
        cluster.simulation.getNetwork().getMessageCount());
    assertThat(goodputShare).isGreaterThan(0.8);
    assertThat(load.getAnswerP99Ms()).isLessThan(1_000);
    assertThat(Collections.max(load.refusalTimesMs)).isLessThan(50);
    assertThat(load.otherFailures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"300,false", "10000,true"})
  void floodOfLargeQueriesLeavesItsAdvertisersDashboards(int floodCpuTimeMs, boolean prunes) {
    TimedCluster cluster = new TimedCluster(2);
    cluster.nodes.values().forEach(node -> node.prunes = prunes);
    Load dashboards = new Load(cluster, 20, 10, 1, 1);
    Load flood = new Load(cluster, 200, floodCpuTimeMs, 1, 1);
    cluster.simulation.runFor(DURATION_MS);

    System.out.printf(
        "Own flood: cpuTimeMs=%s dashboardP99Ms=%s refusedCount=%s maxRefusalMs=%s%n",
        floodCpuTimeMs,
        dashboards.getAnswerP99Ms(),
        dashboards.refusalTimesMs.size(),
        Collections.max(flood.refusalTimesMs));
    dashboards.assertAllAnswered();
    assertThat(dashboards.getAnswerP99Ms()).isLessThan(100);
    assertThat(Collections.max(flood.refusalTimesMs)).isLessThan(50);
  }

  @Test
  void overstatedPlansAreNotRefused() {
    TimedCluster cluster = new TimedCluster(2);
    cluster.nodes.values().forEach(node -> node.prunes = true);
    Load load = new Load(cluster, 0.7 * CAPACITY_PER_SECOND, QUERY_CPU_MS, 1, 1);
    cluster.simulation.runFor(DURATION_MS);

    load.assertAllAnswered();
    assertThat(load.getAnswerP99Ms()).isLessThan(300);
  }

  @Test
  void expensiveQueryIsAnsweredOrToldWithinASecond() {
    TimedCluster cluster = new TimedCluster(1);
    cluster.nodes.values().forEach(node -> node.prunes = true);
    assertThat(cluster.simulation.await(cluster.runQuery("central-1", 1, 55_000)).elapsedMs())
        .isGreaterThan(55_000);

    // The estimate alone would admit it, because it assumes that the task uses both threads.
    long startTimeMs = cluster.simulation.getTimeMs();
    cluster.assertFailsWith(cluster.runQuery("central-1", 1, 65_000), "query_timeout");
    assertThat(cluster.simulation.getTimeMs() - startTimeMs).isLessThan(1_000);
    cluster.simulation.runFor(1_000);
    assertThat(cluster.getTotalCpuTimeMs()).isLessThan(56_000);
    assertThat(cluster.getTotalPinnedCount()).isZero();
  }

  /** With 40 calls, no replica can predict the query's duration. */
  @ParameterizedTest
  @CsvSource({"2000,1,false", "2000,1,true", "50,40,false"})
  void floodOfQueriesThatFitTheirTimeoutIsAnsweredOrRefused(
      int cpuTimeMs, int callCount, boolean prunes) {
    TimedCluster cluster = new TimedCluster(1, 1, Settings.DEFAULTS.with("query_timeout", "5s"));
    cluster.nodes.values().forEach(node -> node.prunes = prunes);
    cluster.simulation.await(
        cluster.runQuery("central-1", TimedCluster.createQuery(1), cpuTimeMs, callCount));
    List<CompletableFuture<TimedCluster.Answer>> results = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      results.add(
          cluster.runQuery(
              "central-" + (1 + index % 3), TimedCluster.createQuery(1), cpuTimeMs, callCount));
      cluster.simulation.runFor(20);
    }
    cluster.simulation.runFor(6_000);

    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(results)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .extracting(result -> ((ServiceException) result.exceptionNow()).getCode())
        .containsOnly("query_overloaded");
  }

  @Test
  void queryThatExceedsItsTimeoutAloneIsToldSoDuringAFlood() {
    TimedCluster cluster = new TimedCluster(1);
    new Load(cluster, 200, 10_000, 1, 1);
    cluster.simulation.runFor(1_000);
    cluster.assertFailsWith(cluster.runQuery("central-1", 2, 600_000), "query_timeout");
  }

  @Test
  void backlogOnAllHoldersOfATableShedsOnlyTheFlowThatNeedsThem() {
    TimedCluster cluster = new TimedCluster(2);
    ReportQuery query = TimedCluster.createQuery(1);
    List<String> holders = List.of("central-1", "central-4");
    for (TimedCluster.Node node : holders.stream().map(cluster::getNode).toList()) {
      for (int index = 0; index < 100; index++) {
        var _ =
            node.service.runAdmittedWork(
                query,
                0,
                control -> node.threads.runPass(QUERY_CPU_MS, control, new Cancellation()));
      }
    }
    cluster.simulation.await(cluster.runQuery("central-2", 1, 2));

    cluster.getNode("central-2").service.rankNodes(holders, query);

    cluster.assertFailsWith(cluster.runQuery("central-2", 1, 2), "query_overloaded");
    cluster.simulation.await(cluster.runQuery("central-2", 2, 2));
    cluster.simulation.runFor(3_000);
    cluster.simulation.await(cluster.runQuery("central-2", 1, 2));
  }

  @Test
  void replicasThatAreTooBusyToAnswerProbesAdmitNothing() {
    TimedCluster cluster = new TimedCluster(2);
    new Load(cluster, 5 * CAPACITY_PER_SECOND, QUERY_CPU_MS, 1, 1);
    cluster.simulation.runFor(1_000);
    for (int index = 1; index <= 6; index++) {
      cluster.simulation.getMachine("central-" + index).setPaused(index <= 3);
    }
    cluster.simulation.runFor(1_200);
    QueryService service = cluster.getNode("central-4").service;
    int runningCount = cluster.simulation.await(service.fetchStatus()).runningQueryCount();

    cluster.simulation.runFor(500);

    assertThat(cluster.simulation.await(service.fetchStatus()).runningQueryCount())
        .isEqualTo(runningCount);
  }

  @Test
  void billingQueriesAreAnsweredWhileReportsAreRefused() {
    TimedCluster cluster = new TimedCluster(2);
    new Load(cluster, 5 * CAPACITY_PER_SECOND, QUERY_CPU_MS, 1, 1);
    cluster.simulation.runFor(2_000);
    List<CompletableFuture<TimedCluster.Answer>> reports = new ArrayList<>();
    List<CompletableFuture<TimedCluster.Answer>> billingQueries = new ArrayList<>();

    for (int index = 0; index < 20; index++) {
      ReportQuery query = TimedCluster.createQuery(1);
      reports.add(cluster.runQuery("central-1", query, 2, 3, QueryKind.MULTIPLE_CALLS));
      billingQueries.add(cluster.runQuery("central-1", query, 2, 3, QueryKind.BILLING));
      cluster.simulation.runFor(50);
    }
    cluster.simulation.runFor(5_000);

    assertThat(reports).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(billingQueries).allMatch(query -> query.state() == Future.State.SUCCESS);
  }

  @Test
  void refusalDoesNotWaitForAPausedReplica() {
    TimedCluster cluster = new TimedCluster(1);
    cluster.simulation.getMachine("central-3").setPaused(true);
    for (int advertiser = 0; advertiser < 40; advertiser++) {
      var _ = cluster.runQuery("central-1", advertiser, 20_000);
    }
    cluster.simulation.runFor(1_000);
    long startTimeMs = cluster.simulation.getTimeMs();
    cluster.assertFailsWith(cluster.runQuery("central-1", 99, 20_000), "query_overloaded");
    assertThat(cluster.simulation.getTimeMs() - startTimeMs).isLessThan(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {QUERY_CPU_MS, 2_000})
  void floodOfOneAdvertiserAtMostDoublesTheLatencyOfOthers(int floodCpuTimeMs) {
    TimedCluster baselineCluster = new TimedCluster(2);
    Load baseline = new Load(baselineCluster, CAPACITY_PER_SECOND / 3, QUERY_CPU_MS, 2, 3_000);
    baselineCluster.simulation.runFor(DURATION_MS);

    TimedCluster cluster = new TimedCluster(2);
    Load others = new Load(cluster, CAPACITY_PER_SECOND / 3, QUERY_CPU_MS, 2, 3_000);
    Load flood = new Load(cluster, 5 * CAPACITY_PER_SECOND, floodCpuTimeMs, 1, 1);
    cluster.simulation.runFor(DURATION_MS);
    System.out.printf(
        "Flood: cpuTimeMs=%s baselineP99Ms=%s p99Ms=%s%n",
        floodCpuTimeMs, baseline.getAnswerP99Ms(), others.getAnswerP99Ms());
    others.assertAllAnswered();
    assertThat(others.getAnswerP99Ms()).isLessThanOrEqualTo(2 * baseline.getAnswerP99Ms());
    assertThat(flood.answerTimesMs).isNotEmpty();
    assertThat(flood.refusalTimesMs).isNotEmpty();
  }
}
