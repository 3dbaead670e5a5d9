package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a store with a plain model across folds, flushes, compactions and crashes. */
class ShardStorePropertyTest {
  private final List<List<Event>> batches = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("store.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelAcrossFlushesCompactionsAndCrashes(long seed) {
    runSteps(seed, /* declarationStep= */ -1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelAcrossADeclarationOfFields(long seed) {
    runSteps(seed, /* declarationStep= */ (int) (seed % 7));
  }

  private void runSteps(long seed, int declarationStep) {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents events = new RandomEvents(random, seed % 4 != 0);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    for (int step = 0; step < 20; step++) {
      if (step == declarationStep) {
        events.declareFields();
      }
      try (StoreSnapshot earlierSnapshot = fixture.getStore().pinSnapshot()) {
        random
            .ints(1 + random.nextInt(4), 0, 200)
            .forEach(count -> batches.add(events.createEvents(count)));
        CompletableFuture<List<FoldResult>> folds = foldMissingBatches(fixture);
        switch (random.nextInt(8)) {
          case 0, 1 -> crashAndRestart(fixture, random);
          case 2 ->
              assertThat(
                      fixture
                          .await(folds.thenCompose(_ -> fixture.getStore().flush()))
                          .getBatchCount())
                  .isEqualTo(batches.size());
          case 3 -> fixture.await(fixture.getStore().compact());
          case 4 -> fixture.getSimulation().runFor(random.nextInt(40_000));
          case 5 ->
              fixture.await(
                  fixture
                      .getStore()
                      .rebuildRollups(RandomEvents.FIRST_TIME_MS, RandomEvents.FIRST_TIME_MS + 1));
          default -> fixture.await(folds);
        }
        if (random.nextInt(5) == 0) {
          createModel(earlierSnapshot).assertMatches(earlierSnapshot, random);
        }
      }
    }
    fixture.await(foldMissingBatches(fixture));
    StoreStatus status = fixture.await(fixture.getStore().compact());
    try (StoreSnapshot snapshot = fixture.getStore().pinSnapshot()) {
      StoreModel model = createModel(snapshot);
      model.assertMatches(snapshot, random);
      assertThat(status.eventCount()).isEqualTo(model.countEvents());
      assertThat(snapshot.computeHourDigests()).isEqualTo(computeShuffledDigests(seed));
      // A recount merges the rows of all dictionary generations by their hashes.
      long[] digest = {0};
      snapshot.visitHashes(
          ExportRequest.ALL, rows -> digest[0] += rows.sumDigestTerms(/* areSuperseded= */ false));
      snapshot.visitSupersededHashes(
          ExportRequest.ALL, rows -> digest[0] += rows.sumDigestTerms(/* areSuperseded= */ true));
      assertThat(digest[0])
          .isEqualTo(snapshot.computeHourDigests().stream().mapToLong(HourDigest::digest).sum());
    }
    assertThat(fixture.await(fixture.getStore().scrub())).isTrue();
    fixture.getSimulation().runFor(1000);
    assertThat(fixture.listPaths(".segment")).hasSize(status.segmentCount());
  }

  private CompletableFuture<List<FoldResult>> foldMissingBatches(StoreFixture fixture) {
    return Futures.collectAll(
        IntStream.range((int) fixture.getStore().getCoverage().getBatchCount(), batches.size())
            .mapToObj(offset -> fixture.startFold(offset, batches.get(offset)))
            .toList());
  }

  /** Cuts the power at a random disk operation of the coming flushes and compactions. */
  private static void crashAndRestart(StoreFixture fixture, SplittableRandom random) {
    SimulatedMachine machine = fixture.getMachine();
    machine.getDisk().scheduleCrash(1 + random.nextInt(80), machine::cutPower);
    fixture.getSimulation().runFor(60_000);
    machine.getDisk().cancelCrash();
    Coverage durableCoverage = fixture.getStore().getDurableCoverage();
    fixture.restartAfterPowerCut();
    assertThat(fixture.getStore().getCorruption()).isNull();
    assertThat(fixture.getStore().getCoverage().containsAll(durableCoverage)).isTrue();
  }

  private StoreModel createModel(StoreSnapshot snapshot) {
    int batchCount = (int) snapshot.getCoverage().getBatchCount();
    assertThat(snapshot.getCoverage()).isEqualTo(Coverage.of(StoreFixture.STREAM, 0, batchCount));
    assertThat(snapshot.getWatermarksMs().getOrDefault(StoreFixture.STREAM.group(), -1L))
        .isEqualTo(batchCount - 1L);
    return new StoreModel(batches.subList(0, batchCount).stream().flatMap(List::stream).toList());
  }

  private List<HourDigest> computeShuffledDigests(long seed) {
    List<Event> events =
        batches.stream().flatMap(List::stream).collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(events, new SplittableRandom(seed));
    StoreFixture other = new StoreFixture(seed, Settings.DEFAULTS);
    other.foldEvents(0, events);
    try (StoreSnapshot snapshot = other.getStore().pinSnapshot()) {
      return snapshot.computeHourDigests();
    }
  }
}
