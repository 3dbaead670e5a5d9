package com.caravel.adrollup.engine;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Simulated shards that hold generated events, some compacted, some flushed and some in memory. */
final class TestShards {
  private static final int STEP_COUNT = 6;

  final Simulation simulation;
  final List<Event> winningEvents;
  final List<StoreSnapshot> snapshots;

  /**
   * Folds the events of {@code generator}, with retries, corrections and voids.
   *
   * @param hasExtremeAmounts whether some corrections have amounts near the limits of a long
   */
  TestShards(
      long seed,
      EventGenerator generator,
      int shardCount,
      Settings settings,
      boolean hasExtremeAmounts) {
    this(seed, generator, shardCount, settings, hasExtremeAmounts, event -> event);
  }

  /** Passes each event and correction through {@code transform}, which must be idempotent. */
  TestShards(
      long seed,
      EventGenerator generator,
      int shardCount,
      Settings settings,
      boolean hasExtremeAmounts,
      UnaryOperator<Event> transform) {
    simulation =
        new Simulation(seed, Simulation.createTopology(List.of("us-east"), shardCount, settings));
    List<ShardStore> stores =
        IntStream.rangeClosed(1, shardCount)
            .mapToObj(
                number ->
                    simulation.await(
                        ShardStores.openStore(simulation.getMachine("central-" + number).start())))
            .toList();
    RandomGenerator random = new SplittableRandom(seed);
    List<Event> sentEvents = new ArrayList<>();
    long stepEventCount = generator.getEventCount() / STEP_COUNT;
    for (int step = 0; step < STEP_COUNT; step++) {
      List<Event> events =
          new ArrayList<>(generator.getEvents(step * stepEventCount, (step + 1) * stepEventCount));
      for (int index = 0; index < sentEvents.size() / 40; index++) {
        events.add(
            changeEvent(
                sentEvents.get(random.nextInt(sentEvents.size())), random, hasExtremeAmounts));
      }
      if (step == STEP_COUNT - 1
          && seed % 3 != 0
          && settings.get(StoreSettings.DICTIONARY_SIZE) == 1) {
        // The union then has all generations. Otherwise the engine must combine the latest ones.
        simulation.runFor(settings.getMillis(StoreSettings.FLUSH_INTERVAL) + 1_000);
      }
      events.replaceAll(transform);
      sentEvents.addAll(events);
      for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
        long remainder = shardIndex;
        foldStep(
            stores.get(shardIndex),
            events.stream()
                .filter(event -> event.eventTimeMs() / 7 % shardCount == remainder)
                .toList(),
            step);
      }
    }
    winningEvents = ReferenceEvaluator.deduplicateEvents(sentEvents);
    snapshots = stores.stream().map(ShardStore::pinSnapshot).toList();
  }

  private void foldStep(ShardStore store, List<Event> events, int step) {
    simulation.await(store.fold(List.of(EventBatch.of(events)), Coverage.EMPTY, Map.of()));
    if (step == STEP_COUNT - 3) {
      simulation.await(store.compact());
    } else if (step < STEP_COUNT - 1) {
      simulation.await(store.flush());
    }
  }

  private static Event changeEvent(Event event, RandomGenerator random, boolean hasExtremeAmounts) {
    EventBuilder correction = event.toBuilder().setRevision(event.revision() + 1);
    return switch (random.nextInt(5)) {
      case 0 -> event;
      case 1 -> correction.setVoid(true).build();
      case 2 ->
          correction
              .setPublisher(Character.toString(random.nextBoolean() ? 0xFFFD : 0x1F600))
              .setDevice("")
              .setCampaign(random.nextInt(3))
              .build();
      default ->
          correction
              .setCostMicros(createAmount(random, hasExtremeAmounts))
              .setRevenueMicros(createAmount(random, hasExtremeAmounts))
              .build();
    };
  }

  private static long createAmount(RandomGenerator random, boolean isExtreme) {
    if (!isExtreme) {
      return random.nextLong(-1_000_000, 1_000_000) << (random.nextInt(20) == 0 ? 25 : 0);
    }
    return random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE + random.nextLong(2);
  }
}
