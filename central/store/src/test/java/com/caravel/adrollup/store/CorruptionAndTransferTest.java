package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.IdentityHash;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.ImportScope.Kind;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport.Outcome;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.CorruptFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionAndTransferTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1");
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final RandomEvents generator = new RandomEvents(new SplittableRandom(3));
  private final List<Event> events = generator.createEvents(300);
  private final StoreFixture source = createCompactedStore(1);

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".cube", ".dictionary", "manifest"})
  void detectsCorruptFileAtStartupAndRepairsFromPeer(String suffix) throws IOException {
    StoreFixture target = createCompactedStore(2);
    target.getMachine().getDisk().flipBit(target.listPaths(suffix).getFirst(), 300);
    target.getMachine().getDisk().flipBit("store/duplicate-manifest.state", 300);
    target.restartAfterPowerCut();

    assertThat(target.getStore().getCorruption()).contains(suffix);
    assertThatThrownBy(() -> target.assertContents(events))
        .isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(target.getStore()::pinFiles).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> target.foldEvents(1, events))
        .isInstanceOf(CorruptStoreException.class);

    assertThat(importSource(target, Kind.STORE)).isEqualTo(Outcome.INSTALLED);
    List<Event> allEvents = addEvents(generator.createEvents(300));
    target.foldEvents(1, allEvents);
    target.await(target.getStore().flush());
    boolean keepsIntactDays = suffix.equals(".segment") || suffix.equals(".cube");
    assertThat(target.takeCopiedBytes() < countBytes(source)).isEqualTo(keepsIntactDays);
    target.restartAfterPowerCut();
    target.assertContents(allEvents);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesOtherDaysUntilTheCorruptOneIsReplacedFromPeerThatIsAhead(boolean restart)
      throws IOException {
    StoreFixture target = createCompactedStore(2);
    List<Event> laterEvents = generator.createEvents(300);
    source.foldEvents(1, laterEvents);
    source.foldEvents(2, List.of());
    source.await(source.getStore().flush());
    target.foldEvents(1, laterEvents);
    List<String> intactPaths = new ArrayList<>(target.listPaths(".segment"));
    String corruptPath = intactPaths.removeFirst();
    target.getMachine().getDisk().flipBit(corruptPath, 300);
    assertThat(target.await(target.getStore().scrub())).isFalse();
    long dayStartMs = target.getStore().listDamagedDays().getFirst().dayStartMs();
    Event otherDayEvent =
        Event.builder("other", dayStartMs + 9 * DAY_MS, EventType.CLICK, 1).build();
    target.foldEvents(restart ? 2 : 3, List.of(otherDayEvent));
    Coverage coverage = target.await(target.getStore().flush());
    if (restart) {
      target.restartAfterPowerCut();
      // This commit must keep the partition that could not be opened.
      target.await(target.getStore().scrub());
      target.getMachine().getDisk().loseFile("store/corrupt");
      target.restartAfterPowerCut();
    }

    try (StoreSnapshot snapshot = target.getStore().pinSnapshot()) {
      assertThat(snapshot.computeHourDigests(dayStartMs + DAY_MS, Long.MAX_VALUE)).isNotEmpty();
      assertThatThrownBy(() -> snapshot.computeHourDigests(dayStartMs, dayStartMs + 1))
          .isInstanceOf(CorruptStoreException.class);
    }
    assertThatThrownBy(
            () ->
                target.await(
                    target
                        .getStore()
                        .fold(List.of(), Coverage.of(StoreFixture.STREAM, 7, 8), Map.of())))
        .isInstanceOf(CorruptStoreException.class);
    assertThat(importSource(target, Kind.DAYS)).isEqualTo(Outcome.INSTALLED);
    target.getSimulation().runFor(100);

    assertThat(target.listPaths(".segment")).containsAll(intactPaths).doesNotContain(corruptPath);
    assertThat(target.getStore().getCoverage()).isEqualTo(coverage);
    List<Event> allEvents = addEvents(laterEvents);
    allEvents.add(otherDayEvent);
    target.assertContents(allEvents);
    target.await(target.getStore().compact());
    target.restartAfterPowerCut();
    target.assertContents(allEvents);
  }

  @ParameterizedTest
  @ValueSource(strings = {".cube", ".dictionary", "manifest"})
  void repairsWithoutPeerWhatItCanWriteAgain(String suffix) throws IOException {
    source.getMachine().getDisk().flipBit(source.listPaths(suffix).getFirst(), 300);
    source.await(source.getStore().scrub());
    for (DamagedDay day : source.getStore().listDamagedDays()) {
      assertThat(day.hasCorruptCube()).isTrue();
      assertThat(source.await(source.getStore().removeCorruptCubes(day.dayStartMs()))).isTrue();
    }
    source.getSimulation().runFor(30_000);

    source.restartAfterPowerCut();
    assertThat(source.await(source.getStore().scrub())).isTrue();
    source.assertContents(events);
  }

  @Test
  void flushesAfterTheLossOfItsDictionary() throws IOException {
    source.getMachine().getDisk().delete(source.listPaths(".dictionary").getFirst());
    List<Event> allEvents = addEvents(createEventsWithNewTuples());
    source.foldEvents(1, allEvents);
    source.await(source.getStore().flush());

    source.restartAfterPowerCut();
    source.assertContents(allEvents);
  }

  @Test
  void reducesCoverageOnlyOnRequestAndThenDropsItsWatermarks() throws IOException {
    StoreFixture target = createCompactedStore(2);
    List<Event> laterEvents = generator.createEvents(50);
    target.foldEvents(1, laterEvents);
    target.getMachine().getDisk().delete(target.listPaths(".segment").getFirst());
    assertThat(target.await(target.getStore().scrub())).isFalse();
    assertThat(target.getStore().getCorruption()).contains("is missing");
    assertThat(importSource(target, Kind.STORE)).isEqualTo(Outcome.REJECTED);
    assertThat(importSource(target, Kind.DAYS)).isEqualTo(Outcome.REJECTED);

    ShardStore store = target.getStore();
    ImportScope scope = createScope(target, Kind.INCOMPLETE_DAYS);
    SnapshotImport snapshotImport = store.beginImport(scope);
    try (FileSnapshot files = source.getStore().pinFiles(scope)) {
      target.copyFiles(files, snapshotImport);
    }
    var outcome = snapshotImport.installFiles();
    List<CompletableFuture<FoldResult>> watermarks = new ArrayList<>();
    while (store.getCoverage().contains(StoreFixture.STREAM, 1)) {
      watermarks.add(
          store.fold(List.of(), Coverage.EMPTY, Map.of(StoreFixture.STREAM.group(), 1L)));
      target.getSimulation().runFor(1);
    }
    assertThat(target.await(outcome)).isEqualTo(Outcome.INSTALLED);
    target.getSimulation().runFor(1000);

    assertThat(watermarks.getLast()).isCompletedExceptionally();
    assertThat(store.getWatermarksMs()).isEmpty();
    assertThat(store.getDurableCoverage()).isEqualTo(source.getStore().getCoverage());
    target.foldEvents(1, laterEvents);
    target.assertContents(addEvents(laterEvents));
  }

  @Test
  void keepsWrongRowsFromQueriesAndPeersAcrossRestartsUntilRepaired() throws IOException {
    StoreFixture target = createCompactedStore(2);
    long dayStartMs = Math.floorDiv(events.getFirst().eventTimeMs(), DAY_MS) * DAY_MS;
    target.getStore().reportWrongRows(dayStartMs, "A row is doubled");
    target.getSimulation().runFor(1000);
    target.restartAfterPowerCut();

    assertThat(target.getStore().getCorruption()).isEqualTo("A row is doubled");
    assertThatThrownBy(() -> target.assertContents(events))
        .isInstanceOf(CorruptStoreException.class);
    try (DaySalvage salvage = target.getStore().openSalvage(dayStartMs)) {
      assertThat(salvage.readBatch(1)).isNull();
    }
    assertThat(importSource(target, Kind.DAYS)).isEqualTo(Outcome.INSTALLED);
    target.getSimulation().runFor(1000);
    target.restartAfterPowerCut();
    target.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheDayOfAnUnreadableFile(boolean restart) throws IOException {
    StoreFixture target = createCompactedStore(2);
    List<String> intactPaths = new ArrayList<>(target.listPaths(".segment"));
    String unreadablePath = intactPaths.removeFirst();
    target.getMachine().getDisk().setUnreadable(unreadablePath, true);
    if (restart) {
      target.restartAfterPowerCut();
    } else {
      assertThat(target.await(target.getStore().scrub())).isFalse();
    }
    assertThat(target.getStore().getCorruption()).contains(unreadablePath, "Input/output error");

    assertThat(importSource(target, Kind.DAYS)).isEqualTo(Outcome.INSTALLED);
    target.restartAfterPowerCut();

    assertThat(target.listPaths(".segment"))
        .containsAll(intactPaths)
        .doesNotContain(unreadablePath);
    target.assertContents(events);
  }

  @Test
  void needsNoPeerAfterTransientReadErrorAndRestart() throws IOException {
    String path = source.listPaths(".segment").getFirst();
    source.getMachine().getDisk().setUnreadable(path, true);
    assertThat(source.await(source.getStore().scrub())).isFalse();
    source.getSimulation().runFor(1000);
    source.getMachine().getDisk().setUnreadable(path, false);

    source.restartAfterPowerCut();

    source.assertContents(events);
  }

  @Test
  void transfersPinnedFilesThatCompactionHasDeleted() throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    try (FileSnapshot files = source.getStore().pinFiles()) {
      List<String> pinnedPaths = source.listPaths(".segment");
      source.foldEvents(1, generator.createEvents(600));
      source.getSimulation().runFor(60_000);
      assertThat(source.listPaths(".segment")).doesNotContainAnyElementsOf(pinnedPaths);

      assertThat(target.importFiles(files, ImportScope.STORE)).isEqualTo(Outcome.INSTALLED);
    }
    target.restartAfterPowerCut();
    target.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesOnlyTheNewBytesOfALaterSnapshot(boolean compacts) throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    List<Event> laterEvents = createEventsWithNewTuples();
    SnapshotImport snapshotImport = target.getStore().beginImport(ImportScope.STORE);
    try (FileSnapshot first = source.getStore().pinFiles()) {
      target.copyFiles(first, snapshotImport);
      source.foldEvents(1, laterEvents);
      source.await(source.getStore().flush());
      if (compacts) {
        source.await(source.getStore().compact());
      }
      try (FileSnapshot later = source.getStore().pinFiles()) {
        FileEntry dictionary = first.getDescriptor().files().getFirst();
        assertThat(target.await(snapshotImport.selectSnapshot(later.getDescriptor())))
            .doesNotContainAnyElementsOf(first.getDescriptor().files())
            .anyMatch(file -> file.name().equals(dictionary.name()));
        assertThat(snapshotImport.getReceivedBytes(dictionary.name()))
            .isEqualTo(dictionary.sizeBytes());
        target.copyFiles(later, snapshotImport);
        assertThat(target.await(snapshotImport.installFiles())).isEqualTo(Outcome.INSTALLED);
      }
    }
    target.assertContents(addEvents(laterEvents));
  }

  @Test
  void resumesImportAfterPowerCut() throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    SnapshotImport snapshotImport = target.getStore().beginImport(ImportScope.STORE);
    long keptBytes = 0;
    try (FileSnapshot files = source.getStore().pinFiles()) {
      for (FileEntry file : target.await(snapshotImport.selectSnapshot(files.getDescriptor()))) {
        if (file.name().endsWith(".segment")) {
          snapshotImport.writeFile(
              file.name(), 0, files.readFile(file.name(), 0, Integer.MAX_VALUE));
          keptBytes += file.sizeBytes();
        } else if (file.name().endsWith(".cube")) {
          snapshotImport.writeFile(file.name(), 0, files.readFile(file.name(), 0, 100));
          snapshotImport.syncFile(file.name());
          keptBytes += 100;
        }
      }
    }
    target.getMachine().getDisk().syncDirectory("store");
    target.restartAfterPowerCut();

    assertThat(importSource(target, Kind.STORE)).isEqualTo(Outcome.INSTALLED);

    assertThat(target.takeCopiedBytes()).isEqualTo(countBytes(source) - keptBytes);
    target.assertContents(events);
  }

  @Test
  void childrenDivideTheirParentAndCopyOnlyChangedDaysAgain() throws IOException {
    List<Event> allEvents = addEvents(generator.createEvents(300));
    source.foldEvents(1, allEvents);
    source.await(source.getStore().flush());
    for (HashRange range : HashRange.FULL.split(2)) {
      StoreFixture child = new StoreFixture(2, SETTINGS);
      ImportScope scope =
          new ImportScope(Kind.STORE, List.of(), new ImportScope.Inheritance(range, false, null));
      List<String> firstPaths = List.of();
      for (int round = 0; round < 2; round++) {
        allEvents.add(
            Event.builder(
                    range + "-" + round,
                    RandomEvents.FIRST_TIME_MS + 9 * DAY_MS,
                    EventType.CLICK,
                    1)
                .build());
        source.foldEvents(1, List.of(allEvents.getLast()));
        source.await(source.getStore().flush());
        firstPaths = child.listPaths(".segment");
        try (FileSnapshot files = source.getStore().pinFiles(scope)) {
          assertThat(child.importFiles(files, scope)).isEqualTo(Outcome.INSTALLED);
        }
        child.await(child.getStore().compact());
        child.restartAfterPowerCut();
        child.assertContents(
            allEvents.stream()
                .filter(event -> range.contains(IdentityHash.compute(event)))
                .toList());
      }
      assertThat(firstPaths).isNotEmpty();
      assertThat(child.listPaths(".segment"))
          .filteredOn(firstPaths::contains)
          .hasSizeGreaterThanOrEqualTo(firstPaths.size() - 1);
    }
  }

  @Test
  void rejectsCorruptAndIncompleteImport() throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    try (FileSnapshot files = source.getStore().pinFiles()) {
      SnapshotImport snapshotImport = target.getStore().beginImport(ImportScope.STORE);
      List<FileEntry> required = target.await(snapshotImport.selectSnapshot(files.getDescriptor()));
      snapshotImport.writeFile(required.getFirst().name(), 0, ByteBuffer.allocate(1));
      String name = required.getLast().name();
      ByteBuffer contents = files.readFile(name, 0, Integer.MAX_VALUE);
      contents.put(30, (byte) ~contents.get(30));

      assertThatThrownBy(() -> snapshotImport.writeFile(name, 0, contents))
          .isInstanceOf(CorruptFileException.class);
      assertThat(snapshotImport.listRejectedFiles()).containsExactly(name);
      assertThatThrownBy(() -> target.await(snapshotImport.installFiles()))
          .hasMessageContaining("has not received");
    }
    target.getStore().deleteStagedFiles();
    target.getSimulation().runFor(1000);
    assertThat(target.listPaths("")).isEmpty();
    target.assertContents(List.of());
  }

  private List<Event> addEvents(List<Event> laterEvents) {
    return Stream.concat(events.stream(), laterEvents.stream())
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private List<Event> createEventsWithNewTuples() {
    return generator.createEvents(300).stream()
        .map(event -> event.toBuilder().setCampaign(987_654).build())
        .toList();
  }

  private static long countBytes(StoreFixture fixture) {
    try (FileSnapshot files = fixture.getStore().pinFiles()) {
      return files.getDescriptor().files().stream().mapToLong(FileEntry::sizeBytes).sum();
    }
  }

  private static ImportScope createScope(StoreFixture target, Kind kind) {
    return kind == Kind.STORE
        ? ImportScope.STORE
        : new ImportScope(
            kind,
            target.getStore().listDamagedDays().stream().map(DamagedDay::dayStartMs).toList(),
            null);
  }

  private Outcome importSource(StoreFixture target, Kind kind) throws IOException {
    ImportScope scope = createScope(target, kind);
    try (FileSnapshot files = source.getStore().pinFiles(scope)) {
      return target.importFiles(files, scope);
    }
  }

  private StoreFixture createCompactedStore(long seed) {
    StoreFixture fixture = new StoreFixture(seed, SETTINGS);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    fixture.getSimulation().runFor(1000);
    return fixture;
  }
}
