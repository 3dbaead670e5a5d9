package com.caravel.adrollup.server.backup;

import static com.caravel.adrollup.server.backup.RecoverySteps.assertTotals;
import static com.caravel.adrollup.server.backup.RecoverySteps.createBackup;
import static com.caravel.adrollup.server.backup.RecoverySteps.sendEvents;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupManifest;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.AddGroup;
import com.caravel.adrollup.control.change.CancelSplit;
import com.caravel.adrollup.control.change.DeclareGroupLost;
import com.caravel.adrollup.control.change.DeclareIntervalLost;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.RetireGroup;
import com.caravel.adrollup.control.change.SplitShard;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.control.change.TopologyChange;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.CatalogZones;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.topology.TopologyFeature;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses every central disk during and after topology changes. */
class ChangeRecoveryTest {
  @TempDir private Path root;
  @TempDir private Path storage;

  @Test
  void retirementWaitsForABackupThatRestoresItsEvents() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      assertThat(createBackup(cluster, "central-1").requestError()).isNull();
      List<NodeSpec> nodes = createNodes(cluster, "west", NodeRole.SITE, 1, 3);
      TopologyChange addition = new AddGroup("west", "west", nodes);
      runUntil(cluster, addition, Step.Publish.class);
      startNodes(cluster, nodes);
      runUntil(cluster, addition, Step.Done.class);
      sendEvents(cluster, 0, 100);
      runUntil(cluster, new RetireGroup("east"), Step.Done.class);
      List.of("east-1", "east-2", "east-3").forEach(cluster.nodes::stopNode);

      loseAndRestoreCentralNodes(cluster);
      assertTotals(cluster, "central-1", 100);
    }
  }

  @Test
  void declaredLossWaitsForABackupWhileTheAuthorIsDown() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      TestCluster.waitUntil(() -> createBackup(cluster, "central-1").requestError() == null);
      assertThat(createBackup(cluster, "central-2").requestError()).isNull();
      List<NodeSpec> nodes = createNodes(cluster, "west", NodeRole.SITE, 1, 3);
      TopologyChange addition = new AddGroup("west", "west", nodes);
      runUntil(cluster, addition, Step.Publish.class);
      startNodes(cluster, nodes);
      runUntil(cluster, addition, Step.Done.class);
      sendEvents(cluster, 0, 100);
      assertTotals(cluster, "central-1", 100);
      List.of("central-2", "east-2", "east-3").forEach(cluster.nodes::stopNode);

      runUntil(cluster, new DeclareGroupLost("east", "fire"), Step.Done.class);

      Topology topology = cluster.nodes.getDirectory().readTopology();
      BackupManifest newest =
          BackupRepository.open(storage.toString()).findNewestManifest(topology.getShard(0));
      assertThat(topology.getRetiredCoverage().isEmpty()).isFalse();
      assertThat(requireNonNull(newest).coverage().containsAll(topology.getRetiredCoverage()))
          .isTrue();
    }
  }

  @Test
  void lostIntervalWaitsForABackupOfTheMirroredBatches() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      TestCluster.waitUntil(() -> createBackup(cluster, "central-1").requestError() == null);
      sendEvents(cluster, 0, 100);
      assertTotals(cluster, "central-1", 100);
      List<String> siteNodes = List.of("east-1", "east-2", "east-3");
      siteNodes.forEach(cluster.nodes::stopNode);
      for (String nodeName : siteNodes) {
        RecoverySteps.removeDataDirectory(cluster.nodes.readConfig(nodeName));
        cluster.nodes.startNode(nodeName, Features.ALL);
      }
      TopologyChange change = new DeclareIntervalLost("east", "disk failure");

      runUntil(cluster, change, Step.Publish.class);
      runUntil(cluster, change, Step.Done.class);

      Topology topology = cluster.nodes.getDirectory().readTopology();
      Coverage mirrored = topology.getMirroredFromLostDisks("east");
      BackupManifest newest =
          BackupRepository.open(storage.toString()).findNewestManifest(topology.getShard(0));
      assertThat(mirrored.isEmpty()).isFalse();
      assertThat(requireNonNull(newest).coverage().containsAll(mirrored)).isTrue();
    }
  }

  @Test
  void splitBlocksNothingAndSurvivesARestoreInEachPhase() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      sendEvents(cluster, 0, 100);
      List<NodeSpec> nodes = createNodes(cluster, "central", NodeRole.CENTRAL, 4, 6);
      TopologyChange split = new SplitShard(0, nodes);
      runUntil(cluster, split, Step.Publish.class);

      // The six new nodes have not started.
      cluster.nodes.stopNode("central-2");
      cluster.nodes.startNode("central-2", Features.ALL);
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext("central-2").collectNotReadyReasons().isEmpty());
      JsonNode statement = cluster.fetchJson("central-1", "/v1/statements", RecoverySteps.MARCH);
      assertThat(createBackup(cluster, "central-1").requestError()).isNull();

      startNodes(cluster, nodes);
      sendEvents(cluster, 100, 200);
      loseAndRestoreCentralNodes(cluster);
      assertTotals(cluster, "central-1", 200);

      runUntil(cluster, split, Step.Publish.class);
      sendEvents(cluster, 200, 300);
      loseAndRestoreCentralNodes(cluster);
      assertTotals(cluster, "central-4", 300);
      assertThat(
              cluster.fetchJson(
                  "central-9", "/v1/statements/" + statement.get("id").asText(), null))
          .isEqualTo(statement);
      TestCluster.waitUntil(
          () -> planStep(cluster, split).description().startsWith("Removing shard 0"));
    }
  }

  @Test
  void catalogAndStatementsWorkIfANewNodeStopsAsSoonAsItIsActive() throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of("store_flush_interval", "200ms"))) {
      List<NodeSpec> nodes = createNodes(cluster, "central", NodeRole.CENTRAL, 4, 6);
      TopologyChange split = new SplitShard(0, nodes);
      runUntil(cluster, split, Step.Publish.class);
      startNodes(cluster, nodes);
      TestCluster.waitUntil(
          () ->
              split.planStep(
                      Json.convertMessage(
                          cluster.fetchJson("central-1", TopologyFeature.OBSERVATION_PATH, null),
                          ClusterObservation.class))
                  instanceof Step.Publish);
      runUntil(cluster, split, Step.Publish.class);

      cluster.nodes.stopNode("central-9");

      for (String node : List.of("central-1", "central-4")) {
        Object upload = Map.of("advertisers", List.of(Map.of("id", "7")));
        assertThat(
                TestCluster.getOutcome(
                    cluster.sendRequest(node, Scope.ADMIN, "/v1/catalog", upload)))
            .isEqualTo("200");
        assertThat(
                TestCluster.getOutcome(
                    cluster.sendRequest(node, Scope.ADMIN, "/v1/statements", null)))
            .isEqualTo("200");
      }
    }
  }

  @Test
  void splitDoesNotAcceptTheBackupsOfACancelledSplit() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      sendEvents(cluster, 0, 100);
      List<NodeSpec> nodes = createNodes(cluster, "central", NodeRole.CENTRAL, 4, 6);
      runUntil(cluster, new SplitShard(0, nodes), Step.Publish.class);
      startNodes(cluster, nodes);
      TestCluster.waitUntil(
          () -> planStep(cluster, new SplitShard(0, nodes)) instanceof Step.Publish);
      nodes.forEach(node -> cluster.nodes.stopNode(node.name()));
      runUntil(cluster, new CancelSplit(0), Step.Done.class);

      runUntil(
          cluster,
          new SplitShard(0, createNodes(cluster, "central", NodeRole.CENTRAL, 4, 6)),
          Step.Publish.class);

      Topology topology = cluster.nodes.getDirectory().readTopology();
      BackupRepository repository = BackupRepository.open(storage.toString());
      assertThat(topology.getChildren(topology.getShard(0)))
          .hasSize(2)
          .allSatisfy(child -> assertThat(repository.findNewestManifest(child)).isNull());
    }
  }

  @Test
  void statementWaitsForWhatItsPredecessorBilledFromACutOffSite() throws Exception {
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of("backup_url", storage.toString()))) {
      sendEvents(cluster, 0, 10);
      cluster.waitUntilFolded("central-1");
      assertThat(createBackup(cluster, "central-1").requestError()).isNull();
      sendEvents(cluster, 10, 100);
      String previousId =
          cluster.fetchJson("central-1", "/v1/statements", RecoverySteps.MARCH).get("id").asText();
      List<String> siteNodes = List.of("east-1", "east-2", "east-3");
      siteNodes.forEach(cluster.nodes::stopNode);
      loseAndRestoreCentralNodes(cluster);

      var april = Map.of("from", "2026-04-01", "to", "2026-05-01", "previous", previousId);
      TestCluster.waitUntil(
          () -> {
            var response = cluster.sendRequest("central-1", Scope.ADMIN, "/v1/statements", april);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
            return response.body().contains("an earlier statement");
          });
      var replacement = Map.of("from", "2026-03-01", "to", "2026-05-01", "replaces", previousId);
      TestCluster.waitUntil(
          () -> {
            var response =
                cluster.sendRequest("central-1", Scope.ADMIN, "/v1/statements", replacement);
            assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
            return response.body().contains("an earlier statement");
          });

      for (String nodeName : siteNodes) {
        cluster.nodes.startNode(nodeName, Features.ALL);
      }
      assertThat(cluster.fetchJson("central-1", "/v1/statements", april).path("adjustments"))
          .isEmpty();
    }
  }

  @Test
  void restoredDayExpiresInTheZoneThatItHadAtItsExpiry() throws Exception {
    try (BillingCluster cluster = createCluster()) {
      uploadTimeZone(cluster, "Asia/Tokyo");
      sendEvents(cluster, 0, 100);
      cluster.waitUntilFolded("central-1");
      assertThat(createBackup(cluster, "central-1").requestError()).isNull();
      runUntil(cluster, new RaiseRetentionFloors("2026-03-10", null), Step.Done.class);
      uploadTimeZone(cluster, "America/New_York");

      loseAndRestoreCentralNodes(cluster);

      for (String nodeName : RecoverySteps.CENTRAL_NODES) {
        NodeContext node = cluster.nodes.getContext(nodeName);
        TestCluster.waitUntil(() -> node.collectNotReadyReasons().isEmpty());
        CatalogZones zones = new CatalogZones(node.getComponent(DocumentStore.class));
        long floorMs = Instant.parse("2026-03-10T00:00:00Z").toEpochMilli();
        assertThat(Duration.ofMillis(zones.getOffsetMs(TestCluster.ADVERTISER, floorMs - 1)))
            .hasHours(9);
        assertThat(Duration.ofMillis(zones.getOffsetMs(TestCluster.ADVERTISER, floorMs)))
            .hasHours(-4);
      }
    }
  }

  @Test
  void corruptionThatABackupFindsIsRepaired() throws Exception {
    // With short flush intervals the day is sealed within seconds, and no backup reads the file
    // again.
    try (BillingCluster cluster =
        new BillingCluster(root, Map.of("backup_url", storage.toString()))) {
      sendEvents(cluster, 0, 100);
      assertTotals(cluster, "central-1", 100);

      cluster.waitUntilFolded("central-1");
      assertThat(createBackup(cluster, "central-1").requestError()).isNull();
      try (var paths =
              Files.newDirectoryStream(root.resolve("data/central-1/store"), "*.dictionary");
          var file = new RandomAccessFile(paths.iterator().next().toFile(), "rw")) {
        file.seek(file.length() - 1);
        int lastByte = file.read();
        file.seek(file.length() - 1);
        file.write(~lastByte);
      }
      assertThat(createBackup(cluster, "central-1").requestError()).contains(".dictionary");
      TestCluster.waitUntil(() -> createBackup(cluster, "central-1").requestError() == null);
    }
  }

  private BillingCluster createCluster() throws Exception {
    return new BillingCluster(
        root,
        Map.of(
            "backup_url",
            storage.toString(),
            "log_retention",
            "0s",
            "log_segment_size",
            "1B",
            "store_flush_interval",
            "200ms"));
  }

  private static void uploadTimeZone(BillingCluster cluster, String timeZone) throws Exception {
    var entry = Map.of("id", Long.toString(TestCluster.ADVERTISER), "time_zone", timeZone);
    cluster.fetchJson("central-1", "/v1/catalog", Map.of("advertisers", List.of(entry)));
  }

  private static List<NodeSpec> createNodes(
      BillingCluster cluster, String prefix, NodeRole role, int firstNumber, int nodeCount)
      throws IOException {
    Iterator<Integer> ports = TestCluster.findFreePorts(2 * nodeCount).iterator();
    int generation = cluster.nodes.getDirectory().readTopology().getNextGeneration();
    return IntStream.range(firstNumber, firstNumber + nodeCount)
        .mapToObj(
            number ->
                new NodeSpec(
                    prefix + "-" + number,
                    role,
                    generation,
                    "127.0.0.1:" + ports.next(),
                    "http://127.0.0.1:" + ports.next()))
        .toList();
  }

  private static void startNodes(BillingCluster cluster, List<NodeSpec> nodes) throws Exception {
    ClusterDirectory directory = cluster.nodes.getDirectory();
    for (NodeSpec node : nodes) {
      new ClusterInitializer(directory)
          .writeNodeConfig(node, RecoverySteps.createNodeOptions(directory, node));
      new ClusterInitializer(directory).writeNodeCredentials(node);
    }
    directory.writeTopology(directory.readTopology());
    for (NodeSpec node : nodes) {
      cluster.nodes.startNode(node.name(), Features.ALL);
    }
  }

  private static void loseAndRestoreCentralNodes(BillingCluster cluster) throws Exception {
    Topology topology = cluster.nodes.getDirectory().readTopology();
    for (NodeSpec node : topology.getCentralNodes()) {
      cluster.nodes.stopNode(node.name());
      RecoverySteps.removeDataDirectory(cluster.nodes.readConfig(node.name()));
    }
    BackupRepository repository = RecoverySteps.takeOver(cluster).openBackups();
    for (Shard shard : topology.getActiveShards()) {
      NodeRestore.restoreNode(
          cluster.nodes.readConfig(shard.replicas().getFirst()), repository, null);
    }
    for (NodeSpec node : topology.getCentralNodes()) {
      cluster.nodes.startNode(node.name(), Features.ALL);
    }
  }

  /** Executes the steps of change up to and including the first one of lastStepType. */
  private static void runUntil(
      BillingCluster cluster, TopologyChange change, Class<? extends Step> lastStepType)
      throws Exception {
    ClusterDirectory directory = cluster.nodes.getDirectory();
    TestCluster.waitUntil(
        () -> {
          Step step = planStep(cluster, change);
          if (step instanceof Step.Publish publish) {
            directory.writeTopology(
                Futures.await(
                    getService(cluster)
                        .publishTopology(directory.signTopology(publish.successor()), true)));
          }
          return lastStepType.isInstance(step);
        });
  }

  private static Step planStep(BillingCluster cluster, TopologyChange change) throws Exception {
    return change.planStep(Futures.await(getService(cluster).observeCluster()));
  }

  private static TopologyService getService(BillingCluster cluster) {
    return cluster.nodes.getContext("central-1").getComponent(TopologyService.class);
  }
}
