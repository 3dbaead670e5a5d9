package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.access.ProbeHashes;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictAndLookupTest {
  @Test
  void keepsConflictsAcrossARestart() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    List<Event> winners =
        IntStream.range(0, 2_500)
            .mapToObj(
                index ->
                    Event.builder("e" + index, 1_800_000_000_000L + index, EventType.CLICK, 1)
                        .build())
            .toList();
    List<Event> losers =
        winners.stream().map(event -> event.toBuilder().setCostMicros(5).build()).toList();
    fixture.foldEvents(0, winners);
    fixture.foldEvents(1, losers.subList(0, 2_400));
    fixture.await(fixture.getStore().flush());
    fixture.restartAfterPowerCut();
    fixture.foldEvents(2, losers.subList(2_400, 2_500));

    fixture.assertContents(Stream.concat(winners.stream(), losers.stream()).toList());
  }

  /** The step is large enough for several tasks, which share their lookups. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replaysFlushedEventsTogetherWithTheirCorrections(long seed) {
    StoreFixture fixture = new StoreFixture(seed, Settings.DEFAULTS);
    List<Event> events =
        new RandomEvents(new SplittableRandom(seed), seed > 1).createEvents(20_000);
    for (int offset = 0; offset < 2; offset++) {
      fixture.foldEvents(offset, events.subList(6_000 * offset, 6_000 * (offset + 1)));
      fixture.await(fixture.getStore().flush());
    }
    Collections.shuffle(events, new Random(seed));

    fixture.foldEvents(2, events);

    fixture.await(fixture.getStore().flush());
    fixture.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void findsExactlyTheBodiesThatAreNotStored(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new RandomEvents(random, true).createEvents(2_000);
    for (int offset = 0; offset < 9; offset++) {
      fixture.foldEvents(offset, events.subList(200 * offset, 200 * (offset + 1)));
    }
    List<Event> probed =
        events.stream()
            .filter(_ -> random.nextLong(seed * seed) == 0)
            .sorted(Comparator.comparingLong(Event::eventTimeMs))
            .toList();
    List<BodyProbes> probes =
        probed.stream().collect(Collectors.groupingBy(Event::advertiser)).values().stream()
            .map(EventBatch::of)
            .map(
                batch ->
                    new BodyProbes(
                        batch.getAdvertisers()[0],
                        Arrays.copyOf(batch.getEventTimesMs(), batch.getRowCount()),
                        ProbeHashes.computeProbeHashes(batch)))
            .toList();

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      Map<Event, Long> savedTimesMs =
          events.stream()
              .limit(1_800)
              .collect(Collectors.toMap(Event::getBody, Event::savedAtMs, Math::min));
      assertThat(snapshot.findAbsentBodies(probes))
          .isNotEmpty()
          .hasSizeLessThan(probed.size())
          .containsExactlyInAnyOrder(
              ProbeHashes.computeProbeHashes(
                  EventBatch.of(
                      probed.stream()
                          .filter(
                              event ->
                                  !precedesShortly(
                                      savedTimesMs.getOrDefault(event.getBody(), Long.MAX_VALUE),
                                      event))
                          .toList())));
    }
  }

  private static boolean precedesShortly(long storedTimeMs, Event probe) {
    return storedTimeMs <= probe.savedAtMs() && probe.savedAtMs() - storedTimeMs < 1_000_000;
  }
}
