package com.caravel.adrollup.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.time.Zone;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeBucketsTest {
  private static final List<String> ZONES =
      List.of(
          "America/New_York",
          "Australia/Lord_Howe",
          "Pacific/Chatham",
          "America/Havana",
          "America/Santiago",
          "America/St_Johns",
          "Pacific/Apia");

  @Test
  void repeatedHourIsTwoBuckets() {
    TimeBuckets buckets = createBuckets("America/New_York", TimeGrain.HOUR);
    long firstMs = parseTime("2026-11-01T01:00:00-04:00");
    long secondMs = parseTime("2026-11-01T01:00:00-05:00");
    assertThat(buckets.findBucket(secondMs - 1))
        .isEqualTo(new TimeBucket(firstMs, secondMs, firstMs));
    assertThat(buckets.findBucket(secondMs))
        .isEqualTo(new TimeBucket(secondMs, secondMs + 3_600_000, secondMs));
  }

  @Test
  void halfHourTransitionStartsABucket() {
    long transitionMs = parseTime("2026-04-05T01:30:00+10:30");
    assertThat(createBuckets("Australia/Lord_Howe", TimeGrain.HOUR).findBucket(transitionMs + 5))
        .isEqualTo(new TimeBucket(transitionMs, transitionMs + 1_800_000, transitionMs));
  }

  @Test
  void bucketIsClippedToTheRangeButKeepsItsKey() {
    long fromMs = parseTime("2027-01-03T10:00:00+05:45");
    ReportQuery query =
        ReportQuery.builder(fromMs, fromMs + 7)
            .timeZone(Zone.of("Asia/Kathmandu"))
            .groupBy(List.of(TimeGrain.WEEK))
            .build();
    assertThat(TimeBuckets.of(query).findBucket(fromMs + 1))
        .isEqualTo(new TimeBucket(fromMs, fromMs + 7, parseTime("2026-12-28T00:00:00+05:45")));
  }

  @Test
  void cyclicGrainsCombine() {
    TimeBuckets buckets =
        createBuckets("Asia/Kolkata", TimeGrain.HOUR_OF_DAY, TimeGrain.DAY_OF_WEEK);
    long key = buckets.findBucket(parseTime("2027-01-03T23:59:00+05:30")).key();
    assertThat(buckets.getKeyValue(TimeGrain.DAY_OF_WEEK, key)).isEqualTo(7);
    assertThat(buckets.getKeyValue(TimeGrain.HOUR_OF_DAY, key)).isEqualTo(23);
  }

  @Test
  void bucketsNearTransitionsAreMaximalIntervalsOfOneKey() {
    Random random = new Random(1);
    List<TimeGrain> grains =
        List.of(
            TimeGrain.DAY,
            TimeGrain.WEEK,
            TimeGrain.MONTH,
            TimeGrain.HOUR_OF_DAY,
            TimeGrain.DAY_OF_WEEK);
    for (int iteration = 0; iteration < 20_000; iteration++) {
      ZoneId zone = ZoneId.of(ZONES.get(random.nextInt(ZONES.size())));
      TimeGrain grain = grains.get(random.nextInt(grains.size()));
      Instant origin =
          Instant.parse("2005-01-01T00:00:00Z").plus(Duration.ofDays(random.nextInt(5_000)));
      long timeMs =
          zone.getRules().nextTransition(origin).getInstant().toEpochMilli()
              + random.nextLong(-100, 100) * 900_000
              - random.nextInt(2);
      TimeBucket bucket = createBuckets(zone.getId(), grain).findBucket(timeMs);
      String description = "zone=%s grain=%s timeMs=%d".formatted(zone, grain, timeMs);
      assertThat(timeMs).as(description).isBetween(bucket.startMs(), bucket.endMs() - 1);
      assertThat(List.of(timeMs, bucket.startMs(), bucket.endMs() - 1))
          .as(description)
          .allMatch(insideMs -> computeKey(insideMs, zone, grain) == bucket.key());
      assertThat(List.of(bucket.startMs() - 1, bucket.endMs()))
          .as(description)
          .noneMatch(outsideMs -> computeKey(outsideMs, zone, grain) == bucket.key());
    }
  }

  private static long computeKey(long timeMs, ZoneId zone, TimeGrain grain) {
    ZonedDateTime time = Instant.ofEpochMilli(timeMs).atZone(zone);
    return switch (grain) {
      case HOUR_OF_DAY -> time.getHour();
      case DAY_OF_WEEK -> time.getDayOfWeek().getValue();
      case WEEK ->
          time.toLocalDate().with(DayOfWeek.MONDAY).atStartOfDay(zone).toInstant().toEpochMilli();
      case MONTH ->
          time.toLocalDate().withDayOfMonth(1).atStartOfDay(zone).toInstant().toEpochMilli();
      default -> time.toLocalDate().atStartOfDay(zone).toInstant().toEpochMilli();
    };
  }

  private static TimeBuckets createBuckets(String zone, TimeGrain... grains) {
    return TimeBuckets.of(
        ReportQuery.builder(0, parseTime("2100-01-01T00:00:00Z"))
            .timeZone(Zone.of(zone))
            .groupBy(List.<GroupKey>of(grains))
            .build());
  }

  private static long parseTime(String text) {
    return OffsetDateTime.parse(text).toInstant().toEpochMilli();
  }
}
