package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.error.ServiceException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    assertThat(Collections.max(load.refusalTimesMs)).isLessThan(50);
    assertThat(load.otherFailures).isEmpty();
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
