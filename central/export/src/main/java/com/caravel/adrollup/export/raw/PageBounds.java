package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a page of identities starts, their order, and how much it may hold.
 *
 * @param start the last identity of the previous page
 * @param includesStart whether the previous page ended within the items of start
 * @param advertisers the request's list of several advertisers, or else empty. With a list, time
 *     precedes the advertiser in the order.
 * @param maxBytes the limit on the heap size of a page that has more than one identity
 */
record PageBounds(
    @Nullable EventIdentity start,
    boolean includesStart,
    List<Long> advertisers,
    int maxCount,
    long maxBytes) {
  static final long DAY_MS = 86_400_000;

  /** The approximate heap size of an event without its text. */
  static final long EVENT_OVERHEAD_BYTES = 600;

  /** The order in which a store exports its rows. */
  private static final Comparator<EventIdentity> STORAGE_ORDER =
      Comparator.<EventIdentity>comparingLong(
              identity -> Math.floorDiv(identity.eventTimeMs(), DAY_MS))
          .thenComparingLong(EventIdentity::advertiser)
          .thenComparingLong(EventIdentity::eventTimeMs);

  private static final Comparator<EventIdentity> TIME_ORDER =
      Comparator.comparingLong(EventIdentity::eventTimeMs)
          .thenComparingLong(EventIdentity::advertiser);

  static final Comparator<EventIdentity> IDENTITY_ORDER = breakTies(STORAGE_ORDER);

  static long estimateBytes(Event event) {
    return EVENT_OVERHEAD_BYTES
        + event.declared().estimateHeapBytes()
        + (long) Character.BYTES * streamTexts(event).mapToInt(String::length).sum();
  }

  static Stream<String> streamTexts(Event event) {
    return Stream.of(
        event.eventId(),
        event.publisher(),
        event.placement(),
        event.country(),
        event.region(),
        event.device(),
        event.os(),
        event.browser(),
        event.adFormat(),
        event.reason());
  }

  /** Returns the order in which a scan reads rows, in which one advertiser's millisecond ties. */
  Comparator<EventIdentity> getScanOrder() {
    return ordersByTime() ? TIME_ORDER : STORAGE_ORDER;
  }

  /** Returns the total order of pages. */
  Comparator<EventIdentity> getPageOrder() {
    return breakTies(getScanOrder());
  }

  boolean ordersByTime() {
    return !advertisers.isEmpty();
  }

  PageBounds withMaxBytes(long newMaxBytes) {
    return new PageBounds(start, includesStart, advertisers, maxCount, newMaxBytes);
  }

  /** Returns the time before which the events of advertiser precede the page. */
  long getStartTimeMs(long advertiser) {
    if (start == null || (!ordersByTime() && advertiser > start.advertiser())) {
      return Long.MIN_VALUE;
    }
    return ordersByTime() || advertiser == start.advertiser()
        ? start.eventTimeMs()
        : (Math.floorDiv(start.eventTimeMs(), DAY_MS) + 1) * DAY_MS;
  }

  private static Comparator<EventIdentity> breakTies(Comparator<EventIdentity> order) {
    return order.thenComparing(EventIdentity::type).thenComparing(EventIdentity::eventId);
  }
}
