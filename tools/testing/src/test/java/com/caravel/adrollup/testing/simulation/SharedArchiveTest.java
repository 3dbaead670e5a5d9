package com.caravel.adrollup.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.simulation.MemoryStorage;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.StoreStatus;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.PartScheduler;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedCluster;
import com.caravel.adrollup.testing.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedArchiveTest {
  private static final int EVENT_COUNT = 20_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final long DAY_START_MS = Simulation.START_TIME_MS - 100 * DAY_MS;
  private static final long TIMEOUT_MS = 120_000;

  private final Simulation simulation =
      new Simulation(
          1,
          Simulation.createTopology(
              List.of("east"),
              1,
              new Settings(
                  Map.of(
                      "archive_url", "/archive",
                      "log_disk_reserve", "0B",
                      "store_flush_interval", "200ms",
                      "store_rollup_min_rows", "1"))));
  private final SimulatedCluster cluster = new SimulatedCluster(simulation);
  private final MemoryStorage archive = cluster.getArchive();
  private final List<SimulatedNode> replicas = cluster.getNodes(NodeRole.CENTRAL);

  @Test
  void replicasUploadOneCopyAndKeepOnlySmallTables() {
    saveEvents();
    waitUntilArchived(replicas);
    long archivedBytes = replicas.getFirst().getStore().getArchiveStatus().archivedBytes();
    assertThat(archive.getUploadedBytes()).isBetween(archivedBytes, archivedBytes + 100);
    for (SimulatedNode replica : replicas) {
      StoreStatus status = replica.getStore().getStatus();
      assertThat(status.filterBytes()).isZero();
      assertThat(status.rawBytes() + status.rollupBytes()).isLessThan(archivedBytes / 20);
    }

    archive.setReachable(false);
    assertThat(countClicks(Dimension.CAMPAIGN)).isEqualTo(EVENT_COUNT);
    archive.setReachable(true);
    long downloadedBytes = archive.getDownloadedBytes();
    simulation.runFor(10_000);
    assertThat(archive.getDownloadedBytes()).isEqualTo(downloadedBytes);
    assertThat(countClicks(Dimension.CAMPAIGN, Dimension.PUBLISHER)).isEqualTo(EVENT_COUNT);
    assertThat(archive.getDownloadedBytes()).isGreaterThan(downloadedBytes);
  }

  @Test
  void filesStayUntilAPeerVerifiesThemAndTheLastHolderRepairsTheArchive() throws IOException {
    archive.setReachable(false);
    saveEvents();
    simulation.runFor(20_000);
    Set<String> cubeNames = listCubeNames();
    replicas.get(1).getMachine().cutPower();
    replicas.get(2).getMachine().cutPower();
    archive.setReachable(true);
    simulation.runFor(20_000);
    assertThat(archive.getUploadedBytes()).isGreaterThan(EVENT_COUNT);
    assertThat(replicas.getFirst().getStore().getArchiveStatus().archivedBytes()).isZero();

    replicas.get(1).start();
    waitUntilArchived(replicas.subList(0, 2));
    // Reconciliation recounts a cube with a new name.
    assertThat(listCubeNames()).hasSize(1).isEqualTo(cubeNames);
    List<String> partKeys =
        archive.getObjects().keySet().stream().filter(key -> key.endsWith("/0")).toList();
    archive.getObjects().remove(partKeys.get(0));
    archive.getObjects().get(partKeys.get(1))[0] ^= 1;
    replicas.get(2).start();
    waitUntilArchived(replicas);
    var repository = new ArchiveRepository(archive, cluster.getTopology().clusterId());
    for (ArchiveId id : replicas.getFirst().getStore().listArchiveReferences()) {
      repository.verifyFile(id, PartScheduler.SEQUENTIAL);
    }
    assertThat(countClicks(Dimension.CAMPAIGN, Dimension.PUBLISHER)).isEqualTo(EVENT_COUNT);
  }

  private void saveEvents() {
    cluster.startNodes();
    simulation.runFor(5_000);
    SplittableRandom random = new SplittableRandom(1);
    List<Event> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(
                index ->
                    Event.builder(
                            "event-" + index,
                            DAY_START_MS + random.nextLong(DAY_MS),
                            EventType.CLICK,
                            7)
                        .setCampaign(random.nextInt(30))
                        .setPublisher("publisher-" + random.nextInt(30))
                        .build())
            .toList();
    SiteLog log = cluster.getNodes(NodeRole.SITE).getFirst().getLog();
    simulation.await(log.append(BatchCodec.encode(EventBatch.of(events)), events.size()));
  }

  /** Waits for the stubs of the day's segment and cube. */
  private void waitUntilArchived(List<SimulatedNode> nodes) {
    long deadlineMs = simulation.getTimeMs() + TIMEOUT_MS;
    for (SimulatedNode node : nodes) {
      while (!node.isReady() || countArchivedFiles(node.getStore()) < 2) {
        assertThat(simulation.getTimeMs()).as(node.getName()).isLessThan(deadlineMs);
        simulation.runFor(1_000);
      }
    }
  }

  private static int countArchivedFiles(ShardStore store) {
    try (FileSnapshot files = store.pinFiles()) {
      return files.getDescriptor().archiveIds().size();
    }
  }

  private Set<String> listCubeNames() {
    try (StoreSnapshot snapshot = replicas.getFirst().getStore().pinSnapshot()) {
      return snapshot.listRollupFiles(DAY_START_MS, DAY_START_MS + DAY_MS);
    }
  }

  private long countClicks(Dimension... dimensions) {
    ReportQuery query =
        ReportQuery.builder(DAY_START_MS, DAY_START_MS + DAY_MS)
            .groupBy(Arrays.stream(dimensions).<GroupKey>map(DimensionKey::new).toList())
            .build();
    Report report =
        simulation.await(replicas.getFirst().getCentral().getQueryService().execute(query));
    long clickCount = 0;
    for (var row : report.rows()) {
      clickCount += row.getLowBits(Metric.CLICKS);
    }
    return clickCount;
  }
}
