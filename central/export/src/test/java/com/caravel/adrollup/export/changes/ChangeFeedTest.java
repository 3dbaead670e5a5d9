package com.caravel.adrollup.export.changes;

import static com.caravel.adrollup.export.StoreCluster.DAY_MS;
import static com.caravel.adrollup.export.StoreCluster.HOUR_MS;
import static com.caravel.adrollup.export.StoreCluster.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.LogPosition;
import com.caravel.adrollup.model.coverage.PositionCodec;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CompletenessRequirement;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SavedTimeScan;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeFeedTest {
  private static final List<Event> EVENTS =
      StoreCluster.generateEvents(600).stream()
          .map(event -> event.withSavedAtMs(event.eventTimeMs() + 500))
          .toList();

  private static final Coverage REPAIRED_COVERAGE =
      Coverage.of(new StreamId("east", "east-1", 1), 0, 1);

  private record Pair(long advertiser, long hourStartMs) {
    static Pair of(Event event) {
      return new Pair(event.advertiser(), event.eventTimeMs() / HOUR_MS * HOUR_MS);
    }
  }

  private ReadData readData = ReadData.NONE;
  private final Map<String, ReadTracker> readTrackersByNode = new HashMap<>();
  private final StoreCluster cluster =
      new StoreCluster(3, Settings.DEFAULTS.with("max_fan_out", "2"), EVENTS);
  private final List<ChangeFeed> feeds =
      cluster.getNodes().stream()
          .map(this::createFeed)
          .collect(Collectors.toCollection(ArrayList::new));
  private final Map<Long, Long> repairTokens = new HashMap<>();
  private final Set<Long> earlierAdvertisers = new HashSet<>();
  private ExpiredData expiredData = ExpiredData.NONE;
  private int requestCount;
  private boolean isSiteDelayed;
  private ChangePage lastPage = fetchPage(null);

  @Test
  void listsExactlyTheChangedPairsWhateverFilesHoldThem() {
    Random random = new Random(1);
    for (int round = 1; round <= 12; round++) {
      List<Event> events = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        Event event = EVENTS.get(random.nextInt(40));
        events.add(
            switch (random.nextInt(3)) {
              case 0 -> event.toBuilder().setRevision(round).setVoid(random.nextBoolean()).build();
              case 1 -> event.toBuilder().setCostMicros(10_000L * round).build();
              default ->
                  Event.builder("new-" + round, event.eventTimeMs() + index, EventType.CLICK, index)
                      .build();
            });
      }
      saveEvents(events, cluster.simulation.getTimeMs());
      if (round % 3 != 0) {
        callStores(round % 3 == 1 ? ShardStore::flush : ShardStore::compact);
      }
      assertThat(listChanges())
          .as("round=%d", round)
          .containsExactlyInAnyOrderElementsOf(events.stream().map(Pair::of).distinct().toList());
      assertThat(listChanges()).isEmpty();
    }
  }

  @Test
  void listsEventsThatASlowClockOrNoClockStamped() {
    for (long savedAtMs : List.of(START_MS, Event.UNKNOWN_SAVE_TIME)) {
      for (long timeMs :
          List.of(
              START_MS - 400 * DAY_MS, START_MS + 30 * HOUR_MS, cluster.simulation.getTimeMs())) {
        Event event = Event.builder("at-" + savedAtMs, timeMs, EventType.CLICK, 5).build();
        saveEvents(List.of(event), savedAtMs);

        assertThat(listChanges())
            .contains(Pair.of(event))
            .allMatch(pair -> pair.hourStartMs() == Pair.of(event).hourStartMs());
        assertThat(listChanges()).isEmpty();
      }
    }
  }

  @Test
  void listsAnUncoveredBackfillThatAFirstCursorSawWhileASiteWasDelayed() {
    Event backfill = Event.builder("backfill", START_MS, EventType.CLICK, 5).build();
    saveEvents(List.of(backfill), START_MS);
    isSiteDelayed = true;
    advanceWatermarks(600_000);
    lastPage = fetchPage(null);
    assertThat(listChanges()).isEmpty();

    addCoverage();
    assertThat(listChanges()).contains(Pair.of(backfill));
    assertThat(lastPage.position()).isEqualTo(LogPosition.of(REPAIRED_COVERAGE));

    isSiteDelayed = false;
    assertThat(listChanges()).contains(Pair.of(backfill));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void listsAnUncoveredRowAgainAfterTheCutoffHasPassedIt() {
    Event event = Event.builder("copied", START_MS, EventType.CLICK, 5).build();
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    isSiteDelayed = true;
    advanceWatermarks(600_000);
    assertThat(listChanges()).containsExactly(Pair.of(event));

    addCoverage();
    assertThat(listChanges()).contains(Pair.of(event));
  }

  @Test
  void listsAnUnacknowledgedEventThatHasDisappeared() {
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 1).build();
    saveEvents(List.of(event), cluster.simulation.getTimeMs() + 3_000);
    assertThat(listChanges()).containsExactly(Pair.of(event));

    restartNodes();

    assertThat(listChanges())
        .contains(Pair.of(event))
        .allMatch(pair -> pair.hourStartMs() == START_MS);
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void repeatedCallListsADisappearedEventOfTheDiscardedListing() {
    assertRepeatedCallListsADisappearedEvent();
  }

  @Test
  @ExpectedToFail(
      value = "A node that cannot record the listed days sends the page anyway",
      withExceptions = AssertionError.class)
  void repeatedCallListsAnEventOfAnUnrecordedListing() {
    setReadWriter(cluster.getNode("central-1"), _ -> createFailedWrite());

    assertRepeatedCallListsADisappearedEvent();
  }

  private void assertRepeatedCallListsADisappearedEvent() {
    assertThat(listChanges()).isEmpty();
    ChangePage storedPage = lastPage;
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 1).build();
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    assertThat(listChanges()).containsExactly(Pair.of(event));

    restartNodes();
    lastPage = storedPage;

    assertThat(listChanges())
        .contains(Pair.of(event))
        .allMatch(pair -> pair.hourStartMs() / DAY_MS == START_MS / DAY_MS);
    assertThat(listChanges()).isEmpty();
    restartNodes();
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void listsAnAdvertiserWhoseOnlyRowHasDisappeared() {
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 77).build();
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    assertThat(listChanges()).containsExactly(Pair.of(event));

    restartNodes();

    assertThat(
            cluster
                .executeQuery(StoreCluster.createQuery("'advertiser': 77, 'group_by': ['hour']"))
                .rows())
        .isEmpty();
    assertThat(listChanges()).contains(Pair.of(event));
  }

  @Test
  void listsADayThatOnlyTheFirstLoadSaw() {
    assertListsANewDayOfTheFirstLoad();
  }

  private void assertListsANewDayOfTheFirstLoad() {
    Event event =
        Event.builder("unacknowledged", START_MS - 100 * DAY_MS, EventType.CLICK, 1).build();
    int hourCount = fetchHourCount(1);
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    assertThat(fetchHourCount(1)).isEqualTo(hourCount + 1);

    restartNodes();

    assertThat(listChanges()).contains(Pair.of(event));
  }

  @Test
  @ExpectedToFail(
      value = "A replica that cannot record the day answers the query anyway",
      withExceptions = AssertionError.class)
  void listsADayOfTheFirstLoadThatNoReplicaCouldRecord() {
    cluster.getNodes().forEach(node -> setReadWriter(node, _ -> createFailedWrite()));

    assertListsANewDayOfTheFirstLoad();
  }

  @Test
  void listsAnAdvertiserThatOnlyTheFirstLoadSaw() {
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 77).build();
    assertThat(fetchHourCount(77)).isZero();
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    assertThat(fetchHourCount(77)).isOne();

    restartNodes();

    assertThat(listChanges()).contains(Pair.of(event));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void listsAnAdvertiserWhoseOnlyRowDisappearsAfterFurtherListings() {
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 77).build();
    saveEvents(List.of(event), cluster.simulation.getTimeMs());
    assertThat(listChanges()).containsExactly(Pair.of(event));
    assertThat(listChanges()).isEmpty();

    restartNodes();

    assertThat(fetchHourCount(77)).isZero();
    assertThat(listChanges()).contains(Pair.of(event));
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void listsARowThatOnlyAnotherReplicaHadDuringThePreviousListing() {
    Event event = Event.builder("unacknowledged", START_MS, EventType.CLICK, 1).build();
    StoreCluster.Node replica = cluster.getNode("central-9");
    // Coordinators avoid this replica, from which the first load may have read the event.
    replica.queries().setWarmingUp(true);
    advanceWatermarks(3_000);
    cluster.simulation.await(
        replica.store().fold(List.of(EventBatch.of(List.of(event))), Coverage.EMPTY, Map.of()));
    assertThat(listChanges()).isEmpty();

    restartNodes();

    assertThat(listChanges())
        .contains(Pair.of(event))
        .allMatch(pair -> pair.hourStartMs() == START_MS);
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void answersQueriesIfRecordingTheirReadsFailsOrStalls() {
    List<StoreCluster.Node> nodes = List.copyOf(cluster.getNodes());
    for (int index = 0; index < nodes.size(); index++) {
      CompletableFuture<?> write = index % 3 == 0 ? createFailedWrite() : new CompletableFuture<>();
      setReadWriter(nodes.get(index), _ -> write);
    }

    assertThat(fetchHourCount(1)).isPositive();
  }

  @Test
  void requiresABatchOnlyOfTheShardThatHadIt() {
    for (String nodeName : List.of("central-1", "central-2", "central-3")) {
      cluster.simulation.await(
          cluster.getNode(nodeName).store().fold(List.of(), REPAIRED_COVERAGE, Map.of()));
    }
    String position = PositionCodec.encodePosition(fetchPage(null).position());
    var query = StoreCluster.createQuery("'min_watermark': '%s'".formatted(position));
    assertThat(cluster.executeQuery(query).rows()).hasSize(1);

    restartNodes();

    assertThatThrownBy(() -> cluster.executeQuery(query))
        .hasFieldOrPropertyWithValue("code", "watermark_not_reached");
  }

  @Test
  void returnsAPositionThatEveryShardHas() {
    for (String nodeName : List.of("central-1", "central-2", "central-3")) {
      cluster.simulation.await(
          cluster.getNode(nodeName).store().fold(List.of(), REPAIRED_COVERAGE, Map.of()));
    }
    listChanges();

    assertThat(
            lastPage
                .position()
                .getRequiredCoverage(HashRange.FULL)
                .difference(cluster.getNode("central-9").store().getCoverage()))
        .isEqualTo(Coverage.EMPTY);
  }

  @Test
  void listsAnAdvertiserWhoseDataHasAllExpired() {
    long floorMs = (cluster.simulation.getTimeMs() / DAY_MS + 1) * DAY_MS;
    // The dictionary generation ends at midnight.
    advanceWatermarks(DAY_MS);
    Retention retention = new Retention(floorMs, floorMs, Set.of());
    for (int index = 0; index < 2; index++) {
      Event event = Event.builder("new-" + index, floorMs, EventType.CLICK, 5).build();
      callStores(store -> store.applyRetention(retention));
      callStores(ShardStore::flush);
      callStores(ShardStore::compact);
      saveEvents(List.of(event), cluster.simulation.getTimeMs());
    }
    for (StoreCluster.Node node : cluster.getNodes()) {
      try (StoreSnapshot snapshot = node.store().pinSnapshot()) {
        assertThat(snapshot.listKnownAdvertisers()).doesNotContain(1L, 2L);
      }
    }

    assertThat(listChanges()).containsAll(selectPairs(_ -> true));
  }

  @Test
  void listsAnAdvertiserThatArrivesAndExpiresBetweenTwoCalls() {
    Event arrived = Event.builder("arrived", START_MS, EventType.CLICK, 77).build();
    saveEvents(List.of(arrived), cluster.simulation.getTimeMs());
    long floorMs = (cluster.simulation.getTimeMs() / DAY_MS + 1) * DAY_MS;
    advanceWatermarks(DAY_MS);
    // Each replica records its data before it raises its rollup floor.
    for (StoreCluster.Node node : cluster.getNodes()) {
      try (StoreSnapshot snapshot = node.store().pinSnapshot()) {
        expiredData = expiredData.union(ExpiredData.readSnapshot(snapshot, floorMs));
      }
    }
    for (int index = 0; index < 2; index++) {
      callStores(store -> store.applyRetention(new Retention(floorMs, floorMs, Set.of())));
      callStores(ShardStore::flush);
      callStores(ShardStore::compact);
      saveEvents(
          List.of(Event.builder("new-" + index, floorMs, EventType.CLICK, 5).build()),
          cluster.simulation.getTimeMs());
    }

    assertThat(listChanges()).contains(Pair.of(arrived));
  }

  @Test
  void listsALargeSegmentWholeWithoutChangingTheNextCursor() {
    long cutoffMs = START_MS + 12 * HOUR_MS;
    Map<Long, SavedTimeScan.Hour> compared = scanHours(cutoffMs, Long.MAX_VALUE);
    Map<Long, SavedTimeScan.Hour> whole = scanHours(cutoffMs, 0);

    assertThat(whole).containsOnlyKeys(compared.keySet());
    compared.forEach(
        (startMs, hour) -> {
          assertThat(hour.advertisers().isEmpty()).isEqualTo(startMs < cutoffMs);
          assertThat(whole.get(startMs).advertisers()).isNotEmpty().containsAll(hour.advertisers());
          assertThat(whole.get(startMs).nextDigest()).isEqualTo(hour.nextDigest());
        });
  }

  @Test
  @ExpectedToFail(
      value = "A wrong row that existed only in memory leaves no evidence after a restart",
      withExceptions = AssertionError.class)
  void listsAWrongFigureThatVanishesBeforeAnyCheck() {
    callStores(ShardStore::flush);
    listChanges();
    Event phantom = Event.builder("phantom", START_MS, EventType.CLICK, 1).build();
    saveEvents(List.of(phantom), cluster.simulation.getTimeMs());

    restartNodes();

    assertThat(listChanges()).contains(Pair.of(phantom));
  }

  @Test
  void listsEveryHourOfARepairedDayOnce() {
    repairTokens.put(START_MS + DAY_MS, 12_345L);

    assertThat(listChanges())
        .hasSize(2 * 24)
        .allMatch(pair -> (pair.hourStartMs() - START_MS) / DAY_MS == 1);
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void listsThePairsThatAPurgeOrExpiryHasDeleted() {
    long floorMs = START_MS + 2 * DAY_MS;
    for (long rollupFloorMs : List.of(Long.MIN_VALUE, floorMs)) {
      callStores(store -> store.applyRetention(new Retention(floorMs, rollupFloorMs, Set.of())));
      callStores(ShardStore::compact);
      assertThat(listChanges())
          .containsAll(selectPairs(event -> event.eventTimeMs() < floorMs))
          .allMatch(pair -> pair.hourStartMs() < floorMs);
      assertThat(lastPage.rollupFloorMs()).isEqualTo(rollupFloorMs);
    }

    callStores(store -> store.applyRetention(new Retention(floorMs, floorMs, Set.of(2L))));
    assertThat(listChanges())
        .containsAll(
            selectPairs(event -> event.advertiser() == 2 && event.eventTimeMs() >= floorMs));
    assertThat(lastPage.purgedAdvertisers()).containsExactly(2L);
    callStores(ShardStore::compact);
    assertThat(listChanges()).isEmpty();
  }

  @Test
  void refusesACursorThatIsOldTruncatedOrFromBeforeARestore() {
    Topology topology = cluster.simulation.getTopology();
    long nowMs = cluster.simulation.getTimeMs();
    String cursor = lastPage.cursor();

    assertThat(ChangeCursor.decode(cursor, topology, nowMs + 29 * DAY_MS).encode(topology))
        .isEqualTo(cursor);
    assertThatThrownBy(() -> ChangeCursor.decode(cursor, topology, nowMs + 31 * DAY_MS))
        .hasFieldOrPropertyWithValue("code", "cursor_expired");
    assertThatThrownBy(
            () ->
                ChangeCursor.decode(
                    cursor, topology.withSettings(topology.settings().with("lineage", "1")), nowMs))
        .hasFieldOrPropertyWithValue("code", "cursor_expired");
    for (String text : List.of(cursor.substring(0, 400), "AA", "not a cursor")) {
      assertThatThrownBy(() -> fetchPage(text))
          .hasFieldOrPropertyWithValue("code", "invalid_query");
    }
  }

  private static List<Pair> selectPairs(Predicate<Event> condition) {
    return EVENTS.stream().filter(condition).map(Pair::of).toList();
  }

  private Map<Long, SavedTimeScan.Hour> scanHours(long previousCutoffMs, long maxComparedRows) {
    try (StoreSnapshot snapshot = cluster.getNode("central-1").store().pinSnapshot()) {
      SavedTimeScan scan =
          snapshot.scanSavedTimes(
              previousCutoffMs, cluster.simulation.getTimeMs(), maxComparedRows);
      while (scan.scanNextRows()) {}
      return scan.getHours();
    }
  }

  private void saveEvents(List<Event> events, long savedAtMs) {
    cluster.simulation.await(
        cluster.foldEvents(events.stream().map(event -> event.withSavedAtMs(savedAtMs)).toList()));
    advanceWatermarks(3_000);
  }

  private ChangeFeed createFeed(StoreCluster.Node node) {
    setReadWriter(
        node,
        data -> {
          readData = readData.union(data);
          return CompletableFuture.completedFuture(true);
        });
    return new ChangeFeed(node.environment(), node.queries(), ReadExchange.NONE);
  }

  private static CompletableFuture<?> createFailedWrite() {
    return CompletableFuture.failedFuture(new IOException("No space left on device"));
  }

  private void setReadWriter(
      StoreCluster.Node node, Function<ReadData, CompletableFuture<?>> writer) {
    ReadTracker tracker = new ReadTracker(node.environment().loop(), writer);
    readTrackersByNode.put(node.environment().nodeName(), tracker);
    node.queries().setReadListener(tracker);
  }

  /** Queries advertiser with the position of the last page, as a copy does. */
  private int fetchHourCount(long advertiser) {
    return cluster
        .executeQuery(
            StoreCluster.createQuery(
                "'advertiser': %d, 'group_by': ['hour'], 'min_watermark': '%s'"
                    .formatted(advertiser, PositionCodec.encodePosition(lastPage.position()))))
        .rows()
        .size();
  }

  private void restartNodes() {
    List<String> nodeNames =
        cluster.getNodes().stream().map(node -> node.environment().nodeName()).toList();
    nodeNames.forEach(name -> cluster.simulation.getMachine(name).kill());
    feeds.clear();
    for (String nodeName : nodeNames) {
      feeds.add(createFeed(cluster.startNode(nodeName)));
    }
  }

  private void advanceWatermarks(long durationMs) {
    cluster.simulation.runFor(durationMs);
    if (!isSiteDelayed) {
      cluster.simulation.await(cluster.foldEvents(List.of()));
    }
  }

  /** Ends a row repair, which folds the coverage after the rows. */
  private void addCoverage() {
    callStores(store -> store.fold(List.of(), REPAIRED_COVERAGE, Map.of()));
  }

  private void callStores(Function<ShardStore, CompletableFuture<?>> action) {
    cluster.getNodes().forEach(node -> cluster.simulation.await(action.apply(node.store())));
  }

  /** Reads all pages, each from another node. */
  private List<Pair> listChanges() {
    List<Pair> pairs = new ArrayList<>();
    do {
      lastPage = fetchPage(lastPage.cursor());
      lastPage
          .advertisersByHour()
          .forEach(
              (hour, advertisers) ->
                  advertisers.forEach(advertiser -> pairs.add(new Pair(advertiser, hour))));
    } while (lastPage.hasMore());
    return pairs;
  }

  private ChangePage fetchPage(@Nullable String cursor) {
    advanceWatermarks(0);
    CompletableFuture<ChangePage> page =
        feeds
            .get(requestCount++ % feeds.size())
            .listChanges(
                new ChangeRequest(
                    cursor,
                    40,
                    _ -> true,
                    null,
                    CompletenessRequirement.NONE,
                    repairTokens,
                    earlierAdvertisers,
                    expiredData,
                    readData));
    while (!page.isDone()) {
      advanceWatermarks(100);
    }
    ChangePage result = cluster.simulation.await(page);
    assertThat(result.cursor()).hasSizeLessThanOrEqualTo(3_100);
    cluster.simulation.await(
        Objects.requireNonNull(readTrackersByNode.get("central-1")).recordListing(result));
    earlierAdvertisers.addAll(result.knownAdvertisers());
    return result;
  }
}
