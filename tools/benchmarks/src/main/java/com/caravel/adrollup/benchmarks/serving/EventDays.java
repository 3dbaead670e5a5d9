package com.caravel.adrollup.benchmarks.serving;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideSchema;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The events of the serving-table benchmarks: distinct UTC days. */
final class EventDays {
  static final long DAY_MS = Duration.ofDays(1).toMillis();
  static final long START_MS = Instant.parse("2026-11-27T00:00:00Z").toEpochMilli();

  /** The kind of data. */
  enum Shape {
    PLAIN,
    /** Placements are 20 million equally frequent URLs. */
    PAGE_URLS,
    /** No two events have the same placement. */
    UNIQUE_PLACEMENTS,
    /** Events also have the declared fields of {@link WideSchema}. */
    WIDE,
    /** Each dimension comes from another event, so there is no hierarchy or correlation. */
    INDEPENDENT
  }

  @Option(names = "--events-per-day", description = "Default: ${DEFAULT-VALUE}.")
  long eventsPerDay = 1_000_000;

  @Option(names = "--days", description = "Default: ${DEFAULT-VALUE}.")
  int dayCount = 35;

  @Option(names = "--shape", description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  Shape shape = Shape.PLAIN;

  @Option(
      names = "--rank",
      description = "Gives all events and queries to the advertiser of this rank. Default: to all.")
  @Nullable Integer rank;

  @Option(
      names = "--slice-step",
      description = "Keeps every n-th campaign and publisher. Default: 1.")
  int sliceStep = 1;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  /** Null for whole days from {@link #START_MS}, in order of time. */
  private @Nullable Long liveEndMs;

  /** Makes the last day end early, at {@code endMs}, and lets events be late. */
  void endAt(long endMs) {
    liveEndMs = endMs;
  }

  long getEventCount() {
    return (long) ((double) eventsPerDay * (getEndMs() - getStartMs()) / DAY_MS);
  }

  private long getStartMs() {
    return liveEndMs == null ? START_MS : (liveEndMs / DAY_MS - dayCount + 1) * DAY_MS;
  }

  private long getEndMs() {
    return liveEndMs == null ? START_MS + dayCount * DAY_MS : liveEndMs;
  }

  /** Returns the index of the first event at or after {@code timeMs}. */
  long findIndex(long timeMs) {
    return Math.clamp(Math.ceilDiv((timeMs - START_MS) * eventsPerDay, DAY_MS), 0, getEventCount());
  }

  Catalog createCatalog() {
    Catalog catalog = new Catalog(seed, shape == Shape.PAGE_URLS, sliceStep);
    return shape == Shape.WIDE ? catalog.withWideSchema() : catalog;
  }

  QueryGenerator createQueries(Catalog catalog) {
    return new QueryGenerator(
        catalog, getStartMs(), getEndMs(), other -> rank == null ? other : rank);
  }

  /** Returns a thread-safe function from an index to its event. */
  LongFunction<Event> createEvents(Catalog catalog) {
    EventGenerator generator =
        new EventGenerator(catalog, getEventCount(), getStartMs(), getEndMs());
    LongFunction<Event> events =
        index ->
            rank == null ? generator.getEvent(index) : generator.getAdvertiserEvent(index, rank);
    return index -> {
      Event generated = events.apply(index);
      EventBuilder event =
          generated.toBuilder()
              .setEventTimeMs(
                  liveEndMs == null
                      ? START_MS + index * DAY_MS / eventsPerDay
                      : Math.max(getStartMs(), generated.eventTimeMs()));
      if (shape == Shape.UNIQUE_PLACEMENTS) {
        event.setPlacement(generated.placement() + "?view=" + generated.eventId());
      }
      if (shape == Shape.INDEPENDENT) {
        IntFunction<Event> others =
            step -> events.apply((index + step * 1_000_003L * step) % getEventCount());
        event
            .setAdGroup(others.apply(1).adGroup())
            .setCreative(others.apply(2).creative())
            .setPlacement(others.apply(3).placement())
            .setCountry(others.apply(4).country())
            .setRegion(others.apply(5).region())
            .setOs(others.apply(6).os())
            .setBrowser(others.apply(7).browser())
            .setAdFormat(others.apply(8).adFormat());
      }
      return event.build();
    };
  }
}
