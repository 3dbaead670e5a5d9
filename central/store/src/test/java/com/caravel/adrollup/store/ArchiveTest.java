package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.transport.DiskReserve;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ArchiveTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long CLOCK_OFFSET_MS =
      RandomEvents.FIRST_TIME_MS - Simulation.START_TIME_MS + 200 * DAY_MS;
  private static final long SETTLING_TIME_MS = 60_000;

  private final MemoryStorage storage = new MemoryStorage();
  private final List<Event> events = new ArrayList<>();
  private SplittableRandom random;
  private RandomEvents generator;
  private Settings settings;
  private StoreFixture fixture;
  private long nextOffset;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void matchesTheModelThroughOutagesAndPowerCuts(long seed) {
    startStore(seed);
    List<List<Event>> batches = new ArrayList<>();
    for (int step = 0; step < 25; step++) {
      batches.add(generator.createEvents(1 + random.nextInt(150)));
      var _ = fixture.startFold(step, batches.getLast());
      storage.setReachable(random.nextInt(5) > 0);
      fixture.getSimulation().runFor(random.nextInt(4 << random.nextInt(12)));
      if (random.nextInt(6) == 0) {
        fixture.restartAfterPowerCut();
      }
    }
    storage.setReachable(true);
    settleStore();
    for (int offset = 0; offset < batches.size(); offset++) {
      events.addAll(batches.get(offset));
      if (!fixture.getStore().getCoverage().contains(StoreFixture.STREAM, offset)) {
        fixture.foldEvents(offset, batches.get(offset));
      }
    }
    settleStore();
    assertThat(fixture.getStore().getArchiveStatus().archivedBytes()).isPositive();
    assertThat(fixture.foldEvents(0, events).duplicateCount()).isEqualTo(events.size());
    fixture.assertContents(events);
    assertThat(fixture.await(fixture.getStore().scrub())).isTrue();
  }

  @Test
  void outageDelaysOnlyWhatNeedsArchivedRows() {
    startArchivedStore(1);
    storage.setReachable(false);
    List<Event> mixed =
        List.of(
            events.getFirst().toBuilder().setRevision(Event.MAX_REVISION).setCostMicros(5).build(),
            createRecentEvent("mixed"));
    long blockedOffset = nextOffset++;
    assertUnavailable(() -> fixture.foldEvents(blockedOffset, mixed));
    assertUnavailable(() -> fixture.assertContents(events));
    foldEvents(List.of(createRecentEvent("alone")));
    fixture.getSimulation().runFor(500);
    assertThat(fixture.getStore().getStatus().eventCount())
        .isEqualTo(new StoreModel(events).countEvents() + 1);
    assertThat(fixture.getStore().getCoverage().contains(StoreFixture.STREAM, blockedOffset))
        .isFalse();

    storage.setReachable(true);
    fixture.getSimulation().runFor(1_500);
    foldEvents(mixed);
    fixture.assertContents(events);
  }

  @Test
  void corruptObjectsFailReadsButNotTheStore() {
    startArchivedStore(2);
    storage.getObjects().values().forEach(contents -> contents[contents.length / 2] ^= 1);
    assertUnavailable(() -> fixture.assertContents(events));
    storage.getObjects().clear();
    assertUnavailable(() -> fixture.foldEvents(nextOffset, events));
    assertThat(fixture.getStore().getCorruption()).isNull();

    // This storage is evidently the wrong one, so no further rows move to it.
    foldEvents(List.of(createRecentEvent("later")));
    settleStore();
    assertThat(storage.getObjects()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An archived segment is rewritten on the local disk",
      withExceptions = AssertionError.class)
  void purgeOfArchivedDaysNeedsNoFreeSpace() {
    startArchivedStore(1);
    SimulatedDisk disk = fixture.getMachine().getDisk();
    DiskReserve.fillReserve(disk);
    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());

    var _ =
        fixture
            .getStore()
            .applyRetention(new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(7L)));
    fixture.getSimulation().runFor(2 * SETTLING_TIME_MS);

    events.removeIf(event -> event.advertiser() == 7);
    assertThat(fixture.getStore().getStatus().eventCount())
        .isEqualTo(new StoreModel(events).countEvents());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void importedCopyPurgesAndExpiresArchivedRows(long seed) throws IOException {
    startArchivedStore(seed);
    try (FileSnapshot files = fixture.getStore().pinFiles()) {
      fixture = new StoreFixture(-seed, settings);
      fixture.setArchiveStorage(storage);
      assertThat(fixture.importFiles(files, ImportScope.STORE))
          .isEqualTo(SnapshotImport.Outcome.INSTALLED);
      assertThat(fixture.getStore().listArchiveReferences())
          .hasSameElementsAs(files.getDescriptor().archiveIds());
    }
    foldEvents(generator.createEvents(300));
    fixture.assertContents(events);

    applyRetentionDuringOutage(new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(7L)));
    events.removeIf(event -> event.advertiser() == 7);
    fixture.assertContents(events);

    long floorMs = RandomEvents.FIRST_TIME_MS + RandomEvents.SPAN_MS;
    applyRetentionDuringOutage(new Retention(floorMs, Long.MIN_VALUE, Set.of()));
    assertThat(fixture.getStore().listArchiveReferences()).isEmpty();
    var request =
        new ScanRequest(
            null,
            RandomEvents.FIRST_TIME_MS,
            floorMs,
            Set.of(Dimension.PUBLISHER),
            ScanRequest.SINGLE_BUCKET,
            false);
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(StoreModel.aggregateScans(snapshot, request))
          .isEqualTo(new StoreModel(events).aggregateEvents(request));
    }
  }

  @Test
  void uploadsOfAPartlyArchivedDayStopOnceItIsNotOldEnough() {
    settings =
        Settings.DEFAULTS
            .with(StoreSettings.SEGMENT_ROWS.key(), "100")
            .with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1")
            .with(StoreSettings.FLUSH_INTERVAL.key(), "200ms")
            .with(ArchiveSettings.URL.key(), "/archive");
    fixture = new StoreFixture(1, settings);
    fixture.setArchiveStorage(storage);
    long recentOffsetMs = RandomEvents.FIRST_TIME_MS - Simulation.START_TIME_MS + 2 * DAY_MS;
    fixture.getMachine().setClockOffsetMs(recentOffsetMs);
    // Compaction does not split a large segment, so each flush has store_segment_rows rows.
    for (int start = 0; start < 2_000; start += 100) {
      foldEvents(
          IntStream.range(start, start + 100)
              .mapToObj(
                  index ->
                      Event.builder(
                              "e" + index,
                              RandomEvents.FIRST_TIME_MS + index * 40_000L,
                              EventType.CLICK,
                              7)
                          .build())
              .toList());
      fixture.await(fixture.getStore().flush());
    }
    fixture.await(fixture.getStore().compact());
    fixture.getMachine().setClockOffsetMs(CLOCK_OFFSET_MS);
    for (int elapsedMs = 0;
        elapsedMs < SETTLING_TIME_MS && fixture.getStore().getArchiveStatus().archivedBytes() == 0;
        elapsedMs++) {
      fixture.getSimulation().runFor(1);
    }
    int archivedCount = fixture.getStore().listArchiveReferences().size();
    assertThat(archivedCount).isBetween(1, 10);

    // An earlier wall time has the effect of a higher archive_after.
    fixture.getMachine().setClockOffsetMs(recentOffsetMs);
    settleStore();

    // One upload may have been running.
    assertThat(fixture.getStore().listArchiveReferences().size())
        .isLessThanOrEqualTo(archivedCount + 1);
    fixture.getMachine().setClockOffsetMs(CLOCK_OFFSET_MS);
    settleStore();
    assertThat(fixture.getStore().listArchiveReferences()).hasSizeGreaterThanOrEqualTo(20);
  }

  @Test
  void fileStaysLocalIfItsDayIsNotOldEnoughAfterTheUpload() {
    startStore(1);
    storage.setUploadListener(
        () -> fixture.getMachine().setClockOffsetMs(CLOCK_OFFSET_MS - 198 * DAY_MS));

    foldEvents(generator.createEvents(1_500));
    settleStore();

    assertThat(storage.getObjects()).isNotEmpty();
    assertThat(fixture.getStore().listArchiveReferences()).isEmpty();
    storage.getObjects().clear();
    fixture.restartAfterPowerCut();
    fixture.assertContents(events);
  }

  @Test
  void fileStaysLocalIfTheUrlChangesDuringItsUpload() {
    startStore(1);
    Topology successor =
        fixture
            .getEnvironment()
            .topology()
            .withSettings(settings.with(ArchiveSettings.URL.key(), ""));
    fixture = new StoreFixture(1, settings, loop -> installAfterArchiveTasks(loop, successor));
    fixture.setArchiveStorage(storage);
    fixture.getMachine().setClockOffsetMs(CLOCK_OFFSET_MS);

    foldEvents(generator.createEvents(1_500));
    settleStore();

    assertThat(storage.getObjects()).isNotEmpty();
    assertThat(fixture.getStore().listArchiveReferences()).isEmpty();
  }

  @Test
  void readsBlocksThatCrossPagesAndObjects() {
    settings = Settings.DEFAULTS.with(ArchiveSettings.URL.key(), "/archive");
    NodeEnvironment environment =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, settings))
            .getMachine("central-1")
            .start();
    Archive archive = new Archive(environment, _ -> storage);
    byte[] contents = new byte[(9 << 20) + 3];
    new SplittableRandom(1).nextBytes(contents);
    var id = FileObjectsTest.computeId(contents);
    archive.storeFile(id, FileObjectsTest.createCopy(contents), () -> {});
    var file =
        new ArchivedFile(
            id,
            contents.length,
            page ->
                Checksums.computeChecksum(
                    contents, page << 20, Math.min(1 << 20, contents.length - (page << 20))));
    for (int pageIndex = 1; pageIndex <= 9; pageIndex++) {
      byte[] actual = new byte[10];
      int offset = (pageIndex << 20) - 7;
      archive.readRange(file, offset, actual, actual.length);
      assertThat(actual).isEqualTo(Arrays.copyOfRange(contents, offset, offset + actual.length));
    }
  }

  @Test
  void throttlingFailsOnlyItsOwnRequest() {
    settings = Settings.DEFAULTS.with(ArchiveSettings.URL.key(), "/archive");
    NodeEnvironment environment =
        new Simulation(1, Simulation.createTopology(List.of("east"), 1, settings))
            .getMachine("central-1")
            .start();
    AtomicBoolean isThrottled = new AtomicBoolean(true);
    Archive archive =
        new Archive(
            environment,
            _ -> {
              if (isThrottled.getAndSet(false)) {
                throw new ObjectStorage.ThrottledException("SlowDown", new IOException());
              }
              return storage;
            });
    byte[] contents = {1};
    Runnable upload =
        () ->
            archive.storeFile(
                FileObjectsTest.computeId(contents),
                FileObjectsTest.createCopy(contents),
                () -> {});
    assertUnavailable(upload);
    upload.run();
    assertThat(archive.verifyUpload(FileObjectsTest.computeId(contents))).isTrue();
  }

  @Test
  void scrubReportsMissingAndCorruptObjectsUntilTheyAreRestored() {
    startArchivedStore(1);
    Map<String, byte[]> intactObjects = new TreeMap<>(storage.getObjects());
    List<String> keys =
        fixture.getStore().listArchiveReferences().stream()
            .flatMap(id -> intactObjects.keySet().stream().filter(key -> key.endsWith(id + "/0")))
            .sorted()
            .toList();
    assertThat(runScrubInterval(1)).isZero();

    storage.getObjects().remove(keys.get(0));
    byte[] corrupt = intactObjects.get(keys.get(1)).clone();
    corrupt[0] ^= 1;
    storage.getObjects().put(keys.get(1), corrupt);
    storage.getObjects().put(keys.get(2), intactObjects.get(keys.get(0)));
    assertThat(runScrubInterval(2)).isEqualTo(3);
    fixture.restartAfterPowerCut();
    settleStore();
    assertThat(fixture.getStore().getArchiveStatus().corruptSegmentCount()).isEqualTo(3);

    storage.getObjects().putAll(intactObjects);
    fixture.getSimulation().runFor(Duration.ofMinutes(6).toMillis());
    assertThat(fixture.getStore().getArchiveStatus().corruptSegmentCount()).isZero();
  }

  @Test
  void scrubReportsACorruptObjectWhoseVersionIsUnchanged() {
    storage.setVersionsFixed(true);
    startArchivedStore(1);
    assertThat(runScrubInterval(1)).isZero();
    String suffix = fixture.getStore().listArchiveReferences().iterator().next() + "/0";
    storage.getObjects().entrySet().stream()
        .filter(object -> object.getKey().endsWith(suffix))
        .forEach(object -> object.getValue()[0] ^= 1);

    assertThat(runScrubInterval(2)).isOne();
  }

  /**
   * Moves the clock to the end of the given scrub interval, and returns the corrupt segment count.
   */
  private int runScrubInterval(int intervalNumber) {
    fixture
        .getMachine()
        .setClockOffsetMs(
            CLOCK_OFFSET_MS + intervalNumber * settings.getMillis(ArchiveSettings.SCRUB_INTERVAL));
    settleStore();
    return fixture.getStore().getArchiveStatus().corruptSegmentCount();
  }

  private void startStore(long seed) {
    random = new SplittableRandom(seed);
    generator = new RandomEvents(random);
    settings =
        StoreFixture.createSmallSettings(random)
            .with(ArchiveSettings.URL.key(), "/archive")
            .with(StoreSettings.FLUSH_INTERVAL.key(), "200ms");
    fixture = new StoreFixture(seed, settings);
    fixture.setArchiveStorage(storage);
    fixture.getMachine().setClockOffsetMs(CLOCK_OFFSET_MS);
  }

  private void startArchivedStore(long seed) {
    startStore(seed);
    foldEvents(generator.createEvents(1_500));
    settleStore();
    // The restart empties the page cache.
    fixture.restartAfterPowerCut();
    assertThat(fixture.getStore().getArchiveStatus().archivedBytes()).isPositive();
  }

  private void applyRetentionDuringOutage(Retention retention) {
    storage.setReachable(false);
    fixture.await(fixture.getStore().flush());
    fixture.restartAfterPowerCut();
    fixture.await(fixture.getStore().applyRetention(retention));
    settleStore();
    storage.setReachable(true);
    settleStore();
  }

  private void foldEvents(List<Event> batch) {
    fixture.foldEvents(nextOffset++, batch);
    events.addAll(batch);
  }

  /** Runs until all background work has ended, and checks that it has. */
  private void settleStore() {
    fixture.getSimulation().runFor(SETTLING_TIME_MS);
    List<String> paths = fixture.listPaths("");
    fixture.getSimulation().runFor(SETTLING_TIME_MS / 6);
    assertThat(fixture.listPaths("")).isEqualTo(paths);
  }

  private static Event createRecentEvent(String id) {
    return Event.builder(id, RandomEvents.FIRST_TIME_MS + 10 * DAY_MS, EventType.CLICK, 7).build();
  }

  private static void assertUnavailable(Runnable action) {
    assertThatThrownBy(action::run).matches(Archive::isArchiveFailure);
  }

  /** Returns a loop that installs topology before it delivers the result of an archive task. */
  private EventLoop installAfterArchiveTasks(EventLoop loop, Topology topology) {
    return (EventLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) -> {
              Object result = method.invoke(loop, arguments);
              return method.getName().equals("offload") && arguments[0] == WorkerPool.ARCHIVE
                  ? ((CompletableFuture<?>) result)
                      .thenCompose(
                          value ->
                              fixture
                                  .getEnvironment()
                                  .topologyStore()
                                  .install(topology)
                                  .thenApply(_ -> value))
                  : result;
            });
  }
}
