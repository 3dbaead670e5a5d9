package com.caravel.adrollup.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupStatus;
import com.caravel.adrollup.backup.BackupVerifier;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.backup.storage.ObjectStorages;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.billing.BillingCluster;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.PartScheduler;
import com.caravel.adrollup.transport.Futures;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The steps that the backup and archive tests share. */
final class RecoverySteps {
  static final List<String> CENTRAL_NODES = List.of("central-1", "central-2", "central-3");
  static final Map<String, String> MARCH = Map.of("from", "2026-03-01", "to", "2026-04-01");

  private RecoverySteps() {}

  static void sendEvents(BillingCluster cluster, int startIndex, int endIndex) throws Exception {
    cluster.sendEvents(
        IntStream.range(startIndex, endIndex)
            .mapToObj(
                index -> BillingCluster.createEvent(index, BillingCluster.MARCH_MS + index, index))
            .toList());
  }

  static void assertTotals(BillingCluster cluster, String nodeName, long eventCount)
      throws Exception {
    Map<String, Object> query = new HashMap<>(MARCH);
    query.put("metrics", List.of("clicks", "cost_micros"));
    query.put("min_watermark", System.currentTimeMillis());
    JsonNode row = cluster.fetchJson(nodeName, "/v1/query", query).at("/rows/0");
    assertThat(row.path("clicks").asLong()).isEqualTo(eventCount);
    assertThat(row.path("cost_micros").asLong()).isEqualTo(eventCount * (eventCount - 1) / 2);
  }

  static BackupStatus createBackup(BillingCluster cluster, String nodeName) throws Exception {
    long request =
        cluster.fetchJson(nodeName, BackupFeature.PATH, Map.of()).get("request").asLong();
    TestCluster.waitUntil(
        () ->
            cluster.fetchJson(nodeName, BackupFeature.PATH, null).get("completed_request").asLong()
                >= request);
    return Json.MAPPER.treeToValue(
        cluster.fetchJson(nodeName, BackupFeature.PATH, null), BackupStatus.class);
  }

  static void destroyCentralNodes(BillingCluster cluster) throws IOException {
    CENTRAL_NODES.forEach(cluster.nodes::stopNode);
    for (String nodeName : CENTRAL_NODES) {
      removeDataDirectory(cluster.nodes.readConfig(nodeName));
    }
  }

  /** Starts a lineage on the same addresses, and returns its storage. */
  static ClusterStorage takeOver(BillingCluster cluster) throws IOException {
    ClusterDirectory directory = cluster.nodes.getDirectory();
    Topology previous = directory.readTopology();
    Topology topology =
        Takeover.startLineage(new ClusterStorage(previous), previous.getCentralNodes(), 1);
    for (NodeSpec node : topology.getCentralNodes()) {
      new ClusterInitializer(directory).writeNodeConfig(node, createNodeOptions(directory, node));
    }
    directory.writeTopology(directory.signTopology(topology));
    return new ClusterStorage(directory.readTopology());
  }

  static NodeOptions createNodeOptions(ClusterDirectory directory, NodeSpec node) {
    return new NodeOptions(
        directory.root().resolve("data", node.name()),
        directory.root().resolve("audit", node.name() + ".log"),
        Map.of());
  }

  static List<String> verifyBackups(BackupRepository repository, List<BackupId> ids)
      throws IOException {
    return new BackupVerifier(repository, ObjectStorages::openStorage).verifyBackups(ids);
  }

  static ShardStore getStore(NodeContext node) {
    return node.getComponent(Replica.class).getStore();
  }

  /** Waits until every replica has archived the segment and the cube of one sealed day. */
  static void waitUntilArchived(BillingCluster cluster) throws Exception {
    for (String nodeName : CENTRAL_NODES) {
      TestCluster.waitUntil(
          () -> {
            try (FileSnapshot files = getStore(cluster.nodes.getContext(nodeName)).pinFiles()) {
              return files.getDescriptor().archiveIds().size() == 2;
            }
          });
    }
  }

  static ArchiveId storeUnreferencedFile(ArchiveRepository repository, ArchiveRepository.Use use)
      throws IOException {
    byte[] contents = {1};
    var id = new ArchiveId.WholeFile(DocumentId.computeDigest(contents), contents.length);
    repository.storeFile(id, use, (_, _) -> contents, PartScheduler.SEQUENTIAL);
    return id;
  }

  static void changeSetting(BillingCluster cluster, String key, String value) throws Exception {
    Topology topology = cluster.nodes.getDirectory().readTopology();
    Topology successor =
        cluster
            .nodes
            .getDirectory()
            .signTopology(topology.withSettings(topology.settings().with(key, value)));
    Futures.await(
        cluster
            .nodes
            .getContext("central-1")
            .getComponent(TopologyService.class)
            .publishTopology(successor, true));
    cluster.nodes.getDirectory().writeTopology(successor);
  }

  static void removeDataDirectory(NodeConfig config) throws IOException {
    Files.move(Path.of(config.dataDir()), Path.of(config.dataDir() + "-" + System.nanoTime()));
  }

  static void startCentralNodes(BillingCluster cluster) throws Exception {
    for (String nodeName : CENTRAL_NODES) {
      cluster.nodes.startNode(nodeName, Features.ALL);
    }
    for (String nodeName : CENTRAL_NODES) {
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext(nodeName).collectNotReadyReasons().isEmpty());
    }
  }
}
