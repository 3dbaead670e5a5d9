package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.CorruptFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionAndTransferTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1");

  private final RandomEvents generator = new RandomEvents(new SplittableRandom(3));
  private final List<Event> events = generator.createEvents(300);
  private final StoreFixture source = createCompactedStore(1);

  @ParameterizedTest
  @ValueSource(strings = {".segment", ".cube", ".dictionary", "manifest"})
  void detectsCorruptFileAtStartupAndRepairsFromPeer(String suffix) throws IOException {
    StoreFixture target = createCompactedStore(2);
    target.getMachine().getDisk().flipBit(target.listPaths(suffix).getFirst(), 300);
    target.restartAfterPowerCut();
    assertThat(target.getStore().getCorruption()).contains(suffix);
    assertThatThrownBy(target.getStore()::pinSnapshot).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> target.foldEvents(1, events))
        .isInstanceOf(CorruptStoreException.class);

    assertThat(installSource(target, false)).isTrue();
    List<Event> allEvents = new ArrayList<>(events);
    allEvents.addAll(generator.createEvents(300));
    target.foldEvents(1, allEvents);
    target.await(target.getStore().flush());
    boolean keepsIntactDays = suffix.equals(".segment") || suffix.equals(".cube");
    assertThat(target.listPaths(".dictionary")).hasSize(keepsIntactDays ? 2 : 1);
    target.restartAfterPowerCut();
    target.assertContents(allEvents);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesOnlyTheCorruptDayFromPeerThatIsAhead(boolean restart) throws IOException {
    StoreFixture target = createCompactedStore(2);
    List<Event> laterEvents = generator.createEvents(300);
    source.foldEvents(1, laterEvents);
    source.await(source.getStore().flush());
    target.getSimulation().runFor(1000);
    Coverage durable = target.getStore().getCoverage();
    target.foldEvents(1, laterEvents);
    List<String> intactPaths = new ArrayList<>(target.listPaths(".segment"));
    String corruptPath = intactPaths.removeFirst();
    target.getMachine().getDisk().flipBit(corruptPath, 300);
    assertThat(target.await(target.getStore().scrub())).isFalse();
    if (restart) {
      target.restartAfterPowerCut();
    }

    assertThat(installSource(target, false)).isTrue();
    target.getSimulation().runFor(100);
    assertThat(intactPaths).isNotEmpty();
    assertThat(target.listPaths(".segment")).containsAll(intactPaths).doesNotContain(corruptPath);
    assertThat(target.getStore().getCoverage()).isEqualTo(durable);

    target.foldEvents(1, laterEvents);
    List<Event> allEvents = Stream.concat(events.stream(), laterEvents.stream()).toList();
    target.assertContents(allEvents);
    target.await(target.getStore().compact());
    target.restartAfterPowerCut();
    target.assertContents(allEvents);
  }

  @Test
  void dropsWaitingWatermarkWhenRepairReducesCoverage() throws IOException {
    StoreFixture target =
        new StoreFixture(2, SETTINGS.with(StoreSettings.MEMTABLE_ROWS.key(), "20"));
    target.getMachine().getDisk().setTotalBytes(0);
    target.foldEvents(1, generator.createEvents(100));
    target.foldEvents(2, generator.createEvents(100));
    var watermark = target.getStore().fold(List.of(), Coverage.EMPTY, Map.of("other", 1L));
    target.getSimulation().runFor(100);
    assertThat(watermark).isNotDone();

    target.getMachine().getDisk().setTotalBytes(Long.MAX_VALUE);
    target.getStore().reportCorruption("A row is doubled");
    assertThat(installSource(target, true)).isTrue();
    target.getSimulation().runFor(1000);
    assertThat(watermark).isCompletedExceptionally();
    assertThat(target.getStore().getWatermarksMs()).doesNotContainKey("other");
  }

  @Test
  void staysCorruptAcrossRestartsUntilRepaired() throws IOException {
    StoreFixture target = createCompactedStore(2);
    target.getStore().reportCorruption("A row is doubled");
    target.getSimulation().runFor(1000);

    target.restartAfterPowerCut();
    assertThat(target.getStore().getCorruption()).isEqualTo("A row is doubled");
    assertThatThrownBy(target.getStore()::pinSnapshot).isInstanceOf(CorruptStoreException.class);

    assertThat(installSource(target, false)).isTrue();
    target.restartAfterPowerCut();
    target.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesTheDayOfAnUnreadableFile(boolean restart) throws IOException {
    StoreFixture target = createCompactedStore(2);
    target.getSimulation().runFor(1000);
    List<String> intactPaths = new ArrayList<>(target.listPaths(".segment"));
    String unreadablePath = intactPaths.removeFirst();
    target.getMachine().getDisk().setUnreadable(unreadablePath, true);
    if (restart) {
      target.restartAfterPowerCut();
    } else {
      assertThat(target.await(target.getStore().scrub())).isFalse();
    }

    assertThat(target.getStore().getCorruption()).contains(unreadablePath, "Input/output error");
    assertThat(installSource(target, false)).isTrue();
    target.restartAfterPowerCut();
    assertThat(target.listPaths(".segment"))
        .containsAll(intactPaths)
        .doesNotContain(unreadablePath);
    target.assertContents(events);
  }

  @Test
  void needsNoPeerAfterTransientReadErrorAndRestart() throws IOException {
    source.getSimulation().runFor(1000);
    String path = source.listPaths(".segment").getFirst();
    source.getMachine().getDisk().setUnreadable(path, true);
    assertThat(source.await(source.getStore().scrub())).isFalse();
    source.getSimulation().runFor(1000);

    source.getMachine().getDisk().setUnreadable(path, false);
    source.restartAfterPowerCut();
    source.assertContents(events);
  }

  @Test
  void scrubFindsMissingFile() throws IOException {
    source.getMachine().getDisk().delete(source.listPaths(".segment").getFirst());

    assertThat(source.await(source.getStore().scrub())).isFalse();
    assertThat(source.getStore().getCorruption()).contains("is missing");
  }

  @Test
  void refusesSmallerCoverageUnlessCorruptStoreIsDiscarded() throws IOException {
    StoreFixture target = createCompactedStore(2);
    target.foldEvents(1, generator.createEvents(10));
    assertThat(installSource(target, true)).isFalse();

    target.getSimulation().runFor(1000);
    target.getMachine().getDisk().delete(target.listPaths(".segment").getFirst());
    assertThat(target.await(target.getStore().scrub())).isFalse();

    assertThat(installSource(target, false)).isFalse();
    assertThat(installSource(target, true)).isTrue();
    assertThat(target.getStore().getWatermarksMs()).isEqualTo(source.getStore().getWatermarksMs());
    target.assertContents(events);
  }

  @Test
  void transfersPinnedFilesThatCompactionHasDeleted() throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    try (FileSnapshot files = source.getStore().pinFiles()) {
      List<String> pinnedPaths = source.listPaths(".segment");
      source.foldEvents(1, generator.createEvents(600));
      source.getSimulation().runFor(60_000);
      assertThat(source.listPaths(".segment")).doesNotContainAnyElementsOf(pinnedPaths);
      assertThat(target.await(target.getStore().installImport(target.importFiles(files)))).isTrue();
    }
    target.restartAfterPowerCut();
    target.assertContents(events);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesOnlyTheNewBytesOfALaterSnapshot(boolean compacts) throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    List<Event> laterEvents =
        generator.createEvents(300).stream()
            .map(event -> event.toBuilder().setCampaign(987_654).build())
            .toList();
    try (FileSnapshot first = source.getStore().pinFiles()) {
      SnapshotImport snapshotImport = target.importFiles(first);
      source.foldEvents(1, laterEvents);
      source.await(source.getStore().flush());
      if (compacts) {
        source.await(source.getStore().compact());
      }
      try (FileSnapshot later = source.getStore().pinFiles()) {
        snapshotImport.advanceSnapshot(later.getDescriptor());
        SnapshotDescriptor.FileEntry dictionary = first.getDescriptor().files().getFirst();
        assertThat(snapshotImport.getRequiredFiles())
            .doesNotContainAnyElementsOf(first.getDescriptor().files())
            .anyMatch(file -> file.name().equals(dictionary.name()));
        assertThat(snapshotImport.getReceivedBytes(dictionary.name()))
            .isEqualTo(dictionary.sizeBytes());
        StoreFixture.copyFiles(later, snapshotImport);
        assertThat(target.await(target.getStore().installImport(snapshotImport))).isTrue();
      }
    }
    target.assertContents(Stream.concat(events.stream(), laterEvents.stream()).toList());
  }

  @Test
  void rejectsCorruptAndIncompleteImport() throws IOException {
    StoreFixture target = new StoreFixture(2, SETTINGS);
    try (FileSnapshot files = source.getStore().pinFiles()) {
      SnapshotImport snapshotImport = target.getStore().beginImport(files.getDescriptor());
      String name = files.getDescriptor().files().getLast().name();
      ByteBuffer contents = files.readFile(name, 0, Integer.MAX_VALUE);
      contents.put(30, (byte) ~contents.get(30));

      assertThatThrownBy(() -> snapshotImport.writeFile(name, 0, contents))
          .isInstanceOf(CorruptFileException.class);
      assertThatThrownBy(() -> target.await(target.getStore().installImport(snapshotImport)))
          .hasMessageContaining("has not received");
    }
    target.getSimulation().runFor(1000);
    assertThat(target.listPaths("")).isEmpty();
    target.assertContents(List.of());
  }

  private boolean installSource(StoreFixture target, boolean discardLocal) throws IOException {
    try (FileSnapshot files = source.getStore().pinFiles()) {
      return target.await(target.getStore().installImport(target.importFiles(files), discardLocal));
    }
  }

  private StoreFixture createCompactedStore(long seed) {
    StoreFixture fixture = new StoreFixture(seed, SETTINGS);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    return fixture;
  }
}
