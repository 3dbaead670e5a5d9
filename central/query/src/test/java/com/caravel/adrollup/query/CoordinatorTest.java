package com.caravel.adrollup.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.TimedCluster.Answer;
import com.caravel.adrollup.query.admission.WorkProgress;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.ProgressOperation;
import com.caravel.adrollup.query.session.SessionErrors;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.transport.Empty;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorTest {
  /** A replica of the second shard, so that it calls the first shard's replicas remotely. */
  private static final String COORDINATOR = "central-4";

  private static final long ADVERTISER = 7;

  private final TimedCluster cluster = new TimedCluster(2);
  private final Simulation simulation = cluster.simulation;

  @Test
  void advertiserKeepsItsReplicaAndAdvertisersSpread() {
    Set<String> usedNodes = new TreeSet<>();
    for (long advertiser = 0; advertiser < 20; advertiser++) {
      String nodeName =
          simulation.await(cluster.runQuery(COORDINATOR, advertiser, 2)).getNodeName();
      assertThat(simulation.await(cluster.runQuery("central-1", advertiser, 2)).getNodeName())
          .isEqualTo(nodeName);
      usedNodes.add(nodeName);
    }
    assertThat(usedNodes).hasSize(3);
  }

  @Test
  void pausedReplicaDelaysOneQueryBriefly() {
    String preferredNode = runSmallQuery().getNodeName();
    simulation.getMachine(preferredNode).setPaused(true);
    assertThat(runSmallQuery().elapsedMs()).isBetween(50L, 150L);
    assertThat(runSmallQuery().elapsedMs()).isLessThan(30);
    simulation.getMachine(preferredNode).setPaused(false);
    simulation.runFor(3_000);
    assertThat(runSmallQuery().getNodeName()).isEqualTo(preferredNode);
  }

  @Test
  void largeScanRunsOncePerShard() {
    simulation.await(cluster.runQuery(COORDINATOR, ADVERTISER, 30_000));
    assertThat(cluster.getTotalCpuTimeMs()).isEqualTo(60_000);
  }

  @Test
  void largeScanMovesWhenItsReplicaPauses() {
    String preferredNode = runSmallQuery().getNodeName();
    CompletableFuture<Answer> answer = cluster.runQuery(COORDINATOR, ADVERTISER, 2_000);
    simulation.runFor(1_000);
    simulation.getMachine(preferredNode).setPaused(true);
    assertThat(simulation.await(answer).elapsedMs()).isBetween(3_000L, 3_800L);
  }

  @Test
  void revokedReportStartsAgainOnceAndFreesItsSnapshots() {
    CompletableFuture<Answer> answer =
        cluster.runQuery(
            COORDINATOR, TimedCluster.createQuery(ADVERTISER), 2_000, 1, QueryKind.REPORT);
    simulation.runFor(500);
    List<Runnable> revocations = listRevocations();
    assertThat(revocations).hasSize(2);

    revocations.getFirst().run();

    assertThat(simulation.await(answer).snapshots()).hasSize(2);
    assertThat(listRevocations()).isEqualTo(revocations);
    assertThat(cluster.getTotalCpuTimeMs()).isBetween(4_500L, 7_000L);
    simulation.runFor(100);
    assertThat(cluster.getTotalPinnedCount()).isZero();
  }

  private List<Runnable> listRevocations() {
    return cluster.nodes.values().stream().flatMap(node -> node.revocations.stream()).toList();
  }

  @Test
  void answersWithOneReplicaAndRefusesWithNone() {
    simulation.getMachine("central-1").kill();
    cluster.getNode("central-2").serving = false;
    assertThat(runSmallQuery().getNodeName()).isEqualTo("central-3");
    simulation.getMachine("central-3").setPaused(true);
    cluster.assertFailsWith(cluster.runQuery(COORDINATOR, ADVERTISER, 2), "shard_unavailable");
  }

  @Test
  void staleReplicaIsAvoided() {
    String preferredNode = runSmallQuery().getNodeName();
    cluster.getNode(preferredNode).lagMsByGroup.put("west", 60_000L);
    simulation.runFor(3_000);
    Answer answer = runSmallQuery();
    assertThat(answer.getNodeName()).isNotEqualTo(preferredNode);
    assertThat(answer.completeness().status()).isEqualTo(Completeness.Status.COMPLETE);
  }

  @Test
  void slowCallIsNotRepeatedOnAStaleReplica() {
    String preferredNode = runSmallQuery().getNodeName();
    for (String peer :
        simulation.getTopology().getShardOfNode(preferredNode).getPeers(preferredNode)) {
      cluster.getNode(peer).lagMsByGroup.put("west", 60_000L);
    }
    simulation.runFor(3_000);
    cluster.getNode(preferredNode).delayThreads(1_000);

    assertThat(runSmallQuery().completeness().status()).isEqualTo(Completeness.Status.COMPLETE);
  }

  @Test
  void queryAvoidsAReplicaWithAFastClock() {
    String fastNode = runSmallQuery().getNodeName();
    simulation.getMachine(fastNode).setClockOffsetMs(60_000);
    simulation.runFor(3_000);
    cluster.getNode(fastNode).lagMsByGroup.putAll(Map.of("east", 60_000L, "west", 60_000L));

    assertThat(runSmallQuery().completeness().status()).isEqualTo(Completeness.Status.COMPLETE);
  }

  @Test
  void shortPauseOfTheCurrentReplicasCausesNoPartialAnswer() {
    cluster.getNode("central-1").lagMsByGroup.put("west", 3_600_000L);
    assertThat(runSmallQuery().getNodeName()).isNotEqualTo("central-1");
    List<String> currentNodes = List.of("central-2", "central-3");
    currentNodes.forEach(name -> simulation.getMachine(name).setPaused(true));
    var answer = cluster.runQuery(COORDINATOR, ADVERTISER, 2);
    simulation.runFor(700);
    currentNodes.forEach(name -> simulation.getMachine(name).setPaused(false));

    assertThat(simulation.await(answer).completeness().status())
        .isEqualTo(Completeness.Status.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryThatStartsDuringAShortPauseGetsNoPartialAnswer(boolean hasProbedBefore) {
    cluster.getNode("central-1").lagMsByGroup.put("west", 3_600_000L);
    if (hasProbedBefore) {
      runSmallQuery();
    }
    List<String> currentNodes = List.of("central-2", "central-3");
    currentNodes.forEach(name -> simulation.getMachine(name).setPaused(true));
    var _ = cluster.runQuery(COORDINATOR, ADVERTISER, 2);
    simulation.runFor(400);
    var answer = cluster.runQuery(COORDINATOR, ADVERTISER, 2);
    simulation.runFor(400);
    currentNodes.forEach(name -> simulation.getMachine(name).setPaused(false));

    assertThat(simulation.await(answer).completeness().status())
        .isEqualTo(Completeness.Status.COMPLETE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staleReplicaAnswersDuringALongPauseOfItsPeers(boolean hasProbedBefore) {
    cluster.getNode("central-1").lagMsByGroup.put("west", 3_600_000L);
    if (hasProbedBefore) {
      runSmallQuery();
    }
    List.of("central-2", "central-3").forEach(name -> simulation.getMachine(name).setPaused(true));

    assertThat(runSmallQuery().elapsedMs()).isLessThan(2_500);
    for (int second = 0; second < 10; second++) {
      assertThat(runSmallQuery().elapsedMs()).isLessThan(150);
      simulation.runFor(1_000);
    }
  }

  @Test
  void minWatermarkWaitsBrieflyWithoutScanning() {
    long minWatermarkMs = simulation.getTimeMs() + 2_000;
    Answer answer = simulation.await(runWithMinWatermark(minWatermarkMs));
    assertThat(Objects.requireNonNull(answer.completeness().watermark()).epochMs())
        .isBetween(minWatermarkMs, minWatermarkMs + 50);
    cluster.assertFailsWith(runWithMinWatermark(minWatermarkMs + 60_000), "watermark_not_reached");
    assertThat(cluster.getTotalCpuTimeMs()).isEqualTo(4);
  }

  @Test
  void cancellationAndTimeoutStopEveryNode() {
    CompletableFuture<Answer> answer = cluster.runQuery(COORDINATOR, ADVERTISER, 600_000);
    simulation.runFor(500);
    answer.cancel(false);
    assertStopsWithin(100);

    answer = cluster.runQuery(COORDINATOR, ADVERTISER, 600_000);
    simulation.runFor(500);
    QueryService service = cluster.getNode(COORDINATOR).service;
    assertThat(
            simulation.await(
                service.cancelQuery(simulation.await(service.listQueries()).getFirst().id())))
        .isTrue();
    cluster.assertFailsWith(answer, "query_cancelled");
    assertStopsWithin(100);

    cluster.assertFailsWith(cluster.runQuery(COORDINATOR, ADVERTISER, 600_000), "query_timeout");
    assertStopsWithin(100);
  }

  @Test
  void leaseStopsTheScanOfADeadCoordinator() {
    var _ = cluster.runQuery(COORDINATOR, ADVERTISER, 600_000);
    simulation.runFor(500);
    cluster.startNode(COORDINATOR);
    assertThat(cluster.getTotalPinnedCount()).isPositive();
    assertStopsWithin(17_000);
  }

  @Test
  void progressIsReadableDuringABackgroundScan() {
    TimedCluster.Node node = cluster.getNode(COORDINATOR);
    ShardRequest<Empty> request =
        new ShardRequest<>(TimedCluster.createQuery(ADVERTISER), new Empty());
    CompletableFuture<ClusterSession> openedSession = new CompletableFuture<>();
    var _ =
        node.service.runQuery(
            request.query(),
            QueryKind.BACKGROUND,
            attempt -> {
              openedSession.complete(attempt.getSession());
              return new CompletableFuture<Empty>();
            });
    ClusterSession session = simulation.await(openedSession);
    assertThat(simulation.await(ProgressOperation.INSTANCE.gatherResult(request, session)))
        .isEqualTo(WorkProgress.NONE);

    var _ = node.gatherResult(new ShardRequest<>(request.query(), 4_000), session);
    simulation.runFor(1_000);
    WorkProgress progress =
        simulation.await(ProgressOperation.INSTANCE.gatherResult(request, session));

    assertThat(progress.completedNanos()).isBetween(1_900_000_000L, 2_100_000_000L);
    assertThat(progress.completedNanos() + progress.remainingNanos()).isEqualTo(8_000_000_000L);
  }

  @Test
  void backgroundSessionKeepsItsSnapshotThroughAPause() {
    String preferredNode = runSmallQuery().getNodeName();
    TimedCluster.Node node = cluster.getNode(COORDINATOR);
    ReportQuery query = TimedCluster.createQuery(ADVERTISER);
    CompletableFuture<TimedCluster.Reads> reads =
        node.service.runQuery(
            query,
            QueryKind.BACKGROUND,
            attempt ->
                node.gatherResult(new ShardRequest<>(query, 2), attempt.getSession())
                    .thenCompose(
                        _ ->
                            node.gatherResult(
                                new ShardRequest<>(query, 500), attempt.getSession())));
    simulation.runFor(200);
    simulation.getMachine(preferredNode).setPaused(true);
    simulation.runFor(2_000);
    simulation.getMachine(preferredNode).setPaused(false);

    assertThat(simulation.await(reads).snapshots().getFirst()).startsWith(preferredNode);
  }

  @Test
  void idleCoordinatorSendsNothing() {
    runSmallQuery();
    simulation.runFor(1_000);
    long messageCount = simulation.getNetwork().getMessageCount();
    simulation.runFor(60_000);
    assertThat(simulation.getNetwork().getMessageCount()).isEqualTo(messageCount);
  }

  @Test
  void treeOverAThousandNodesReadsEachShardOnce() {
    TimedCluster largeCluster = new TimedCluster(333);
    largeCluster.simulation.getMachine("central-1").kill();
    Answer answer =
        largeCluster.simulation.await(
            largeCluster.runQuery(COORDINATOR, TimedCluster.createQuery(ADVERTISER), 2, 2));
    assertReadsEachShardOnce(largeCluster, answer);
  }

  @Test
  void underFaultsEveryAnswerReadsOneSnapshotOfEachShard() {
    int answerCount = 0;
    for (int seed = 0; seed < 20; seed++) {
      TimedCluster faultyCluster =
          new TimedCluster(
              seed, 5, Settings.DEFAULTS.with("max_fan_out", seed % 2 == 0 ? "2" : "32"));
      List<CompletableFuture<Answer>> answers = runQueriesUnderFaults(faultyCluster);
      for (CompletableFuture<Answer> answer : answers) {
        if (answer.isCompletedExceptionally()) {
          assertThat(SessionErrors.hasCategory(answer.exceptionNow(), ErrorCategory.UNAVAILABLE))
              .as("%s", answer)
              .isTrue();
        } else {
          assertReadsEachShardOnce(faultyCluster, answer.resultNow());
          answerCount++;
        }
      }
      assertThat(faultyCluster.getTotalPinnedCount())
          .as("pinned snapshots with seed=%d", seed)
          .isZero();
    }
    assertThat(answerCount).isGreaterThan(380);
  }

  private static List<CompletableFuture<Answer>> runQueriesUnderFaults(TimedCluster cluster) {
    Simulation simulation = cluster.simulation;
    RandomGenerator random = simulation.getRandom();
    simulation.getNetwork().setFaultProbability(0.01);
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      answers.add(
          cluster.runQuery(
              "central-1",
              TimedCluster.createQuery(step),
              random.nextInt(200),
              random.nextInt(1, 4)));
      simulation.runFor(random.nextInt(200));
      String nodeName = "central-" + random.nextInt(2, 16);
      simulation.getMachine(nodeName).setPaused(true);
      simulation.runFor(random.nextInt(2_000));
      simulation.getMachine(nodeName).setPaused(false);
      if (random.nextBoolean()) {
        cluster.startNode(nodeName);
      }
    }
    simulation.runFor(120_000);
    return answers;
  }

  private static void assertReadsEachShardOnce(TimedCluster cluster, Answer answer) {
    Topology topology = cluster.simulation.getTopology();
    assertThat(
            answer.snapshots().stream()
                .map(snapshot -> topology.getShardOfNode(snapshot.replaceAll("/.*", ""))))
        .containsExactlyInAnyOrderElementsOf(topology.shards());
  }

  private void assertStopsWithin(long delayMs) {
    simulation.runFor(delayMs);
    long cpuTimeMs = cluster.getTotalCpuTimeMs();
    assertThat(cluster.getTotalPinnedCount()).isZero();
    simulation.runFor(1_000);
    assertThat(cluster.getTotalCpuTimeMs()).isEqualTo(cpuTimeMs);
  }

  private Answer runSmallQuery() {
    return simulation.await(cluster.runQuery(COORDINATOR, ADVERTISER, 2));
  }

  private CompletableFuture<Answer> runWithMinWatermark(long minWatermarkMs) {
    return cluster.runQuery(
        COORDINATOR,
        ReportQueryParser.parseQuery(
            "{\"from\":0,\"to\":1,\"min_watermark\":" + minWatermarkMs + "}"),
        2,
        1);
  }
}
