package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Generates events with repeats, conflicts, corrections, unusual ids and extreme amounts. */
final class RandomEvents {
  static final long FIRST_TIME_MS = Instant.parse("2027-01-03T00:00:00Z").toEpochMilli();
  static final long SPAN_MS = Duration.ofDays(3).toMillis();
  static final List<Long> ADVERTISERS = List.of(7L, 0L, Long.MAX_VALUE, 123_456_789_012L);

  /** The first and last possible dimensions, with a gap between. The last has many values. */
  static final List<Dimension> DECLARED_DIMENSIONS =
      List.of(
          Dimension.ofDeclared("deal", DimensionGroup.ofIndex(4), false),
          Dimension.ofDeclared("line", DimensionGroup.ofIndex(5), true),
          Dimension.ofDeclared("slot", DimensionGroup.ofIndex(8), false),
          Dimension.ofDeclared("url", DimensionGroup.ofIndex(DimensionGroup.MAX_COUNT - 1), false));

  private static final List<Measure> DECLARED_AMOUNTS =
      List.of(
          Measure.ofAmount(2), Measure.ofAmount(4), Measure.ofAmount(Measure.MAX_AMOUNT_COUNT - 1));

  private final SplittableRandom random;
  private final List<Event> history = new ArrayList<>();
  private final long timeStepMs;
  private final boolean hasExtremeAmounts;
  private final boolean hasSavedTimes;
  private boolean hasDeclaredValues;

  RandomEvents(SplittableRandom random) {
    this(random, false);
  }

  /** With hasSavedTimes, copies also get times of saving and reasons, and a few events get many. */
  RandomEvents(SplittableRandom random, boolean hasSavedTimes) {
    this.hasSavedTimes = hasSavedTimes;
    this.random = random;
    timeStepMs = List.of(1L, 1L, 900_000L, 86_400_000L).get(random.nextInt(4));
    hasExtremeAmounts = random.nextInt(3) == 0;
  }

  /** Gives later events declared dimensions, types and amounts. */
  RandomEvents declareFields() {
    hasDeclaredValues = true;
    return this;
  }

  List<Event> createEvents(int count) {
    // Batches differ in the columns that they have.
    int columnCount = hasDeclaredValues ? random.nextInt(DECLARED_DIMENSIONS.size() + 1) : 0;
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Event event = history.isEmpty() || random.nextInt(4) > 0 ? createEvent() : createVariant();
      if (hasDeclaredValues && random.nextBoolean()) {
        event = changeDeclaredFields(event, columnCount);
      }
      if (hasSavedTimes) {
        event =
            event.withSavedAtMs(
                random.nextInt(8) == 0
                    ? Event.UNKNOWN_SAVE_TIME
                    : event.eventTimeMs() + random.nextInt(-3, 8));
      }
      events.add(event);
      history.add(event);
    }
    return events;
  }

  private Event createEvent() {
    long timeMs = FIRST_TIME_MS + random.nextLong(SPAN_MS / timeStepMs) * timeStepMs;
    return Event.builder(
            createId(),
            timeMs,
            EventType.fromCode(random.nextInt(EventType.BUILT_IN_COUNT)),
            selectAdvertiser())
        .setCampaign(random.nextInt(3))
        .setAdGroup(random.nextInt(2))
        .setCreative(random.nextInt(4))
        .setPublisher("publisher-é" + random.nextInt(200))
        .setPlacement("p".repeat(random.nextInt(3)))
        .setCountry("C" + random.nextInt(3))
        .setRegion("R" + random.nextInt(2))
        .setDevice("device" + random.nextInt(2))
        .setOs("os" + random.nextInt(2))
        .setCostMicros(createAmount())
        .setRevenueMicros(random.nextInt(30) == 0 ? createAmount() : 0)
        .build();
  }

  private Event createVariant() {
    if (hasSavedTimes && random.nextBoolean()) {
      return history.get(random.nextInt(Math.min(history.size(), 30))).toBuilder()
          .setRevision(random.nextInt(5) / 4)
          .setVoid(random.nextInt(20) == 0)
          .setReason("é".repeat(random.nextInt(3)))
          .build();
    }
    Event original = history.get(random.nextInt(history.size()));
    EventBuilder variant = original.toBuilder();
    return switch (random.nextInt(10)) {
      case 0 -> variant.setCostMicros(createAmount()).build();
      case 1 -> variant.setCountry("C" + random.nextInt(5)).build();
      case 2 -> variant.setRevision(random.nextInt(Event.MAX_REVISION + 1)).setVoid(false).build();
      case 3 -> variant.setRevision(1 + random.nextInt(2)).setVoid(true).build();
      case 4 -> variant.setAdvertiser(selectAdvertiser()).build();
      case 5 -> variant.setType(EventType.CLICK).build();
      default -> original;
    };
  }

  private Event changeDeclaredFields(Event event, int columnCount) {
    EventBuilder builder = event.toBuilder();
    for (Dimension dimension : DECLARED_DIMENSIONS.subList(0, columnCount)) {
      int value = random.nextInt(dimension == DECLARED_DIMENSIONS.getLast() ? 2000 : 3);
      builder.setDeclaredValue(
          dimension,
          dimension.isNumeric() ? (Object) ((long) value << 40) : value == 0 ? "" : "é" + value);
    }

    DECLARED_AMOUNTS.stream()
        .limit(columnCount)
        .forEach(
            amount -> builder.setDeclaredAmount(amount, random.nextBoolean() ? createAmount() : 0));
    if (random.nextBoolean()) {
      // A copy may then differ from its original only in the high bits of its type.
      builder.setType(
          EventType.fromCode(
              (event.type().getCode() + 4 * random.nextInt(4)) % EventType.MAX_COUNT
                  | random.nextInt(8) / 7 * 3));
    }
    return builder.build();
  }

  private long selectAdvertiser() {
    return ADVERTISERS.get(random.nextBoolean() ? 0 : random.nextInt(ADVERTISERS.size()));
  }

  private String createId() {
    return switch (random.nextInt(400)) {
      case 0 -> "x".repeat(1 + random.nextInt(EventIds.MAX_TEXT_BYTES));
      case 1, 2, 3 -> Integer.toString(random.nextInt(1000));
      default -> new UUID(random.nextLong(), random.nextLong()).toString();
    };
  }

  private long createAmount() {
    if (hasExtremeAmounts && random.nextInt(50) == 0) {
      return List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()).get(random.nextInt(3));
    }
    return random.nextInt(-100, 10_000);
  }
}
