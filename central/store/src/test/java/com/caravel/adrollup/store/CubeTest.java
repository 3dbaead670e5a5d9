package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.cube.CubeLimits;
import com.caravel.adrollup.store.cube.RememberedPlans;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.seal.SealWriter;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.ManifestFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With store_rollup_min_rows=2, a few thousand events get deep trees, tables that several tasks
 * build, and rollups that are read back from the file.
 */
class CubeTest {
  private static final long ADVERTISER = RandomEvents.ADVERTISERS.getFirst();
  private static final int EVENT_COUNT = 12_000;
  private static final List<Dimension> DIMENSIONS =
      List.of(
          Dimension.CAMPAIGN,
          Dimension.CREATIVE,
          Dimension.PUBLISHER,
          Dimension.PLACEMENT,
          Dimension.COUNTRY,
          Dimension.DEVICE,
          Dimension.AD_FORMAT);

  /** A condition, and the same as a predicate. */
  private record Selection(RowCondition condition, Predicate<Event> predicate) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void scansHaveExactlyTheMatchingEvents(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>(createEvents(random));
    StoreFixture fixture = createStore(events, (_, _) -> seed * 20_700_000L);
    List<Event> voids =
        events.subList(0, EVENT_COUNT / 50).stream()
            .map(event -> event.toBuilder().setRevision(1).setVoid(true).build())
            .toList();
    fixture.foldEvents(1, voids);
    fixture.await(fixture.getStore().compact());
    fixture.restartAfterPowerCut();
    events.subList(0, voids.size()).clear();

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (int index = 0; index < 40; index++) {
        ScanRequest range = StoreModel.createRequest(random);
        Selection selection = createSelection(random, events, range, 2);
        ScanRequest request =
            new ScanRequest(
                ADVERTISER,
                range.fromMs(),
                range.toMs(),
                range.dimensions(),
                range.bucketEnd(),
                ScanRequest.Detail.SUMS_BY_TYPE,
                selection.condition(),
                Set.of());
        if (snapshot.planScans(request).stream().allMatch(Scan::isClustered)) {
          assertThat(StoreModel.aggregateScans(snapshot, request))
              .as("seed=%d index=%d", seed, index)
              .isEqualTo(
                  new StoreModel(events.stream().filter(selection.predicate()).toList())
                      .aggregateEvents(request));
        } else {
          assertThat(range.fromMs() % 900_000)
              .as("start of a range that needs raw rows")
              .isNotZero();
        }
      }
    }
  }

  @Test
  void spilledLevelCodesGiveTheSameFiles() throws IOException {
    List<Event> events =
        createEvents(new SplittableRandom(5)).stream()
            .map(event -> event.toBuilder().setPlacement(event.eventId()).build())
            .toList();
    StoreFixture fixture = createStore(events, AdvertiserZones.UTC);
    StoreDirectory directory =
        new StoreDirectory(fixture.getEnvironment(), CorruptionListener.NONE).withContentHashes();
    Contents contents = new ManifestFile(directory.getDisk()).readManifest().openFiles(directory);
    List<SealedDay> days = new ArrayList<>();
    for (long levelMemoryBytes : List.of(Long.MAX_VALUE, 0L)) {
      CubeLimits limits = new CubeLimits(2, 1 << 24, levelMemoryBytes);
      CubeFactory cubes =
          new CubeFactory(
              directory, limits, AdvertiserZones.UTC, new RememberedPlans(), 1, () -> {});
      days.add(SealWriter.writeDay(cubes, contents.partitions(), EVENT_COUNT));
    }

    assertThat(days.getLast().cube()).isNotNull();
    assertThat(days.getLast().computeBuildId()).isEqualTo(days.getFirst().computeBuildId());
  }

  @Test
  void skipsLeavesAndSubtractsRareRows() {
    List<Event> events = createEvents(new SplittableRandom(3));
    try (StoreSnapshot snapshot =
        createStore(events, AdvertiserZones.UTC).getStore().pinSnapshot()) {
      RowCondition onePublisher = matchValues(Dimension.PUBLISHER, Set.of("p20"));
      RowCondition oneCreative = matchValues(Dimension.CREATIVE, Set.of(9L));
      Set<Dimension> keys = Set.of(Dimension.DEVICE);

      assertThat(countReadRows(planScans(snapshot, keys, onePublisher.and(oneCreative))))
          .isLessThan(EVENT_COUNT / 4);
      List<Scan> complement = planScans(snapshot, keys, onePublisher.and(oneCreative).negate());
      assertThat(complement).anyMatch(Scan::isRetraction);
      assertThat(countReadRows(complement)).isLessThan(EVENT_COUNT / 3);
    }
  }

  @Test
  void leavesNoFileBehindOnAFullDiskOrAtClose() {
    List<Event> events = createEvents(new SplittableRandom(4));
    StoreFixture fixture = createStore(events, AdvertiserZones.UTC);
    ShardStore store = fixture.getStore();
    List<String> paths = fixture.listPaths("");
    SimulatedDisk disk = fixture.getMachine().getDisk();
    long usedBytes = disk.getTotalBytes() - disk.getUsableBytes();

    for (int share = 0; share < 4; share++) {
      disk.setTotalBytes(usedBytes + store.getStatus().rollupBytes() * share / 4);
      CompletableFuture<Integer> rebuild = store.rebuildRollups(0, Long.MAX_VALUE);
      fixture.getSimulation().runFor(60_000);
      assertThatThrownBy(() -> rebuild.getNow(0)).hasMessageContaining("No space left");
      assertThat(fixture.listPaths("")).isEqualTo(paths);
    }
    assertThat(store.getCorruption()).isNull();

    disk.setTotalBytes(100 * usedBytes);
    store.setAdvertiserZones(
        (_, _) -> {
          var _ = store.close();
          return 0;
        });
    CompletableFuture<Integer> rebuild = store.rebuildRollups(0, Long.MAX_VALUE);
    fixture.getSimulation().runFor(60_000);
    assertThatThrownBy(() -> rebuild.getNow(0)).hasMessageContaining("closed");
    assertThat(fixture.listPaths("")).isEqualTo(paths);
    fixture.restartAfterPowerCut();
    fixture.assertContents(events);
  }

  @Test
  void subtractsHoursFromADay() {
    List<Event> events = createEvents(new SplittableRandom(4));
    long fromMs = Grain.DAY.getCellEnd(RandomEvents.FIRST_TIME_MS) + 4_500_007;
    ScanRequest request =
        new ScanRequest(
            ADVERTISER,
            fromMs,
            Long.MAX_VALUE,
            Set.of(Dimension.PLACEMENT),
            ScanRequest.SINGLE_BUCKET,
            false);
    try (StoreSnapshot snapshot =
        createStore(events, AdvertiserZones.UTC).getStore().pinSnapshot()) {
      assertThat(snapshot.planScans(request)).anyMatch(Scan::isRetraction);
      assertThat(StoreModel.aggregateScans(snapshot, request))
          .isEqualTo(new StoreModel(events).aggregateEvents(request));
    }
  }

  private static List<Scan> planScans(
      StoreSnapshot snapshot, Set<Dimension> keys, RowCondition condition) {
    return snapshot.planScans(
        new ScanRequest(
            ADVERTISER,
            0,
            Long.MAX_VALUE,
            keys,
            ScanRequest.SINGLE_BUCKET,
            ScanRequest.Detail.SUMS,
            condition,
            Set.of()));
  }

  private static long countReadRows(List<Scan> scans) {
    ReadBuffers buffers = new ReadBuffers();
    return scans.stream()
        .mapToLong(
            scan ->
                IntStream.range(0, scan.getRowCount())
                    .filter(row -> scan.skipRows(buffers, row, row + 1) == row)
                    .count())
        .sum();
  }

  private static StoreFixture createStore(List<Event> events, AdvertiserZones zones) {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "2")
                .with(StoreSettings.SEGMENT_ROWS.key(), "300"));
    fixture.getStore().setAdvertiserZones(zones);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    return fixture;
  }

  private static Selection createSelection(
      SplittableRandom random, List<Event> events, ScanRequest range, int depth) {
    int choice = random.nextInt(depth == 0 ? 6 : 12);
    if (choice == 0) {
      RowCondition.Types types = new RowCondition.Types(random.nextInt(8));
      return new Selection(types, event -> types.acceptsType(event.type().getCode()));
    } else if (choice == 1) {
      LongPredicate times = timeMs -> range.bucketEnd().applyAsLong(timeMs) % 7 < 4;
      return new Selection(new RowCondition.Times(times), event -> times.test(event.eventTimeMs()));
    } else if (choice < 6) {
      Dimension dimension = DIMENSIONS.get(random.nextInt(DIMENSIONS.size()));
      Set<Object> values =
          random
              .ints(1 + random.nextInt(random.nextBoolean() ? 3 : 60), 0, events.size())
              .mapToObj(index -> events.get(index).getValue(dimension))
              .collect(Collectors.toSet());
      return new Selection(
          matchValues(dimension, values), event -> values.contains(event.getValue(dimension)));
    }
    Selection first = createSelection(random, events, range, depth - 1);
    Selection second = createSelection(random, events, range, depth - 1);
    return choice < 8
        ? new Selection(first.condition().negate(), first.predicate().negate())
        : choice < 11
            ? new Selection(
                first.condition().and(second.condition()),
                first.predicate().and(second.predicate()))
            : new Selection(
                RowCondition.anyOf(List.of(first.condition(), second.condition())),
                first.predicate().or(second.predicate()));
  }

  private static RowCondition matchValues(Dimension dimension, Set<Object> values) {
    return new RowCondition.Values(
        dimension, dictionary -> new ValueSet(dictionary, dimension, values), false);
  }

  /** Returns one day of skewed and correlated events, a few with sums that overflow. */
  private static List<Event> createEvents(SplittableRandom random) {
    long dayStartMs = Grain.DAY.getCellEnd(RandomEvents.FIRST_TIME_MS);
    IntUnaryOperator skewed = bound -> (int) StrictMath.pow(bound, random.nextDouble());
    return IntStream.range(0, EVENT_COUNT)
        .mapToObj(
            index -> {
              int creative = skewed.applyAsInt(40);
              int placement = skewed.applyAsInt(300);
              return Event.builder(
                      "id" + index,
                      dayStartMs + random.nextInt(86_400_000),
                      EventType.fromCode(Math.max(0, random.nextInt(-20, 3))),
                      ADVERTISER)
                  .setCampaign(creative % 7)
                  .setCreative(creative)
                  .setAdFormat("f" + creative % 3)
                  .setPublisher("p" + placement / 3)
                  .setPlacement("s" + placement % 50)
                  .setCountry("A" + (char) ('A' + skewed.applyAsInt(12)))
                  .setDevice("d" + random.nextInt(3))
                  .setCostMicros(index % 500 == 0 ? random.nextLong() : random.nextInt(-10, 1000))
                  .setRevenueMicros(random.nextInt(3))
                  .build();
            })
        .toList();
  }

  private record ValueSet(StoreDictionary dictionary, Dimension dimension, Set<Object> values)
      implements TupleSet {
    @Override
    public boolean containsTuple(int tuple) {
      int code = dictionary.getValueCode(dimension, tuple);
      return values.contains(
          dimension.isNumeric()
              ? dictionary.getLong(dimension, code)
              : new String(dictionary.getUtf8(dimension, code), StandardCharsets.UTF_8));
    }

    @Override
    public void matchTuples(int[] tuples, int count, int[] flags) {
      for (int row = 0; row < count; row++) {
        flags[row] = containsTuple(tuples[row]) ? 1 : 0;
      }
    }

    @Override
    public Exceptions findExceptions() {
      boolean areMembers = values.size() % 2 == 0;
      return new Exceptions(
          IntStream.range(0, dictionary.getTupleCount(dimension.getGroup()))
              .filter(tuple -> containsTuple(tuple) == areMembers)
              .toArray(),
          areMembers);
    }
  }
}
