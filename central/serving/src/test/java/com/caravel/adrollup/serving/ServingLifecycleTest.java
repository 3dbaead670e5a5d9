package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.simulation.SimulatedNetwork;
import com.caravel.adrollup.store.Retention;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks where tables are, when reports read them, and how they follow each kind of change. */
class ServingLifecycleTest {
  private static final long DAY_MS = ServingCluster.DAY_MS;
  private static final long FIRST_DAY_MS = ServingCluster.FIRST_DAY_MS;
  private static final long LARGE = 1;
  private static final long SMALL = 2;

  /** Shares the bucket of {@link #SMALL}. */
  private static final long NEIGHBOR =
      LongStream.iterate(SMALL + 1, id -> id + 1)
          .filter(id -> TableSlot.findBucket(id) == TableSlot.findBucket(SMALL))
          .findFirst()
          .orElseThrow();

  private static final String COORDINATOR = "central-1";

  /** On each day one bucket, one summary and four partitions. */
  private static final int TABLES_PER_DAY = 6;

  private static final int TABLE_COUNT = TABLES_PER_DAY * ServingCluster.SEALED_DAY_COUNT;

  /** Exceeds the time for which the simulator delays a task on a worker. */
  private static final long DISK_DELAY_MS = ServingCluster.ROUND_MS / 4;

  private final ServingCluster cluster = new ServingCluster(1, 2, ServingCluster.SETTINGS);

  @BeforeEach
  void sealEvents() {
    cluster.foldEvents(
        IntStream.range(0, 900).mapToObj(ServingLifecycleTest::createEvent).toList());
    cluster.sealDays();
  }

  @Test
  void buildsEachTableOnceAndKeepsItOnDifferentShards() {
    assertThat(cluster.sumStatuses(ServingStatus::pendingCount)).isPositive();
    cluster.waitForTables();

    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(TABLE_COUNT);
    assertFullyReplicated();
    for (long advertiser : List.of(LARGE, SMALL)) {
      for (String key : List.of("publisher", "campaign")) {
        JsonNode stats =
            cluster.checkRequest(COORDINATOR, createRequest(advertiser, key)).get("stats");
        assertThat(stats.get("serving_rows_scanned").asLong()).isPositive();
        assertThat(
                stats.get("raw_rows_scanned").asLong() + stats.get("rollup_rows_scanned").asLong())
            .isZero();
      }
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void nothingIsPendingForADayThatOnlyOneReplicaHasSealed() {
    long dayStartMs = FIRST_DAY_MS - DAY_MS;
    cluster.foldEvents(
        IntStream.range(0, 20)
            .mapToObj(index -> createEvent(index).toBuilder().setEventTimeMs(dayStartMs).build())
            .toList());
    cluster.flushStores();
    cluster.simulation.runFor(3 * ServingCluster.ROUND_MS);

    cluster.sealDay(dayStartMs, COORDINATOR::equals);
    cluster.waitForTables();

    assertFullyReplicated();
  }

  @Test
  void rawReportsAndBillingReadNoTable() {
    cluster.waitForTables();
    ObjectNode request = createRequest(SMALL, "campaign");

    Report report =
        cluster.simulation.await(
            cluster
                .getNode(COORDINATOR)
                .queries()
                .executeOnShards(ReportQueryParser.parseQuery(request.toString())));

    assertThat(report.stats().servingRowsScanned()).isZero();
    assertThat(
            ServingCluster.countServingRows(
                cluster.executeRequest(COORDINATOR, request.put("source", "raw"))))
        .isZero();
  }

  @Test
  void addsSignedDeltasBeforeRankingAndFiltering() {
    cluster.waitForTables();
    List<Event> corrections = new ArrayList<>();
    for (Event event : cluster.getWinningEvents()) {
      EventBuilder correction = event.toBuilder().setRevision(1);
      switch (event.publisher()) {
        case "publisher-0" -> corrections.add(correction.setVoid(true).build());
        case "publisher-1" ->
            corrections.add(correction.setCostMicros(-event.costMicros()).build());
        case "publisher-2" -> corrections.add(correction.setCostMicros(1_000_000).build());
        default -> {}
      }
    }
    cluster.foldEvents(corrections);

    for (long advertiser : List.of(LARGE, SMALL)) {
      assertThat(listPublishers(createRequest(advertiser, "publisher")))
          .hasSize(6)
          .doesNotContain("publisher-0");
      ObjectNode top = createRequest(advertiser, "publisher").put("limit", 1);
      top.putArray("order_by").addObject().put("field", "cost_micros").put("direction", "desc");
      assertThat(listPublishers(top)).containsExactly("publisher-2");
      ObjectNode negative = createRequest(advertiser, "publisher");
      negative
          .putArray("having")
          .addObject()
          .put("metric", "cost_micros")
          .put("op", "lt")
          .put("value", 0);
      assertThat(listPublishers(negative)).containsExactly("publisher-1");
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void shardsAnswerOnlyTheDayWhoseDeltaIsTooLarge() {
    cluster.waitForTables();
    cluster.changeSettings(settings -> settings.with("max_result_rows", "8"), Retention.KEEP_ALL);
    cluster.foldEvents(
        cluster.getWinningEvents().stream()
            .filter(event -> event.eventTimeMs() < FIRST_DAY_MS + DAY_MS)
            .map(event -> event.toBuilder().setRevision(1).setCostMicros(1).build())
            .toList());

    assertThat(countServingRows(COORDINATOR, LARGE)).isPositive();
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isEqualTo(1);
  }

  @Test
  void rebuildsATableThatItsVerifierRejects() throws IOException {
    List<String> holders = listHolders(SMALL);
    SimulatedDisk disk = cluster.simulation.getMachine(holders.getFirst()).getDisk();
    cluster.simulation.getNetwork().setRequestsBlocked(holders.getLast(), holders.getFirst(), true);
    cluster.simulation.runFor(20 * ServingCluster.ROUND_MS);
    List<String> builtPaths =
        disk.getFileSizes().keySet().stream()
            .filter(path -> path.startsWith("serving/tables/") && path.endsWith(".tmp"))
            .toList();
    for (String path : builtPaths) {
      cluster.corruptFile(holders.getFirst(), path);
    }

    cluster.simulation.getNetwork().unblockAll();
    cluster.waitForTables();

    assertThat(cluster.sumStatuses(ServingStatus::corruptCount))
        .isPositive()
        .isEqualTo(builtPaths.size());
    assertThat(cluster.sumStatuses(ServingStatus::buildCount))
        .isGreaterThanOrEqualTo(TABLE_COUNT + builtPaths.size());
    assertThat(countServingRows(COORDINATOR, SMALL)).isPositive();
  }

  @Test
  void aTableIsNeverVerifiedAgainstTheReplicaThatItWasBuiltFrom() {
    cluster.startNode("central-2", WrongExports::wrapSnapshot);
    cluster.killNode("central-1");
    cluster.killNode("central-3");

    cluster.simulation.runFor(60 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isPositive();
    assertThat(countServingRows("central-4", SMALL)).isZero();
    assertThat(countServingRows("central-4", LARGE)).isZero();
  }

  @Test
  void verificationRejectsTablesFromAReplicaThatExportsWrongAmounts() {
    cluster.startNode("central-2", WrongExports::wrapSnapshot);

    for (int round = 0; round < 30; round++) {
      cluster.simulation.runFor(ServingCluster.ROUND_MS);
      var _ = countServingRows(COORDINATOR, round % 2 == 0 ? LARGE : SMALL);
    }

    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isPositive();
    assertThat(cluster.sumStatuses(ServingStatus::tableCount)).isPositive();
  }

  @Test
  void readsNoTableBeforeAnotherNodeHasVerifiedIt() {
    List<String> holders = listHolders(SMALL);
    cluster.simulation.getNetwork().setBlocked(holders.getLast(), holders.getFirst(), true);
    cluster.simulation.runFor(40 * ServingCluster.ROUND_MS);
    String coordinator = findOtherNode(holders);

    assertThat(
            cluster
                .simulation
                .await(cluster.getNode(holders.getFirst()).serving().fetchStatus())
                .buildCount())
        .isPositive();
    assertThat(countServingRows(coordinator, SMALL)).isZero();
    cluster.simulation.getNetwork().unblockAll();
    cluster.waitForTables();
    assertThat(countServingRows(coordinator, SMALL)).isPositive();
  }

  @Test
  void resealInvalidatesOnlyTheChangedAdvertiserAndDay() {
    cluster.waitForTables();
    Set<String> initialFiles = cluster.listHoldersByFile().keySet();
    cluster.foldEvents(
        List.of(Event.builder("backfill", FIRST_DAY_MS, EventType.CLICK, SMALL).build()));
    cluster.sealDay(FIRST_DAY_MS, _ -> true);

    for (int step = 0; step < 40; step++) {
      assertThat(countServingRows(COORDINATOR, SMALL)).isPositive();
      cluster.simulation.runFor(100);
    }
    cluster.waitForTables();

    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(TABLE_COUNT + 1);
    assertThat(cluster.listHoldersByFile().keySet())
        .filteredOn(initialFiles::contains)
        .hasSize(TABLE_COUNT - 1);
    assertFullyReplicated();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherCopyAnswersForAStoppedHolder(boolean isPaused) {
    cluster.waitForTables();
    List<String> holders = listHolders(SMALL);
    String coordinator = findOtherNode(holders);
    for (String holder : holders) {
      cluster.simulation.getMachine(holder).setPaused(true);
      if (!isPaused) {
        cluster.killNode(holder);
      }

      assertThat(
              ServingCluster.countServingRows(
                  cluster.executeRequest(coordinator, createRequest(SMALL, "publisher"))))
          .isPositive();

      cluster.startNode(holder);
      cluster.simulation.runFor(10 * ServingCluster.ROUND_MS);
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void reportSurvivesAHolderThatStopsAfterTheLookup() {
    cluster.waitForTables();
    List<String> holders = listHolders(SMALL);
    String coordinator = findOtherNode(holders);
    ObjectNode request = createRequest(SMALL, "publisher");
    JsonNode expectedRows = cluster.checkRequest(coordinator, request).get("rows");
    for (String holder : holders) {
      for (int delayMs = 0; delayMs < 40; delayMs += 3) {
        CompletableFuture<Report> report =
            cluster
                .getNode(coordinator)
                .queries()
                .execute(ReportQueryParser.parseQuery(request.toString()));
        cluster.simulation.runFor(delayMs);
        cluster.simulation.getMachine(holder).setPaused(true);
        ObjectNode answer = ServingCluster.formatReport(cluster.simulation.await(report));
        assertThat((Object) answer.get("rows")).isEqualTo(expectedRows);
        assertThat(ServingCluster.countServingRows(answer)).isPositive();
        cluster.simulation.getMachine(holder).setPaused(false);
        cluster.simulation.runFor(7 * ServingCluster.ROUND_MS);
      }
    }
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
    assertThat(
            cluster
                .simulation
                .await(cluster.getNode(coordinator).queries().fetchStatus())
                .hedgeCount())
        .isPositive();
  }

  @Test
  void otherNodesTakeOverFromALostNodeUntilItReturns() {
    cluster.waitForTables();
    Map<String, List<String>> initialHolders = cluster.listHoldersByFile();
    String lostNode = listHolders(SMALL).getFirst();
    long buildCount =
        cluster.sumStatuses(ServingStatus::buildCount)
            - cluster
                .simulation
                .await(cluster.getNode(lostNode).serving().fetchStatus())
                .buildCount();

    cluster.killNode(lostNode);
    cluster.simulation.runFor(200 * ServingCluster.ROUND_MS);
    assertFullyReplicated();
    cluster.startNode(lostNode);
    cluster.simulation.runFor(10 * ServingCluster.ROUND_MS);

    assertThat(cluster.listHoldersByFile()).isEqualTo(initialHolders);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(buildCount);
  }

  @Test
  void copiesACorruptTableAgainAlthoughNoReportReadsIt() throws IOException {
    cluster.waitForTables();
    Map<String, List<String>> initialHolders = cluster.listHoldersByFile();
    String holder = listHolders(SMALL).getFirst();
    List<String> paths = cluster.listTableFiles(holder);
    for (String path : paths) {
      cluster.corruptFile(holder, path);
    }

    cluster.simulation.runFor(20 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isEqualTo(paths.size());
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isEqualTo(TABLE_COUNT);
    assertThat(cluster.listHoldersByFile()).isEqualTo(initialHolders);
  }

  @Test
  void shardsAnswerWhileAllCopiesAreCorrupt() throws IOException {
    cluster.waitForTables();
    for (String nodeName : cluster.listRunningNodes()) {
      for (String path : cluster.listTableFiles(nodeName)) {
        cluster.corruptFile(nodeName, path);
      }
    }

    assertThat(countServingRows(COORDINATOR, SMALL)).isZero();
    assertThat(countServingRows(COORDINATOR, LARGE)).isZero();
    cluster.simulation.runFor(30 * ServingCluster.ROUND_MS);
    cluster.waitForTables();
    assertFullyReplicated();
    assertThat(countServingRows(COORDINATOR, LARGE)).isPositive();
  }

  @Test
  void restartKeepsTheTablesAndTheIndex() {
    cluster.waitForTables();
    Map<String, List<String>> initialHolders = cluster.listHoldersByFile();

    cluster.listRunningNodes().forEach(cluster::startNode);
    cluster.waitForTables();

    assertThat(cluster.listHoldersByFile()).isEqualTo(initialHolders);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isZero();
    assertThat(countServingRows(COORDINATOR, SMALL)).isPositive();
  }

  @Test
  void purgeDeletesTheAdvertisersTablesAtOnce() {
    cluster.waitForTables();

    cluster.changeSettings(
        settings -> settings.with("purged_advertisers", LARGE + "," + SMALL),
        new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(LARGE, SMALL)));

    assertThat(cluster.sumStatuses(ServingStatus::tableBytes)).isZero();
    for (long advertiser : List.of(LARGE, SMALL)) {
      assertThat(
              cluster
                  .executeRequest(COORDINATOR, createRequest(advertiser, "publisher"))
                  .get("rows"))
          .isEmpty();
    }
    cluster.simulation.runFor(DISK_DELAY_MS);
    assertThat(cluster.listHoldersByFile().keySet()).noneMatch(path -> path.contains("advertiser"));
    cluster.simulation.runFor(30 * ServingCluster.ROUND_MS);
    cluster.waitForTables();
    assertThat(cluster.listHoldersByFile()).hasSize(ServingCluster.SEALED_DAY_COUNT);
    assertThat(countServingRows(COORDINATOR, NEIGHBOR)).isPositive();
  }

  @Test
  void expiryDeletesTheDaysTablesAtOnce() {
    cluster.waitForTables();
    long floorMs = FIRST_DAY_MS + DAY_MS;

    cluster.changeSettings(
        settings ->
            settings.with("retention_raw_floor", LocalDate.ofEpochDay(floorMs / DAY_MS).toString()),
        new Retention(floorMs, Long.MIN_VALUE, Set.of()));

    ObjectNode request = createRequest(SMALL, "publisher");
    assertThat(ServingCluster.countServingRows(cluster.checkRequest(COORDINATOR, request)))
        .isPositive();
    assertThat(cluster.listHoldersByFile()).hasSize(TABLE_COUNT - TABLES_PER_DAY);
    request.withArrayProperty("group_by").add("campaign");
    assertThatThrownBy(() -> cluster.executeRequest(COORDINATOR, request))
        .isInstanceOfSatisfying(
            ServiceException.class, error -> assertThat(error.getCode()).isEqualTo("data_expired"));
  }

  @Test
  void turningTablesOffDeletesAllFiles() {
    cluster.waitForTables();

    cluster.changeSettings(
        settings -> settings.with("serving_tables", "false"), Retention.KEEP_ALL);
    cluster.simulation.runFor(3 * ServingCluster.ROUND_MS);

    assertThat(countServingRows(COORDINATOR, SMALL)).isZero();
    for (String nodeName : cluster.listRunningNodes()) {
      assertThat(cluster.simulation.getMachine(nodeName).getDisk().getFileSizes().keySet())
          .noneMatch(path -> path.startsWith("serving/"));
    }
  }

  @Test
  void warmUpScansTheTablesOfItsNode() {
    cluster.waitForTables();
    ServingService holder = cluster.getNode(listHolders(SMALL).getFirst()).serving();

    assertThat(cluster.simulation.await(holder.warmUpScans())).isGreaterThan(100);
    assertThat(countServingRows(COORDINATOR, SMALL)).isPositive();
  }

  @Test
  void reportOfAllAdvertisersNeedsNoRestartWhenABucketIsUnavailable() {
    ObjectNode request = createRequest(SMALL, "advertiser").without("advertiser");
    cluster.waitForTables();
    long servingRowCount =
        ServingCluster.countServingRows(cluster.checkRequest(COORDINATOR, request));
    assertThat(servingRowCount).isPositive();

    listHolders(SMALL).forEach(name -> cluster.simulation.getMachine(name).setPaused(true));

    assertThat(
            ServingCluster.countServingRows(
                cluster.checkRequest(findOtherNode(listHolders(SMALL)), request)))
        .isZero();
    listHolders(SMALL).forEach(name -> cluster.simulation.getMachine(name).setPaused(false));
    assertThat(cluster.sumStatuses(status -> status.routing().restartCount())).isZero();
  }

  @Test
  void smallDaysStayOnTheShards() {
    cluster.waitForTables();

    cluster.changeSettings(
        settings -> settings.with("serving_min_day_rows", "1000"), Retention.KEEP_ALL);
    cluster.waitForTables();

    assertThat(countServingRows(COORDINATOR, LARGE)).isZero();
    assertThat(cluster.listHoldersByFile()).isEmpty();
  }

  @Test
  void nearlyFullDiskLosesItsTables() {
    cluster.waitForTables();
    String holder = listHolders(SMALL).getFirst();
    SimulatedDisk disk = cluster.simulation.getMachine(holder).getDisk();

    disk.setTotalBytes(disk.getTotalBytes() - disk.getUsableBytes());
    cluster.simulation.runFor(2 * ServingCluster.ROUND_MS);

    assertThat(cluster.listTableFiles(holder))
        .noneMatch(path -> path.contains(LocalDate.ofEpochDay(FIRST_DAY_MS / DAY_MS).toString()));
    assertThat(countServingRows(findOtherNode(List.of(holder)), SMALL)).isPositive();
  }

  @Test
  void largeDiskThatIsMostlyTakenHoldsTables() {
    setFreeBytes(1L << 29);
    cluster.simulation.runFor(6 * ServingCluster.ROUND_MS);
    assertThat(cluster.sumStatuses(ServingStatus::tableCount)).isZero();
    assertThat(cluster.sumStatuses(ServingStatus::diskRefusalCount)).isPositive();

    setFreeBytes(15L << 30);
    cluster.waitForTables();
    setFreeBytes(3L << 29);
    cluster.simulation.runFor(3 * ServingCluster.ROUND_MS);

    assertFullyReplicated();
  }

  private void setFreeBytes(long freeBytes) {
    for (String nodeName : cluster.listRunningNodes()) {
      SimulatedDisk disk = cluster.simulation.getMachine(nodeName).getDisk();
      disk.setTotalBytes(252L << 30);
      disk.setForeignBytes(disk.getTotalBytes() - freeBytes);
    }
  }

  @Test
  void idleNodesExchangeOneSmallMessagePerPairAndRound() {
    cluster.waitForTables();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    long initialBytes = network.getByteCount();
    int roundCount = 20;

    cluster.simulation.runFor(roundCount * ServingCluster.ROUND_MS);

    int nodeCount = cluster.listRunningNodes().size();
    assertThat(network.getByteCount() - initialBytes)
        .isLessThan(400L * roundCount * nodeCount * (nodeCount - 1));
  }

  private static Event createEvent(int index) {
    long advertiser = index % 10 == 0 ? SMALL : index % 10 == 1 ? NEIGHBOR : LARGE;
    return Event.builder(
            "event-" + index,
            FIRST_DAY_MS + index * (ServingCluster.SEALED_DAY_COUNT * DAY_MS / 900),
            EventType.IMPRESSION,
            advertiser)
        .setCampaign(index % 3)
        .setPublisher("publisher-" + index % 7)
        .setCostMicros(1_000 - 100 * (index % 7))
        .build();
  }

  private static ObjectNode createRequest(long advertiser, String key) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", advertiser)
            .put("from", FIRST_DAY_MS)
            .put("to", FIRST_DAY_MS + ServingCluster.SEALED_DAY_COUNT * DAY_MS);
    request.putArray("group_by").add(key);
    return request;
  }

  private List<String> listPublishers(ObjectNode request) {
    ObjectNode answer = cluster.checkRequest(COORDINATOR, request);
    assertThat(ServingCluster.countServingRows(answer)).isPositive();
    return answer.get("rows").valueStream().map(row -> row.get("publisher").asText()).toList();
  }

  private long countServingRows(String coordinator, long advertiser) {
    return ServingCluster.countServingRows(
        cluster.checkRequest(coordinator, createRequest(advertiser, "publisher")));
  }

  private List<String> listHolders(long advertiser) {
    return new TablePlacement(cluster.getTopology(), Set.of())
        .listHolders(TableSlot.ofBucket(TableSlot.findBucket(advertiser)));
  }

  private String findOtherNode(List<String> nodeNames) {
    return cluster.listRunningNodes().stream()
        .filter(name -> !nodeNames.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private void assertFullyReplicated() {
    assertThat(cluster.listHoldersByFile())
        .hasSize(TABLE_COUNT)
        .allSatisfy(
            (path, holders) -> {
              assertThat(holders).as(path).hasSize(path.contains("summary") ? 3 : 2);
              assertThat(holders.stream().map(cluster.getTopology()::getShardOfNode).distinct())
                  .as(path)
                  .hasSize(2);
            });
  }
}
