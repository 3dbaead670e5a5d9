package com.caravel.adrollup.model.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Comparator;

/**
 * Selects the winner among bodies of one identity. The order is total and independent of arrival
 * order, so all replicas select the same body.
 */
public final class ConflictOrder {
  /** Unsigned UTF-8 byte order equals code point order, unlike String's UTF-16 order. */
  private static final Comparator<String> CODE_POINT_ORDER =
      Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned);

  /**
   * Sorts the winner first: the highest revision, then a void body, then the first saved, then the
   * lowest cost, then the lowest in the remaining fields in schema order, with the declared ones
   * last. Identity fields are not compared.
   */
  public static final Comparator<Event> WINNER_FIRST =
      Comparator.comparingInt(Event::revision)
          .thenComparing(Event::isVoid)
          .reversed()
          .thenComparingLong(Event::savedAtMs)
          .thenComparingLong(Event::costMicros)
          .thenComparingLong(Event::campaign)
          .thenComparingLong(Event::adGroup)
          .thenComparingLong(Event::creative)
          .thenComparing(Event::publisher, CODE_POINT_ORDER)
          .thenComparing(Event::placement, CODE_POINT_ORDER)
          .thenComparing(Event::country, CODE_POINT_ORDER)
          .thenComparing(Event::region, CODE_POINT_ORDER)
          .thenComparing(Event::device, CODE_POINT_ORDER)
          .thenComparing(Event::os, CODE_POINT_ORDER)
          .thenComparing(Event::browser, CODE_POINT_ORDER)
          .thenComparing(Event::adFormat, CODE_POINT_ORDER)
          .thenComparingLong(Event::revenueMicros)
          .thenComparing(Event::reason, CODE_POINT_ORDER)
          .thenComparing(Event::declared);

  private ConflictOrder() {}

  /** Returns whether candidate displaces stored, which has the same identity. False if equal. */
  public static boolean displaces(Event candidate, Event stored) {
    return WINNER_FIRST.compare(candidate, stored) < 0;
  }

  /** Returns the winner of two bodies of one identity. */
  public static Event selectWinner(Event first, Event second) {
    return displaces(second, first) ? second : first;
  }
}
