package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.access.ProbeHashes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldSumTest {
  /** The events repeat, conflict, correct each other and arrive with earlier times of saving. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void equalsTheSumOfTheFoldedBatches(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random, true).declareFields();
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    for (int offset = 0; offset < 30; offset += 2) {
      List<Event> first = createEvents(generator);
      List<Event> second = createEvents(generator);
      fixture.foldEvents(offset, first);
      switch (random.nextInt(5)) {
        case 0 -> fixture.await(fixture.getStore().flush());
        case 1 -> fixture.await(fixture.getStore().compact());
        case 2 ->
            fixture.await(
                fixture.getStore().fold(List.of(EventBatch.of(first)), Coverage.EMPTY, Map.of()));
        // A slow archive makes the store fold a batch's recent rows ahead of its coverage.
        case 3 ->
            fixture.await(
                fixture.getStore().fold(List.of(EventBatch.of(second)), Coverage.EMPTY, Map.of()));
        default -> {}
      }
      fixture.foldEvents(offset + 1, second);

      assertThat(takeSum(fixture))
          .as("offset=%d", offset)
          .isEqualTo(
              new FoldSum(
                  StoreFixture.STREAM.group(),
                  Coverage.of(StoreFixture.STREAM, offset, offset + 2),
                  sumEvents(first) + sumEvents(second)));
      if (random.nextInt(5) == 0) {
        fixture.await(fixture.getStore().flush());
        fixture.restartAfterPowerCut();
      }
    }
  }

  @Test
  void differsIfARowIsMissingRepeatedOrChanged() {
    List<Event> events = createEvents(new RandomEvents(new SplittableRandom(1), true));
    Event changed = events.getFirst().toBuilder().setPlacement("other").build();
    for (List<Event> replacements :
        List.of(
            List.<Event>of(), List.of(events.getFirst(), events.getFirst()), List.of(changed))) {
      StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
      fixture.foldEvents(0, Stream.concat(replacements.stream(), events.stream().skip(1)).toList());

      assertThat(takeSum(fixture).sum()).isNotEqualTo(sumEvents(events));
    }
  }

  @Test
  void isNotChangedByAnExpiry() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    fixture.foldEvents(0, createEvents(new RandomEvents(new SplittableRandom(1), true)));
    fixture.await(fixture.getStore().flush());
    assertThat(takeSum(fixture).sum()).isNotZero();

    fixture.await(
        fixture
            .getStore()
            .applyRetention(
                new Retention(
                    Grain.DAY.getCellEnd(RandomEvents.FIRST_TIME_MS), Long.MIN_VALUE, Set.of())));
    fixture.await(fixture.getStore().compact());

    fixture.foldEvents(1, List.of());
    assertThat(takeSum(fixture).sum()).isZero();
  }

  @Test
  void isNotChangedByAPurgeOfFlushedRows() {
    RandomEvents generator = new RandomEvents(new SplittableRandom(1), true);
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    List<Event> events = createEvents(generator);
    long purged = events.getFirst().advertiser();
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().flush());
    assertThat(takeSum(fixture).sum()).isNotZero();

    fixture.await(
        fixture
            .getStore()
            .applyRetention(new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(purged))));
    fixture.await(fixture.getStore().compact());
    List<Event> later =
        createEvents(generator).stream().filter(event -> event.advertiser() != purged).toList();
    fixture.foldEvents(1, later);

    assertThat(takeSum(fixture).sum()).isNotZero().isEqualTo(sumEvents(later));
  }

  /** The groups send copies of each other's events. */
  @Test
  void separatesTheGroupsUnlessTheStoreHasOtherChanges() {
    RandomEvents generator = new RandomEvents(new SplittableRandom(1), true);
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    StreamId otherStream = new StreamId("other", "other-1", 1);
    for (int offset = 0; offset < 2; offset++) {
      List<Event> first = createEvents(generator);
      List<Event> second =
          Stream.concat(first.stream().limit(50), createEvents(generator).stream()).toList();
      Coverage otherBatches = Coverage.of(otherStream, offset, offset + 1);
      fixture.foldEvents(offset, first);
      fixture.await(
          fixture.getStore().fold(List.of(EventBatch.of(second)), otherBatches, Map.of()));
      FoldSum[] expected = {
        new FoldSum(
            StoreFixture.STREAM.group(),
            Coverage.of(StoreFixture.STREAM, offset, offset + 1),
            sumEvents(first)),
        new FoldSum("other", otherBatches, sumEvents(second))
      };

      if (offset == 0) {
        assertThat(fixture.await(fixture.getStore().takeFoldSums()))
            .containsExactlyInAnyOrder(expected);
      } else {
        // Neither group has passed these rows to a fold.
        StreamId thirdStream = new StreamId("third", "third-1", 1);
        Coverage mixed =
            Coverage.of(thirdStream, 0, 1).with(new StreamId("third", "third-2", 1), 0, 1);
        fixture.await(
            fixture
                .getStore()
                .fold(List.of(EventBatch.of(createEvents(generator))), mixed, Map.of()));
        assertThat(fixture.await(fixture.getStore().takeFoldSums()))
            .hasSize(3)
            .doesNotContain(expected);
      }
    }
  }

  /**
   * The sum does not account for every copy without a time of saving, which only release 0.1.0
   * wrote.
   */
  private static List<Event> createEvents(RandomEvents generator) {
    return generator.createEvents(200).stream()
        .filter(event -> event.savedAtMs() != Event.UNKNOWN_SAVE_TIME)
        .toList();
  }

  private static FoldSum takeSum(StoreFixture fixture) {
    return fixture.await(fixture.getStore().takeFoldSums()).getFirst();
  }

  private static long sumEvents(List<Event> events) {
    return Arrays.stream(ProbeHashes.computeDigestTerms(EventBatch.of(events))).sum();
  }
}
