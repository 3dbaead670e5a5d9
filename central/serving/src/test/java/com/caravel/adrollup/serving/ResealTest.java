package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.StoreSnapshot;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Checks that a day's tables keep answering while its shards seal it again, and are rebuilt once.
 */
class ResealTest {
  private static final long DAY_START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final int EVENT_COUNT = 900;

  /** One bucket, one summary and four partitions. */
  private static final int TABLE_COUNT = 6;

  private final ServingCluster cluster =
      new ServingCluster(1, 3, ServingCluster.SETTINGS.with("serving_partition_rows", "100"));

  @BeforeEach
  void buildTables() {
    cluster.foldEvents(IntStream.range(0, EVENT_COUNT).mapToObj(ResealTest::createEvent).toList());
    cluster.sealDays();
    cluster.waitForTables();
  }

  @Test
  void everyReportReadsTablesAndOneRebuildFollowsAllShards() {
    correctEvents(20);
    for (Shard shard : cluster.getTopology().getActiveShards()) {
      assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(TABLE_COUNT);
      for (String replica : shard.replicas()) {
        cluster.sealDay(DAY_START_MS, replica::equals);
        checkReportsFor(ServingCluster.ROUND_MS);
      }
    }
    checkReportsFor(8 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(status -> status.routing().restartCount()))
        .isLessThanOrEqualTo(1);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(2 * TABLE_COUNT);
    for (long advertiser : List.of(LARGE, SMALL)) {
      JsonNode stats = checkReport(advertiser).get("stats");
      assertThat(stats.get("raw_rows_scanned").asLong() + stats.get("rollup_rows_scanned").asLong())
          .isZero();
    }
  }

  @Test
  void aBackfillWithoutCorrectionsIsNoDeltaAndSoHasNoLimit() {
    cluster.changeSettings(settings -> settings.with("max_result_rows", "24"), Retention.KEEP_ALL);
    cluster.foldEvents(
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(
                index -> createEvent(index).toBuilder().setEventId("backfill-" + index).build())
            .toList());
    cluster.flushStores();

    checkReportsFor(ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void theRebuildDoesNotWaitForeverForAShard() {
    correctEvents(20);
    cluster.sealDay(
        DAY_START_MS, cluster.getTopology().getActiveShards().getFirst().replicas()::contains);

    cluster.simulation.runFor(15 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isGreaterThan(TABLE_COUNT);
    checkReportsFor(ServingCluster.ROUND_MS);
  }

  /** One replica seals a day while a load continues, so its peers can never adopt that seal. */
  @Test
  void tablesFollowTheSealThatTheReplicasOfAShardAgreeOn() {
    long dayStartMs = DAY_START_MS + ServingCluster.DAY_MS;
    IntFunction<Event> events =
        index -> createEvent(index).toBuilder().setEventTimeMs(dayStartMs + index).build();
    List<String> laggingReplicas = cluster.getTopology().getActiveShards().getFirst().replicas();
    cluster.foldEvents(IntStream.range(0, 800).mapToObj(events).toList());
    cluster.sealDay(dayStartMs, name -> !laggingReplicas.subList(1, 3).contains(name));
    cluster.foldEvents(IntStream.range(800, 840).mapToObj(events).toList());
    cluster.simulation.runFor(10 * ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(TABLE_COUNT);

    cluster.sealDay(dayStartMs, laggingReplicas::contains);
    cluster.waitForTables();

    assertThat(cluster.listHoldersByFile()).hasSize(2 * TABLE_COUNT);
  }

  @Test
  void aTableOfMixedSealsAnswersWithoutARestartPerReport() {
    correctEvents(20);
    List<Shard> shards = cluster.getTopology().getActiveShards();
    cluster.sealDay(DAY_START_MS, shards.getFirst().replicas()::contains);
    cluster.simulation.runFor(400 * ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(2 * TABLE_COUNT);

    // The tables now have the first shard's present seal and the second shard's previous one.
    cluster.sealDay(DAY_START_MS, shards.get(1).replicas()::contains);
    checkReportsFor(4 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(status -> status.routing().restartCount()))
        .isLessThanOrEqualTo(1);
  }

  @Test
  void theStoreKeepsASmallDifferenceForSomeHours() {
    correctEvents(20);
    cluster.sealDay(DAY_START_MS, _ -> true);
    assertThat(hasPreviousSeal()).isTrue();

    cluster.simulation.runFor(2_200 * ServingCluster.ROUND_MS);
    assertThat(hasPreviousSeal()).isFalse();
  }

  @Test
  void theStoreKeepsNoLargeDifference() {
    correctEvents(300);
    cluster.sealDay(DAY_START_MS, _ -> true);

    assertThat(hasPreviousSeal()).isFalse();
    var _ = checkReport(LARGE);
  }

  @Test
  void aPurgeDropsTheDifferenceAndTheReplacedTables() {
    correctEvents(20);
    cluster.sealDay(DAY_START_MS, _ -> true);
    cluster.waitForTables();

    cluster.changeSettings(
        settings -> settings.with("purged_advertisers", LARGE + "," + SMALL),
        new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(LARGE, SMALL)));

    assertThat(hasPreviousSeal()).isFalse();
    assertThat(cluster.sumStatuses(ServingStatus::tableBytes)).isZero();
  }

  private boolean hasPreviousSeal() {
    try (StoreSnapshot snapshot = cluster.getNode("central-1").store().pinSnapshot()) {
      return snapshot.getSealedRows().findPreviousSealDigest(DAY_START_MS).isPresent();
    }
  }

  /**
   * Voids every third of the first {@code count} events, and moves the others to another publisher.
   */
  private void correctEvents(int count) {
    cluster.foldEvents(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    createEvent(index).toBuilder()
                        .setRevision(1)
                        .setVoid(index % 3 == 0)
                        .setPublisher("moved")
                        .build())
            .toList());
  }

  private void checkReportsFor(long durationMs) {
    for (long endMs = cluster.simulation.getTimeMs() + durationMs;
        cluster.simulation.getTimeMs() < endMs; ) {
      assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isPositive();
      assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isPositive();
      cluster.simulation.runFor(ServingCluster.ROUND_MS / 4);
    }
  }

  private JsonNode checkReport(long advertiser) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", DAY_START_MS)
            .put("to", DAY_START_MS + ServingCluster.DAY_MS);
    request.putArray("group_by").add("publisher");
    return cluster.checkRequest("central-1", request);
  }

  private static Event createEvent(int index) {
    return Event.builder(
            "event-" + index,
            DAY_START_MS + index * 90_000L,
            EventType.IMPRESSION,
            index % 5 == 0 ? SMALL : LARGE)
        .setPublisher("publisher-" + index % 23)
        .setCostMicros(index)
        .build();
  }
}
