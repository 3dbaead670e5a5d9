package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.dictionary.UnionFile;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests the end of dictionary generations, and the union that gives their scans common codes. */
class DictionaryLifecycleTest {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long MAINTENANCE_MS = 40_000;
  private static final String UNION_PATH = StoreDirectory.getPath(UnionFile.FILE_NAME);

  private final StoreFixture fixture =
      new StoreFixture(1, Settings.DEFAULTS.with(StoreSettings.ROLLUP_MIN_ROWS.key(), "1"));
  private final RandomEvents generator = new RandomEvents(new SplittableRandom(1));
  private final List<Event> folded = new ArrayList<>();
  private long offset;
  private int dayCount;

  @Test
  void generationsEndAtMidnightAndShareOneSetOfCodes() throws IOException {
    for (int day = 1; day <= 3; day++) {
      foldDay();
      assertThat(fixture.listPaths(".values")).hasSize(day);
      assertThat(fixture.listPaths(".dictionary")).isEmpty();
    }
    fixture.getMachine().getDisk().setTotalBytes(0);
    fixture.restartAfterPowerCut();
    foldEvents(generator.createEvents(200));

    assertThat(listDictionaries()).hasSize(1);
    fixture.assertContents(folded);
    StoreDictionary union = listDictionaries().getFirst();
    List<String> tuples = new ArrayList<>();
    for (int code = 0; code < union.getValueCount(Dimension.PUBLISHER); code++) {
      String publisher =
          new String(union.getUtf8(Dimension.PUBLISHER, code), StandardCharsets.UTF_8);
      assertThat(union.findValueCode(Dimension.PUBLISHER, publisher)).isEqualTo(code);
      union
          .findTuples(Dimension.PUBLISHER, code)
          .forEach(
              tuple ->
                  tuples.add(publisher + " " + union.getValueCode(Dimension.PLACEMENT, tuple)));
    }
    assertThat(tuples)
        .doesNotHaveDuplicates()
        .hasSize(union.getTupleCount(DimensionGroup.INVENTORY));
  }

  @Test
  void sealingDropsTheGenerations() {
    foldDay();
    foldEvents(generator.createEvents(200));
    fixture.await(fixture.getStore().flush());

    for (long day = 0; day < RandomEvents.SPAN_MS / DAY_MS; day++) {
      fixture.await(
          fixture.getStore().startSealing().sealDay(RandomEvents.FIRST_TIME_MS + day * DAY_MS));
    }
    fixture.getSimulation().runFor(MAINTENANCE_MS);

    assertThat(fixture.listPaths(".values")).hasSize(3);
    assertThat(fixture.listPaths(".dictionary")).isEmpty();
    assertThat(listDictionaries()).hasSize(1);
    fixture.assertContents(folded);
  }

  @Test
  void manyNewTuplesAreLookedUpInTheBackground() {
    foldDay();
    foldDay();
    foldEvents(
        IntStream.range(0, 5_000)
            .mapToObj(
                index ->
                    Event.builder("e" + index, RandomEvents.FIRST_TIME_MS, EventType.CLICK, 7)
                        .setPlacement("page" + index)
                        .build())
            .toList());

    assertThat(listDictionaries()).hasSize(2);
    fixture.getSimulation().runFor(1_000);
    assertThat(listDictionaries()).hasSize(1);
  }

  @Test
  void corruptUnionIsRebuiltWithoutARepair() throws IOException {
    foldDay();
    foldDay();
    byte[] bytes = fixture.getMachine().getDisk().readAll(UNION_PATH);
    fixture
        .getMachine()
        .getDisk()
        .flipBit(
            UNION_PATH, 8L * new String(bytes, StandardCharsets.ISO_8859_1).indexOf("publisher"));
    fixture.restartAfterPowerCut();

    assertThatThrownBy(() -> fixture.assertContents(folded))
        .isInstanceOf(CorruptStoreException.class);
    fixture.assertContents(folded);
    fixture.getSimulation().runFor(MAINTENANCE_MS);

    assertThat(fixture.getStore().getCorruption()).isNull();
    assertThat(fixture.getMachine().getDisk().listCorruptFiles()).isEmpty();
    assertThat(listDictionaries()).hasSize(1);

    fixture.getMachine().getDisk().flipBit(UNION_PATH, 0);
    assertThat(fixture.await(fixture.getStore().scrub())).isTrue();
    fixture.getSimulation().runFor(MAINTENANCE_MS);
    assertThat(fixture.getMachine().getDisk().listCorruptFiles()).isEmpty();
    assertThat(listDictionaries()).hasSize(1);
  }

  @Test
  void pinnedFilesOutliveTheConversionOfTheirLog() throws IOException {
    foldEvents(generator.createEvents(200));
    fixture.await(fixture.getStore().flush());
    byte[] expectedBytes =
        fixture.getMachine().getDisk().readAll(fixture.listPaths(".dictionary").getFirst());

    try (FileSnapshot files = fixture.getStore().pinFiles()) {
      foldDay();

      assertThat(files.readFile(files.getDescriptor().files().getFirst().name(), 0, 1 << 20))
          .isEqualTo(ByteBuffer.wrap(expectedBytes));
    }
  }

  /** Folds some events, and then lets the wall clock pass midnight. */
  private void foldDay() {
    foldEvents(generator.createEvents(200));
    fixture.await(fixture.getStore().flush());
    fixture.getMachine().setClockOffsetMs(++dayCount * DAY_MS);
    fixture.getSimulation().runFor(MAINTENANCE_MS);
  }

  private void foldEvents(List<Event> events) {
    folded.addAll(events);
    fixture.foldEvents(offset++, events);
  }

  private List<StoreDictionary> listDictionaries() {
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      return snapshot
          .planScans(
              new ScanRequest(
                  null,
                  RandomEvents.FIRST_TIME_MS,
                  RandomEvents.FIRST_TIME_MS + RandomEvents.SPAN_MS,
                  Set.of(Dimension.PUBLISHER),
                  ScanRequest.SINGLE_BUCKET,
                  /* rawOnly= */ false))
          .stream()
          .map(Scan::getDictionary)
          .distinct()
          .toList();
    }
  }
}
