package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.ConflictOrder;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.error.CorruptStoreException;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the division at cutoffs of saving with a plain model, in any order of arrival. */
class SavedRowsTest {
  private static final long DAY_MS = Grain.DAY.getWidthMs();
  private static final int STEP_COUNT = 12;
  private static final long STEP_MS = 100;

  /** It is ahead of the clock, so that flushes and merges keep all cutoffs. */
  private static final long FIRST_SAVED_AT_MS = Simulation.START_TIME_MS + DAY_MS;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void eachPartEqualsTheModel(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random, seed % 2 == 0);
    StoreFixture fixture =
        new StoreFixture(
            seed,
            StoreFixture.createSmallSettings(random)
                .with("max_lateness", "7d")
                .with("store_cutoff_period", seed % 4 < 2 ? 2 * STEP_MS + "ms" : "0s"));
    List<Event> events = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      List<Event> batch = createBatch(generator, step, seed % 3 == 0, random);
      events.addAll(batch);
      fixture.foldEvents(step, batch);
      switch (random.nextInt(6)) {
        case 0 -> fixture.await(fixture.getStore().compact());
        case 1 -> fixture.getSimulation().runFor(random.nextInt(90_000));
        case 2 -> {
          fixture.await(fixture.getStore().flush());
          fixture.restartAfterPowerCut();
        }
        default -> {}
      }
      try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
        for (int index = 0; index < 3; index++) {
          checkRemainder(snapshot.getSavedRows(), events, drawCutoffMs(step, random), random);
        }
      }
    }
    fixture.await(fixture.getStore().flush());
    StoreFixture other = new StoreFixture(seed, Settings.DEFAULTS);
    List<Event> shuffled = new ArrayList<>(events);
    Collections.shuffle(shuffled, random);
    other.foldEvents(0, shuffled);
    other.await(other.getStore().flush());
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot();
        StoreSnapshot otherSnapshot = other.getStore().pinSnapshot()) {
      // Whole periods are summed from what the flushes have seen, unless the store has restarted.
      checkDigests(
          snapshot.getSavedRows(),
          otherSnapshot.getSavedRows(),
          events,
          new SavedRange(SavedRange.START_MS, FIRST_SAVED_AT_MS + 4 * STEP_MS));
      for (int index = 0; index < 8; index++) {
        long fromMs = index % 4 == 0 ? SavedRange.START_MS : drawCutoffMs(STEP_COUNT, random);
        SavedRange range =
            new SavedRange(fromMs, Math.max(fromMs + 1, drawCutoffMs(STEP_COUNT, random)));
        checkBodies(snapshot.getSavedRows(), events, range, random);
        checkDigests(snapshot.getSavedRows(), otherSnapshot.getSavedRows(), events, range);
      }
    }
  }

  @Test
  void theDigestsOfWholePeriodsNeedNoRead() throws IOException {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    long dayMs = Simulation.START_TIME_MS;
    fixture.foldEvents(
        0,
        List.of(Event.builder("a", dayMs, EventType.IMPRESSION, 7).build().withSavedAtMs(dayMs)));
    fixture.await(fixture.getStore().flush());
    String path = fixture.listPaths(".segment").getFirst();
    for (long offset = 0; offset < fixture.getMachine().getDisk().readAll(path).length; offset++) {
      fixture.getMachine().getDisk().flipBit(path, offset * Byte.SIZE);
    }

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      SavedRows rows = snapshot.getSavedRows();
      assertThat(
              rows.computeDigests(dayMs, new long[] {dayMs, dayMs + DAY_MS})
                  .getFirst()
                  .digestsByAdvertiser())
          .containsOnlyKeys(7L);
      assertThatThrownBy(() -> rows.computeDigests(dayMs, new long[] {dayMs, dayMs + 1}))
          .isInstanceOf(CorruptStoreException.class);
    }
  }

  @Test
  void onlyABodySavedBeforeTheCutoffChangesItsChecksum() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    long dayMs = RandomEvents.FIRST_TIME_MS;
    long cutoffMs = dayMs + 1_000;
    Event original =
        Event.builder("a", dayMs, EventType.IMPRESSION, 7).build().withSavedAtMs(cutoffMs - 1);
    fixture.foldEvents(0, List.of(original));
    long checksum = flushAndComputeChecksum(fixture, cutoffMs, /* expectsUnflushedBodies= */ true);

    fixture.foldEvents(
        1,
        List.of(original.toBuilder().setRevision(1).setVoid(true).build().withSavedAtMs(cutoffMs)));
    assertThat(flushAndComputeChecksum(fixture, cutoffMs, /* expectsUnflushedBodies= */ false))
        .isEqualTo(checksum);

    fixture.foldEvents(
        2, List.of(original.toBuilder().setCostMicros(5).build().withSavedAtMs(cutoffMs - 1)));
    assertThat(flushAndComputeChecksum(fixture, cutoffMs, /* expectsUnflushedBodies= */ true))
        .isNotEqualTo(checksum);
  }

  private static long flushAndComputeChecksum(
      StoreFixture fixture, long cutoffMs, boolean expectsUnflushedBodies) {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      SavedRows rows = snapshot.getSavedRows();
      assertThat(rows.hasUnflushedBodies(7L, RandomEvents.FIRST_TIME_MS, cutoffMs))
          .isEqualTo(expectsUnflushedBodies);
      assertThat(rows.hasUnflushedBodies(8L, RandomEvents.FIRST_TIME_MS, cutoffMs)).isFalse();
    }
    fixture.await(fixture.getStore().flush());
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      return snapshot.getSavedRows().computeChecksum(RandomEvents.FIRST_TIME_MS, cutoffMs);
    }
  }

  /** Repeats each request, so that the later rows of the divided segments get rollups. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void sharedRollupsOfLaterRowsEqualTheModel(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture =
        new StoreFixture(
            seed,
            Settings.DEFAULTS
                .with("store_cutoff_period", "0s")
                .with("store_rollup_min_rows", seed % 2 == 0 ? "1" : "1000000"));
    List<Event> events =
        (seed % 3 == 0 ? generator.declareFields() : generator)
            .createEvents(16_000).stream()
                .map(event -> event.withSavedAtMs(FIRST_SAVED_AT_MS + random.nextLong(STEP_MS)))
                .toList();
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    Collection<Event> winners = selectBest(events, Event::getIdentity);
    List<ScanRequest> requests = Stream.generate(() -> createRequest(random)).limit(8).toList();
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (long offsetMs : List.of(20L, 60L, 20L)) {
        long cutoffMs = FIRST_SAVED_AT_MS + offsetMs;
        ScanSource rows = snapshot.getSavedRows().selectLaterWinners(_ -> cutoffMs);
        for (ScanRequest request : requests) {
          assertThat(Stream.generate(() -> StoreModel.aggregateScans(rows, request)).limit(4))
              .as("cutoffMs=%d, %s", cutoffMs, request)
              .containsOnly(
                  sumBodies(
                      winners.stream().filter(event -> event.savedAtMs() >= cutoffMs), request));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1,3", "4611686018427387904,1000"})
  void theThirdRequestSumsTheLaterRowsUnlessTheyOverflow(long costMicros, int expectedRowCount) {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS.with("store_cutoff_period", "0s"));
    long dayStartMs = RandomEvents.FIRST_TIME_MS;
    fixture.foldEvents(
        0,
        IntStream.range(0, 3_000)
            .mapToObj(
                index ->
                    Event.builder("event-" + index, dayStartMs + index, EventType.IMPRESSION, 7)
                        .setCampaign(index / 3 % 3)
                        .setCostMicros(costMicros)
                        .build()
                        .withSavedAtMs(FIRST_SAVED_AT_MS + index % 3))
            .toList());
    fixture.await(fixture.getStore().flush());
    ScanRequest request =
        new ScanRequest(
            7L,
            dayStartMs,
            dayStartMs + DAY_MS,
            Set.of(Dimension.CAMPAIGN),
            ScanRequest.SINGLE_BUCKET,
            /* rawOnly= */ false);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      ScanSource rows = snapshot.getSavedRows().selectLaterWinners(_ -> FIRST_SAVED_AT_MS + 2);
      assertThat(Stream.generate(() -> rows.planScans(request).getFirst().getRowCount()).limit(4))
          .containsExactly(1_000, 1_000, expectedRowCount, expectedRowCount);
    }
  }

  /** Unless isOrdered, some copies were saved long before they arrive, as in a replay. */
  private static List<Event> createBatch(
      RandomEvents generator, int step, boolean isOrdered, SplittableRandom random) {
    return generator.createEvents(random.nextInt(step % 4 == 0 ? 2_500 : 300)).stream()
        .map(
            event ->
                event.withSavedAtMs(
                    isOrdered || random.nextInt(8) > 0
                        ? FIRST_SAVED_AT_MS + step * STEP_MS + random.nextLong(STEP_MS)
                        : random.nextInt(10) == 0
                            ? Event.UNKNOWN_SAVE_TIME
                            : drawCutoffMs(STEP_COUNT, random)))
        .toList();
  }

  private static long drawCutoffMs(int step, SplittableRandom random) {
    return FIRST_SAVED_AT_MS + random.nextLong((step + 1) * STEP_MS);
  }

  private static void checkRemainder(
      SavedRows rows, List<Event> events, long cutoffMs, SplittableRandom random) {
    Set<Event> winners = new HashSet<>(selectBest(events, Event::getIdentity));
    ScanRequest request = createRequest(random);
    long oddDayCutoffMs = random.nextBoolean() ? cutoffMs : drawCutoffMs(STEP_COUNT, random);
    LongUnaryOperator cutoffsByDay =
        dayStartMs -> dayStartMs / Grain.DAY.getWidthMs() % 2 == 0 ? cutoffMs : oddDayCutoffMs;
    assertThat(StoreModel.aggregateScans(rows.selectLaterWinners(cutoffsByDay), request))
        .as(
            "later winners of cutoffMs=%d, oddDayCutoffMs=%d, %s",
            cutoffMs, oddDayCutoffMs, request)
        .isEqualTo(
            sumBodies(
                winners.stream()
                    .filter(
                        event ->
                            event.savedAtMs()
                                >= cutoffsByDay.applyAsLong(
                                    Grain.DAY.getCellStart(event.eventTimeMs()))),
                request));
    Map<List<Object>, BigInteger> superseded =
        sumBodies(
            listBodies(events, new SavedRange(SavedRange.START_MS, cutoffMs))
                .filter(body -> !winners.contains(body)),
            request);
    superseded.replaceAll((_, sum) -> sum.negate());
    assertThat(StoreModel.aggregateScans(rows.selectSupersededBodies(cutoffMs), request))
        .as("superseded bodies of cutoffMs=%d, %s", cutoffMs, request)
        .isEqualTo(superseded);
  }

  private static void checkBodies(
      SavedRows rows, List<Event> events, SavedRange range, SplittableRandom random) {
    ScanRequest request = createRequest(random);
    assertThat(rows.selectBodies(range).planScans(request))
        .noneMatch(scan -> scan.isRetraction() || scan.isRollup());
    assertThat(StoreModel.aggregateScans(rows.selectBodies(range), request))
        .as("bodies of %s, %s", range, request)
        .isEqualTo(sumBodies(listBodies(events, range), request));
  }

  private static void checkDigests(
      SavedRows rows, SavedRows otherRows, List<Event> events, SavedRange range) {
    long[] cutoffsMs = {range.fromMs(), range.toMs(), range.toMs() + 2 * STEP_MS};
    for (long dayMs = RandomEvents.FIRST_TIME_MS; dayMs < FIRST_SAVED_AT_MS; dayMs += DAY_MS) {
      long dayStartMs = dayMs;
      List<SavedRows.RangeDigests> digests = rows.computeDigests(dayStartMs, cutoffsMs);
      assertThat(otherRows.computeDigests(dayStartMs, cutoffsMs)).isEqualTo(digests);
      assertThat(digests.getFirst().checksum())
          .isEqualTo(
              otherRows.computeChecksum(dayStartMs, range.toMs())
                  - rows.computeChecksum(dayStartMs, range.fromMs()));
      assertThat(
              digests.getFirst().digestsByAdvertiser().values().stream()
                  .mapToLong(RowDigest::rowCount)
                  .sum())
          .isEqualTo(
              listBodies(events, range)
                  .filter(
                      body ->
                          !body.isVoid()
                              && Grain.DAY.getCellStart(body.eventTimeMs()) == dayStartMs)
                  .count());
    }
  }

  private static ScanRequest createRequest(SplittableRandom random) {
    return Stream.generate(() -> StoreModel.createRequest(random))
        .filter(request -> request.advertiser() != null)
        .findFirst()
        .orElseThrow();
  }

  private static Stream<Event> listBodies(List<Event> events, SavedRange range) {
    return selectBest(events, Event::getBody).stream()
        .filter(body -> body.savedAtMs() >= range.fromMs() && body.savedAtMs() < range.toMs());
  }

  private static Collection<Event> selectBest(List<Event> events, Function<Event, Object> key) {
    return events.stream()
        .collect(Collectors.toMap(key, event -> event, ConflictOrder::selectWinner))
        .values();
  }

  /** Gives each body an identity of its own, so that none displaces another. */
  private static Map<List<Object>, BigInteger> sumBodies(
      Stream<Event> bodies, ScanRequest request) {
    AtomicInteger nextId = new AtomicInteger();
    return new StoreModel(
            bodies
                .map(
                    body -> body.toBuilder().setEventId("body-" + nextId.getAndIncrement()).build())
                .toList())
        .aggregateEvents(request);
  }
}
