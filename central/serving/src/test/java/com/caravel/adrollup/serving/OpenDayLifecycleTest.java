package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.serving.lifecycle.TableManifest;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.Retention;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when open days get tables, and how they are joined, replaced and handed over. */
class OpenDayLifecycleTest {
  private static final long DAY_MS = ServingCluster.DAY_MS;
  private static final long PERIOD_MS = 4_000;
  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final String COORDINATOR = "central-1";
  private static final int PERIOD_EVENT_COUNT = 300;

  /** One bucket, one summary and four partitions. */
  private static final int TABLES_PER_RANGE = 6;

  private static final long DAY_START_MS = Simulation.START_TIME_MS - DAY_MS;

  /** The day closes this long after the start of a test. */
  private static final long CLOSING_DELAY_MS = 200_000;

  private final ServingCluster cluster =
      new ServingCluster(
          1,
          2,
          ServingCluster.SETTINGS
              .with("max_lateness", CLOSING_DELAY_MS + "ms")
              .with("store_cutoff_period", PERIOD_MS + "ms")
              .with("serving_range_rows", "100")
              .with("serving_partition_rows", "400"));
  private int nextEventIndex;

  @Test
  void buildsEachPeriodOnceAndThenJoinsThem() {
    runPeriods(3);
    settleTables();
    assertThat(listCutoffs()).hasSize(3);
    long buildCount = cluster.sumStatuses(ServingStatus::buildCount);
    assertThat(buildCount).isEqualTo(cluster.listHoldersByFile().size());

    runIdlePeriods(25);
    settleTables();
    assertThat(listCutoffs()).hasSize(1);
    assertThat(cluster.listHoldersByFile())
        .hasSize(TABLES_PER_RANGE)
        .allSatisfy((_, holders) -> assertThat(holders.size()).isBetween(2, 3));
    assertThat(cluster.sumStatuses(ServingStatus::buildCount))
        .isEqualTo(buildCount + TABLES_PER_RANGE);
    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isZero();
  }

  @Test
  void rangesAndTheSealedDayAreJoinedFromTheirPartsUnlessTheRowsDiffer() {
    cluster.foldEvents(createEvents(4 * PERIOD_EVENT_COUNT));
    runPeriods(3);
    settleTables();
    assertThat(listManifests()).noneMatch(manifest -> manifest.sourceNodes().isEmpty());
    Event corrected =
        cluster.getWinningEvents().stream()
            .filter(event -> event.advertiser() == SMALL)
            .findFirst()
            .orElseThrow();
    cluster.foldEvents(
        List.of(
            corrected.toBuilder()
                .setRevision(1)
                .setCostMicros(-5)
                .build()
                .withSavedAtMs(cluster.simulation.getTimeMs())));

    runIdlePeriods(25);
    settleTables();
    assertThat(listManifests())
        .hasSize(TABLES_PER_RANGE)
        .allMatch(
            manifest ->
                manifest.sourceNodes().isEmpty()
                    != manifest.digests().streamKeys().anyMatch(id -> id == SMALL));
    assertThat(countShardRows(LARGE)).isZero();

    runIdlePeriods((int) (CLOSING_DELAY_MS / PERIOD_MS));
    cluster.sealDay(DAY_START_MS, _ -> true);
    cluster.waitForTables();
    assertThat(listManifests())
        .filteredOn(manifest -> manifest.id().key().saved().isSealed())
        .hasSize(TABLES_PER_RANGE)
        .allMatch(
            manifest ->
                manifest.sourceNodes().isEmpty()
                    != manifest.digests().streamKeys().anyMatch(id -> id == SMALL));
    assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isZero();
  }

  @Test
  void aCorruptPartIsNotJoined() throws IOException {
    runPeriods(3);
    settleTables();
    Map.Entry<String, List<String>> part = cluster.listHoldersByFile().entrySet().iterator().next();

    runIdlePeriods(11);
    for (String holder : part.getValue()) {
      cluster.corruptFile(holder, part.getKey());
    }
    runIdlePeriods(20);
    settleTables();

    assertThat(listCutoffs()).hasSize(1);
    assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
  }

  private List<TableManifest> listManifests() {
    List<TableManifest> manifests = new ArrayList<>();
    cluster
        .listHoldersByFile()
        .forEach(
            (path, holders) -> {
              try (ServingTable table =
                  TableFile.open(cluster.getNode(holders.getFirst()).environment().disk(), path)) {
                manifests.add(
                    Json.fromBytes(ByteBuffer.wrap(table.getAttachment()), TableManifest.class));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    return manifests;
  }

  @Test
  void cutoffsAdvanceWhileAHolderIsDown() {
    runPeriods(2);
    settleTables();
    String holder =
        cluster.listHoldersByFile().values().stream()
            .filter(holders -> holders.size() == 2)
            .flatMap(List::stream)
            .filter(name -> !name.equals(COORDINATOR))
            .findFirst()
            .orElseThrow();

    cluster.killNode(holder);
    runPeriods(1);
    runIdlePeriods(4);

    assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
  }

  @Test
  void aRestartedReplicaDividesALargeSegmentInTheBackground() {
    cluster.changeSettings(
        settings ->
            settings.with("store_segment_rows", "64000").with("serving_range_rows", "30000"),
        Retention.KEEP_ALL);
    List<Event> events = new ArrayList<>(createEvents(36_000));
    // These are too few for segments of their own.
    createEvents(160)
        .forEach(event -> events.add(event.withSavedAtMs(event.savedAtMs() + PERIOD_MS)));
    cluster.foldEvents(events);
    settleTables();
    settleTables();
    assertThat(listCutoffs()).hasSize(1);
    assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isPositive();
    for (String nodeName : cluster.listRunningNodes()) {
      cluster.killNode(nodeName);
      cluster.startNode(nodeName);
    }
    settleTables();

    assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isZero();
    for (int round = 0; round < 6; round++) {
      cluster.simulation.runFor(ServingCluster.ROUND_MS);
      cluster
          .listRunningNodes()
          .forEach(name -> cluster.executeRequest(name, createRequest(SMALL)));
    }
    assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isPositive();
  }

  @Test
  void cutoffsStayBehindTheWatermark() {
    long watermarkMs = cluster.simulation.getTimeMs();
    cluster.foldEvents(createEvents(PERIOD_EVENT_COUNT), _ -> true, watermarkMs);
    cluster.simulation.runFor(5 * PERIOD_MS);
    assertThat(listCutoffs()).isEmpty();

    settleTables();
    assertThat(listCutoffs()).hasSize(1);
  }

  @Test
  void fewEventsWaitForMore() {
    cluster.foldEvents(createEvents(60));
    settleTables();
    assertThat(listCutoffs()).isEmpty();

    cluster.foldEvents(createEvents(60));
    settleTables();
    assertThat(listCutoffs()).hasSize(1);
  }

  @Test
  void aSmallOpenDayStaysOnTheShards() {
    cluster.changeSettings(
        settings -> settings.with("serving_min_day_rows", "500"), Retention.KEEP_ALL);
    runPeriods(1);
    settleTables();
    assertThat(listCutoffs()).isEmpty();

    runPeriods(2);
    settleTables();
    assertThat(listCutoffs()).hasSize(2);
  }

  @Test
  void aRestartOfAllNodesRebuildsNothing() {
    runPeriods(2);
    settleTables();
    Map<String, List<String>> expected = cluster.listHoldersByFile();

    for (String nodeName : cluster.listRunningNodes()) {
      cluster.killNode(nodeName);
      cluster.startNode(nodeName);
    }
    cluster.waitForTables();

    assertThat(cluster.listHoldersByFile()).isEqualTo(expected);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isZero();
  }

  @Test
  void theShardsReadOnlyWhatWasSavedOrDisplacedAfterTheCutoff() {
    runPeriods(3);
    settleTables();
    assertThat(countShardRows(LARGE)).isZero();

    Event corrected =
        cluster.getWinningEvents().stream()
            .filter(event -> event.advertiser() == LARGE)
            .findFirst()
            .orElseThrow();
    cluster.foldEvents(
        List.of(
            corrected.toBuilder()
                .setRevision(1)
                .setVoid(true)
                .build()
                .withSavedAtMs(cluster.simulation.getTimeMs())));
    cluster.foldEvents(createEvents(10));
    cluster.flushStores();

    assertThat(countShardRows(LARGE)).isEqualTo(9 + 1);
    assertThat(countShardRows(SMALL)).isEqualTo(1);
  }

  @Test
  void theShardsAnswerIfTheCutoffDividesALargeCube() {
    cluster.changeSettings(
        settings -> settings.with("store_segment_rows", "16000"), Retention.KEEP_ALL);
    cluster.foldEvents(createEvents(3_000));
    settleTables();
    long watermarkMs = cluster.simulation.getTimeMs();
    cluster.foldEvents(createEvents(3_000), _ -> true, watermarkMs);
    assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isPositive();

    cluster
        .listRunningNodes()
        .forEach(name -> cluster.simulation.await(cluster.getNode(name).store().compact()));

    assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isZero();
    assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isPositive();
  }

  @Test
  void aReportByPublisherReadsMoreOfADividedCubeBeforeTheShardsAnswer() {
    cluster.changeSettings(
        settings -> settings.with("store_segment_rows", "16000"), Retention.KEEP_ALL);
    cluster.foldEvents(createEvents(16_000));
    settleTables();
    cluster.foldEvents(createEvents(3_600), _ -> true, cluster.simulation.getTimeMs());
    cluster
        .listRunningNodes()
        .forEach(name -> cluster.simulation.await(cluster.getNode(name).store().compact()));
    ObjectNode byCampaign = createRequest(LARGE);
    byCampaign.putArray("group_by").add("campaign");

    assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isPositive();
    assertThat(ServingCluster.countServingRows(cluster.checkRequest(COORDINATOR, byCampaign)))
        .isZero();
    assertThat(ServingCluster.countServingRows(checkReport(LARGE)))
        .as("the rows of tables after a negotiation")
        .isPositive();
  }

  @Test
  void everyReportReadsTablesDuringAndAfterAReplay() {
    cluster.changeSettings(
        settings -> settings.with("store_segment_rows", "16000"), Retention.KEEP_ALL);
    runPeriods(2);
    settleTables();
    long earlierRowCount = ServingCluster.countServingRows(checkReport(LARGE));
    long cutMs = cluster.simulation.getTimeMs();
    List<Event> backlog = createEvents(12_000);
    cluster.simulation.runFor(2 * PERIOD_MS);

    for (int start = 0; start < backlog.size(); start += 2_000) {
      List<Event> events = new ArrayList<>(backlog.subList(start, start + 2_000));
      events.addAll(createEvents(1_500));
      cluster.foldEvents(events, _ -> true, cutMs);
      cluster.simulation.runFor(ServingCluster.ROUND_MS);
      assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isPositive();
    }
    cluster.foldEvents(List.of(), _ -> true, cutMs + 2 * PERIOD_MS + 3 * ServingCluster.ROUND_MS);
    for (int round = 0; round < 10; round++) {
      cluster.simulation.runFor(ServingCluster.ROUND_MS);
      assertThat(ServingCluster.countServingRows(checkReport(LARGE))).isPositive();
    }

    // The idle day now gets its cubes.
    cluster.simulation.runFor(20 * ServingCluster.ROUND_MS);
    cluster.waitForTables();
    assertThat(ServingCluster.countServingRows(checkReport(LARGE)))
        .as("the rows of tables, which now have the replayed events")
        .isGreaterThan(earlierRowCount);
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void aBodyThatArrivesAfterItsCutoffRebuildsOnlyItsOwnTable() {
    long savedAtMs = cluster.simulation.getTimeMs();
    runPeriods(3);
    settleTables();
    long buildCount = cluster.sumStatuses(ServingStatus::buildCount);

    cluster.foldEvents(List.of(createEvent(1_000_000).withSavedAtMs(savedAtMs)));
    assertThat(ServingCluster.countServingRows(checkReport(SMALL))).isZero();

    cluster.simulation.runFor(2 * PERIOD_MS);
    cluster.waitForTables();
    assertThat(countShardRows(SMALL)).isZero();
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(buildCount + 1);
  }

  @Test
  void everyReportReadsTablesWhileRangesAreJoinedAndTheDayIsSealed() {
    runPeriods(3);
    settleTables();
    while (cluster.simulation.getTimeMs()
        < Simulation.START_TIME_MS + CLOSING_DELAY_MS + 5 * PERIOD_MS) {
      runIdlePeriods(1);
      assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
    }

    cluster.sealDay(DAY_START_MS, _ -> true);
    for (int step = 0; step < 40; step++) {
      cluster.simulation.runFor(ServingCluster.ROUND_MS / 4);
      assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
    }
    assertThat(cluster.listHoldersByFile().keySet()).anyMatch(path -> !path.contains("_before"));

    cluster.simulation.runFor(725 * PERIOD_MS);
    assertThat(listCutoffs()).isEmpty();
    assertThat(countShardRows(LARGE) + countShardRows(SMALL)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void aPurgeDeletesTheAdvertisersTablesAndKeepsThoseOfEnoughOtherRows(int periodCount) {
    runPeriods(periodCount);
    settleTables();

    cluster.changeSettings(
        settings -> settings.with("purged_advertisers", Long.toString(LARGE)),
        new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(LARGE)));
    assertThat(cluster.executeRequest(COORDINATOR, createRequest(LARGE)).get("rows")).isEmpty();

    cluster.simulation.runFor(5 * PERIOD_MS);
    cluster.waitForTables();
    assertThat(cluster.listHoldersByFile().keySet())
        .noneMatch(path -> path.contains("_advertiser" + LARGE + "_"));
    assertThat(ServingCluster.countServingRows(checkReport(SMALL)) > 0).isEqualTo(periodCount == 6);
  }

  /** Checks a report that must read tables, and returns the rows that it read on the shards. */
  private long countShardRows(long advertiser) {
    JsonNode answer = checkReport(advertiser);
    assertThat(ServingCluster.countServingRows(answer)).isPositive();
    return answer.requiredAt("/stats/raw_rows_scanned").asLong()
        + answer.requiredAt("/stats/rollup_rows_scanned").asLong();
  }

  private JsonNode checkReport(long advertiser) {
    return cluster.checkRequest(COORDINATOR, createRequest(advertiser));
  }

  private static ObjectNode createRequest(long advertiser) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", DAY_START_MS)
            .put("to", DAY_START_MS + DAY_MS);
    request.putArray("group_by").add("publisher");
    return request;
  }

  private void runPeriods(int periodCount) {
    for (int period = 0; period < periodCount; period++) {
      cluster.foldEvents(createEvents(PERIOD_EVENT_COUNT));
      cluster.simulation.runFor(PERIOD_MS);
    }
  }

  private void runIdlePeriods(int periodCount) {
    for (int period = 0; period < periodCount; period++) {
      cluster.simulation.runFor(PERIOD_MS);
      cluster.foldEvents(List.of());
    }
  }

  /** Moves the cutoff past all events, and waits for their tables. */
  private void settleTables() {
    runIdlePeriods(2);
    cluster.simulation.runFor(2 * ServingCluster.ROUND_MS);
    cluster.waitForTables();
  }

  private List<Long> listCutoffs() {
    return cluster.listHoldersByFile().keySet().stream()
        .filter(path -> path.contains("_before"))
        .map(path -> Long.parseLong(path.replaceAll(".*_before(\\d+)_.*", "$1")))
        .distinct()
        .toList();
  }

  private List<Event> createEvents(int count) {
    return IntStream.range(0, count).mapToObj(_ -> createEvent(nextEventIndex++)).toList();
  }

  private Event createEvent(int index) {
    return Event.builder(
            "event-" + index,
            DAY_START_MS + index * 7_919L % 1_000 * 80_000,
            EventType.IMPRESSION,
            index % 10 == 0 ? SMALL : LARGE)
        .setCampaign(index % 7)
        .setPublisher("publisher-" + index % 23)
        .setCostMicros(index)
        .build()
        .withSavedAtMs(cluster.simulation.getTimeMs());
  }
}
