package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.settings.Settings;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With store_rollup_min_rows=1, a cell of 10,000 groups is spilled in sorted runs. */
class SortedRollupTest {
  private static final long ADVERTISER = 7;

  private final SplittableRandom random = new SplittableRandom(3);
  private final List<Event> events = new ArrayList<>();
  private final StoreFixture fixture =
      new StoreFixture(
          1,
          Settings.DEFAULTS
              .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1")
              .with(StoreSettings.SEGMENT_ROWS.key(), "100000"));

  @Test
  void mergesSpilledRunsAndSkipsOtherValues() {
    // The second compaction merges a sorted rollup with raw rows and with new dictionary values.
    for (int offset = 0; offset < 2; offset++) {
      int campaignCount = 19 + offset;
      List<Event> batch = Stream.generate(() -> createEvent(campaignCount)).limit(50_000).toList();
      events.addAll(batch);
      fixture.foldEvents(offset, batch);
      fixture.await(fixture.getStore().compact());
    }
    fixture.getSimulation().runFor(1000);
    assertThat(fixture.listPaths(".tmp")).isEmpty();
    fixture.restartAfterPowerCut();

    List<Long> campaigns = List.of(3L, 19L, 999L);
    List<String> publishers = List.of("p17", "p400", "absent");
    Filter.Leaf byCampaign = new Filter.IdIn(Dimension.CAMPAIGN, campaigns);
    assertSkipsRows(byCampaign, campaigns, Dimension.PUBLISHER);
    assertSkipsRows(byCampaign, campaigns, Dimension.CREATIVE, Dimension.COUNTRY);
    assertSkipsRows(
        new Filter.TextIn(Dimension.PUBLISHER, publishers), publishers, Dimension.COUNTRY);
  }

  /** Asserts that the plan has exactly one row per group with one of values, and the right sums. */
  private void assertSkipsRows(Filter.Leaf filter, List<?> values, Dimension... otherDimensions) {
    ScanRequest request =
        new ScanRequest(
            ADVERTISER,
            0,
            Long.MAX_VALUE,
            Collections.unmodifiableSet(EnumSet.of(filter.dimension(), otherDimensions)),
            ScanRequest.SINGLE_BUCKET,
            false,
            filter);
    List<Event> matches =
        events.stream()
            .filter(event -> values.contains(event.getValue(filter.dimension())))
            .toList();
    Map<List<Object>, BigInteger> expectedSums = new StoreModel(matches).aggregateEvents(request);
    long groupCount =
        matches.stream()
            .map(event -> request.dimensions().stream().map(event::getValue).toList())
            .distinct()
            .count();
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(StoreModel.aggregateScans(snapshot, request)).isEqualTo(expectedSums);
      assertThat(snapshot.planScans(request).stream().mapToLong(Scan::getRowCount).sum())
          .isEqualTo(groupCount);
    }
  }

  private Event createEvent(int campaignCount) {
    long timeMs = RandomEvents.FIRST_TIME_MS + random.nextInt(86_400_000);
    return Event.builder(
            "id" + random.nextLong(), timeMs, EventType.fromCode(random.nextInt(3)), ADVERTISER)
        .setCampaign(random.nextInt(campaignCount))
        .setCreative(random.nextInt(25))
        .setPublisher("p" + random.nextInt(500))
        .setCountry("A" + (char) ('A' + random.nextInt(18)))
        .setCostMicros(random.nextInt(1000))
        .setRevenueMicros(random.nextInt(3))
        .build();
  }
}
