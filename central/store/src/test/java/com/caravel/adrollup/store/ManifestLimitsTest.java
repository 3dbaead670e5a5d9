package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ManifestLimitsTest {
  private static final String MANIFEST_PATH = "store/manifest";
  private static final String DUPLICATE_PATH = "store/duplicate-manifest.state";

  private final StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);

  @Test
  @ExpectedToFail(
      value =
          "Coverages list every stream forever; see journal/bugs/streams-are-never-forgotten.md",
      withExceptions = AssertionError.class)
  void manifestDoesNotGrowWithExpiredStreams() {
    Coverage coverage = Coverage.EMPTY;
    for (int restart = 1; restart <= 1_000; restart++) {
      coverage = coverage.with(new StreamId("us-east", "us-east-1", restart), 0, 1);
    }
    long floorMs = Grain.DAY.getCellStart(fixture.getSimulation().getTimeMs());
    fixture.await(fixture.getStore().fold(List.of(), coverage, Map.of()));
    fixture.await(fixture.getStore().applyRetention(new Retention(floorMs, floorMs, Set.of())));
    fixture.await(fixture.getStore().compact());

    assertThat(fixture.getMachine().getDisk().getFileSizes().getOrDefault(MANIFEST_PATH, 0))
        .isLessThan(10_000);
  }

  @Test
  void answersAfterAStartWithACorruptManifest() throws IOException {
    List<Event> events = new RandomEvents(new SplittableRandom(1), true).createEvents(200);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());
    fixture.getMachine().getDisk().flipBit(MANIFEST_PATH, 400);

    fixture.restartAfterPowerCut();

    assertThatCode(() -> fixture.assertContents(events)).doesNotThrowAnyException();
  }

  @Test
  void startRewritesEitherFileFromTheOther() throws IOException {
    List<Event> events = new RandomEvents(new SplittableRandom(1), true).createEvents(200);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().compact());

    for (String path : List.of(MANIFEST_PATH, DUPLICATE_PATH, MANIFEST_PATH)) {
      fixture.getMachine().getDisk().flipBit(path, 400);
      fixture.restartAfterPowerCut();

      assertThat(fixture.getMachine().getDisk().listCorruptFiles()).isEmpty();
      fixture.assertContents(events);
    }
  }

  @Test
  void startWithoutBothManifestsKeepsTheDataFiles() throws IOException {
    List<Event> events = new RandomEvents(new SplittableRandom(1), true).createEvents(200);
    fixture.foldEvents(0, events);
    fixture.await(fixture.getStore().flush());
    SimulatedDisk disk = fixture.getMachine().getDisk();
    byte[] manifest = disk.readAll(MANIFEST_PATH);
    List<String> segmentPaths = fixture.listPaths(".segment");
    disk.loseFile(MANIFEST_PATH);
    disk.loseFile(DUPLICATE_PATH);

    for (int restart = 0; restart < 2; restart++) {
      fixture.restartAfterPowerCut();
      fixture.getSimulation().runFor(60_000);
      assertThat(fixture.listPaths(".segment")).isNotEmpty().isEqualTo(segmentPaths);
      assertThat(fixture.getStore().isReadable()).isFalse();
    }

    disk.writeAtomically(MANIFEST_PATH, manifest);
    fixture.restartAfterPowerCut();
    fixture.assertContents(events);
  }

  @Test
  void crashInTheFirstFlushIsNotALostManifest() {
    for (int operationCount = 0; operationCount < 60; operationCount++) {
      StoreFixture store = new StoreFixture(operationCount, Settings.DEFAULTS);
      SimulatedDisk disk = store.getMachine().getDisk();
      store.foldEvents(0, List.of(createClick("first")));
      disk.scheduleCrash(operationCount, store.getMachine()::cutPower);
      var _ = store.getStore().flush();
      store.getSimulation().runFor(1_000);
      disk.cancelCrash();

      store.restartAfterPowerCut();

      assertThat(store.getStore().getCorruption()).as("operationCount=%d", operationCount).isNull();
    }
  }

  /** The start after the crash deletes the files that only a newer duplicate names. */
  @Test
  void duplicateIsUsableAfterACrashAtEachStepOfAFlush() throws IOException {
    for (int operationCount = 0; operationCount < 60; operationCount++) {
      StoreFixture store = new StoreFixture(operationCount, Settings.DEFAULTS);
      SimulatedDisk disk = store.getMachine().getDisk();
      List<Event> events = new ArrayList<>(List.of(createClick("first")));
      store.foldEvents(0, events);
      Coverage flushed = store.await(store.getStore().flush());
      store.foldEvents(1, List.of(createClick("second")));
      disk.scheduleCrash(operationCount, store.getMachine()::cutPower);
      var _ = store.getStore().flush();
      store.getSimulation().runFor(1_000);
      disk.cancelCrash();
      store.restartAfterPowerCut();
      Coverage recovered = store.getStore().getCoverage();
      if (!recovered.equals(flushed)) {
        events.add(createClick("second"));
      }

      disk.flipBit(MANIFEST_PATH, 400);
      store.restartAfterPowerCut();

      assertThat(store.getStore().getCorruption()).as("operationCount=%d", operationCount).isNull();
      assertThat(store.getStore().getCoverage()).isEqualTo(recovered);
      store.assertContents(events);
    }
  }

  private static Event createClick(String eventId) {
    return Event.builder(eventId, RandomEvents.FIRST_TIME_MS, EventType.CLICK, 1).build();
  }
}
