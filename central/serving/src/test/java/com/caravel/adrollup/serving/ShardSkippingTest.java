package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.store.Retention;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when a report of sealed days calls no shard, and what it then answers. */
class ShardSkippingTest {
  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final long OTHER = 3;
  private static final String COORDINATOR = "central-1";
  private static final long START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long END_MS = START_MS + 2 * ServingCluster.DAY_MS;

  private ServingCluster cluster = createCluster(ServingCluster.SETTINGS);

  @ParameterizedTest
  @CsvSource({"1,campaign", "1,publisher", "1,placement", "2,publisher", "999,day"})
  void reportOfUnchangedDaysCallsNoShard(long advertiser, String key) {
    ObjectNode request = createRequest(advertiser, key).put("totals", true);
    refreshStatus();
    cluster.checkRequest(COORDINATOR, request);
    long skipCount = cluster.countSkips(COORDINATOR);
    refreshStatus();

    cluster.checkRequest(COORDINATOR, request);

    // The bucket of the last advertiser has no table.
    assertThat(cluster.countSkips(COORDINATOR) - skipCount).isEqualTo(advertiser == 999 ? 0 : 1);
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void smallReportIsOneRequest() {
    refreshStatus();
    long startCount = cluster.simulation.getNetwork().getMessageCount();

    assertThat(skipsShards(createRequest(SMALL, "publisher"))).isTrue();

    assertThat(cluster.simulation.getNetwork().getMessageCount() - startCount)
        .isLessThanOrEqualTo(2);
  }

  @Test
  void subtreesSumTheirStatuses() {
    cluster = createCluster(ServingCluster.SETTINGS.with("max_fan_out", "2"));
    refreshStatus();
    assertThat(skipsShards(createRequest(SMALL, "day"))).isTrue();

    for (int index = 0; index < 6; index++) {
      cluster.foldEvents(List.of(createEvent(1_000 + index, SMALL)));
      refreshStatus();
      assertThat(skipsShards(createRequest(SMALL, "day"))).isFalse();
    }
  }

  @Test
  void answerWithoutALaterBackfillHasTheEarlierWatermark() {
    ObjectNode request = createRequest(SMALL, "day");
    refreshStatus();
    Report before = cluster.runReport(COORDINATOR, request);
    long backfillTimeMs = cluster.simulation.getTimeMs();
    cluster.foldEvents(List.of(createEvent(1_000, SMALL)));

    Report after = cluster.runReport(COORDINATOR, request);

    assertThat((Object) ServingCluster.formatReport(after).get("rows"))
        .isEqualTo(ServingCluster.formatReport(before).get("rows"));
    assertThat(after.completeness().watermark())
        .isEqualTo(before.completeness().watermark())
        .matches(watermark -> watermark.epochMs() < backfillTimeMs);
    cluster.simulation.runFor(ServingCluster.MAX_SEAL_STATUS_AGE_MS);
    assertThat(skipsShards(request)).isFalse();
    cluster.checkRequest(COORDINATOR, request);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void answersDuringBackfillsAndCorrectionsEqualTheReferenceAtTheirWatermarks(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    List<Long> advertisers = List.of(LARGE, SMALL, OTHER);
    List<String> keys = List.of("day", "campaign", "publisher", "placement");
    for (int step = 0; step < 6; step++) {
      refreshStatus();
      Event winner = ServingPropertyTest.pickElement(cluster.getWinningEvents(), random);
      Event change =
          random.nextBoolean()
              ? createEvent(1_000 + step, winner.advertiser())
              : winner.toBuilder()
                  .setRevision(winner.revision() + 1)
                  .setCostMicros(random.nextInt(1_000))
                  .setVoid(random.nextBoolean())
                  .build();
      cluster.foldEvents(List.of(change));
      cluster.simulation.runFor(random.nextLong(ServingCluster.MAX_SEAL_STATUS_AGE_MS / 2));
      for (long advertiser :
          List.of(change.advertiser(), ServingPropertyTest.pickElement(advertisers, random))) {
        cluster.checkRequest(
            COORDINATOR, createRequest(advertiser, ServingPropertyTest.pickElement(keys, random)));
      }
      cluster.sealDays();
      cluster.waitForTables();
    }

    assertThat(cluster.getEarlierAnswerCount()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void minWatermarkCallsTheShardsAndLaterAnswersAreNoOlder() {
    refreshStatus();
    long backfillTimeMs = cluster.simulation.getTimeMs();
    cluster.foldEvents(List.of(createEvent(1_000, SMALL)));

    assertThat(skipsShards(createRequest(SMALL, "day").put("min_watermark", backfillTimeMs)))
        .isFalse();
    assertThat(skipsShards(createRequest(SMALL, "day"))).isFalse();
  }

  @Test
  void flushedCorrectionAffectsOnlyItsBucketAndDay() {
    for (long advertiser : List.of(SMALL, OTHER)) {
      cluster.foldEvents(
          List.of(
              createEvent(advertiser == SMALL ? 0 : 10, advertiser).toBuilder()
                  .setRevision(1)
                  .setVoid(true)
                  .build()));
      cluster.flushStores();
      cluster.checkRequest(COORDINATOR, createRequest(LARGE, "day"));
      refreshStatus();

      assertThat(skipsShards(createRequest(advertiser, "day"))).isFalse();
      assertThat(
              skipsShards(
                  createRequest(advertiser, "day").put("from", START_MS + ServingCluster.DAY_MS)))
          .isTrue();
      assertThat(skipsShards(createRequest(LARGE, "day"))).isTrue();
      cluster.checkRequest(COORDINATOR, createRequest(advertiser, "day"));
    }
  }

  @Test
  void resealThatTheTablesLackCallsTheShards() {
    cluster.foldEvents(List.of(createEvent(1_000, SMALL)));
    cluster.sealDay(START_MS, _ -> true);
    refreshStatus();

    assertThat(skipsShards(createRequest(SMALL, "day"))).isFalse();
    cluster.checkRequest(COORDINATOR, createRequest(SMALL, "day"));
  }

  @Test
  void purgeTakesEffectAtOnce() {
    refreshStatus();

    cluster.changeSettings(
        settings -> RetentionSettings.addId(settings, RetentionSettings.PURGED_ADVERTISERS, SMALL),
        new Retention(0, 0, Set.of(SMALL)));

    assertThat(cluster.runReport(COORDINATOR, createRequest(SMALL, "day")).rows()).isEmpty();
  }

  @Test
  void partOfAQuarterHourAndAComparisonCallTheShards() {
    refreshStatus();

    assertThat(skipsShards(createRequest(SMALL, "day").put("from", START_MS + 1))).isFalse();
    assertThat(skipsShards(createRequest(SMALL, "day").put("compare", "previous_period")))
        .isFalse();
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  private boolean skipsShards(ObjectNode request) {
    long skipCount = cluster.countSkips(COORDINATOR);
    var _ = cluster.runReport(COORDINATOR, request);
    return cluster.countSkips(COORDINATOR) > skipCount;
  }

  /** Advances the watermarks, and runs a report that calls the shards. */
  private void refreshStatus() {
    long timeMs = cluster.simulation.getTimeMs();
    cluster.foldEvents(List.of());
    var _ =
        cluster.runReport(COORDINATOR, createRequest(SMALL, "day").put("min_watermark", timeMs));
    cluster.simulation.runFor(1);
  }

  private static ServingCluster createCluster(Settings settings) {
    ServingCluster cluster = new ServingCluster(1, 3, settings);
    cluster.foldEvents(
        IntStream.range(0, 800)
            .mapToObj(
                index ->
                    createEvent(index, index % 20 < 2 ? SMALL : index % 10 < 2 ? OTHER : LARGE))
            .toList());
    cluster.sealDays();
    cluster.waitForTables();
    return cluster;
  }

  private static Event createEvent(int index, long advertiser) {
    return Event.builder(
            "event-" + index,
            START_MS + index % 2 * ServingCluster.DAY_MS + index,
            EventType.IMPRESSION,
            advertiser)
        .setCampaign(index % 7)
        .setPublisher("publisher-" + index % 41)
        .setPlacement("placement-" + index % 82)
        .setCostMicros(index)
        .build();
  }

  private static ObjectNode createRequest(long advertiser, String key) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", START_MS)
            .put("to", END_MS)
            .put("limit", 5);
    request.putArray("group_by").add(key);
    request.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
    return request;
  }
}
