package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.compaction.CompactionPolicy;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubeLimits;
import com.caravel.adrollup.store.cube.RememberedPlans;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.ManifestFile;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SummedCubeTest {
  private static final long ADVERTISER = RandomEvents.ADVERTISERS.getFirst();
  private static final long DAY_START_MS = Grain.DAY.getCellEnd(RandomEvents.FIRST_TIME_MS);
  private static final Dimension DEAL = RandomEvents.DECLARED_DIMENSIONS.getFirst();
  private static final Dimension URL = RandomEvents.DECLARED_DIMENSIONS.getLast();
  private static final int FLUSH_COUNT = 40;

  /** Segments of 400 rows are large in the first setting, and merged in the second. */
  @ParameterizedTest
  @CsvSource({
    "1, 2400, 2, 0s",
    "2, 6000, 2, 0s",
    "3, 2400, 4, 0s",
    "4, 6000, 4, 0s",
    "5, 2400, 2, 1s"
  })
  void everyTierEqualsItsRawRows(
      int seed, String segmentRows, String minSectionRows, String cutoffPeriod) {
    SplittableRandom random = new SplittableRandom(seed);
    StoreFixture fixture =
        new StoreFixture(
            seed,
            Settings.DEFAULTS
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), minSectionRows)
                .with(StoreSettings.SEGMENT_ROWS.key(), segmentRows)
                .with(StoreSettings.CUTOFF_PERIOD.key(), cutoffPeriod));
    List<Event> events = new ArrayList<>();
    Set<String> verifiedFiles = new HashSet<>();
    for (int flush = 0; flush < FLUSH_COUNT; flush++) {
      if (flush == FLUSH_COUNT / 2) {
        fixture
            .getStore()
            .setAdvertiserZones((advertiser, _) -> advertiser == ADVERTISER ? 0 : 20_700_000);
      }
      List<Event> added = new ArrayList<>(createEvents(random, flush, 400, true));
      if (flush % 13 == 12) {
        added.add(events.getLast().toBuilder().setRevision(1).setCampaign(100 + flush).build());
        added.add(events.get(events.size() - 2).withSavedAtMs(DAY_START_MS));
      }
      if (flush % 4 == 3) {
        added.add(
            added.getFirst().toBuilder().setEventTimeMs(DAY_START_MS + flush * 2_000_000L).build());
      }
      events.addAll(added);
      fixture.foldEvents(flush, added);
      fixture.getSimulation().runFor(14_000);
      verifyNewCubes(fixture, verifiedFiles);
    }
    fixture.await(fixture.getStore().compact());

    verifyNewCubes(fixture, verifiedFiles);
    assertThat(verifiedFiles).hasSizeGreaterThan(5);
    fixture.assertContents(events);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      // With the smallest limits, a task holds too few rows for some of these tables.
      assertThat(countPlannedRows(snapshot, events, DEAL, Dimension.CAMPAIGN))
          .isLessThan(events.size() / (minSectionRows.equals("2") ? 1 : 8));
      assertThat(countPlannedRows(snapshot, events, URL)).isGreaterThan(events.size() / 2);
      assertThat(countPlannedRows(snapshot, events, DEAL, Dimension.PUBLISHER))
          .isGreaterThan(events.size() / 2);
    }
  }

  /** Checks the sums of a report by dimensions, and returns the rows that it reads. */
  private static long countPlannedRows(
      StoreSnapshot snapshot, List<Event> events, Dimension... dimensions) {
    ScanRequest request =
        new ScanRequest(
            ADVERTISER,
            0,
            Long.MAX_VALUE,
            new TreeSet<>(List.of(dimensions)),
            Grain.DAY::getCellEnd,
            /* rawOnly= */ false);
    assertThat(StoreModel.aggregateScans(snapshot, request))
        .isEqualTo(new StoreModel(events).aggregateEvents(request));
    return snapshot.planScans(request).stream().mapToLong(Scan::getRowCount).sum();
  }

  @Test
  void theLargestAdvertiserGetsTablesRightAfterEachFlush() {
    StoreFixture fixture =
        new StoreFixture(
            1,
            Settings.DEFAULTS
                .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "2")
                .with(StoreSettings.SEGMENT_ROWS.key(), "200000"));
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events = new ArrayList<>();
    Set<String> verifiedFiles = new HashSet<>();
    for (int flush = 0; flush < 9; flush++) {
      List<Event> added = createEvents(random, flush, 2500, true);
      events.addAll(added);
      fixture.foldEvents(flush, added);
      fixture.getSimulation().runFor(11_000);

      verifyNewCubes(fixture, verifiedFiles);
      try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
        assertThat(countPlannedRows(snapshot, events, Dimension.CAMPAIGN))
            .as("flush=%d", flush)
            .isLessThan(events.size() / 8);
      }
    }
    fixture.await(fixture.getStore().compact());
    fixture.assertContents(events);
  }

  @Test
  void sumsTheCubesOfItsInputsUntilThePartitionHasGrownFarBeyondThem() throws IOException {
    StoreFixture fixture =
        new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "4000"));
    SplittableRandom random = new SplittableRandom(1);
    for (int flush = 0; flush < 30; flush++) {
      fixture.foldEvents(flush, createEvents(random, flush, 2000, false));
      fixture.await(fixture.getStore().flush());
    }
    StoreDirectory directory =
        new StoreDirectory(fixture.getEnvironment(), CorruptionListener.NONE);
    List<Segment> segments =
        Partition.listSegments(
            new ManifestFile(directory.getDisk()).readManifest().openFiles(directory).partitions());
    CubeFactory cubes =
        new CubeFactory(
            directory,
            new CubeLimits(16, 1 << 24, 1 << 24),
            AdvertiserZones.UTC,
            new RememberedPlans(),
            1,
            () -> {});
    // Every input has the first segment's cube, so only a build that sums them differs from the
    // rows.
    CubeFile firstCube = cubes.buildCube(segments.subList(0, 1));
    List<Partition> inputs =
        segments.stream().map(segment -> new Partition(List.of(segment), firstCube, 0)).toList();
    CompactionPolicy policy = new CompactionPolicy(4000, 16, /* hasServingTables= */ false);
    CubeFile sum =
        cubes.buildCube(segments.subList(0, 4), policy.selectSummedInputs(inputs.subList(0, 4)));

    assertThat(sumCosts(sum, segments))
        .isEqualTo(4 * sumCosts(firstCube, segments))
        .isNotEqualTo(sumCosts(cubes.buildCube(segments.subList(0, 4)), segments));
    List<Partition> tier = new ArrayList<>(inputs.subList(4, 30));
    tier.add(new Partition(segments.subList(0, 4), sum, 0));
    assertThat(policy.selectSummedInputs(tier)).isEmpty();
    assertThat(
            new CompactionPolicy(4000, 16, /* hasServingTables= */ true).selectSummedInputs(tier))
        .hasSameSizeAs(tier);
  }

  /** Returns the cost in the smallest table of the advertiser's impressions. */
  private static long sumCosts(CubeFile cube, List<Segment> segments) {
    ReadBuffers buffers = new ReadBuffers();
    int sectionId =
        Sections.getLiveSection(
            segments.getFirst().getDictionary().findValueCode(Dimension.ADVERTISER, ADVERTISER));
    Scan scan =
        Objects.requireNonNull(cube.findSection(buffers, sectionId, ADVERTISER))
            .listRollups()
            .getFirst()
            .scans()
            .getFirst();
    long[] costs = new long[scan.getRowCount()];
    scan.readMeasure(buffers, Measure.COST_MICROS, 0, costs.length, costs);
    return Arrays.stream(costs).sum();
  }

  private static void verifyNewCubes(StoreFixture fixture, Set<String> verifiedFiles) {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      RollupVerifier verifier = new RollupVerifier(new SplittableRandom(1));
      for (RollupSet set : snapshot.listRollupSets(DAY_START_MS, verifiedFiles)) {
        assertThat(set.structureCheck().get()).isEmpty();
        assertThat(verifier.findWrongRollups(set)).isEmpty();
      }
      verifiedFiles.addAll(snapshot.listRollupFiles(0, Long.MAX_VALUE));
    }
  }

  /**
   * Returns events of one second. Mixed ones have all types, many advertisers, some declared
   * amounts, and sums that overflow.
   */
  private static List<Event> createEvents(
      SplittableRandom random, int flush, int count, boolean isMixed) {
    IntUnaryOperator skewed = bound -> (int) StrictMath.pow(bound, random.nextDouble());
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              int creative = skewed.applyAsInt(12);
              return Event.builder(
                      flush + "-" + index,
                      DAY_START_MS + 899_000 + flush * 100L + random.nextInt(1000),
                      isMixed
                          ? EventType.fromCode(Math.max(0, random.nextInt(-20, flush < 10 ? 3 : 6)))
                          : EventType.IMPRESSION,
                      isMixed && random.nextInt(3) == 0 ? skewed.applyAsInt(60) : ADVERTISER)
                  .setCampaign(creative % 3)
                  .setCreative(creative)
                  .setPublisher("p" + skewed.applyAsInt(isMixed ? 20 + flush : 20))
                  .setCountry("A" + (char) ('A' + skewed.applyAsInt(4)))
                  .setDevice("d" + random.nextInt(2))
                  .setCostMicros(
                      isMixed && index == 0 && flush % 3 == 0
                          ? random.nextLong()
                          : random.nextInt(1000))
                  .setRevenueMicros(isMixed && flush % 5 == 0 ? random.nextInt(3) : 0)
                  .setDeclaredAmount(
                      Measure.ofAmount(2 + flush % 2 * 15),
                      isMixed && flush % 7 > 4 ? random.nextInt(-1, 9) : 0)
                  .setDeclaredValue(
                      DEAL,
                      isMixed && flush > 2 ? "deal" + skewed.applyAsInt(flush == 20 ? 200 : 4) : "")
                  .setDeclaredValue(URL, isMixed ? flush + "/" + index : "")
                  .build()
                  .withSavedAtMs(DAY_START_MS + 1_000_000);
            })
        .toList();
  }
}
