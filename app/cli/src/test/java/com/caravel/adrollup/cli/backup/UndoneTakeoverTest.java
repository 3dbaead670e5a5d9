package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.cli.billing.ReconcileCommand;
import com.caravel.adrollup.cli.topology.BackupRequests;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.cli.topology.TakeOverCommand;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.log.SiteLog;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReconciliationStatus;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoneTakeoverTest {
  private static final Poller POLLER = new Poller(Duration.ofSeconds(60), Duration.ofMillis(50));

  @TempDir private Path root;
  @TempDir private Path storage;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    Settings settings =
        new Settings(Map.of("backup_url", storage.toString(), "store_flush_interval", "200ms"));
    cluster = new EmbeddedCluster(root, List.of("east", "west"), settings);
    BackupRequests.createBackup(cluster.directory, cluster.directory.readTopology().getShard(0));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryAuditsTheRetiredBatches(boolean originalHasBatch) throws Exception {
    if (originalHasBatch) {
      cluster.appendClick("west-1", System.currentTimeMillis());
      waitForEventCount(1);
      BackupRequests.createBackup(cluster.directory, cluster.directory.readTopology().getShard(0));
    }
    takeOverByMistake();
    if (!originalHasBatch) {
      cluster.appendClick("west-1", System.currentTimeMillis());
    }
    assertThat(
            cluster.executeCommand(new TopologyCommand(), "retire-site", "west", "--timeout=60s"))
        .isZero();
    undoTakeover("--yes");
    if (originalHasBatch) {
      POLLER.waitUntil(
          "an audit has recorded the batch as deleted",
          () -> {
            cluster.executeCommand(new ReconcileCommand());
            return !fetchStatus().deletedCoverage().isEmpty();
          });
    }

    assertThat(
            cluster.executeCommand(new TopologyCommand(), "recover-site", "west", "--timeout=60s"))
        .isZero();

    Topology topology = cluster.directory.readTopology();
    assertThat(topology.findGroup("west")).isNull();
    ReconciliationStatus status = fetchStatus();
    assertThat(status.auditCoverage())
        .isEqualTo(topology.getRetiredCoverage())
        .isNotEqualTo(Coverage.EMPTY);
    assertThat(status.deletedCoverage()).isEqualTo(Coverage.EMPTY);
  }

  @Test
  void originalShardReturnsAfterASplit() throws Exception {
    takeOverByMistake();
    assertThat(cluster.executeCommand(new TakeOverCommand(), "--yes", "--undo-split=0"))
        .isNotZero();
    splitShard();
    cluster.appendClick("east-1", System.currentTimeMillis());
    assertThat(cluster.executeCommand(new TakeOverCommand(), "--yes", "--undo-split=0"))
        .isNotZero();

    undoTakeover("--yes", "--undo-split=0");

    Topology topology = cluster.directory.readTopology();
    assertThat(topology.shards()).extracting(Shard::id).containsExactly(0);
    assertThat(topology.getNextShardId()).isEqualTo(3);
    waitForEventCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitIsUndoneOnlyWhileTheSitesStoreTheLaterBatches(boolean deleted) throws Exception {
    takeOverByMistake();
    if (deleted) {
      assertThat(
              cluster.executeCommand(
                  new TopologyCommand(), "set", "log_retention=2s", "log_segment_size=4KiB"))
          .isZero();
    }
    splitShard();
    for (int index = 0; index < 100; index++) {
      cluster.appendClick("east-1", System.currentTimeMillis());
    }
    Topology topology = cluster.directory.readTopology();
    Coverage appended =
        Coverage.of(cluster.getContext("east-1").getComponent(SiteLog.class).getStream(), 0, 100);
    for (NodeSpec node : getCentralNodes()) {
      Replica replica = cluster.getContext(node.name()).getComponent(Replica.class);
      POLLER.waitUntil(
          "the replica has every batch",
          () -> replica.getStore().getCoverage().containsAll(appended));
    }
    for (Shard shard : topology.shards()) {
      BackupRequests.createBackup(cluster.directory, shard);
    }
    if (deleted) {
      waitUntilFirstBatchDeleted();
    }
    cluster.stopNodes(getCentralNodes());

    assertThat(cluster.executeCommand(new TakeOverCommand(), "--yes", "--undo-split=0"))
        .isEqualTo(deleted ? 1 : 0);

    assertThat(cluster.directory.readTopology().shards())
        .extracting(Shard::id)
        .isEqualTo(deleted ? List.of(1, 2) : List.of(0));
  }

  private void waitUntilFirstBatchDeleted() throws Exception {
    var stream = cluster.getContext("east-1").getComponent(SiteLog.class).getStream();
    for (String nodeName : List.of("east-1", "east-2", "east-3")) {
      NodeContext node = cluster.getContext(nodeName);
      SiteLog log = node.getComponent(SiteLog.class);
      POLLER.waitUntil(
          "the site node has deleted the first batch",
          () ->
              !CompletableFuture.supplyAsync(
                      () -> Objects.requireNonNull(log.getInventory()),
                      node.getEnvironment().loop())
                  .join()
                  .stored()
                  .contains(stream, 0));
    }
  }

  private void splitShard() throws Exception {
    List<NodeSpec> parentNodes = getCentralNodes();
    cluster.startSplit();
    // The last step of the split halts the parent's nodes.
    parentNodes.forEach(cluster::expectHalt);
    assertThat(cluster.executeCommand(new TopologyCommand(), "split-shard", "0", "--timeout=60s"))
        .isZero();
    cluster.stopNodes(parentNodes);
  }

  private void takeOverByMistake() throws Exception {
    cluster.stopNodes(getCentralNodes());
    moveDataDirectories("data", "original");
    assertThat(cluster.executeCommand(new TakeOverCommand(), "--yes")).isZero();
    NodeRestore.restoreNode(
        NodeConfig.read(cluster.directory.getNodeConfigFile("central-1")),
        BackupRepository.open(storage.toString()),
        null);
    cluster.startNodes(getCentralNodes());
  }

  private void undoTakeover(String... arguments) throws Exception {
    cluster.stopNodes(getCentralNodes());
    assertThat(cluster.executeCommand(new TakeOverCommand(), arguments)).isZero();
    moveDataDirectories("data", "mistaken");
    moveDataDirectories("original", "data");
    for (NodeSpec node : getCentralNodes()) {
      cluster.startNode(node);
    }
  }

  private void moveDataDirectories(String source, String target) throws IOException {
    Files.createDirectories(root.resolve(target));
    for (NodeSpec node : getCentralNodes()) {
      Files.move(root.resolve(source, node.name()), root.resolve(target, node.name()));
    }
  }

  private void waitForEventCount(long expectedCount) throws Exception {
    for (NodeSpec node : getCentralNodes()) {
      Replica replica = cluster.getContext(node.name()).getComponent(Replica.class);
      POLLER.waitUntil(
          "the replica has every event",
          () ->
              replica.getStatus().ready()
                  && replica.getStore().getStatus().eventCount() == expectedCount);
    }
  }

  private List<NodeSpec> getCentralNodes() {
    return cluster.directory.readTopology().getCentralNodes();
  }

  private ReconciliationStatus fetchStatus() throws IOException, InterruptedException {
    return Json.MAPPER.readValue(
        new ControlClient(cluster.directory)
            .sendRequest(ApiRequest.of("GET", "/v1/reconciliation"), Duration.ofSeconds(20)),
        ReconciliationStatus.class);
  }
}
