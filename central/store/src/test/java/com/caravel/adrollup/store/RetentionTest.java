package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final long DAY_MS = 86_400_000;
  private static final long ROLLUP_FLOOR_MS = RandomEvents.FIRST_TIME_MS + DAY_MS;
  private static final long RAW_FLOOR_MS = ROLLUP_FLOOR_MS + DAY_MS;
  private static final long PURGED_ADVERTISER = 0;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsExactLongTermRollupsAndNeverRestoresDroppedRows(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new ArrayList<>();
    for (int offset = 0; offset < 6; offset++) {
      List<Event> batch = generator.createEvents(300);
      events.addAll(batch);
      fixture.foldEvents(offset, batch);
    }
    fixture.await(
        fixture.getStore().applyRetention(new Retention(RAW_FLOOR_MS, ROLLUP_FLOOR_MS, Set.of())));
    fixture.await(fixture.getStore().compact());
    fixture.await(
        fixture
            .getStore()
            .applyRetention(
                new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER))));
    List<Event> unpurged =
        events.stream().filter(event -> event.advertiser() != PURGED_ADVERTISER).toList();
    assertRetained(fixture, unpurged);

    fixture.restartAfterPowerCut();
    assertThat(fixture.foldEvents(6, events).addedCount()).isZero();
    StoreStatus status = fixture.await(fixture.getStore().compact());
    assertThat(status.eventCount()).isEqualTo(countRawEvents(unpurged));
    assertRetained(fixture, unpurged);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (ScanRequest request :
          List.of(
              createRequest(ROLLUP_FLOOR_MS - DAY_MS),
              createRequest(ROLLUP_FLOOR_MS + 1),
              createRequest(ROLLUP_FLOOR_MS, Dimension.PUBLISHER, Dimension.OS))) {
        assertThatThrownBy(() -> snapshot.planScans(request))
            .isInstanceOf(ServiceException.class)
            .hasMessageContaining("expired");
      }
    }
  }

  @Test
  void hidesUnflushedRowsAndRetractionsOfAPurgedAdvertiser() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    Event original =
        Event.builder("a", RAW_FLOOR_MS, EventType.CLICK, PURGED_ADVERTISER)
            .setCostMicros(7)
            .build();
    fixture.foldEvents(0, List.of(original));
    fixture.await(fixture.getStore().flush());
    fixture.foldEvents(1, List.of(original.toBuilder().setRevision(1).setCostMicros(2).build()));

    fixture.getMachine().setDiskStalled(true);
    var _ =
        fixture
            .getStore()
            .applyRetention(
                new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER)));
    fixture.getSimulation().runFor(100);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.getRetention().isPurged(PURGED_ADVERTISER)).isTrue();
      assertThat(StoreModel.aggregateScans(snapshot, createRequest(RAW_FLOOR_MS))).isEmpty();
      assertThat(StoreModel.exportEvents(snapshot, ExportRequest.ALL)).isEmpty();
    }
  }

  private static long countRawEvents(List<Event> events) {
    return new StoreModel(
            events.stream().filter(event -> event.eventTimeMs() >= RAW_FLOOR_MS).toList())
        .countEvents();
  }

  private static void assertRetained(StoreFixture fixture, List<Event> events) {
    StoreModel model = new StoreModel(events);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (ScanRequest request :
          List.of(
              createRequest(ROLLUP_FLOOR_MS + 900_000, Dimension.CAMPAIGN),
              createRequest(ROLLUP_FLOOR_MS, Dimension.PUBLISHER, Dimension.PLACEMENT),
              createRequest(ROLLUP_FLOOR_MS, Dimension.COUNTRY, Dimension.DEVICE),
              createRequest(RAW_FLOOR_MS + 1, Dimension.PUBLISHER, Dimension.OS))) {
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isEqualTo(model.aggregateEvents(request));
      }
      assertThat(new StoreModel(StoreModel.exportEvents(snapshot, ExportRequest.ALL)).countEvents())
          .isEqualTo(countRawEvents(events));
      assertThat(StoreModel.readEvents(snapshot.exportHistories(ExportRequest.ALL, null)))
          .isNotEmpty()
          .noneMatch(event -> event.advertiser() == PURGED_ADVERTISER);
    }
  }

  private static ScanRequest createRequest(long fromMs, Dimension... dimensions) {
    return new ScanRequest(
        null,
        fromMs,
        RAW_FLOOR_MS + DAY_MS,
        new TreeSet<>(List.of(dimensions)),
        ScanRequest.SINGLE_BUCKET,
        false);
  }
}
