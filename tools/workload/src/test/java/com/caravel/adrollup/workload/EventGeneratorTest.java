package com.caravel.adrollup.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class EventGeneratorTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long END_MS = START_MS + 86_400_000;
  private static final int EVENT_COUNT = 50_000;

  private final EventGenerator generator = new EventGenerator(7, EVENT_COUNT, START_MS, END_MS);

  @Test
  void eventsDependOnlyOnArgumentsAndIndex() {
    Event expected = generator.getEvents(0, 100).get(99);
    assertThat(new EventGenerator(7, EVENT_COUNT, START_MS, END_MS).getEvent(99))
        .isEqualTo(expected);
    assertThat(new EventGenerator(8, EVENT_COUNT, START_MS, END_MS).getEvent(99))
        .isNotEqualTo(expected);
  }

  @Test
  void eventsHaveDocumentedRatios() {
    List<Event> events = generator.getEvents(0, EVENT_COUNT);
    long largeAdvertiser = generator.getCatalog().getAdvertiserId(0);
    assertThat(getShare(index -> events.get(index).advertiser() == largeAdvertiser))
        .isCloseTo(0.3, within(0.01));
    assertThat(getShare(index -> events.get(index).type() == EventType.IMPRESSION))
        .isCloseTo(0.98, within(0.003));
    assertThat(
            getShare(index -> events.get(index).eventTimeMs() < generator.getArrivalTimeMs(index)))
        .isCloseTo(0.0215, within(0.003));
    assertThat(events.stream().map(Event::eventId).distinct().count()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void ndjsonContainsSameEventsAsObjects() throws IOException {
    DeliveryPlan plan = new DeliveryPlan(generator, 1_000);
    List<Event> parsed =
        Json.MAPPER.readerFor(Event.class).<Event>readValues(plan.toNdjson(3)).readAll();
    assertThat(parsed).hasSize(1_010).isEqualTo(plan.getEvents(3));
  }

  @Test
  void planDeliversEveryEventWithRetriesAndSiteShares() {
    DeliveryPlan plan = new DeliveryPlan(generator, 33);
    long[] indexes =
        LongStream.range(0, plan.getBatchCount())
            .flatMap(batch -> Arrays.stream(plan.getEventIndexes(batch)))
            .toArray();
    assertThat(Arrays.stream(indexes).distinct().count()).isEqualTo(EVENT_COUNT);
    assertThat(indexes.length - EVENT_COUNT).isBetween(430, 570);
    assertThat(getShare(index -> plan.getSiteIndex(index) == 0)).isCloseTo(0.3, within(0.01));
  }

  private static double getShare(IntPredicate predicate) {
    return (double) IntStream.range(0, EVENT_COUNT).filter(predicate).count() / EVENT_COUNT;
  }
}
