package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.workload.Catalog;
import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.QueryGenerator;
import com.caravel.adrollup.workload.WideQueries;
import com.caravel.adrollup.workload.WideSchema;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares reports on declared fields with the shards and the reference evaluator. */
class DeclaredFieldsTest {
  private static final Catalog CATALOG = new Catalog(1).withWideSchema();
  private static final long START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long END_MS =
      START_MS + ServingCluster.SEALED_DAY_COUNT * ServingCluster.DAY_MS;
  private static final int EVENT_COUNT = 2_000;
  private static final int QUERY_COUNT = 60;

  /** The property {@code serving.seedCount} runs more seeds. */
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("serving.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tablesAndTheirDeltasHaveDeclaredFields(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    ServingCluster cluster = new ServingCluster(seed, 2, ServingCluster.SETTINGS);
    cluster.publishSchema(WideSchema.SCHEMA);
    EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT + seed, START_MS, END_MS);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> generator.getAdvertiserEvent(index, index % 20 == 0 ? 1 : 0))
            .toList();
    // With every third seed, only the delta has anything declared.
    Map<Boolean, List<Event>> eventsByLateness =
        events.stream()
            .map(
                event ->
                    seed % 3 == 2
                        ? event.toBuilder().setDeclared(DeclaredValues.NONE).build()
                        : event)
            .collect(
                Collectors.partitioningBy(
                    event -> seed % 3 == 2 ? event.type().isDeclared() : random.nextInt(20) == 0));
    cluster.foldEvents(Objects.requireNonNull(eventsByLateness.get(false)));
    cluster.sealDays();
    cluster.waitForTables();
    cluster.foldEvents(Objects.requireNonNull(eventsByLateness.get(true)));
    cluster.foldEvents(
        events.stream()
            .filter(_ -> random.nextInt(10) == 0)
            .map(event -> correctEvent(event, random))
            .toList());

    QueryGenerator queries =
        new QueryGenerator(CATALOG, START_MS, END_MS, rank -> rank % 4 == 1 ? 1 : 0);
    int servedCount = 0;
    int declaredCount = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      ObjectNode request = ServingPropertyTest.createRequest(queries, index, random);
      if (index % 5 > 0 && !request.has("compare")) {
        request = WideQueries.widenRequest(request, generator, random);
      }
      if (ServingCluster.countServingRows(cluster.checkRequest("central-1", request)) > 0) {
        servedCount++;
        declaredCount += readsDeclaredDimension(request) ? 1 : 0;
      }
    }
    assertThat(servedCount).isGreaterThan(QUERY_COUNT / 3);
    assertThat(declaredCount).isGreaterThan(QUERY_COUNT / 10);
  }

  @Test
  void dashboardsByADeclaredDimensionReadTablesOnceThoseHaveIt() {
    ServingCluster cluster = new ServingCluster(1, 2, ServingCluster.SETTINGS);
    cluster.publishSchema(WideSchema.SCHEMA.retainFields(field -> !field.name().equals("deal_id")));
    EventGenerator generator = new EventGenerator(CATALOG, EVENT_COUNT, START_MS, END_MS);
    cluster.foldEvents(
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(index -> generator.getAdvertiserEvent(index, index % 20 == 0 ? 1 : 0))
            .toList());
    cluster.sealDays();
    cluster.waitForTables();
    Set<String> firstFiles = cluster.listHoldersByFile().keySet();
    cluster.publishSchema(WideSchema.SCHEMA);

    assertThat(countServingRows(cluster, 0, "gender")).isPositive();
    assertThat(countServingRows(cluster, 0, "deal_id")).isZero();
    cluster.waitForTables();
    // The coordinator's directory of the earlier tables expires.
    cluster.simulation.runFor(31_000);
    for (int rank = 0; rank < 2; rank++) {
      assertThat(countServingRows(cluster, rank, "deal_id", "day", "device")).isPositive();
      assertThat(countServingRows(cluster, rank, "city", "experiment", "os")).isPositive();
      assertThat(countServingRows(cluster, rank, "page_url")).isZero();
      assertThat(countServingRows(cluster, rank, "deal_id", "publisher")).isZero();
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
    assertThat(firstFiles)
        .allMatch(
            path -> cluster.listHoldersByFile().containsKey(path) != path.contains("-declared"));
  }

  private static long countServingRows(ServingCluster cluster, int rank, String... keys) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", CATALOG.getAdvertiserId(rank))
            .put("limit", 5)
            .put("from", START_MS)
            .put("to", END_MS);
    List.of(keys).forEach(request.putArray("group_by")::add);
    request.putArray("order_by").addObject().put("field", "margin_percent");
    return ServingCluster.countServingRows(cluster.checkRequest("central-1", request));
  }

  /** Voids the event, or changes nothing but one declared amount. */
  private static Event correctEvent(Event event, RandomGenerator random) {
    Measure amount = Measure.ofAmount(Measure.BUILT_IN_AMOUNT_COUNT + random.nextInt(3));
    return event.toBuilder()
        .setRevision(1)
        .setVoid(random.nextInt(3) == 0)
        .setDeclared(
            event.declared().withAmount(amount, random.nextBoolean() ? -7 : Long.MAX_VALUE))
        .build();
  }

  private static boolean readsDeclaredDimension(JsonNode request) {
    return WideSchema.SCHEMA.listDimensions().stream()
        .anyMatch(
            dimension ->
                dimension.isDeclared()
                    && request.toString().contains('"' + dimension.getFieldName() + '"'));
  }
}
