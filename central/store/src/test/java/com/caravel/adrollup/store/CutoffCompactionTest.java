package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutoffCompactionTest {
  private static final long PERIOD_MS = Duration.ofMinutes(2).toMillis();
  private static final long STEP_MS = 2_000;

  @Test
  void anIdleDayJoinsItsPeriodsOnlyOnceTheirTablesShouldExist() {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.SEGMENT_ROWS.key(), "4000")
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1"));
    long startMs = fixture.getSimulation().getTimeMs();
    for (int period = 0; period < 2; period++) {
      long nowMs = fixture.getSimulation().getTimeMs();
      List<Event> events =
          IntStream.range(0, 500)
              .mapToObj(
                  index ->
                      Event.builder("event-" + index, nowMs, EventType.IMPRESSION, 7)
                          .build()
                          .withSavedAtMs(nowMs))
              .toList();
      fixture.await(
          fixture
              .getStore()
              .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of("us-east", nowMs)));
      fixture.getSimulation().runFor(PERIOD_MS);
    }
    assertThat(countDividedRows(fixture, startMs + PERIOD_MS)).isZero();

    fixture.getSimulation().runFor(10 * PERIOD_MS);
    assertThat(countDividedRows(fixture, startMs + PERIOD_MS)).isEqualTo(500);
  }

  @Test
  void partitionsOnOppositeSidesOfTheCutoffThatBothSpanStayApart() {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.SEGMENT_ROWS.key(), "32000")
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1"));
    long cutoffMs = (fixture.getSimulation().getTimeMs() / PERIOD_MS + 1) * PERIOD_MS;
    fixture.getSimulation().runFor(PERIOD_MS + STEP_MS);
    // Five rows on the other side are too few for segments of their own.
    for (int laterRowCount : List.of(5, 995)) {
      List<Event> events =
          IntStream.range(0, 1_000)
              .mapToObj(
                  index ->
                      Event.builder(laterRowCount + "-" + index, cutoffMs, EventType.IMPRESSION, 7)
                          .build()
                          .withSavedAtMs(index < laterRowCount ? cutoffMs : cutoffMs - 1))
              .toList();
      fixture.await(
          fixture
              .getStore()
              .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of("us-east", cutoffMs)));
      fixture.await(fixture.getStore().flush());
    }
    fixture.getSimulation().runFor(PERIOD_MS);

    assertThat(countDividedRows(fixture, cutoffMs)).isEqualTo(10);
  }

  @Test
  void aFlushKeepsReplayedRowsApartFromFreshOnes() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "4000"));
    long startMs = fixture.getSimulation().getTimeMs();
    fixture.getSimulation().runFor(3 * PERIOD_MS);
    long nowMs = fixture.getSimulation().getTimeMs();
    List<Event> events =
        IntStream.range(0, 600)
            .mapToObj(
                index ->
                    Event.builder("event-" + index, startMs + index, EventType.IMPRESSION, 7)
                        .build()
                        .withSavedAtMs(index % 3 == 0 ? nowMs : startMs + index % 3 * PERIOD_MS))
            .toList();

    fixture.await(
        fixture
            .getStore()
            .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of("us-east", startMs)));
    fixture.await(fixture.getStore().flush());

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (int period = 1; period <= 3; period++) {
        assertThat(
                snapshot.getSavedRows().countUndividedRows(startMs, startMs + period * PERIOD_MS))
            .isZero();
      }
      assertThat(
              snapshot
                  .getSavedRows()
                  .computeDigests(startMs, new long[] {startMs, nowMs, nowMs + 1}))
          .extracting(range -> range.digestsByAdvertiser().firstEntry().getValue().rowCount())
          .containsExactly(400L, 200L);
    }
  }

  @Test
  void aFlushWritesNoEmptySegmentForARowThatAnEarlierCopyReplaces() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "100"));
    long startMs = fixture.getSimulation().getTimeMs();
    Event voided =
        Event.builder("a", startMs, EventType.IMPRESSION, 7).setRevision(1).setVoid(true).build();

    fixture.foldEvents(0, List.of(voided.withSavedAtMs(startMs + PERIOD_MS)));
    fixture.foldEvents(1, List.of(voided.withSavedAtMs(startMs)));
    fixture.await(fixture.getStore().flush());

    assertThat(fixture.listPaths(".segment")).hasSize(1);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.getSealedRows().listDays())
          .containsExactly(Grain.DAY.getCellStart(startMs));
    }
  }

  @Test
  void anIdleDayThatGetsServingTablesLeavesItsLargeCubesApart() {
    assertThat(countCubesOfAnIdleDay("1")).isGreaterThan(countCubesOfAnIdleDay("1000000"));
  }

  /** Flushes one large partition in one period and four in the next, and waits for two more. */
  private static int countCubesOfAnIdleDay(String minTableDayRows) {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.SEGMENT_ROWS.key(), "2000")
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1")
                .with(StoreSettings.MIN_TABLE_DAY_ROWS.key(), minTableDayRows));
    for (int flush = 0; flush < 5; flush++) {
      fixture.getSimulation().runFor(flush == 1 ? PERIOD_MS : 5_000);
      long nowMs = fixture.getSimulation().getTimeMs();
      List<Event> events =
          IntStream.range(0, 600)
              .mapToObj(
                  index ->
                      Event.builder("event-" + index, nowMs, EventType.IMPRESSION, 7)
                          .build()
                          .withSavedAtMs(nowMs))
              .toList();
      fixture.await(
          fixture
              .getStore()
              .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of("us-east", nowMs)));
      fixture.await(fixture.getStore().flush());
    }
    fixture.getSimulation().runFor(2 * PERIOD_MS);
    return fixture.listPaths(".cube").size();
  }

  private static long countDividedRows(StoreFixture fixture, long cutoffMs) {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      return snapshot.getSavedRows().countDividedRows(Grain.DAY.getCellStart(cutoffMs), cutoffMs);
    }
  }

  @Test
  void aBusyDayMergesAcrossACutoffOnlyOnceItIsOld() {
    assertThat(findLongestRecentSegmentMs("2m")).isLessThanOrEqualTo(PERIOD_MS);
    assertThat(findLongestRecentSegmentMs("0s")).isGreaterThan(PERIOD_MS);
  }

  /**
   * Returns the longest range of a segment with rows of the last five minutes, in 30 minutes of
   * steady traffic.
   */
  private static long findLongestRecentSegmentMs(String cutoffPeriod) {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.CUTOFF_PERIOD.key(), cutoffPeriod)
                .with(StoreSettings.SEGMENT_ROWS.key(), "4000"));
    long longestMs = 0;
    long longestOldMs = 0;
    for (int step = 0; step < 900; step++) {
      long nowMs = fixture.getSimulation().getTimeMs();
      List<Event> events =
          IntStream.range(0, 16)
              .mapToObj(
                  index ->
                      Event.builder("event-" + index, nowMs, EventType.IMPRESSION, 7)
                          .build()
                          .withSavedAtMs(nowMs))
              .toList();
      fixture.await(
          fixture
              .getStore()
              .fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of("us-east", nowMs)));

      fixture.getSimulation().runFor(STEP_MS);
      if (step % 15 > 0) {
        continue;
      }
      try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
        for (Scan scan :
            snapshot.planScans(
                new ScanRequest(
                    7L, 0, nowMs + 1, Set.of(), ScanRequest.SINGLE_BUCKET, /* rawOnly= */ true))) {
          if (scan.getMaxTimeMs() > nowMs - Duration.ofMinutes(5).toMillis()) {
            longestMs = Math.max(longestMs, scan.getMaxTimeMs() - scan.getMinTimeMs());
          } else {
            longestOldMs = Math.max(longestOldMs, scan.getMaxTimeMs() - scan.getMinTimeMs());
          }
        }
      }
    }
    assertThat(longestOldMs).as("the longest range of an older segment").isGreaterThan(PERIOD_MS);
    return longestMs;
  }
}
