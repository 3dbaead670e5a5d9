package com.caravel.adrollup.workload.reference;

import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.workload.EventGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Computes expected reports from request JSON and events. This package is a test oracle: of the
 * product's code it uses only the fields of {@link Event}, and a schema's names for them.
 */
public final class ReferenceEvaluator {
  private static final long CHUNK_EVENTS = 16_384;
  private static final long CHUNKS_PER_STEP = 4L * Runtime.getRuntime().availableProcessors();

  /** Orders the copies of one identity so that the winner is first. */
  private static final Comparator<Event> CONFLICT_ORDER = createConflictOrder();

  private ReferenceEvaluator() {}

  /** Returns the winning copy of each identity, void ones included, in order of first arrival. */
  public static List<Event> deduplicateEvents(Iterable<Event> events) {
    Map<List<Object>, Event> winners = new LinkedHashMap<>();
    for (Event event : events) {
      List<Object> identity =
          List.of(event.advertiser(), event.type(), event.eventTimeMs(), event.eventId());
      winners.merge(identity, event, BinaryOperator.minBy(CONFLICT_ORDER));
    }
    return List.copyOf(winners.values());
  }

  /** Evaluates request over events, which may contain retries, conflicts and corrections. */
  public static ReferenceReport evaluateQuery(JsonNode request, Iterable<Event> events) {
    ReferenceReport report = new ReferenceReport(request);
    deduplicateEvents(events).forEach(report::addEvent);
    return report;
  }

  /**
   * Adds all events of generator to each report, in one pass on the common pool. Generated events
   * have distinct identities, so only the reports' groups and a few chunks are in memory.
   */
  public static void addGeneratedEvents(
      EventGenerator generator, Collection<ReferenceReport> reports) {
    long eventCount = generator.getEventCount();
    addChunks(
        Math.ceilDiv(eventCount, CHUNK_EVENTS),
        index ->
            generator.getEvents(
                index * CHUNK_EVENTS, Math.min(eventCount, (index + 1) * CHUNK_EVENTS)),
        reports,
        (_, _) -> {});
  }

  /**
   * Adds chunks [0, chunkCount) of distinct events to each report, in order, on the common pool.
   * observer receives a report and the index of the chunk that is about to be added to it.
   */
  public static void addChunks(
      long chunkCount,
      LongFunction<List<Event>> chunkSource,
      Collection<ReferenceReport> reports,
      ObjLongConsumer<ReferenceReport> observer) {
    for (long nextIndex = 0; nextIndex < chunkCount; nextIndex += CHUNKS_PER_STEP) {
      long firstIndex = nextIndex;
      List<Map<Long, List<Event>>> chunks =
          LongStream.range(firstIndex, Math.min(chunkCount, firstIndex + CHUNKS_PER_STEP))
              .parallel()
              .mapToObj(chunkSource)
              .map(events -> events.stream().collect(Collectors.groupingBy(Event::advertiser)))
              .toList();
      reports.parallelStream()
          .forEach(
              report -> {
                for (int offset = 0; offset < chunks.size(); offset++) {
                  observer.accept(report, firstIndex + offset);
                  addChunk(chunks.get(offset), report);
                }
              });
    }
  }

  private static void addChunk(Map<Long, List<Event>> eventsByAdvertiser, ReferenceReport report) {
    OptionalLong advertiser = report.getAdvertiser();
    if (advertiser.isPresent()) {
      eventsByAdvertiser.getOrDefault(advertiser.getAsLong(), List.of()).forEach(report::addEvent);
    } else {
      eventsByAdvertiser.values().forEach(events -> events.forEach(report::addEvent));
    }
  }

  private static Comparator<Event> createConflictOrder() {
    Comparator<Event> order =
        Comparator.comparingInt(Event::revision)
            .thenComparing(Event::isVoid)
            .reversed()
            .thenComparingLong(Event::savedAtMs)
            .thenComparingLong(Event::costMicros);
    for (String dimension :
        "campaign ad_group creative publisher placement country region device os browser ad_format"
            .split(" ", -1)) {
      order = order.thenComparing(EventFields.getAccessor(dimension), EventFields::compareValues);
    }
    return order
        .thenComparingLong(Event::revenueMicros)
        .thenComparing(Event::reason, EventFields::compareValues)
        .thenComparing(Event::declared, ReferenceEvaluator::compareDeclaredValues);
  }

  private static int compareDeclaredValues(DeclaredValues left, DeclaredValues right) {
    return IntStream.concat(
            DimensionGroup.listDeclared(DimensionGroup.MAX_DECLARED_COUNT).stream()
                .mapToInt(
                    group -> Arrays.compareUnsigned(left.getTuple(group), right.getTuple(group))),
            Measure.listDeclaredAmounts(Measure.MAX_DECLARED_AMOUNT_COUNT).stream()
                .mapToInt(amount -> Long.compare(left.getAmount(amount), right.getAmount(amount))))
        .filter(order -> order != 0)
        .findFirst()
        .orElse(0);
  }
}
