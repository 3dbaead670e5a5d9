package com.caravel.adrollup.engine;

import static com.caravel.adrollup.engine.TestReports.formatRows;
import static com.caravel.adrollup.engine.TestReports.gatherReport;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.gather.Shortcut;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.reference.ReferenceEvaluator;
import com.caravel.adrollup.workload.reference.ReferenceReport;
import com.caravel.adrollup.workload.reference.RowComparison;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares reports with the reference evaluator, on random orders and conditions that reach every
 * shortcut of the merge.
 */
class MergePropertyTest {
  private static final Catalog CATALOG = new Catalog(1);
  private static final int EVENT_COUNT = 1_800;
  private static final int QUERY_COUNT = 120;
  private static final long START_MS = Instant.parse("2026-10-31T21:00:00Z").toEpochMilli();
  private static final long END_MS = START_MS + Duration.ofHours(6).toMillis();
  private static final Tuning TUNING = new Tuning(1024, 64, 32, 64, 32, 512, 1L << 40);
  private static final List<String> KEYS =
      List.of(
          "hour",
          "day_of_week",
          "campaign",
          "creative",
          "publisher",
          "country",
          "region",
          "device",
          "os",
          "type");
  private static final List<String> OPERATORS = List.of("gt", "gte", "lt", "lte", "eq", "ne");
  private static final List<Double> OPERANDS =
      List.of(-1.0, 0.0, 0.0, 0.5, 1.0, 2.0, 4.0, 2_000.0, 300_000.0);

  /** These shortcuts make no guess. */
  private static final Set<Shortcut> ALWAYS_PROVEN =
      Set.of(Shortcut.UNSATISFIABLE_HAVING, Shortcut.LEADING_KEYS, Shortcut.ZERO_GROUPS);

  private final Set<Shortcut> provenShortcuts = EnumSet.noneOf(Shortcut.class);
  private final Set<Shortcut> failedShortcuts = EnumSet.noneOf(Shortcut.class);

  /** The property {@code engine.seedCount} runs more seeds. */
  @Test
  void everyShortcutAndFailedProofMatchesTheReference() {
    for (int seed = 0; seed < Integer.getInteger("engine.seedCount", 8); seed++) {
      checkRandomReports(seed);
    }

    assertThat(provenShortcuts).containsExactlyInAnyOrder(Shortcut.values());
    assertThat(failedShortcuts).isEqualTo(EnumSet.complementOf(EnumSet.copyOf(ALWAYS_PROVEN)));
  }

  private void checkRandomReports(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    boolean hasNegativeAmounts = seed % 2 == 1;
    TestShards shards =
        new TestShards(
            seed,
            new EventGenerator(CATALOG, EVENT_COUNT + seed, START_MS, END_MS),
            List.of(3, 1, 2, 3).get(seed / 2 % 4),
            Settings.DEFAULTS.with("store_rollup_min_rows", "1").with("store_flush_interval", "1h"),
            seed % 5 == 0,
            event -> transformEvent(event, hasNegativeAmounts));
    EventLoop loop = shards.simulation.getMachine("us-east-1").start().loop();
    for (int index = 0; index < QUERY_COUNT; index++) {
      ShardEngine engine =
          new ShardEngine(
              loop,
              new Resources(selectElement(List.of(64_000L, 4_000_000L), random), TUNING),
              new ReportGatherer(
                  loop,
                  selectElement(List.of(150, 600, 2_400), random),
                  1,
                  (shortcut, isProven) ->
                      (isProven ? provenShortcuts : failedShortcuts).add(shortcut)));
      ObjectNode request = generateRequest(random);
      ReferenceReport expected = ReferenceEvaluator.evaluateQuery(request, shards.winningEvents);
      ReportQuery query = ReportQueryParser.parseQuery(request.toString());

      PartialResult report =
          shards.simulation.await(gatherReport(engine, shards, query, EVENT_COUNT * 2));

      String description = "seed=%d index=%d request=%s".formatted(seed, index, request);
      assertThat(RowComparison.findDifference(expected.getRows(), formatRows(query, report)))
          .as(description)
          .isEmpty();
      assertThat(report.isTruncated()).as(description).isEqualTo(expected.isTruncated());
      if (query.options().rowCount()) {
        assertThat(report.getRowCount() + report.getOmittedGroupCount())
            .as(description)
            .isEqualTo(expected.getRowCount());
      }
      assertThat(engine.getReservedBytes()).as(description).isZero();
    }
  }

  /**
   * Gives one advertiser all events, with enough clicks and conversions to fill a top-N, and
   * amounts that tie and cancel.
   */
  private static Event transformEvent(Event event, boolean hasNegativeAmounts) {
    int draw = Math.floorMod(event.eventId().hashCode(), 20);
    EventType type =
        draw < 2 ? EventType.CONVERSION : draw < 7 ? EventType.CLICK : EventType.IMPRESSION;
    EventBuilder builder =
        event.toBuilder().setAdvertiser(1).setType(type).setCreative(event.creative() % 40);
    if (event.revision() == 0) {
      return builder
          .setRevenueMicros(draw == 0 && hasNegativeAmounts ? -2_000 : draw < 2 ? 2_000 : 0)
          .setCostMicros(draw < 2 ? 0 : event.costMicros() / 1_000 * 1_000)
          .build();
    }
    long signMask = hasNegativeAmounts ? -1 : Long.MAX_VALUE;
    return builder
        .setCostMicros(event.costMicros() & signMask)
        .setRevenueMicros(event.revenueMicros() & signMask)
        .build();
  }

  private static ObjectNode generateRequest(RandomGenerator random) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", 1)
            .put("from", START_MS + random.nextInt(2) * 100_000L)
            .put("to", END_MS)
            .put("row_count", random.nextInt(10) == 0);
    List<String> keys =
        Stream.generate(() -> selectElement(KEYS, random))
            .limit(random.nextInt(1, 5))
            .distinct()
            .toList();
    keys.forEach(request.putArray("group_by")::add);
    List<String> metrics = Metric.BUILT_IN.stream().map(Metric::getFieldName).toList();
    request.putArray("metrics").add(selectElement(metrics, random));
    Stream.generate(() -> selectElement(random.nextInt(4) == 0 ? keys : metrics, random))
        .limit(random.nextInt(4))
        .distinct()
        .forEach(
            field ->
                request
                    .withArrayProperty("order_by")
                    .addObject()
                    .put("field", field)
                    .put("direction", random.nextBoolean() ? "asc" : "desc"));
    for (int remaining = random.nextInt(-1, 3); remaining > 0; remaining--) {
      request
          .withArrayProperty("having")
          .addObject()
          .put("metric", selectElement(metrics, random))
          .put("op", selectElement(OPERATORS, random))
          .put("value", selectElement(OPERANDS, random));
    }
    return random.nextInt(10) == 0
        ? request
        : request.put("limit", selectElement(List.of(1, 2, 5, 12, 40, 200), random));
  }

  private static <T> T selectElement(List<T> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }
}
