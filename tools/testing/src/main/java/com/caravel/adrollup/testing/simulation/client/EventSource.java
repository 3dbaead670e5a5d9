package com.caravel.adrollup.testing.simulation.client;

import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.schema.Schema;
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

  List<Event> drawBatch(long nowMs, Schema schema) {
    List<Event> batch = new ArrayList<>();
    for (int remaining = random.nextInt(MAX_BATCH_EVENTS); remaining >= 0; remaining--) {
      Event event =
          previousEvents.isEmpty() || random.nextInt(4) > 0
              ? createEvent(nowMs, schema)
              : drawVariant(previousEvents.get(random.nextInt(previousEvents.size())));
      event = drawAmounts(event, schema);
      previousEvents.add(event);
      batch.add(event);
    }
    return batch;
  }

  /** The placement is unique, so a report by placement shows every event on its own row. */
  private Event createEvent(long nowMs, Schema schema) {
    int number = previousEvents.size();
    long latenessMs =
        random.nextInt(5) > 0
            ? random.nextInt(1_000)
            : Math.min(MAX_LATENESS_MS, random.nextLong(MAX_LATENESS_MS * 9 / 8));
    int advertiser = random.nextBoolean() ? 0 : random.nextInt(ADVERTISER_COUNT);
    EventBuilder builder =
        Event.builder("event-" + number, nowMs - latenessMs, drawType(schema), advertiser)
            .setCampaign(random.nextInt(2))
            .setCountry(COUNTRIES.get(random.nextInt(COUNTRIES.size())))
            .setPlacement("placement-" + number)
            .setCostMicros(random.nextLong(1, MAX_COST_MICROS));
    for (Dimension dimension : schema.listDimensions()) {
      if (dimension.isDeclared() && random.nextBoolean()) {
        builder.setDeclaredValue(
            dimension,
            dimension.isNumeric() ? (Object) random.nextLong(3) : "value-" + random.nextInt(20));
      }
    }
    return builder.build();
  }

  private EventType drawType(Schema schema) {
    if (schema.hasDeclaredTypes() && random.nextBoolean()) {
      return schema.listEventTypes().get(random.nextInt(schema.listEventTypes().size()));
    }
    return random.nextInt(5) > 0 ? EventType.IMPRESSION : EventType.CLICK;
  }

  /** A repeated event can get another amount, and so conflicts in a declared field alone. */
  private Event drawAmounts(Event event, Schema schema) {
    EventBuilder builder = event.toBuilder();
    for (Amount amount : schema.listAmounts()) {
      if (amount.measure().isDeclared() && random.nextBoolean()) {
        builder.setDeclaredAmount(
            amount.measure(), random.nextLong(-MAX_COST_MICROS, MAX_COST_MICROS));
      }
    }
    return builder.build();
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
