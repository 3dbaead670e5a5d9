package com.caravel.adrollup.server.backup;

import static com.caravel.adrollup.server.backup.RecoverySteps.CENTRAL_NODES;
import static com.caravel.adrollup.server.backup.RecoverySteps.changeSetting;
import static com.caravel.adrollup.server.backup.RecoverySteps.createBackup;
import static com.caravel.adrollup.server.backup.RecoverySteps.createNodeOptions;
import static com.caravel.adrollup.server.backup.RecoverySteps.getStore;
import static com.caravel.adrollup.server.backup.RecoverySteps.sendEvents;
import static com.caravel.adrollup.server.backup.RecoverySteps.waitUntilArchived;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.DrillPins;
import com.caravel.adrollup.backup.SupersededHeartbeat;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.DrillLayout;
import com.caravel.adrollup.server.setup.HostList;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveRepository.Use;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a drill beside its original, with write access to the original's backups and archive. */
class SharedStorageTest {
  private static final int EVENT_COUNT = 1_000;

  private final List<Node> drillNodes = new ArrayList<>();
  private final List<Throwable> haltCauses = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopDrill() {
    drillNodes.forEach(Node::close);
    drillNodes.clear();
    assertThat(haltCauses).isEmpty();
  }

  @Test
  void neitherClusterDeletesWhatTheOtherNeeds(@TempDir Path root, @TempDir Path location)
      throws Exception {
    Map<String, String> settings =
        Map.of(
            "backup_url",
            location.toString(),
            "archive_url",
            location.toString(),
            "archive_after",
            "3d",
            "archive_deletion_delay",
            "0s",
            "backup_interval",
            "1s",
            "backup_retained_count",
            "3",
            "store_flush_interval",
            "200ms");
    try (BillingCluster original = new BillingCluster(root.resolve("original"), settings)) {
      var storage = new ClusterStorage(original.nodes.getDirectory().readTopology());
      ArchiveRepository archive = storage.openArchive();
      sendEvents(original, 0, EVENT_COUNT);
      waitUntilArchived(original);
      // A statement needs the sealed and archived cube to stay verified.
      assertThat(
              original
                  .fetchJson("central-1", "/v1/statements", RecoverySteps.MARCH)
                  .get("rows")
                  .findValues("clicks")
                  .stream()
                  .mapToLong(JsonNode::asLong)
                  .sum())
          .isEqualTo(EVENT_COUNT);
      assertThat(createBackup(original, "central-1").requestError()).isNull();

      // The drill's cleanup runs four times a second, and it lacks the day that is archived next.
      List<ArchiveId> drillIds = startDrill(new ClusterDirectory(root.resolve("drill")), storage);
      original.sendEvents(
          List.of(
              BillingCluster.createEvent(0, System.currentTimeMillis(), 0),
              BillingCluster.createEvent(0, BillingCluster.MARCH_MS - 1, 0)));
      TestCluster.waitUntil(() -> archive.listFiles(Use.ARCHIVE).size() > drillIds.size());
      List<ArchiveId> originalIds = archive.listFiles(Use.ARCHIVE);
      waitForBackups(storage, 2);
      assertThat(archive.listFiles(Use.ARCHIVE))
          .hasSizeGreaterThan(drillIds.size())
          .isEqualTo(originalIds);
      assertThat(drillNodes)
          .allMatch(node -> getStore(node.getContext()).getStatus().eventCount() == EVENT_COUNT);

      changeSetting(
          original,
          RetentionSettings.PURGED_ADVERTISERS.key(),
          Long.toString(TestCluster.ADVERTISER));
      TestCluster.waitUntil(
          () ->
              original
                  .sendRequest("central-1", Scope.MONITOR, "/metrics", null)
                  .body()
                  .contains("\nadrollup_archive_pinned_segments " + drillIds.size()));
      TestCluster.waitUntil(() -> drillIds.containsAll(archive.listFiles(Use.ARCHIVE)));
      waitForBackups(storage, 2);
      assertThat(archive.listFiles(Use.ARCHIVE)).isNotEmpty().hasSameElementsAs(drillIds);
      stopDrill();
      assertThat(new DrillPins(archive).deletePins("drill")).isOne();
      TestCluster.waitUntil(() -> archive.listFiles(Use.ARCHIVE).isEmpty());

      // A takeover that no site learns of stops the original's backups, and cannot be reclaimed.
      var successor = new ClusterStorage(Takeover.startLineage(storage, List.of(), 1));
      assertThat(createBackup(original, "central-1").requestError())
          .contains("lineage=1 has taken over");
      assertThatThrownBy(new SupersededHeartbeat(successor)::checkStopped)
          .hasMessageContaining("still run");
    }
  }

  /** Returns the archived segments that the drill refers to. */
  private List<ArchiveId> startDrill(ClusterDirectory directory, ClusterStorage original)
      throws Exception {
    Iterator<Integer> ports = TestCluster.findFreePorts(6).iterator();
    List<String> hosts =
        CENTRAL_NODES.stream()
            .map(_ -> "central 127.0.0.1 " + ports.next() + " " + ports.next())
            .toList();
    new ClusterInitializer(directory)
        .initializeDrill(
            DrillLayout.createTopology(
                original.topology(), "drill", HostList.parse(hosts).getNodes(), Map.of()),
            node -> createNodeOptions(directory, node));
    assertThat(directory.readTopology().nodes())
        .extracting(NodeSpec::rpcAddress)
        .doesNotContainAnyElementsOf(
            original.topology().nodes().stream().map(NodeSpec::rpcAddress).toList());
    List<NodeConfig> configs =
        CENTRAL_NODES.stream().map(directory::getNodeConfigFile).map(NodeConfig::read).toList();
    BackupManifest manifest =
        NodeRestore.restoreNode(configs.getFirst(), original.openBackups(), null);
    for (NodeConfig config : configs) {
      drillNodes.add(Node.start(config, Features.ALL, haltCauses::add));
    }
    TestCluster.waitUntil(
        () ->
            drillNodes.stream()
                .allMatch(node -> node.getContext().collectNotReadyReasons().isEmpty()));
    return manifest.archiveIds();
  }

  private static void waitForBackups(ClusterStorage storage, int backupCount) throws Exception {
    BackupRepository repository = storage.openBackups();
    long sequence = repository.listBackups().getLast().sequence() + backupCount;
    TestCluster.waitUntil(() -> repository.listBackups().getLast().sequence() >= sequence);
  }
}
