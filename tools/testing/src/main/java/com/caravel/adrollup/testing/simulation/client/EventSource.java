package com.caravel.adrollup.testing.simulation.client;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws small batches of new, late, repeated, conflicting and corrected events. */
final class EventSource {
  static final int ADVERTISER_COUNT = 3;
  static final long MAX_LATENESS_MS = Duration.ofDays(2).toMillis();

  private static final int MAX_BATCH_EVENTS = 5;
  private static final long MAX_COST_MICROS = 1L << 40;
  static final List<String> COUNTRIES = List.of("IN", "US");

  private final RandomGenerator random;
  private final List<Event> previousEvents = new ArrayList<>();

  EventSource(RandomGenerator random) {
    this.random = random;
  }

  List<Event> drawBatch(long nowMs) {
    List<Event> batch = new ArrayList<>();
    for (int remaining = random.nextInt(MAX_BATCH_EVENTS); remaining >= 0; remaining--) {
      Event event =
          previousEvents.isEmpty() || random.nextInt(4) > 0
              ? createEvent(nowMs)
              : drawVariant(previousEvents.get(random.nextInt(previousEvents.size())));
      previousEvents.add(event);
      batch.add(event);
    }
    return batch;
  }

  /** The placement is unique, so a report by placement shows every event on its own row. */
  private Event createEvent(long nowMs) {
    int number = previousEvents.size();
    long latenessMs =
        random.nextInt(5) > 0
            ? random.nextInt(1_000)
            : Math.min(MAX_LATENESS_MS, random.nextLong(MAX_LATENESS_MS * 9 / 8));
    int advertiser = random.nextBoolean() ? 0 : random.nextInt(ADVERTISER_COUNT);
    return Event.builder(
            "event-" + number,
            nowMs - latenessMs,
            random.nextInt(5) > 0 ? EventType.IMPRESSION : EventType.CLICK,
            advertiser)
        .setCampaign(random.nextInt(2))
        .setCountry(COUNTRIES.get(random.nextInt(COUNTRIES.size())))
        .setPlacement("placement-" + number)
        .setCostMicros(random.nextLong(1, MAX_COST_MICROS))
        .build();
  }

  private Event drawVariant(Event original) {
    return switch (random.nextInt(6)) {
      case 0 -> original.toBuilder().setCostMicros(random.nextLong(1, MAX_COST_MICROS)).build();
      case 1 ->
          original.toBuilder()
              .setRevision(original.revision() + 1)
              .setVoid(false)
              .setCostMicros(random.nextLong(1, MAX_COST_MICROS))
              .build();
      case 2 -> original.toBuilder().setRevision(original.revision() + 1).setVoid(true).build();
      default -> original;
    };
  }
}
