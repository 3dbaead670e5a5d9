package com.caravel.adrollup.server.backup;

import static com.caravel.adrollup.server.backup.RecoverySteps.CENTRAL_NODES;
import static com.caravel.adrollup.server.backup.RecoverySteps.MARCH;
import static com.caravel.adrollup.server.backup.RecoverySteps.assertTotals;
import static com.caravel.adrollup.server.backup.RecoverySteps.createBackup;
import static com.caravel.adrollup.server.backup.RecoverySteps.destroyCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.removeDataDirectory;
import static com.caravel.adrollup.server.backup.RecoverySteps.sendEvents;
import static com.caravel.adrollup.server.backup.RecoverySteps.startCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.takeOver;
import static com.caravel.adrollup.server.backup.RecoverySteps.verifyBackups;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses every central disk, while sites delete whatever they are allowed to. */
class DisasterRecoveryTest {
  private static final List<String> SITE_NODES = List.of("east-1", "east-2", "east-3");

  @Test
  void restoreAndReplayLoseNoSavedEvent(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    Map<String, String> settings =
        Map.of(
            "backup_url",
            storage.toString(),
            "log_retention",
            "0s",
            "log_segment_size",
            "1B",
            // After a few idle intervals the day is sealed, and the next backup uploads it again.
            "store_flush_interval",
            "3s");
    try (BillingCluster cluster = new BillingCluster(root, settings)) {
      BackupRepository repository = BackupRepository.open(storage.toString());
      sendEvents(cluster, 0, 5_000);
      JsonNode statement = cluster.fetchJson("central-1", "/v1/statements", MARCH);
      cluster.fetchJson(
          "central-2",
          "/v1/catalog",
          Map.of("advertisers", List.of(Map.of("id", "7", "name", "Acme"))));
      NodeContext central = cluster.nodes.getContext("central-1");
      Futures.await(
          Futures.composeOn(
              central.getEnvironment().loop(),
              () -> central.getComponent(Replica.class).getStore().compact()));
      BackupStatus full = createBackup(cluster, "central-1");
      assertThat(full.requestError()).isNull();
      sendEvents(cluster, 5_000, 5_010);
      assertTotals(cluster, "central-1", 5_010);
      long incrementalBytes =
          createBackup(cluster, "central-1").uploadedBytes() - full.uploadedBytes();
      assertIncremental(repository, incrementalBytes);
      assertThat(incrementalBytes).isLessThan(full.uploadedBytes() / 2);

      // The first ten events of this batch are duplicates of backed-up ones.
      sendEvents(cluster, 5_000, 5_100);
      for (String nodeName : SITE_NODES) {
        SiteLog log = cluster.nodes.getContext(nodeName).getComponent(SiteLog.class);
        TestCluster.waitUntil(
            () ->
                log.getStatus().unreleasedBatchCount() == 0
                    && log.getStatus().storedBatchCount() == 1);
      }
      // No backup has this statement. With log_retention=0s, a batch is deleted before its audit.
      JsonNode successor =
          cluster.fetchJson(
              "central-3",
              "/v1/statements",
              Map.of(
                  "from",
                  "2026-04-01",
                  "to",
                  "2026-05-01",
                  "previous",
                  statement.get("id"),
                  "accept_unaudited",
                  true));
      NodeConfig config = cluster.nodes.readConfig("central-2");
      assertThatThrownBy(() -> NodeRestore.restoreNode(config, repository, null))
          .hasMessageContaining("another node is using");

      // Nodes that start empty must not displace the complete backups.
      List<BackupId> ids = repository.listBackups();
      destroyCentralNodes(cluster);
      startCentralNodes(cluster);
      assertThat(createBackup(cluster, "central-1").requestError()).contains("lacks batches");
      assertThat(repository.listBackups()).isEqualTo(ids);

      destroyCentralNodes(cluster);
      sendEvents(cluster, 5_100, 5_200);
      assertThatThrownBy(() -> NodeRestore.restoreNode(config, repository, null))
          .hasMessageContaining("backup take-over");
      takeOver(cluster);
      NodeRestore.restoreNode(config, repository, null);
      assertThatThrownBy(() -> NodeRestore.restoreNode(config, repository, null))
          .hasMessageContaining("already holds a store");
      assertThatThrownBy(
              () ->
                  NodeRestore.restoreNode(cluster.nodes.readConfig("central-3"), repository, null))
          .hasMessageContaining("another restore");
      startCentralNodes(cluster);
      for (String nodeName : CENTRAL_NODES) {
        assertTotals(cluster, nodeName, 5_200);
        for (JsonNode expected : List.of(statement, successor)) {
          assertThat(
                  cluster.fetchJson(
                      nodeName, "/v1/statements/" + expected.get("id").asText(), null))
              .isEqualTo(expected);
        }
        assertThat(cluster.fetchJson(nodeName, "/v1/catalog/7", null).get("name").asText())
            .isEqualTo("Acme");
      }
      assertThat(createBackup(cluster, "central-2").requestError()).isNull();
      assertThat(verifyBackups(repository, repository.listBackups())).isEmpty();
    }
  }

  @Test
  void scheduleDeletesOldBackupsAndFailsOver(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    BackupRepository repository = BackupRepository.open(storage.toString());
    NodeConfig config;
    try (BillingCluster cluster =
        new BillingCluster(
            root,
            Map.of(
                "backup_url",
                storage.toString(),
                "backup_interval",
                "500ms",
                "backup_retained_count",
                "2"))) {
      sendEvents(cluster, 0, 10);
      TestCluster.waitUntil(
          () -> repository.listBackups().stream().limit(1).anyMatch(id -> id.sequence() > 2));
      String author = repository.listBackups().getLast().node();
      cluster.nodes.stopNode(author);
      TestCluster.waitUntil(() -> !repository.listBackups().getLast().node().equals(author));
      config = cluster.nodes.readConfig(author);
      takeOver(cluster);
    }
    List<BackupId> ids = repository.listBackups();
    assertThat(verifyBackups(repository, ids)).isEmpty();

    String digest = repository.readManifest(ids.getLast()).files().getLast().chunks().getFirst();
    Files.writeString(storage.resolve("chunks", "0." + ids.getLast().node(), digest), "corrupt");
    assertThat(verifyBackups(repository, List.of(ids.getLast())))
        .singleElement()
        .asString()
        .contains(digest);
    removeDataDirectory(config);
    assertThatThrownBy(() -> NodeRestore.restoreNode(config, repository, null))
        .hasMessageContaining(digest);
    assertThat(Path.of(config.dataDir(), "store", "manifest")).doesNotExist();
  }

  @Test
  void nodeWithoutCurrentWatermarkDeletesNoBackup(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(
            root, Map.of("backup_url", storage.toString(), "backup_retained_count", "2"))) {
      BackupRepository repository = BackupRepository.open(storage.toString());
      SITE_NODES.forEach(cluster.nodes::stopNode);
      List<BackupId> ids = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        ids.add(createBackup(cluster, "central-1").newestBackup());
      }
      assertThat(repository.listBackups()).containsSubsequence(ids);
    }
  }

  @Test
  void newStatementIsBackedUpBeforeTheIntervalEnds(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(
            root, Map.of("backup_url", storage.toString(), "backup_interval", "40s"))) {
      BackupRepository repository = BackupRepository.open(storage.toString());
      long previousMs = createBackup(cluster, "central-1").lastSuccessMs();
      String id = cluster.fetchJson("central-2", "/v1/statements", MARCH).get("id").asText();
      TestCluster.waitUntil(
          () ->
              repository.readManifest(repository.listBackups().getLast()).files().stream()
                  .anyMatch(file -> file.path().contains(id)));
      assertThat(repository.readManifest(repository.listBackups().getLast()).createdAtMs())
          .isLessThan(previousMs + 40_000);
    }
  }

  @Test
  void corruptNewestManifestBlocksNeitherBackupNorRestore(@TempDir Path root, @TempDir Path storage)
      throws Exception {
    BackupRepository repository = BackupRepository.open(storage.toString());
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of("backup_url", storage.toString()))) {
      sendEvents(cluster, 0, 10);
      BackupId corruptId = createBackup(cluster, "central-1").newestBackup();
      Files.writeString(storage.resolve("manifests", corruptId.toString()), "corrupt");
      cluster.nodes.stopNode("central-1");
      cluster.nodes.startNode("central-1", Features.ALL);
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext("central-1").collectNotReadyReasons().isEmpty());

      BackupStatus next = createBackup(cluster, "central-1");
      assertThat(next.requestError()).isNull();
      assertThat(next.newestBackup().sequence()).isGreaterThan(corruptId.sequence());
      assertThat(verifyBackups(repository, repository.listBackups()))
          .singleElement()
          .asString()
          .contains(corruptId.toString());

      Files.writeString(
          storage.resolve(
              "manifests", createBackup(cluster, "central-1").newestBackup().toString()),
          "corrupt");
      destroyCentralNodes(cluster);
      takeOver(cluster);
      assertThat(
              NodeRestore.restoreNode(cluster.nodes.readConfig("central-1"), repository, null).id())
          .isEqualTo(next.newestBackup());
    }
  }

  /** Compares by file, because compaction decides how many files of the newest backup are new. */
  private static void assertIncremental(BackupRepository repository, long uploadedBytes)
      throws IOException {
    List<BackupId> ids = repository.listBackups();
    BackupManifest newest = repository.readManifest(ids.getLast());
    List<BackupManifest.StoredFile> newFiles = new ArrayList<>(newest.files());
    for (BackupId id : ids.subList(0, ids.size() - 1)) {
      repository
          .readManifest(id)
          .files()
          .forEach(stored -> newFiles.removeIf(file -> file.chunks().equals(stored.chunks())));
    }
    assertThat(uploadedBytes)
        .isEqualTo(newFiles.stream().mapToLong(BackupManifest.StoredFile::sizeBytes).sum())
        .isStrictlyBetween(0L, newest.computeSizeBytes());
  }
}
