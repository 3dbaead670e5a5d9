package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** One advertiser's clients use so many coordinators that none sees two of its queries at once. */
class ReplicaBalanceTest {
  private static final int SHARD_COUNT = 8;
  private static final int CLIENT_COUNT = 18;
  private static final int QUERY_CPU_MS = 30;
  private static final int DURATION_MS = 3_000;
  private static final int THREADS_PER_SHARD = 6;

  private final TimedCluster cluster = new TimedCluster(SHARD_COUNT);
  private int answerCount;

  @Test
  void usesEveryReplicaWithFewProbes() {
    for (int client = 0; client < CLIENT_COUNT; client++) {
      sendQueries();
    }
    cluster.simulation.runFor(1_000);
    answerCount = 0;
    long messageCount = cluster.simulation.getNetwork().getMessageCount();
    cluster.simulation.runFor(DURATION_MS);
    messageCount = cluster.simulation.getNetwork().getMessageCount() - messageCount;

    double utilization = (double) answerCount * QUERY_CPU_MS / DURATION_MS / THREADS_PER_SHARD;
    double messagesPerCall = (double) messageCount / answerCount / SHARD_COUNT;
    System.out.printf("utilization=%.2f messagesPerCall=%.1f%n", utilization, messagesPerCall);
    assertThat(utilization).isGreaterThan(0.8);
    assertThat(messagesPerCall).isLessThan(7);
  }

  private void sendQueries() {
    String coordinator =
        "central-" + (1 + cluster.simulation.getRandom().nextInt(cluster.nodes.size()));
    var _ =
        cluster
            .runQuery(coordinator, 1, QUERY_CPU_MS)
            .thenRun(
                () -> {
                  answerCount++;
                  sendQueries();
                });
  }
}
