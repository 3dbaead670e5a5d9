package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideQueries;
import com.caravel.adrollup.workload.WideSchema;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random reports of open days with the shards' answers and with the reference evaluator.
 * Each replica gets late events, duplicates and corrections in an order of its own, a site is cut
 * off and replays, and some bodies arrive after their cutoff.
 */
class OpenDayPropertyTest {
  private static final long PERIOD_MS = 2_000;
  private static final int STEP_COUNT = 16;
  private static final int STEP_EVENT_COUNT = 150;
  private static final int QUERIES_PER_STEP = 4;

  private final List<Event> createdEvents = new ArrayList<>();

  /** Those of the site that is cut off. */
  private final List<Event> heldEvents = new ArrayList<>();

  private long cutTimeMs = Long.MAX_VALUE;

  /** The property {@code serving.seedCount} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("serving.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reportsEqualTheShardsAndTheReference(int seed) throws IOException {
    checkReports(seed, /* isWide= */ false);
  }

  @Test
  void reportsByDeclaredDimensionsEqualTheShardsAndTheReference() throws IOException {
    checkReports(1, /* isWide= */ true);
  }

  private void checkReports(int seed, boolean isWide) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    ServingCluster cluster =
        new ServingCluster(
            seed,
            1 + seed % 2,
            ServingCluster.SETTINGS
                .with("max_lateness", "30d")
                .with("store_cutoff_period", PERIOD_MS + "ms")
                .with("store_segment_rows", seed % 3 == 0 ? "400" : "16000000")
                .with("serving_range_rows", seed % 4 < 2 ? "1" : "60")
                .with("serving_partition_rows", seed % 4 < 2 ? "4" : "300")
                .with("striped_query_cost", seed % 3 == 1 ? "0ms" : "1h"),
            seed % 2 == 0 ? 1_500 : 1 << 20);
    EventGenerator generator = ServingPropertyTest.createGenerator(seed);
    QueryGenerator queries = ServingPropertyTest.createQueries(random);
    if (isWide) {
      cluster.publishSchema(WideSchema.SCHEMA);
      generator =
          new EventGenerator(
              generator.getCatalog().withWideSchema(),
              generator.getEventCount(),
              generator.getArrivalTimeMs(0),
              generator.getArrivalTimeMs(generator.getEventCount()));
    }
    int declaredCount = 0;
    int servedCount = 0;
    for (int step = 0; step < (isWide ? STEP_COUNT / 2 : STEP_COUNT); step++) {
      sendEvents(cluster, createEvents(cluster, generator, random), random);
      for (int index = 0; index < QUERIES_PER_STEP; index++) {
        ObjectNode request = ServingPropertyTest.createRequest(queries, index, random);
        Optional<ObjectNode> declared =
            isWide
                    && !request.has("compare")
                    && !request.has("subtotals")
                    && !request.has("limit_per")
                ? WideQueries.replaceBreakdown(request, random)
                : Optional.empty();
        if (declared.isPresent()) {
          declared.get().remove("order_by");
          declaredCount +=
              ServingCluster.countServingRows(
                          cluster.checkRequest(pickNode(cluster, random), declared.get()))
                      > 0
                  ? 1
                  : 0;
        }
        ObjectNode answer = cluster.checkRequest(pickNode(cluster, random), request);
        servedCount += ServingCluster.countServingRows(answer) > 0 ? 1 : 0;
        if (index == 0) {
          long nowMs = cluster.simulation.getTimeMs();
          sendEvents(
              cluster,
              ServingPropertyTest.correctLeadingGroups(cluster, request, answer, random).stream()
                  .map(event -> event.withSavedAtMs(nowMs))
                  .toList(),
              random);
          var _ = cluster.checkRequest(pickNode(cluster, random), request);
        }
      }
      disturbCluster(cluster, random);
      cluster.simulation.runFor(random.nextLong(2 * PERIOD_MS));
    }
    // No day is sealed, so these rows were all in tables of open days.
    assertThat(servedCount).isGreaterThan(isWide ? 0 : STEP_COUNT * QUERIES_PER_STEP / 5);
    assertThat(declaredCount > 0).isEqualTo(isWide);
  }

  /** A tenth are copies or corrections of earlier events, which may not have arrived yet. */
  private List<Event> createEvents(
      ServingCluster cluster, EventGenerator generator, RandomGenerator random) {
    List<Event> events = new ArrayList<>();
    for (int index = 0; index < STEP_EVENT_COUNT; index++) {
      Event event =
          ServingPropertyTest.createEvent(
              generator, createdEvents.size(), /* sharesValues= */ true, random);
      if (!createdEvents.isEmpty() && random.nextInt(10) == 0) {
        Event earlier =
            createdEvents.get(
                random.nextInt(
                    Math.max(0, createdEvents.size() - 3 * STEP_EVENT_COUNT),
                    createdEvents.size()));
        event =
            switch (random.nextInt(3)) {
              case 0 -> earlier;
              case 1 -> earlier.toBuilder().setCostMicros(random.nextInt(1_000)).build();
              default -> ServingPropertyTest.correctEvent(earlier, random.nextInt(5), random);
            };
      }
      event = event.withSavedAtMs(cluster.simulation.getTimeMs() - random.nextLong(PERIOD_MS / 2));
      createdEvents.add(event);
      (cutTimeMs != Long.MAX_VALUE && random.nextInt(3) == 0 ? heldEvents : events).add(event);
    }
    return events;
  }

  /** Gives each replica other halves, and sometimes a flush between them. */
  private void sendEvents(ServingCluster cluster, List<Event> events, RandomGenerator random) {
    long watermarkMs = Math.min(cutTimeMs, cluster.simulation.getTimeMs());
    for (String nodeName : cluster.listRunningNodes()) {
      List<Event> shuffled = new ArrayList<>(events);
      Collections.shuffle(shuffled, random);
      int middle = shuffled.size() / 2;
      cluster.foldEvents(shuffled.subList(0, middle), nodeName::equals, 0);
      if (random.nextBoolean()) {
        cluster.simulation.await(cluster.getNode(nodeName).store().flush());
      }
      cluster.foldEvents(shuffled.subList(middle, shuffled.size()), nodeName::equals, watermarkMs);
    }
  }

  private void disturbCluster(ServingCluster cluster, RandomGenerator random) throws IOException {
    String nodeName = pickNode(cluster, random);
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        // Starts a cut, or ends it with a replay.
        cutTimeMs = cutTimeMs == Long.MAX_VALUE ? cluster.simulation.getTimeMs() : Long.MAX_VALUE;
        sendEvents(cluster, List.copyOf(heldEvents), random);
        heldEvents.clear();
      }
      case 2 -> {
        // As from a site node that returns with a batch that it never acknowledged.
        Event old = createdEvents.get(random.nextInt(createdEvents.size()));
        sendEvents(
            cluster,
            List.of(
                old.withSavedAtMs(old.savedAtMs() - PERIOD_MS),
                old.toBuilder().setEventId("delayed-" + random.nextLong()).build()),
            random);
      }
      case 3 -> {
        cluster.flushStores();
        cluster.simulation.getMachine(nodeName).cutPower();
        cluster.startNode(nodeName);
      }
      case 4 -> {
        for (String path : cluster.listTableFiles(nodeName)) {
          cluster.simulation.getMachine(nodeName).getDisk().loseFile(path);
        }
      }
      case 5 -> cluster.simulation.await(cluster.getNode(nodeName).store().compact());
      default -> cluster.simulation.runFor(5 * PERIOD_MS);
    }
  }

  private static String pickNode(ServingCluster cluster, RandomGenerator random) {
    return ServingPropertyTest.pickElement(cluster.listRunningNodes(), random);
  }
}
