package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.model.schema.SchemaRules;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.TopologyBuilder;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionTest {
  private static final long DAY_MS = 86_400_000;
  private static final long ROLLUP_FLOOR_MS = RandomEvents.FIRST_TIME_MS + DAY_MS;
  private static final long RAW_FLOOR_MS = ROLLUP_FLOOR_MS + DAY_MS;
  private static final long PURGED_ADVERTISER = 0;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void removesOneSegmentAtATimeOnAFullDiskThroughCrashes(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new ArrayList<>();
    for (int offset = 0; offset < 3; offset++) {
      List<Event> batch = generator.createEvents(600);
      events.addAll(batch);
      fixture.foldEvents(offset, batch);
      fixture.await(fixture.getStore().compact());
      if (offset == 1) {
        fixture.await(fixture.getStore().startSealing().sealDay(ROLLUP_FLOOR_MS));
        fixture.await(fixture.getStore().startSealing().sealDay(RAW_FLOOR_MS));
      }
    }
    events.removeIf(event -> event.advertiser() == PURGED_ADVERTISER);
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());

    fixture.await(
        fixture
            .getStore()
            .applyRetention(
                new Retention(RAW_FLOOR_MS, ROLLUP_FLOOR_MS, Set.of(PURGED_ADVERTISER))));
    for (int crash = 0; crash < 5; crash++) {
      disk.scheduleCrash(1 + random.nextInt(150), fixture.getMachine()::cutPower);
      fixture.getSimulation().runFor(10_000);
      disk.cancelCrash();
      fixture.restartAfterPowerCut();
      assertRetained(fixture, events);
      disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    }
    fixture.getSimulation().runFor(120_000);

    assertThat(fixture.getStore().getStatus().eventCount()).isEqualTo(countRawEvents(events));
    assertRetained(fixture, events);
    disk.setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
    fixture.getSimulation().runFor(60_000);
    fixture.await(fixture.getStore().compact());
    fixture.await(fixture.getStore().startSealing().sealDay(RAW_FLOOR_MS));
    assertRetained(fixture, events);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsExactLongTermRollupsAndNeverRestoresDroppedRows(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new ArrayList<>();
    for (int offset = 0; offset < 6; offset++) {
      List<Event> batch = generator.createEvents(300);
      events.addAll(batch);
      fixture.foldEvents(offset, batch);
    }
    fixture.await(
        fixture.getStore().applyRetention(new Retention(RAW_FLOOR_MS, ROLLUP_FLOOR_MS, Set.of())));
    fixture.await(fixture.getStore().compact());
    fixture.await(
        fixture
            .getStore()
            .applyRetention(
                new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER))));
    List<Event> unpurged =
        events.stream().filter(event -> event.advertiser() != PURGED_ADVERTISER).toList();
    assertRetained(fixture, unpurged);

    fixture.restartAfterPowerCut();
    assertThat(fixture.foldEvents(6, events).addedCount()).isZero();
    StoreStatus status = fixture.await(fixture.getStore().compact());
    assertThat(status.eventCount()).isEqualTo(countRawEvents(unpurged));
    assertRetained(fixture, unpurged);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (ScanRequest request :
          List.of(
              createRequest(ROLLUP_FLOOR_MS - DAY_MS),
              createRequest(ROLLUP_FLOOR_MS + 1),
              createRequest(ROLLUP_FLOOR_MS, Dimension.PUBLISHER, Dimension.OS))) {
        assertThatThrownBy(() -> snapshot.planScans(request))
            .isInstanceOf(ServiceException.class)
            .hasMessageContaining("expired");
      }
    }
  }

  @Test
  void expiryWaitsUntilTheZonesAreCurrent() {
    SplittableRandom random = new SplittableRandom(1);
    StoreFixture fixture = new StoreFixture(1, StoreFixture.createSmallSettings(random));
    long offsetMs = 9 * 3_600_000L;
    AtomicBoolean current = new AtomicBoolean();
    AdvertiserZones zones = (_, _) -> current.get() ? offsetMs : 0;
    fixture.getStore().setAdvertiserZones(zones.withCurrentCondition(current::get));
    List<Event> events = new RandomEvents(random).createEvents(1_000);
    fixture.foldEvents(0, events);
    Retention retention = new Retention(RAW_FLOOR_MS + 2 * DAY_MS, Long.MIN_VALUE, Set.of());
    fixture.await(fixture.getStore().applyRetention(retention));
    fixture.getSimulation().runFor(600_000);

    current.set(true);
    fixture.await(fixture.getStore().compact());

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      ScanRequest request = createDailyRequest(offsetMs);
      assertThatCode(() -> snapshot.planScans(request)).doesNotThrowAnyException();
      assertThat(StoreModel.aggregateScans(snapshot, request))
          .isNotEmpty()
          .isEqualTo(new StoreModel(events).aggregateEvents(request));
      assertThatThrownBy(() -> snapshot.planScans(createDailyRequest(offsetMs + 3_600_000)))
          .isInstanceOf(ServiceException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-480, 345, 780})
  void answersByTheAdvertisersDaysAndByUtcDays(int offsetMinutes) {
    SplittableRandom random = new SplittableRandom(offsetMinutes);
    StoreFixture fixture = new StoreFixture(1, StoreFixture.createSmallSettings(random));
    long offsetMs = offsetMinutes * 60_000L;
    fixture.getStore().setAdvertiserZones((_, _) -> offsetMs);
    List<Event> events = new ArrayList<>(new RandomEvents(random).createEvents(1_000));
    fixture.foldEvents(0, events);
    long floorMs = RAW_FLOOR_MS + 2 * DAY_MS;
    fixture.await(
        fixture.getStore().applyRetention(new Retention(floorMs, Long.MIN_VALUE, Set.of())));
    fixture.await(fixture.getStore().compact());
    // The purge writes the rollups again, after the restart has reset the zones.
    fixture.restartAfterPowerCut();
    fixture.await(
        fixture
            .getStore()
            .applyRetention(new Retention(floorMs, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER))));
    fixture.await(fixture.getStore().compact());
    events.removeIf(event -> event.advertiser() == PURGED_ADVERTISER);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (ScanRequest request : List.of(createDailyRequest(offsetMs), createDailyRequest(0))) {
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isNotEmpty()
            .isEqualTo(new StoreModel(events).aggregateEvents(request));
      }
      assertThatThrownBy(() -> snapshot.planScans(createDailyRequest(offsetMs + 3_600_000)))
          .hasMessageContaining("expired");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/London, 2026-03-28, 0",
    "Europe/London, 2026-03-29, 92",
    "America/New_York, 2026-03-08, 20",
    "America/New_York, 2026-03-09, 16",
    "Asia/Kathmandu, 2026-03-08, 73"
  })
  void cutsAtMidnightWhenClocksChange(ZoneId zone, LocalDate date, int expectedQuarter) {
    AdvertiserZones zones =
        (_, timeMs) ->
            1_000L * zone.getRules().getOffset(Instant.ofEpochMilli(timeMs)).getTotalSeconds();
    assertThat(CellGrid.findMidnightQuarter(zones, 1, date.toEpochDay() * DAY_MS))
        .isEqualTo(expectedQuarter);
  }

  @Test
  void hidesUnflushedRowsAndRetractionsOfAPurgedAdvertiser() {
    StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);
    Event original =
        Event.builder("a", RAW_FLOOR_MS, EventType.CLICK, PURGED_ADVERTISER)
            .setCostMicros(7)
            .build();
    fixture.foldEvents(0, List.of(original));
    fixture.await(fixture.getStore().flush());
    fixture.foldEvents(1, List.of(original.toBuilder().setRevision(1).setCostMicros(2).build()));

    fixture.getMachine().setDiskStalled(true);
    var _ =
        fixture
            .getStore()
            .applyRetention(
                new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER)));
    fixture.getSimulation().runFor(100);

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(snapshot.getRetention().isPurged(PURGED_ADVERTISER)).isTrue();
      assertThat(StoreModel.aggregateScans(snapshot, createRequest(RAW_FLOOR_MS))).isEmpty();
      assertThat(StoreModel.exportEvents(snapshot, ExportRequest.ALL)).isEmpty();
    }
  }

  private static long countRawEvents(List<Event> events) {
    return new StoreModel(
            events.stream().filter(event -> event.eventTimeMs() >= RAW_FLOOR_MS).toList())
        .countEvents();
  }

  /** The expiry sums raw rows, and the purge sums its long-term rollups again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keepsDeclaredFieldsInLongTermRollups(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new ArrayList<>();
    for (int offset = 0; offset < 8; offset++) {
      List<Event> batch = (offset < 2 ? generator : generator.declareFields()).createEvents(300);
      events.addAll(batch);
      fixture.foldEvents(offset, batch);
    }
    for (Set<Long> purged : List.of(Set.<Long>of(), Set.of(PURGED_ADVERTISER))) {
      fixture.await(
          fixture.getStore().applyRetention(new Retention(RAW_FLOOR_MS, ROLLUP_FLOOR_MS, purged)));
      fixture.await(fixture.getStore().compact());
    }
    fixture.restartAfterPowerCut();

    List<Event> unpurged =
        events.stream().filter(event -> event.advertiser() != PURGED_ADVERTISER).toList();
    assertRetained(fixture, unpurged);
    Dimension unused = Dimension.ofDeclared("unused", DimensionGroup.ofIndex(6), false);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (Dimension dimension :
          Stream.concat(RandomEvents.DECLARED_DIMENSIONS.stream(), Stream.of(unused)).toList()) {
        ScanRequest request = createRequest(ROLLUP_FLOOR_MS, Dimension.CAMPAIGN, dimension);
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isEqualTo(new StoreModel(unpurged).aggregateEvents(request));
        for (ScanRequest refused :
            List.of(
                createRequest(ROLLUP_FLOOR_MS + 900_000, dimension),
                createRequest(ROLLUP_FLOOR_MS, Dimension.DEVICE, dimension),
                createRequest(
                    ROLLUP_FLOOR_MS,
                    Dimension.ofDeclared("other", DimensionGroup.ofIndex(7), false),
                    dimension))) {
          assertThatThrownBy(() -> snapshot.planScans(refused)).hasMessageContaining("expired");
        }
      }
    }
  }

  @Test
  void dimensionWithoutRollupsExpiresWithItsValues() {
    Schema schema =
        SchemaRules.createSchema(
            """
            {"dimensions": {"deal": {"type": "string"}, "url": {"type": "string", "rollup": false}}}""",
            0);
    Dimension deal = schema.listRollupDimensions().getFirst();
    Dimension url = schema.listDimensions().getLast();
    List<Long> digests = new ArrayList<>();
    for (int dealCount : new int[] {3, 3, 4}) {
      StoreFixture fixture = new StoreFixture(digests.size(), Settings.DEFAULTS);
      NodeEnvironment node = fixture.getEnvironment();
      fixture.await(
          node.topologyStore()
              .install(new TopologyBuilder(node.topology()).setSchema(schema).build()));
      SplittableRandom random = new SplittableRandom(digests.size());
      List<Event> events =
          IntStream.range(0, 2_000)
              .mapToObj(
                  index ->
                      Event.builder("e" + index, ROLLUP_FLOOR_MS + index, EventType.IMPRESSION, 1)
                          .setDeclaredValue(deal, index < 1_000 ? "" : "d" + index % dealCount)
                          .setDeclaredValue(
                              url,
                              random
                                  .longs(10)
                                  .mapToObj(Long::toHexString)
                                  .collect(Collectors.joining()))
                          .build())
              .toList();
      fixture.foldEvents(0, events.subList(0, 1_000));
      fixture.await(fixture.getStore().compact());
      fixture.foldEvents(1, events.subList(1_000, 2_000));
      // The dictionary's generation ends at midnight.
      fixture.getSimulation().runFor(DAY_MS);
      fixture.await(
          fixture
              .getStore()
              .applyRetention(new Retention(RAW_FLOOR_MS, ROLLUP_FLOOR_MS, Set.of())));
      fixture.await(fixture.getStore().compact());
      fixture.getSimulation().runFor(120_000);

      try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
        ScanRequest request = createRequest(ROLLUP_FLOOR_MS, deal);
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isEqualTo(new StoreModel(events).aggregateEvents(request));
        assertThatThrownBy(() -> snapshot.planScans(createRequest(ROLLUP_FLOOR_MS, url)))
            .hasMessageContaining("expired");
      }
      Map<String, Integer> sizes = fixture.getMachine().getDisk().getFileSizes();
      assertThat(fixture.listPaths(".values").stream().mapToLong(sizes::get).sum())
          .isBetween(1L, 20L * events.size());
      ExpiredDays days = fixture.getStore().getExpiredDays();
      digests.add(
          days.computeDigest(
              days.listDays(new TimeRange(ROLLUP_FLOOR_MS, RAW_FLOOR_MS)).getFirst(), Set.of()));
    }
    assertThat(digests.getFirst()).isEqualTo(digests.get(1)).isNotEqualTo(digests.get(2));
  }

  private static void assertRetained(StoreFixture fixture, List<Event> events) {
    StoreModel model = new StoreModel(events);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      for (ScanRequest request :
          List.of(
              createRequest(ROLLUP_FLOOR_MS + 900_000, Dimension.CAMPAIGN),
              createRequest(ROLLUP_FLOOR_MS, Dimension.PUBLISHER, Dimension.PLACEMENT),
              createRequest(ROLLUP_FLOOR_MS, Dimension.COUNTRY, Dimension.DEVICE),
              createRequest(RAW_FLOOR_MS + 1, Dimension.PUBLISHER, Dimension.OS))) {
        assertThat(StoreModel.aggregateScans(snapshot, request))
            .isEqualTo(model.aggregateEvents(request));
      }
      assertThat(new StoreModel(StoreModel.exportEvents(snapshot, ExportRequest.ALL)).countEvents())
          .isEqualTo(countRawEvents(events));
      assertThat(StoreModel.readEvents(snapshot.exportHistories(ExportRequest.ALL, null)))
          .isNotEmpty()
          .noneMatch(event -> event.advertiser() == PURGED_ADVERTISER);
    }
  }

  private static ScanRequest createDailyRequest(long offsetMs) {
    return new ScanRequest(
        null,
        RandomEvents.FIRST_TIME_MS - offsetMs,
        RAW_FLOOR_MS + DAY_MS - offsetMs,
        new TreeSet<>(List.of(Dimension.PUBLISHER, Dimension.PLACEMENT)),
        timeMs -> Grain.DAY.getCellEnd(timeMs + offsetMs) - offsetMs,
        false);
  }

  private static ScanRequest createRequest(long fromMs, Dimension... dimensions) {
    return new ScanRequest(
        null,
        fromMs,
        RAW_FLOOR_MS + DAY_MS,
        new TreeSet<>(List.of(dimensions)),
        ScanRequest.SINGLE_BUCKET,
        false);
  }
}
