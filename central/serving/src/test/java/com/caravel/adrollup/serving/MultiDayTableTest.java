package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.Retention;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks when multi-day tables exist, which of their days reports read, and what ends them. */
class MultiDayTableTest {
  private static final long DAY_MS = ServingCluster.DAY_MS;
  private static final int DAY_COUNT = 8;
  private static final long END_MS =
      ServingCluster.FIRST_DAY_MS - Math.floorMod(ServingCluster.FIRST_DAY_MS, DAY_COUNT * DAY_MS);
  private static final long START_MS = END_MS - DAY_COUNT * DAY_MS;
  private static final long LARGE = 1;
  private static final long SMALL = 2;
  private static final int EVENTS_PER_DAY = 240;
  private static final String COORDINATOR = "central-1";

  /** One summary and four partitions. */
  private static final int SLOT_COUNT = 5;

  private ServingCluster cluster = createCluster(0);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("serving.seedCount", 4));
  }

  @Test
  void joinsTheDaysOfALargeAdvertiserOnceAllAreSealed() {
    loadDays(DAY_COUNT - 1);
    assertThat(listMultiDayHolders()).isEmpty();
    long initialBuildCount = cluster.sumStatuses(ServingStatus::buildCount);

    sealDay(DAY_COUNT - 1);

    assertFullyReplicated();
    // The last day has a bucket too.
    assertThat(cluster.sumStatuses(ServingStatus::buildCount))
        .isEqualTo(initialBuildCount + 1 + 2 * SLOT_COUNT);
    long rowCount = countRows(0, DAY_COUNT);
    cluster.changeSettings(settings -> settings.with("serving_span_days", "1"), Retention.KEEP_ALL);
    cluster.waitForTables();
    assertThat(listMultiDayHolders()).isEmpty();
    assertThat(rowCount).isPositive().isLessThan(countRows(0, DAY_COUNT));
  }

  @Test
  void anOutdatedDayIsReadFromItsOwnTable() {
    loadDays(DAY_COUNT);
    Set<String> initialPaths = listMultiDayHolders().keySet();
    cluster.foldEvents(
        cluster.getWinningEvents().stream()
            .filter(event -> event.eventTimeMs() / DAY_MS == START_MS / DAY_MS + 3)
            .limit(20)
            .map(event -> event.toBuilder().setRevision(1).setCostMicros(-7).build())
            .toList());
    assertThat(countRows(0, DAY_COUNT)).isPositive();
    cluster.sealDay(START_MS + 3 * DAY_MS, _ -> true);

    for (int step = 0; step < 100; step++) {
      assertThat(countRows(0, DAY_COUNT)).isPositive();
      cluster.simulation.runFor(50);
    }
    cluster.waitForTables();

    assertFullyReplicated();
    assertThat(listMultiDayHolders().keySet()).doesNotContainAnyElementsOf(initialPaths);
  }

  @Test
  void aSlotThatOneDayLacksHasTheOtherDays() {
    cluster.foldEvents(
        IntStream.range(0, DAY_COUNT * EVENTS_PER_DAY)
            .filter(index -> index / EVENTS_PER_DAY != 2 || index % 10 == 1)
            .mapToObj(MultiDayTableTest::createEvent)
            .toList());
    sealDays(DAY_COUNT);

    assertFullyReplicated();
    for (int day = 0; day < DAY_COUNT; day++) {
      assertThat(countRows(day, DAY_COUNT)).isPositive();
    }
  }

  @Test
  void reportsDeleteCorruptTablesWhichAreThenBuiltAgain() throws IOException {
    loadDays(DAY_COUNT);
    for (Map.Entry<String, List<String>> file : listMultiDayHolders().entrySet()) {
      for (String nodeName : file.getValue()) {
        cluster.corruptFile(nodeName, file.getKey());
      }
    }

    var _ = countRows(0, DAY_COUNT);

    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isPositive();
    cluster.simulation.runFor(60 * ServingCluster.ROUND_MS);
    assertFullyReplicated();
    assertThat(countRows(0, DAY_COUNT)).isPositive();
  }

  @Test
  void restartKeepsTheTables() {
    loadDays(DAY_COUNT);
    Map<String, List<String>> initialHolders = listMultiDayHolders();

    cluster.listRunningNodes().forEach(cluster::startNode);
    cluster.waitForTables();

    assertThat(listMultiDayHolders()).hasSize(SLOT_COUNT).isEqualTo(initialHolders);
    assertThat(cluster.sumStatuses(ServingStatus::buildCount)).isZero();
  }

  @Test
  void purgeDeletesTheTablesAtOnce() {
    loadDays(DAY_COUNT);

    cluster.changeSettings(
        settings -> settings.with("purged_advertisers", Long.toString(LARGE)),
        new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(LARGE)));

    assertDeletedForGood();
    assertThat(cluster.executeRequest(COORDINATOR, createRequest(0, DAY_COUNT)).get("rows"))
        .isEmpty();
  }

  @Test
  void expiryOfTheFirstDayDeletesTheTablesAtOnce() {
    loadDays(DAY_COUNT);
    long floorMs = START_MS + DAY_MS;

    cluster.changeSettings(
        settings ->
            settings.with("retention_raw_floor", LocalDate.ofEpochDay(floorMs / DAY_MS).toString()),
        new Retention(floorMs, Long.MIN_VALUE, Set.of()));

    assertDeletedForGood();
    assertThat(countRows(1, DAY_COUNT)).isPositive();
  }

  @Test
  void amountsThatExceed64BitsLeaveTheDaysTablesAlone() {
    cluster.foldEvents(
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    createEvent(index).toBuilder()
                        .setEventId("large-" + index)
                        .setCostMicros(Long.MAX_VALUE)
                        .build())
            .toList());
    loadDays(DAY_COUNT);

    assertThat(listMultiDayHolders().keySet()).noneMatch(path -> path.contains("summary"));
    assertThat(countRows(0, DAY_COUNT)).isPositive();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomReportsEqualTheReferenceWhileDaysChange(int seed) throws IOException {
    cluster = createCluster(seed);
    RandomGenerator random = new SplittableRandom(seed);
    loadDays(DAY_COUNT);
    assertFullyReplicated();
    for (int step = 0; step < 12; step++) {
      TestRequests requests =
          new TestRequests(random, cluster.getWinningEvents(), START_MS, END_MS);
      for (int index = 0; index < 8; index++) {
        ObjectNode request =
            index % 2 == 0
                ? requests.createTopRequest()
                : requests.createRequest().put("advertiser", LARGE);
        var _ = cluster.checkRequest(pickNode(random), request);
        cluster.simulation.runFor(random.nextLong(600));
      }
      long dayStartMs = START_MS + random.nextInt(DAY_COUNT) * DAY_MS;
      cluster.foldEvents(
          cluster.getWinningEvents().stream()
              .filter(event -> event.eventTimeMs() / DAY_MS == dayStartMs / DAY_MS)
              .filter(_ -> random.nextInt(20) == 0)
              .map(event -> ServingPropertyTest.correctEvent(event, random.nextInt(6), random))
              .filter(event -> event.revenueMicros() < Long.MAX_VALUE)
              .toList());
      if (random.nextInt(4) > 0) {
        cluster.sealDay(dayStartMs, _ -> true);
      }
      String nodeName = pickNode(random);
      for (String path : cluster.listTableFiles(nodeName)) {
        if (random.nextInt(6) == 0) {
          cluster.simulation.getMachine(nodeName).getDisk().loseFile(path);
        }
      }
    }
  }

  private static ServingCluster createCluster(int seed) {
    return new ServingCluster(seed, 2, ServingCluster.SETTINGS);
  }

  private static Event createEvent(int index) {
    int day = index / EVENTS_PER_DAY;
    return Event.builder(
            "event-" + index,
            START_MS + day * DAY_MS + index % EVENTS_PER_DAY * 350_000L,
            index % 11 == 0 ? EventType.CLICK : EventType.IMPRESSION,
            index % 10 == 0 ? SMALL : LARGE)
        .setCampaign(index % 3)
        .setCreative(index % 4)
        .setPublisher("publisher-" + index % 16)
        .setPlacement("placement-" + (index % 50 == 1 ? day : index % 16))
        .setCostMicros(index % 97)
        .build();
  }

  private static ObjectNode createRequest(int startDay, int endDay) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", LARGE)
            .put("from", START_MS + startDay * DAY_MS)
            .put("to", START_MS + endDay * DAY_MS);
    request.putArray("group_by").add("publisher").add("campaign");
    return request;
  }

  private void loadDays(int sealedDayCount) {
    cluster.foldEvents(
        IntStream.range(0, DAY_COUNT * EVENTS_PER_DAY)
            .mapToObj(MultiDayTableTest::createEvent)
            .toList());
    sealDays(sealedDayCount);
  }

  private void sealDays(int dayCount) {
    cluster.flushStores();
    cluster.simulation.runFor(3 * ServingCluster.ROUND_MS);
    for (int day = 0; day < dayCount - 1; day++) {
      cluster.sealDay(START_MS + day * DAY_MS, _ -> true);
    }
    sealDay(dayCount - 1);
  }

  private void sealDay(int day) {
    cluster.sealDay(START_MS + day * DAY_MS, _ -> true);
    cluster.waitForTables();
    // A builder does not count the table that another node has just verified.
    cluster.simulation.runFor(ServingCluster.ROUND_MS);
  }

  private String pickNode(RandomGenerator random) {
    return ServingPropertyTest.pickElement(cluster.listRunningNodes(), random);
  }

  /** Checks the report of the days [startDay, endDay), and returns the rows that tables gave it. */
  private long countRows(int startDay, int endDay) {
    return ServingCluster.countServingRows(
        cluster.checkRequest(COORDINATOR, createRequest(startDay, endDay)));
  }

  private Map<String, List<String>> listMultiDayHolders() {
    Map<String, List<String>> holdersByFile = new TreeMap<>(cluster.listHoldersByFile());
    holdersByFile.keySet().removeIf(path -> !path.contains("_8days_"));
    return holdersByFile;
  }

  private void assertFullyReplicated() {
    assertThat(listMultiDayHolders())
        .hasSize(SLOT_COUNT)
        .allSatisfy(
            (path, holders) -> assertThat(holders).hasSize(path.contains("summary") ? 3 : 2));
  }

  private void assertDeletedForGood() {
    cluster.simulation.runFor(ServingCluster.ROUND_MS / 4);
    assertThat(listMultiDayHolders()).isEmpty();
    cluster.simulation.runFor(30 * ServingCluster.ROUND_MS);
    cluster.waitForTables();
    assertThat(listMultiDayHolders()).isEmpty();
  }
}
