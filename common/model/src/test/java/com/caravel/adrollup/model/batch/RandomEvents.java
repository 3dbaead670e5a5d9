package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Generates events that mix repeated, random and extreme values. */
final class RandomEvents {
  private static final List<String> STRINGS =
      List.of("", "a", "ab", "b", "\0", "北京", "😀", "x".repeat(Dimension.MAX_VALUE_BYTES));

  private RandomEvents() {}

  static List<Event> createEvents(Random random, int count) {
    return Stream.generate(() -> createEvent(random)).limit(count).toList();
  }

  private static Event createEvent(Random random) {
    Supplier<String> text =
        () ->
            random.nextInt(4) == 0
                ? "v" + random.nextInt(1000)
                : STRINGS.get(random.nextInt(STRINGS.size()));
    String id =
        switch (random.nextInt(3)) {
          case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
          case 1 -> Long.toHexString(random.nextLong());
          default -> "é-" + random.nextLong();
        };
    return new Event(
        id,
        random.nextLong(1L << 41),
        EventType.fromCode(random.nextInt(EventType.BUILT_IN_COUNT)),
        random.nextInt(3),
        Long.MAX_VALUE - random.nextInt(2),
        0,
        random.nextInt(500),
        text.get(),
        text.get(),
        text.get(),
        text.get(),
        text.get(),
        text.get(),
        text.get(),
        text.get(),
        random.nextBoolean() ? Long.MIN_VALUE : Long.MAX_VALUE,
        random.nextLong() >> random.nextInt(64),
        random.nextInt(Event.MAX_REVISION + 1),
        random.nextBoolean(),
        "é".repeat(random.nextInt(3) * Event.MAX_REASON_BYTES / 4),
        random.nextBoolean() ? 0 : random.nextLong(1L << 41),
        DeclaredValues.NONE);
  }
}
