package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavedTimeTest {
  private static final Event FULL =
      Event.builder("id", RandomEvents.FIRST_TIME_MS, EventType.CLICK, 7)
          .setCostMicros(2_500)
          .build();
  private static final Event MINIMAL = FULL.toBuilder().setCostMicros(0).build();

  private final StoreFixture fixture = new StoreFixture(1, Settings.DEFAULTS);

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void firstSavedCopyWinsInAnyArrivalOrder(String order) {
    List<Event> copies =
        List.of(FULL.withSavedAtMs(30), FULL.withSavedAtMs(10), MINIMAL.withSavedAtMs(20));
    for (int offset = 0; offset < copies.size(); offset++) {
      fixture.foldEvents(offset, List.of(copies.get(order.charAt(offset) - '0')));
      fixture.await(fixture.getStore().flush());
    }

    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(StoreModel.exportEvents(snapshot, ExportRequest.ALL))
          .containsExactly(copies.get(1));
      assertThat(StoreModel.readEvents(snapshot.exportAllBodies(ExportRequest.ALL)))
          .containsExactlyInAnyOrder(copies.get(1), copies.get(2));
    }
  }

  @Test
  void earlierIdenticalCopyAddsNothingToScans() {
    fixture.foldEvents(0, List.of(FULL.withSavedAtMs(30)));
    fixture.await(fixture.getStore().flush());

    assertThat(fixture.foldEvents(1, List.of(FULL.withSavedAtMs(10))))
        .isEqualTo(new FoldResult(0, 1, 0, 0, 1));
    assertOneRowIsScanned();
    fixture.await(fixture.getStore().flush());
    assertOneRowIsScanned();
    assertThat(fixture.await(fixture.getStore().compact()).segmentCount()).isOne();
    fixture.assertContents(List.of(FULL.withSavedAtMs(10)));
  }

  @Test
  void timesOfSavingWithinTwoSecondsTakeUnderOneAndAHalfBytes() {
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events =
        LongStream.range(0, 20_000)
            .mapToObj(
                index -> FULL.toBuilder().setEventTimeMs(FULL.eventTimeMs() + 100 * index).build())
            .toList();
    fixture.foldEvents(0, events);
    StoreFixture stamped = new StoreFixture(1, Settings.DEFAULTS);
    stamped.foldEvents(
        0,
        events.stream()
            .map(event -> event.withSavedAtMs(event.eventTimeMs() + random.nextInt(2_000)))
            .toList());

    assertThat(
            stamped.await(stamped.getStore().compact()).rawBytes()
                - fixture.await(fixture.getStore().compact()).rawBytes())
        .isBetween(27_000L, 29_000L);
  }

  @Test
  void keepsManyBodiesOfOneIdentity() {
    List<Event> bodies =
        LongStream.range(0, 20_000)
            .mapToObj(
                index -> FULL.toBuilder().setCostMicros(index).setSavedAtMs(1 + index).build())
            .toList();
    fixture.foldEvents(0, bodies.subList(0, 15_000));
    fixture.await(fixture.getStore().flush());

    assertThat(fixture.foldEvents(1, bodies).conflictCount()).isEqualTo(5_000);
    fixture.assertContents(bodies);
  }

  @Test
  void migratesConflictFiles() throws IOException {
    fixture.foldEvents(0, List.of(MINIMAL));
    fixture.await(fixture.getStore().flush());
    fixture.getMachine().cutPower();
    Disk disk = fixture.getMachine().start().disk();
    disk.createDirectory("store/conflicts");
    ByteBuffer encoded = BatchCodec.encode(EventBatch.of(List.of(MINIMAL, FULL)));
    byte[] contents = new byte[encoded.remaining()];
    encoded.get(contents);
    disk.writeAtomically("store/conflicts/0", contents);

    fixture.restartAfterPowerCut();
    fixture.getSimulation().runFor(5_000);
    assertThat(fixture.listPaths("conflicts/0")).isEmpty();
    fixture.restartAfterPowerCut();

    fixture.assertContents(List.of(MINIMAL, FULL));
  }

  private void assertOneRowIsScanned() {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      assertThat(
              snapshot.planScans(
                  new ScanRequest(
                      null, 0, Long.MAX_VALUE, Set.of(), ScanRequest.SINGLE_BUCKET, true)))
          .map(Scan::getRowCount)
          .containsExactly(1);
    }
  }
}
