package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.reconcile.repeats.RepeatFinder;
import com.caravel.adrollup.reconcile.repeats.RepeatRequest;
import com.caravel.adrollup.reconcile.repeats.Repeats;
import com.caravel.adrollup.reconcile.repeats.SearchLimits;
import com.caravel.adrollup.server.node.NodeContext;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the search on two shards with a comparison of all pairs of events. */
class RepeatFinderTest {
  private static final long SEED = 22;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long BOUNDARY_MS = BillingCluster.MARCH_MS;
  private static final List<TimeRange> PERIODS =
      List.of(
          new TimeRange(BOUNDARY_MS - 28 * DAY_MS, BOUNDARY_MS),
          new TimeRange(BOUNDARY_MS, BOUNDARY_MS + 31 * DAY_MS));

  /** Small enough that slices are halved, and that every day has index files. */
  private static final SearchLimits LIMITS = new SearchLimits(60, 40, 1);

  private final RandomGenerator random = new SplittableRandom(SEED);

  /** The events that are not void, in the order of saving. */
  private final List<Event> liveEvents = new ArrayList<>();

  private final Set<EventIdentity> sentIdentities = new HashSet<>();

  @Test
  void findsEveryCopyAcrossShardsAndPeriodsAsEventsArrive(@TempDir Path root) throws Exception {
    try (BillingCluster cluster = new BillingCluster(root, Map.of(), 2)) {
      List<RepeatFinder> finders = new ArrayList<>();
      for (int number = 1; number <= 6; number++) {
        NodeContext node = cluster.nodes.getContext("central-" + number);
        finders.add(
            new RepeatFinder(
                node.getEnvironment(),
                node.getComponent(QueryService.class),
                node.getComponent(DocumentStore.class),
                LIMITS));
        node.addResource(finders.getLast());
      }
      for (int round = 0; round < 3; round++) {
        sendOneCopyOfEachId(cluster);
        assertFindsExpectedCopies(finders.get(round));
      }
      List<Event> copies = listExpectedCopies(new TimeRange(0, Long.MAX_VALUE));
      assertThat(copies).extracting(Event::type).containsAll(EventType.BUILT_IN);
      List<Event> marchCopies =
          listExpectedCopies(PERIODS.getLast()).stream()
              .filter(event -> event.advertiser() == 1)
              .toList();
      assertThatThrownBy(
              () ->
                  findCopies(finders.getFirst(), PERIODS.getLast(), System.currentTimeMillis())
                      .checkEmpty())
          .hasFieldOrPropertyWithValue("code", "repeated_events")
          .hasMessageContaining(
              "advertiser=1 events=%d cost_micros=%d ",
              marchCopies.size(), 10 * marchCopies.size());

      cluster.sendEvents(
          copies.stream()
              .map(copy -> copy.toBuilder().setRevision(1).setVoid(true).build())
              .toList());
      liveEvents.removeAll(copies);
      assertThat(listExpectedCopies(new TimeRange(0, Long.MAX_VALUE))).isEmpty();
      assertFindsExpectedCopies(finders.getFirst());
    }
  }

  private void sendOneCopyOfEachId(BillingCluster cluster) throws Exception {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < 240; index++) {
      long timeMs = BOUNDARY_MS + new SplittableRandom(index).nextLong(-90_000, 90_000);
      long unitMs = random.nextBoolean() ? 1_000 : 60_000;
      long stampedMs =
          switch (random.nextInt(6)) {
            case 0 -> timeMs / unitMs * unitMs;
            case 1 -> (timeMs / unitMs + 1) * unitMs;
            case 2 -> timeMs + 1;
            case 3 -> timeMs + 20 * DAY_MS + DAY_MS / 2;
            default -> timeMs;
          };
      Event event =
          Event.builder("id-" + index / 6, stampedMs, EventType.fromCode(index % 3), 1 + index % 2)
              .setCostMicros(10)
              .build();
      if (sentIdentities.add(event.getIdentity())) {
        events.add(event);
      }
    }
    cluster.sendEvents(events);
    liveEvents.addAll(events);
  }

  private void assertFindsExpectedCopies(RepeatFinder finder) throws Exception {
    long nowMs = System.currentTimeMillis() + 1;
    for (TimeRange period : PERIODS) {
      Repeats repeats = findCopies(finder, period, nowMs);
      assertThat(repeats.truncated()).isFalse();
      assertThat(repeats.copies())
          .as("seed=%d", SEED)
          .extracting(Event::getBody)
          .containsExactlyInAnyOrderElementsOf(listExpectedCopies(period));
    }
  }

  private static Repeats findCopies(RepeatFinder finder, TimeRange period, long minWatermarkMs)
      throws Exception {
    RepeatRequest request =
        new RepeatRequest(
            period,
            _ -> List.of(period),
            CompletenessRequirement.NONE,
            Map.of("east", minWatermarkMs));
    return BillingCluster.retryUntilReconciled(() -> finder.findCopies(request));
  }

  private List<Event> listExpectedCopies(TimeRange period) {
    return IntStream.range(0, liveEvents.size())
        .filter(
            index ->
                liveEvents.subList(0, index).stream()
                    .anyMatch(earlier -> areRelated(earlier, liveEvents.get(index))))
        .mapToObj(liveEvents::get)
        .filter(
            event -> event.eventTimeMs() >= period.fromMs() && event.eventTimeMs() < period.toMs())
        .toList();
  }

  private static boolean areRelated(Event left, Event right) {
    return left.advertiser() == right.advertiser()
        && left.type() == right.type()
        && left.eventId().equals(right.eventId())
        && (left.type() == EventType.CONVERSION
            || isRounded(left.eventTimeMs(), right.eventTimeMs())
            || isRounded(right.eventTimeMs(), left.eventTimeMs()));
  }

  private static boolean isRounded(long roundedMs, long timeMs) {
    return LongStream.of(1_000, 60_000)
        .anyMatch(
            unitMs ->
                roundedMs % unitMs == 0
                    && roundedMs > timeMs - unitMs
                    && roundedMs <= timeMs + unitMs / 2);
  }
}
