package com.caravel.adrollup.workload;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.workload.GeneratedEvent.IdFormat;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.LongStream;

/**
 * A sequence of events with distinct identities, each a pure function of its index. Thread-safe.
 *
 * <p>Arrival times are spread evenly over [startMs, endMs). An event's time is its arrival time,
 * except that 2% of events and 80% of conversions are late by up to {@link #MAX_LATENESS_MS}, so
 * event times may precede startMs. Generators with different arguments share no identity. {@link
 * DeliveryPlan} adds batching, sites and retries.
 */
public final class EventGenerator {
  public static final long MAX_LATENESS_MS = Duration.ofDays(2).toMillis();

  private static final AliasSampler TYPE_SAMPLER = new AliasSampler(98, 1.8, 0.2);
  private static final AliasSampler ID_FORMAT_SAMPLER = new AliasSampler(70, 28, 2);
  private static final IdFormat[] ID_FORMATS = IdFormat.values();
  private static final int LATE_PERCENT = 2;
  private static final int LATE_CONVERSION_PERCENT = 80;

  private final Catalog catalog;
  private final long eventCount;
  private final long startMs;
  private final double intervalMs;
  private final long sequenceSeed;

  /** Creates a generator over a new catalog. */
  public EventGenerator(long seed, long eventCount, long startMs, long endMs) {
    this(new Catalog(seed), eventCount, startMs, endMs);
  }

  public EventGenerator(Catalog catalog, long eventCount, long startMs, long endMs) {
    if (eventCount < 0 || startMs < MAX_LATENESS_MS || endMs < startMs) {
      throw new IllegalArgumentException(
          "Expected eventCount=%d >= 0 and %d <= startMs=%d <= endMs=%d"
              .formatted(eventCount, MAX_LATENESS_MS, startMs, endMs));
    }
    this.catalog = catalog;
    this.eventCount = eventCount;
    this.startMs = startMs;
    intervalMs = (double) (endMs - startMs) / Math.max(1, eventCount);
    sequenceSeed =
        LongStream.of(eventCount, startMs, endMs)
            .reduce(catalog.getSeed(), (seed, value) -> new IndexedRandom(seed, value).nextLong());
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public long getEventCount() {
    return eventCount;
  }

  /** Returns the time at which the event with the given index is first sent. */
  public long getArrivalTimeMs(long index) {
    return startMs + (long) (index * intervalMs);
  }

  public Event getEvent(long index) {
    return generateEvent(index).toEvent();
  }

  /** Works like {@link #getEvent}, but leaves the id empty, which a recount does not read. */
  public Event getEventWithoutId(long index) {
    return generateEvent(index).toEvent("");
  }

  /** Works like {@link #getEvent} as if all events belonged to the advertiser with rank. */
  public Event getAdvertiserEvent(long index, int rank) {
    return generateEvent(index, _ -> rank).toEvent();
  }

  /** Returns the events with indexes in [startIndex, endIndex). */
  public List<Event> getEvents(long startIndex, long endIndex) {
    return LongStream.range(startIndex, endIndex).mapToObj(this::getEvent).toList();
  }

  /** Appends the event with the given index to target as one NDJSON line. */
  public void appendEvent(long index, NdjsonBuffer target) {
    target.appendEvent(generateEvent(index));
  }

  long getSequenceSeed() {
    return sequenceSeed;
  }

  private GeneratedEvent generateEvent(long index) {
    return generateEvent(index, IntUnaryOperator.identity());
  }

  private GeneratedEvent generateEvent(long index, IntUnaryOperator rankMapping) {
    IndexedRandom random = new IndexedRandom(sequenceSeed, Objects.checkIndex(index, eventCount));
    // The first value is a bijection of the index, which keeps ids distinct.
    long idLowBits = random.nextLong();
    long idHighBits = random.nextLong();
    IdFormat idFormat = ID_FORMATS[ID_FORMAT_SAMPLER.sampleIndex(random.nextLong())];
    EventType builtInType = EventType.fromCode(TYPE_SAMPLER.sampleIndex(random.nextLong()));
    EventType type =
        catalog.isWide()
            ? WideSchema.sampleType(builtInType, new IndexedRandom(idLowBits, 0))
            : builtInType;
    Catalog.Ad ad =
        catalog.sampleAd(rankMapping.applyAsInt(catalog.sampleAdvertiserRank(random)), random);
    Catalog.Placement placement = catalog.samplePlacement(random);
    long priceMicros = (long) ad.baseCostMicros() + random.nextInt(ad.baseCostMicros());
    long costMicros =
        type == EventType.IMPRESSION
            ? priceMicros
            : type == EventType.CLICK ? priceMicros * 100 : 0;
    return new GeneratedEvent(
        idHighBits,
        idLowBits,
        idFormat,
        getArrivalTimeMs(index) - sampleLatenessMs(type, random),
        type,
        ad,
        placement,
        catalog.sampleRegion(placement, random),
        catalog.sampleClient(random),
        costMicros,
        type == EventType.CONVERSION ? 10_000L * (100 + random.nextInt(20_000)) : 0,
        catalog.isWide());
  }

  /** Late events have a median lateness of 6 hours, and reach every hour of the 48. */
  private static long sampleLatenessMs(EventType type, IndexedRandom random) {
    if (!random.nextBoolean(
        type == EventType.CONVERSION ? LATE_CONVERSION_PERCENT : LATE_PERCENT)) {
      return 0;
    }
    double fraction = random.nextDouble();
    return (long) (fraction * fraction * fraction * MAX_LATENESS_MS);
  }
}
