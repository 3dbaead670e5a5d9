package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the plans of all advertisers that read no other dimension. */
class AdvertiserTotalsTest {
  private static final long START_MS = Grain.DAY.getCellStart(RandomEvents.FIRST_TIME_MS);
  private static final ScanRequest ALL_DAYS =
      new ScanRequest(
          null,
          START_MS,
          START_MS + 2 * RandomEvents.SPAN_MS,
          Set.of(),
          ScanRequest.SINGLE_BUCKET,
          false);
  private static final Settings SMALL_SEGMENTS =
      Settings.DEFAULTS.with(StoreSettings.MEMTABLE_ROWS.key(), "200");

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void sumsOfMemtablesSegmentsAndCubesMatchTheirEvents(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    RandomEvents generator = new RandomEvents(random);
    List<Event> events = new ArrayList<>();
    for (int step = 0; step < 6; step++) {
      List<Event> added = (step == 3 ? generator.declareFields() : generator).createEvents(600);
      fixture.foldEvents(step, added);
      events.addAll(added);
      if (step % 3 == 1) {
        fixture.await(fixture.getStore().compact());
      }
      StoreModel model = new StoreModel(events);
      for (int index = 0; index < 6; index++) {
        ScanRequest range = index == 0 ? ALL_DAYS : StoreModel.createRequest(random);
        ScanRequest request =
            new ScanRequest(null, range.fromMs(), range.toMs(), Set.of(), range.bucketEnd(), false);
        try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
          if (random.nextBoolean()) {
            snapshot.listPreparations(request).forEach(Runnable::run);
          }
          assertThat(StoreModel.aggregateScans(snapshot, request))
              .as("%s", request)
              .isEqualTo(model.aggregateEvents(request));
        }
      }
    }
  }

  @Test
  void snapshotsOfALargeMemtableShareTheSumsOfItsFirstRows() {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.FLUSH_INTERVAL.key(), "1h"));
    long dayMs = Grain.DAY.getWidthMs();
    List<Event> events = new ArrayList<>();
    Map<StoreSnapshot, StoreModel> modelsBySnapshot = new LinkedHashMap<>();
    for (int batch = 0; batch < 36; batch++) {
      // Each event of a batch has its own advertiser, and so is a run of the memtable.
      List<Event> added =
          IntStream.range(2_000 * batch, 2_000 * (batch + 1))
              .mapToObj(
                  index ->
                      Event.builder(
                              "id" + index,
                              START_MS + index % 7 * dayMs / 3,
                              EventType.IMPRESSION,
                              index % 2_000)
                          .setCostMicros(index)
                          .build())
              .toList();
      fixture.foldEvents(batch, added);
      events.addAll(added);
      if (batch % 18 == 17) {
        modelsBySnapshot.put(fixture.getStore().pinSnapshot(), new StoreModel(events));
      }
    }
    ScanRequest days = ALL_DAYS.withRange(START_MS, START_MS + 2 * dayMs);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.listPreparations(days)).hasSize(2).allSatisfy(Runnable::run);
      assertThat(snapshot.listPreparations(days)).isEmpty();
    }
    modelsBySnapshot.forEach(
        (snapshot, model) -> {
          for (ScanRequest request :
              List.of(
                  days,
                  days.withRange(START_MS + dayMs, START_MS + 3 * dayMs),
                  days.withRange(START_MS + 1, days.toMs()))) {
            assertThat(StoreModel.aggregateScans(snapshot, request))
                .isEqualTo(model.aggregateEvents(request));
          }
          snapshot.close();
        });
  }

  @Test
  void eachAdvertiserHasOneRowForAllFiles() {
    StoreFixture fixture = new StoreFixture(1, SMALL_SEGMENTS);
    var _ = foldEvents(fixture, 1);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.planScans(ALL_DAYS))
          .extracting(Scan::getRowCount)
          .containsExactly(1, 1, 1);
    }
  }

  /** The sum of one file exceeds 64 bits, or only that of all. */
  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE / 2, Long.MAX_VALUE / 200})
  void sumsBeyond64BitsStayExact(long costMicros) {
    StoreFixture fixture = new StoreFixture(1, SMALL_SEGMENTS);
    StoreModel model = new StoreModel(foldEvents(fixture, costMicros));

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(StoreModel.aggregateScans(snapshot, ALL_DAYS))
          .isEqualTo(model.aggregateEvents(ALL_DAYS));
    }
  }

  private static List<Event> foldEvents(StoreFixture fixture, long costMicros) {
    List<Event> events =
        IntStream.range(0, 900)
            .mapToObj(
                index ->
                    Event.builder("id" + index, START_MS + index, EventType.IMPRESSION, index % 3)
                        .setCostMicros(costMicros)
                        .build())
            .toList();
    for (int batch = 0; batch < 9; batch++) {
      fixture.foldEvents(batch, events.subList(100 * batch, 100 * (batch + 1)));
    }
    return events;
  }
}
