package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.error.InvalidSealException;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class SealingTest {
  private static final long DAY_START_MS = RandomEvents.FIRST_TIME_MS;

  private final List<Event> folded = new ArrayList<>();
  private long offset;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 6));
  }

  static Stream<Arguments> listSeedsAndTables() {
    return listSeeds()
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  @ParameterizedTest
  @MethodSource("listSeedsAndTables")
  void keepsEveryRowThroughBuildsAdoptionsAndCrashes(long seed, boolean hasTables) {
    UnaryOperator<Settings> tables = hasTables ? SealingTest::enableTables : settings -> settings;
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents events = new RandomEvents(random, seed % 4 != 0);
    StoreFixture builder =
        createStore(seed, tables.apply(StoreFixture.createSmallSettings(random)));
    StoreFixture adopter =
        createStore(~seed, tables.apply(StoreFixture.createSmallSettings(random)));
    for (int round = 0; round < 3; round++) {
      foldEvents(events.createEvents(900), builder, adopter);
      crashDuring(builder, random, sealer -> sealer.sealDay(DAY_START_MS));
      DaySealer source = builder.getStore().startSealing();
      builder.await(source.sealDay(DAY_START_MS));
      crashDuring(adopter, random, sealer -> adoptDay(builder, sealer));
      CompletableFuture<?> adoption = adoptDay(builder, adopter.getStore().startSealing());
      SealedDay built = source.describeDay(DAY_START_MS);
      adopter.await(adoption);

      assertThat(adopter.getStore().startSealing().describeDay(DAY_START_MS).computeBuildId())
          .isEqualTo(built.computeBuildId());
      foldEvents(events.createEvents(100), builder, adopter);
      builder.assertContents(folded);
      adopter.restartAfterPowerCut();
      adopter.assertContents(folded);
    }
  }

  @Test
  void theVerifiersDigestsByAdvertiserEqualThoseThatAreRead() {
    SplittableRandom random = new SplittableRandom(1);
    StoreFixture store = createStore(1, StoreFixture.createSmallSettings(random));
    foldEvents(new RandomEvents(random).createEvents(3_000), store);
    store.await(store.getStore().flush());
    store.await(store.getStore().startSealing().sealDay(DAY_START_MS));

    try (StoreSnapshot snapshot = store.getStore().pinSnapshot()) {
      // Only the first call gets the verifier's.
      Map<Long, RowDigest> verified =
          snapshot.getSealedRows().computeAdvertiserDigests(DAY_START_MS);
      assertThat(verified)
          .isInstanceOf(ConcurrentMap.class)
          .isNotEmpty()
          .isEqualTo(snapshot.getSealedRows().computeAdvertiserDigests(DAY_START_MS));
    }
  }

  @Test
  void adoptsReservedRowsAndKeepsLaterOnes() {
    RandomEvents events = new RandomEvents(new SplittableRandom(1));
    StoreFixture builder = createStore(1, Settings.DEFAULTS);
    StoreFixture adopter = createStore(2, Settings.DEFAULTS);
    DaySealer sealer = adopter.getStore().startSealing();
    foldEvents(events.createEvents(9000), builder, adopter);
    assertThat(sealer.listDays().getFirst().reservedRows()).isNull();
    adopter.getSimulation().runFor(70 * Settings.DEFAULTS.getMillis(StoreSettings.FLUSH_INTERVAL));
    RowDigest reserved = sealer.listDays().getFirst().reservedRows();

    CompletableFuture<?> build = builder.getStore().startSealing().sealDay(DAY_START_MS);
    foldEvents(
        List.of(Event.builder("late", DAY_START_MS, EventType.CLICK, 7).build()), builder, adopter);
    builder.await(build);
    adopter.await(adoptDay(builder, sealer));

    DaySealer.DayState day = sealer.listDays().getFirst();
    assertThat(day.build().rows()).isEqualTo(reserved).isNotEqualTo(day.rows());
    assertThat(day.reservedRows()).isNull();
    builder.assertContents(folded);
    adopter.assertContents(folded);
  }

  @Test
  void aBackfilledDayIsDueSoonAfterTheBackfillEnds() {
    StoreFixture store =
        createStore(
            1, enableTables(Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "50")));
    DaySealer sealer = store.getStore().startSealing();
    backfillDay(store, DAY_START_MS, 80);
    assertThat(countIntervalsUntilDue(store, sealer, () -> {})).isBetween(2, 4);

    store.await(sealer.sealDay(DAY_START_MS));
    backfillDay(store, DAY_START_MS, 10);
    assertThat(countIntervalsUntilDue(store, sealer, () -> {})).isBetween(2, 4);

    store.await(sealer.sealDay(DAY_START_MS));
    backfillDay(store, DAY_START_MS, 10);
    assertThat(countIntervalsUntilDue(store, sealer, () -> {})).isGreaterThan(9 * 30);
  }

  @Test
  void aBackfilledDayThatGetsNoServingTablesWaitsUntilItIsStable() {
    StoreFixture store = new StoreFixture(1, Settings.DEFAULTS);
    DaySealer sealer = store.getStore().startSealing();

    backfillDay(store, DAY_START_MS, 80);

    assertThat(countIntervalsUntilDue(store, sealer, () -> {})).isBetween(30, 70);
  }

  @Test
  void aSmallDayIsSealedAgainForASmallRemainder() {
    StoreFixture store = createStore(1, enableTables(Settings.DEFAULTS));
    DaySealer sealer = store.getStore().startSealing();
    backfillDay(store, DAY_START_MS, 200);
    store.await(store.getStore().flush());
    store.await(sealer.sealDay(DAY_START_MS));

    backfillDay(store, DAY_START_MS, 1);

    assertThat(countIntervalsUntilDue(store, sealer, () -> {})).isBetween(2, 4);
  }

  @Test
  void aDayWaitsLongerWhileTheBackfillContinuesInOthers() {
    StoreFixture store = createStore(1, enableTables(Settings.DEFAULTS));
    DaySealer sealer = store.getStore().startSealing();
    backfillDay(store, DAY_START_MS, 80);

    int intervalCount =
        countIntervalsUntilDue(
            store, sealer, () -> backfillDay(store, DAY_START_MS + Grain.DAY.getWidthMs(), 1));

    assertThat(intervalCount).isBetween(9, 11);
  }

  private void backfillDay(StoreFixture store, long dayStartMs, int eventCount) {
    foldEvents(
        IntStream.range(0, eventCount)
            .mapToObj(
                index ->
                    Event.builder(offset + "-" + index, dayStartMs, EventType.CLICK, 7).build())
            .toList(),
        store);
  }

  private static int countIntervalsUntilDue(
      StoreFixture store, DaySealer sealer, Runnable intervalAction) {
    for (int count = 0; count < 1_000; count++) {
      if (sealer.listDays().getFirst().reservedRows() != null) {
        return count;
      }
      intervalAction.run();
      store.getSimulation().runFor(Settings.DEFAULTS.getMillis(StoreSettings.FLUSH_INTERVAL));
    }
    throw new AssertionError("The sealing of the first day is not due after 1,000 intervals");
  }

  @Test
  void rejectsEachFileOfOtherRows() {
    List<Event> events = new RandomEvents(new SplittableRandom(1)).createEvents(3000);
    EventBuilder last = Event.builder("last", DAY_START_MS, EventType.CLICK, 7);
    StoreFixture faulty = createStore(1, Settings.DEFAULTS);
    StoreFixture correct = createStore(2, Settings.DEFAULTS);
    foldEvents(List.of(last.setCostMicros(1).setOs("y").build()), faulty);
    folded.clear();
    foldEvents(List.of(last.setCostMicros(2).setOs("z").build()), correct);
    foldEvents(events, faulty, correct);
    DaySealer source = faulty.getStore().startSealing();
    DaySealer sealer = correct.getStore().startSealing();
    faulty.await(source.sealDay(DAY_START_MS));
    correct.await(sealer.sealDay(DAY_START_MS));
    SealedDay expected = sealer.describeDay(DAY_START_MS);
    List<FileEntry> wrongFiles = source.describeDay(DAY_START_MS).listFiles();

    for (int index = 0; index < wrongFiles.size(); index++) {
      FileEntry replaced = expected.listFiles().get(index);
      FileEntry wrong = wrongFiles.get(index);
      SealedDay mixed = expected.renameFiles(file -> file.equals(replaced) ? wrong : file);
      assertThatThrownBy(() -> correct.await(sealer.adoptDay(mixed, createFetcher(faulty))))
          .isInstanceOf(InvalidSealException.class);
    }
    correct.getSimulation().runFor(1000);
    assertThat(wrongFiles).hasSize(3);
    assertThat(sealer.describeDay(DAY_START_MS)).isEqualTo(expected);
    assertThat(correct.listPaths(".segment"))
        .hasSize(correct.getStore().getStatus().segmentCount());
    correct.assertContents(folded);
  }

  @Test
  void purgeRewritesOnlySegmentsOfTheAdvertiser() {
    StoreFixture store =
        createStore(1, Settings.DEFAULTS.with(StoreSettings.SEGMENT_ROWS.key(), "30"));
    foldEvents(new RandomEvents(new SplittableRandom(1)).createEvents(3000), store);
    DaySealer sealer = store.getStore().startSealing();
    store.await(sealer.sealDay(DAY_START_MS));
    List<FileEntry> segments = sealer.describeDay(DAY_START_MS).segments();

    store.await(
        store
            .getStore()
            .applyRetention(new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(Long.MAX_VALUE))));
    store.getSimulation().runFor(20 * Settings.DEFAULTS.getMillis(StoreSettings.FLUSH_INTERVAL));

    assertThat(segments).hasSizeGreaterThan(2);
    assertThat(sealer.describeDay(DAY_START_MS).segments())
        .containsAll(segments.subList(0, segments.size() - 1))
        .doesNotContain(segments.getLast());
    folded.removeIf(event -> event.advertiser() == Long.MAX_VALUE);
    store.assertContents(folded);
  }

  @Test
  void flushDoesNotWriteTheListOfSealedFiles() throws IOException {
    StoreFixture store = createStore(1, Settings.DEFAULTS);
    RandomEvents events = new RandomEvents(new SplittableRandom(1));
    foldEvents(events.createEvents(900), store);
    DaySealer sealer = store.getStore().startSealing();
    store.await(sealer.sealDay(DAY_START_MS));
    foldEvents(events.createEvents(100), store);

    assertThat(
            new String(
                store.getMachine().getDisk().readAll("store/manifest"),
                StandardCharsets.ISO_8859_1))
        .doesNotContain(sealer.describeDay(DAY_START_MS).segments().getFirst().name());
    assertThat(store.listPaths("history-1")).hasSize(1);
    assertThat(store.listPaths("history-0")).isEmpty();
    store.getMachine().getDisk().flipBit("store/history-1", 300);
    store.restartAfterPowerCut();
    assertThat(store.getStore().getCorruption()).isNull();
    store.getMachine().getDisk().delete("store/duplicate-history-1.state");
    store.getMachine().getDisk().delete("store/history-1");
    store.getMachine().getDisk().syncDirectory("store");
    store.restartAfterPowerCut();
    assertThat(store.getStore().getCorruption()).contains("history-1");
  }

  private static StoreFixture createStore(long seed, Settings settings) {
    return new StoreFixture(seed, settings.with(CommonSettings.MAX_LATENESS.key(), "1h"));
  }

  /** Returns settings with which every day gets serving tables, and so is sealed early. */
  private static Settings enableTables(Settings settings) {
    return settings.with(StoreSettings.MIN_TABLE_DAY_ROWS.key(), "1");
  }

  private void foldEvents(List<Event> events, StoreFixture... stores) {
    folded.addAll(events);
    for (StoreFixture store : stores) {
      store.foldEvents(offset, events);
      store.await(store.getStore().compact());
    }
    offset++;
  }

  private static void crashDuring(
      StoreFixture store, SplittableRandom random, Function<DaySealer, CompletableFuture<?>> task) {
    SimulatedMachine machine = store.getMachine();
    machine.getDisk().scheduleCrash(1 + random.nextInt(60), machine::cutPower);
    var _ = task.apply(store.getStore().startSealing());
    store.getSimulation().runFor(2000);
    machine.getDisk().cancelCrash();
    store.restartAfterPowerCut();
    assertThat(store.await(store.getStore().scrub())).isTrue();
  }

  private static CompletableFuture<?> adoptDay(StoreFixture source, DaySealer target) {
    return target.adoptDay(
        source.getStore().startSealing().describeDay(DAY_START_MS), createFetcher(source));
  }

  private static DaySealer.FileFetcher createFetcher(StoreFixture source) {
    return (files, target) ->
        Futures.invokeSafely(
            () -> {
              for (FileEntry file : files) {
                target.writeFile(
                    file.name(),
                    0,
                    source.await(
                        source
                            .getStore()
                            .startSealing()
                            .readFile(DAY_START_MS, file.contentHash(), 0, Integer.MAX_VALUE)));
              }
              return CompletableFuture.completedFuture(true);
            });
  }
}
