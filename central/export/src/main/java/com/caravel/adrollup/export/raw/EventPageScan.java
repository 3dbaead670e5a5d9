package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first {@code maxCount} events after the identity {@code after}, in {@link
 * #IDENTITY_ORDER}.
 */
record EventPageScan(EventSelector selector, @Nullable EventIdentity after, int maxCount)
    implements EventScan<EventPageScan.Result> {
  static final long DAY_MS = 86_400_000;

  /** The order in which a store exports its rows. */
  static final Comparator<EventIdentity> STORAGE_ORDER =
      Comparator.<EventIdentity>comparingLong(
              identity -> Math.floorDiv(identity.eventTimeMs(), DAY_MS))
          .thenComparingLong(EventIdentity::advertiser)
          .thenComparingLong(EventIdentity::eventTimeMs);

  /** The total order of pages. */
  static final Comparator<EventIdentity> IDENTITY_ORDER =
      STORAGE_ORDER.thenComparing(EventIdentity::type).thenComparing(EventIdentity::eventId);

  record Result(List<Event> events) {}

  @Override
  public Collector<Result> createCollector() {
    TreeMap<EventIdentity, Event> eventsByIdentity = new TreeMap<>(IDENTITY_ORDER);
    return new Collector<>() {
      @Override
      public long getStartTimeMs(long advertiser) {
        return getPageStartMs(advertiser);
      }

      @Override
      public boolean addRows(EventBatch batch, int[] rows) {
        for (int row : rows) {
          Event event = batch.getEvent(row);
          EventIdentity identity = event.getIdentity();
          if (eventsByIdentity.size() == maxCount
              && STORAGE_ORDER.compare(identity, eventsByIdentity.lastKey()) > 0) {
            return false;
          }
          if (isOnPage(identity)) {
            eventsByIdentity.put(identity, event);
          }
          if (eventsByIdentity.size() > maxCount) {
            eventsByIdentity.pollLastEntry();
          }
        }
        return true;
      }

      @Override
      public Result buildResult() {
        return new Result(List.copyOf(eventsByIdentity.values()));
      }
    };
  }

  @Override
  public Result mergeResults(List<Result> results) {
    return new Result(
        results.stream()
            .flatMap(result -> result.events().stream())
            .sorted(Comparator.comparing(Event::getIdentity, IDENTITY_ORDER))
            .limit(maxCount)
            .toList());
  }

  boolean isOnPage(EventIdentity identity) {
    return after == null || IDENTITY_ORDER.compare(identity, after) > 0;
  }

  /** Returns the time before which the events of advertiser precede the page. */
  long getPageStartMs(long advertiser) {
    if (after == null || advertiser > after.advertiser()) {
      return Long.MIN_VALUE;
    }
    return advertiser == after.advertiser()
        ? after.eventTimeMs()
        : (Math.floorDiv(after.eventTimeMs(), DAY_MS) + 1) * DAY_MS;
  }
}
