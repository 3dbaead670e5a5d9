package com.caravel.adrollup.serving;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.StoreSnapshot;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks that a sealed day's tables are recounted, and that they answer for its archived rows. */
class OldDayTablesTest {
  private static final long DAY_START_MS = ServingCluster.FIRST_DAY_MS;
  private static final long ADVERTISER = 1;
  private static final List<String> FIRST_SHARD = List.of("central-1", "central-2", "central-3");

  private final ServingCluster cluster =
      new ServingCluster(1, 2, ServingCluster.SETTINGS.with("serving_partition_rows", "1000"));

  @BeforeEach
  void sealEvents() {
    cluster.foldEvents(
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            DAY_START_MS + index * 90_000L,
                            EventType.IMPRESSION,
                            ADVERTISER)
                        .setPublisher("publisher-" + index % 23)
                        .setCostMicros(index)
                        .build())
            .toList());
    cluster.sealDays();
  }

  @Test
  void aRecountReplacesATableThatPassedItsVerificationWithWrongRows() {
    FIRST_SHARD.forEach(name -> restartNode(name, WrongExports::wrapSnapshot));
    cluster.waitForTables();
    Set<String> wrongFiles = cluster.listHoldersByFile().keySet();
    assertThat(wrongFiles).hasSize(1);
    FIRST_SHARD.forEach(name -> restartNode(name, UnaryOperator.identity()));

    cluster.simulation.runFor(800 * ServingCluster.ROUND_MS);

    assertThat(cluster.listHoldersByFile().keySet())
        .hasSize(1)
        .doesNotContainAnyElementsOf(wrongFiles);
    assertThat(cluster.sumStatuses(ServingStatus::recountCount)).isPositive();
    assertThat(ServingCluster.countServingRows(cluster.checkRequest("central-1", createRequest())))
        .isPositive();
  }

  @Test
  void aRequestedRecountReportsEachWrongTableOnce() {
    FIRST_SHARD.forEach(name -> restartNode(name, WrongExports::wrapSnapshot));
    cluster.waitForTables();
    FIRST_SHARD.forEach(name -> restartNode(name, UnaryOperator.identity()));
    cluster.waitForTables();

    assertThat(recountDay(DAY_START_MS + ServingCluster.DAY_MS)).isEmpty();
    assertThat(recountDay(DAY_START_MS)).singleElement().asString().contains("other sums");

    cluster.waitForTables();
    assertThat(recountDay(DAY_START_MS)).isEmpty();
    assertThat(cluster.sumStatuses(ServingStatus::recountCount)).isEqualTo(1);
    assertThat(ServingCluster.countServingRows(cluster.checkRequest("central-1", createRequest())))
        .isPositive();
  }

  @Test
  void aRequestedRecountDeletesADamagedTableWithoutReportingIt() throws IOException {
    cluster.waitForTables();
    for (String nodeName : cluster.listRunningNodes()) {
      for (String path : cluster.listTableFiles(nodeName)) {
        cluster.corruptFile(nodeName, path);
      }
    }

    assertThat(recountDay(DAY_START_MS)).isEmpty();
    assertThat(cluster.sumStatuses(ServingStatus::corruptCount)).isPositive();
    assertThat(cluster.sumStatuses(ServingStatus::recountCount)).isZero();
  }

  @Test
  void aLostTableWhoseSealIsGoneIsNotPending() throws IOException {
    cluster.waitForTables();
    // Each replica ends with another seal, so the day keeps its first layout.
    for (String nodeName : FIRST_SHARD) {
      cluster.foldEvents(
          IntStream.range(0, 20)
              .mapToObj(
                  index ->
                      Event.builder(
                              nodeName + "-" + index, DAY_START_MS, EventType.CLICK, ADVERTISER)
                          .build())
              .toList());
      cluster.sealDay(DAY_START_MS, nodeName::equals);
    }
    for (String nodeName : cluster.listRunningNodes()) {
      for (String path : cluster.listTableFiles(nodeName)) {
        cluster.simulation.getMachine(nodeName).getDisk().loseFile(path);
      }
    }

    cluster.simulation.runFor(60 * ServingCluster.ROUND_MS);

    assertThat(cluster.sumStatuses(ServingStatus::tableCount)).isZero();
    assertThat(cluster.sumStatuses(ServingStatus::pendingCount)).isZero();
    assertThat(ServingCluster.countServingRows(cluster.checkRequest("central-1", createRequest())))
        .isZero();
  }

  @Test
  void tablesAnswerAnArchivedDayWithoutTheArchive() throws IOException {
    archiveDay();
    cluster.archive.setReachable(false);
    String holder = cluster.listHoldersByFile().values().iterator().next().getFirst();

    // The digests come from a peer, and the table from the other holder.
    for (String nodeName : Set.copyOf(List.of(holder, "central-1"))) {
      deleteServingFiles(nodeName);
    }
    cluster.waitForTables();

    assertThat(cluster.listHoldersByFile().values())
        .singleElement()
        .satisfies(holders -> assertThat(holders).hasSize(2));
    for (String nodeName : cluster.listRunningNodes()) {
      JsonNode answer = cluster.executeRequest(nodeName, createRequest());
      assertThat(ServingCluster.countServingRows(answer)).isPositive();
      assertThat(
              answer
                  .get("rows")
                  .valueStream()
                  .mapToLong(row -> row.get("impressions").asLong())
                  .sum())
          .isEqualTo(300);
    }
  }

  @Test
  void aLostTableIsNotBuiltFromTheArchive() throws IOException {
    archiveDay();
    long downloadedBytes = cluster.archive.getDownloadedBytes();

    for (String holder : cluster.listHoldersByFile().values().iterator().next()) {
      deleteServingFiles(holder);
    }
    cluster.waitForTables();

    assertThat(cluster.archive.getDownloadedBytes()).isEqualTo(downloadedBytes);
    assertThat(ServingCluster.countServingRows(cluster.checkRequest("central-1", createRequest())))
        .isZero();
  }

  @Test
  void tablesAreDeletedWhenTheCubesMove() {
    archiveDay();

    cluster.changeSettings(
        settings -> settings.with("archive_cubes_after", "2d"), Retention.KEEP_ALL);
    cluster.waitForTables();

    assertThat(cluster.sumStatuses(ServingStatus::tableCount)).isZero();
  }

  private void archiveDay() {
    cluster.waitForTables();
    cluster.changeSettings(
        settings -> settings.with("archive_url", "/archive").with("archive_after", "2d"),
        Retention.KEEP_ALL);
    cluster.simulation.runUntil(
        () -> cluster.listRunningNodes().stream().allMatch(this::hasArchivedRows), 4_000_000);
    cluster.waitForTables();
  }

  private boolean hasArchivedRows(String nodeName) {
    return cluster.getNode(nodeName).store().getArchiveStatus().archivedBytes() > 0;
  }

  private void deleteServingFiles(String nodeName) throws IOException {
    cluster.killNode(nodeName);
    SimulatedDisk disk = cluster.simulation.getMachine(nodeName).getDisk();
    for (String path : List.copyOf(disk.getFileSizes().keySet())) {
      if (path.startsWith("serving/")) {
        disk.loseFile(path);
      }
    }
    cluster.startNode(nodeName);
  }

  private List<String> recountDay(long dayStartMs) {
    TimeRange day = new TimeRange(dayStartMs, dayStartMs + ServingCluster.DAY_MS);
    return cluster.listRunningNodes().stream()
        .flatMap(
            name ->
                cluster
                    .simulation
                    .await(cluster.getNode(name).serving().recountTables(day))
                    .stream())
        .toList();
  }

  private void restartNode(String nodeName, UnaryOperator<StoreSnapshot> snapshotWrapper) {
    cluster.killNode(nodeName);
    cluster.startNode(nodeName, snapshotWrapper);
  }

  private static ObjectNode createRequest() {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("advertiser", ADVERTISER)
            .put("from", DAY_START_MS)
            .put("to", DAY_START_MS + ServingCluster.DAY_MS);
    request.putArray("group_by").add("publisher");
    return request;
  }
}
