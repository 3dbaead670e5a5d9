package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.cli.billing.ReconcileCommand;
import com.caravel.adrollup.cli.topology.BackupRequests;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.cli.topology.TakeOverCommand;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.log.Inventory;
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
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.system.Poller;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoneTakeoverTest {
  private static final List<String> EAST_NODES = List.of("east-1", "east-2", "east-3");
  private static final Poller POLLER = new Poller(Duration.ofSeconds(60), Duration.ofMillis(50));

  @TempDir private Path root;
  @TempDir private Path storage;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    // A batch must still be unaudited when its site is retired.
    Settings settings =
        new Settings(
            Map.of(
                "backup_url",
                storage.toString(),
                "store_flush_interval",
                "200ms",
                "reconcile_audit_interval",
                "1h"));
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
    splitAndBackUpBatches();
    if (deleted) {
      waitUntilLastBatchDeleted();
    }
    cluster.stopNodes(getCentralNodes());

    assertThat(cluster.executeCommand(new TakeOverCommand(), "--yes", "--undo-split=0"))
        .isEqualTo(deleted ? 1 : 0);

    assertThat(cluster.directory.readTopology().shards())
        .extracting(Shard::id)
        .isEqualTo(deleted ? List.of(1, 2) : List.of(0));
  }

  @Test
  @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void sitesKeepBatchesThatExpireWhileASplitIsUndone() throws Exception {
    takeOverByMistake();
    cluster.executeCommand(new TopologyCommand(), "set", "log_segment_size=4KiB");
    splitAndBackUpBatches();
    cluster.stopNodes(getCentralNodes());
    Topology topology = cluster.directory.readTopology();
    Topology shortRetention =
        cluster.directory.signTopology(
            topology.withSettings(topology.settings().with("log_retention", "2s")));
    Coverage appended = readInventory("east-1").stored();
    // A FIFO as the signing key blocks the command after its check.
    Path keyFile = root.resolve("keys", "topology.jwk");
    byte[] key = Files.readAllBytes(keyFile);
    Files.delete(keyFile);
    new ProcessBuilder("mkfifo", keyFile.toString()).start().waitFor();
    CompletableFuture<Integer> exitCode =
        CompletableFuture.supplyAsync(
            () -> cluster.executeCommand(new TakeOverCommand(), "--yes", "--undo-split=0"),
            Thread::startVirtualThread);

    try (OutputStream output = Files.newOutputStream(keyFile)) {
      for (String nodeName : EAST_NODES) {
        NodeEnvironment environment = cluster.getContext(nodeName).getEnvironment();
        Futures.await(
            Futures.composeOn(
                environment.loop(), () -> environment.topologyStore().install(shortRetention)));
      }
      // This exceeds log_retention and the following maintenance runs.
      Thread.sleep(Duration.ofSeconds(6));
      Files.delete(keyFile);
      Files.write(keyFile, key);
      output.write(key);
    }

    assertThat(exitCode.get()).as("the exit code of take-over").isZero();
    for (String nodeName : EAST_NODES) {
      assertThat(readInventory(nodeName).stored()).isEqualTo(appended);
    }
  }

  private void splitAndBackUpBatches() throws Exception {
    // A backup report has only the streams that the site node stored at the previous report.
    cluster.appendClick("east-1", System.currentTimeMillis());
    splitShard();
    Callable<Boolean> append =
        () -> {
          cluster.appendClick("east-1", System.currentTimeMillis());
          return true;
        };
    try (var executor = Executors.newFixedThreadPool(20)) {
      for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(100, append))) {
        result.get();
      }
    }
    Topology topology = cluster.directory.readTopology();
    Coverage appended =
        Coverage.of(cluster.getContext("east-1").getComponent(SiteLog.class).getStream(), 0, 101);
    for (NodeSpec node : getCentralNodes()) {
      Replica replica = cluster.getContext(node.name()).getComponent(Replica.class);
      POLLER.waitUntil(
          "the replica has every batch",
          () -> replica.getStore().getCoverage().containsAll(appended));
    }
    for (Shard shard : topology.shards()) {
      BackupRequests.createBackup(cluster.directory, shard);
    }
    for (String nodeName : EAST_NODES) {
      POLLER.waitUntil(
          "the batches are released",
          () -> readInventory(nodeName).released().containsAll(appended));
    }
  }

  private Inventory readInventory(String nodeName) {
    NodeContext node = cluster.getContext(nodeName);
    SiteLog log = node.getComponent(SiteLog.class);
    return CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(log.getInventory()), node.getEnvironment().loop())
        .join();
  }

  private void waitUntilLastBatchDeleted() throws Exception {
    var stream = cluster.getContext("east-1").getComponent(SiteLog.class).getStream();
    for (String nodeName : EAST_NODES) {
      POLLER.waitUntil(
          "the site node has deleted the last batch",
          () -> !readInventory(nodeName).stored().contains(stream, 100));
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
