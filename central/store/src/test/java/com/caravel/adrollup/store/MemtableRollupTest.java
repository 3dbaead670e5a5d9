package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the rollups that reports build of unflushed rows. */
class MemtableRollupTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(StoreSettings.FLUSH_INTERVAL.key(), "1h");
  private static final long START_MS = RandomEvents.FIRST_TIME_MS;
  private static final long END_MS = START_MS + RandomEvents.SPAN_MS;
  private static final long ADVERTISER = 7;

  private final StoreFixture fixture = new StoreFixture(1, SETTINGS);
  private int nextId;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void earlierAndLaterSnapshotsMatchTheirEvents(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    List<ScanRequest> requests =
        Stream.generate(() -> StoreModel.createRequest(random)).limit(12).toList();
    List<Event> events = new ArrayList<>();
    Map<StoreSnapshot, StoreModel> modelsBySnapshot = new LinkedHashMap<>();
    for (int step = 0; step < 4; step++) {
      List<Event> added = (step == 3 ? generator.declareFields() : generator).createEvents(2_500);
      fixture.foldEvents(step, added);
      events.addAll(added);
      modelsBySnapshot.put(fixture.getStore().pinSnapshot(), new StoreModel(events));
      modelsBySnapshot.forEach(
          (snapshot, model) ->
              requests.forEach(
                  request ->
                      assertThat(StoreModel.aggregateScans(snapshot, request))
                          .as("%s", request)
                          .isEqualTo(model.aggregateEvents(request))));
    }
    modelsBySnapshot.keySet().forEach(StoreSnapshot::close);
  }

  @Test
  void reportReadsOnlyTheRowsAfterTheRollupRaw() {
    foldEvents(3_000, 1);
    assertThat(planScans(ScanRequest.SINGLE_BUCKET))
        .extracting(Scan::getRowCount)
        .containsExactly(3);

    foldEvents(100, 1);
    assertThat(planScans(ScanRequest.SINGLE_BUCKET))
        .extracting(Scan::getRowCount)
        .containsExactly(3, 100);

    foldEvents(1_000, 1);
    assertThat(planScans(ScanRequest.SINGLE_BUCKET))
        .extracting(Scan::getRowCount)
        .containsExactly(3);
  }

  @Test
  void firstTwoRequestsBuildNothingAndLaterOnesAddABoundedNumberOfRows() {
    foldEvents(70_000, 1);

    assertThat(Stream.generate(() -> planScansOnce(ScanRequest.SINGLE_BUCKET)).limit(5))
        .extracting(scans -> scans.stream().map(Scan::getRowCount).toList())
        .containsExactly(
            List.of(70_000), List.of(70_000), List.of(3, 37_232), List.of(3, 4_464), List.of(3));
  }

  @Test
  void partialRollupsOfALargeSectionMatchItsEvents() {
    StoreModel model = new StoreModel(foldEvents(70_000, 7));
    ScanRequest request = createRequest(ScanRequest.SINGLE_BUCKET);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(Stream.generate(() -> StoreModel.aggregateScans(snapshot, request)).limit(5))
          .containsOnly(model.aggregateEvents(request));
    }
  }

  @Test
  void bucketThatEndsInsideAQuarterHourReadsRawRows() {
    foldEvents(3_000, 1);

    assertThat(planScans(timeMs -> timeMs - timeMs % 60_000 + 60_000))
        .extracting(Scan::getRowCount)
        .containsExactly(3_000);
  }

  @Test
  void sumBeyond64BitsReadsRawRows() {
    foldEvents(3_000, Long.MAX_VALUE / 2);

    assertThat(planScans(ScanRequest.SINGLE_BUCKET))
        .extracting(Scan::getRowCount)
        .containsExactly(3_000);
  }

  @Test
  void negativeAmountThatItsGroupOutweighsIsReportedAfterAnExtension() {
    foldEvents(3_000, 5);
    assertThat(
            planScans(ScanRequest.SINGLE_BUCKET)
                .getFirst()
                .mayHaveNegativeAmounts(new ReadBuffers()))
        .isFalse();

    for (long costMicros : List.of(-1L, 5L)) {
      foldEvents(600, costMicros);
      assertThat(planScans(ScanRequest.SINGLE_BUCKET))
          .singleElement()
          .matches(scan -> scan.mayHaveNegativeAmounts(new ReadBuffers()));
    }
  }

  private List<Event> foldEvents(int count, long costMicros) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      events.add(
          Event.builder("id" + nextId++, START_MS + index, EventType.IMPRESSION, ADVERTISER)
              .setCampaign(index % 3)
              .setCostMicros(costMicros)
              .build());
    }
    fixture.foldEvents(nextId, events);
    return events;
  }

  /** Repeats the request until it may build a rollup. */
  private List<Scan> planScans(LongUnaryOperator bucketEnd) {
    return Stream.generate(() -> planScansOnce(bucketEnd)).limit(3).toList().getLast();
  }

  private List<Scan> planScansOnce(LongUnaryOperator bucketEnd) {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      return snapshot.planScans(createRequest(bucketEnd));
    }
  }

  private static ScanRequest createRequest(LongUnaryOperator bucketEnd) {
    return new ScanRequest(
        ADVERTISER, START_MS, END_MS, Set.of(Dimension.CAMPAIGN), bucketEnd, false);
  }
}
