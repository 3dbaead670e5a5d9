package com.caravel.adrollup.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.DocumentCopies;
import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.topology.BackupRequests;
import com.caravel.adrollup.cli.topology.TakeOverCommand;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.store.access.StoreLayout;
import com.caravel.adrollup.transport.system.Poller;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;

class TakeOverCommandTest {
  @TempDir private Path root;
  @TempDir private Path firstStorage;
  @TempDir private Path mountPoint;

  @Test
  void restoreHasTheDocumentsOfTheReplacedLocation() throws Exception {
    assertThat(restoreAfterUrlChange(_ -> {})).hasContent("rows");
  }

  @Test
  void takeoverSucceedsIfTheReplacedLocationIsLost() throws Exception {
    restoreAfterUrlChange(storage -> Files.move(storage, mountPoint.resolve("lost")));
    assertThat(root.resolve("data/central-1").resolve(StoreLayout.MANIFEST_PATH)).exists();
  }

  @Test
  void restoreHasTheDocumentsOfAnIntermediateLocation() throws Exception {
    Path thirdStorage = Files.createDirectory(mountPoint.resolve("third"));
    assertThat(
            restoreAfterUrlChange(
                _ -> executeCommand(new TopologyCommand(), "set", "backup_url=" + thirdStorage)))
        .hasContent("rows");
  }

  @Test
  @StdIo
  void takeoverNamesAnUnmountedLocation(StdOut output) throws Exception {
    restoreAfterUrlChange(
        storage -> {
          Files.move(storage, mountPoint.resolve("unmounted"));
          Files.createDirectory(storage);
        });
    assertThat(output.capturedString())
        .contains("backup_url=" + mountPoint.resolve("second"), "may not be mounted");
  }

  @Test
  @StdIo
  void takeoverNamesACorruptDocumentAndContinues(StdOut output) throws Exception {
    Path document =
        restoreAfterUrlChange(
            storage -> {
              try (var copies = Files.newDirectoryStream(storage.resolve("statements/0"))) {
                for (Path copy : copies) {
                  Files.writeString(copy, "ro");
                }
              }
            });
    assertThat(output.capturedString()).contains(document.getFileName() + " has no readable copy");
  }

  /**
   * Confirms a document at a second backup_url, passes that to beforeLoss, and restores from the
   * first one. Returns the document's path on the restored node.
   */
  private Path restoreAfterUrlChange(ThrowingConsumer<Path> beforeLoss) throws Exception {
    Path secondStorage = Files.createDirectory(mountPoint.resolve("second"));
    Settings settings = new Settings(Map.of("backup_url", firstStorage.toString()));
    try (EmbeddedCluster cluster = new EmbeddedCluster(root, List.of("east"), settings)) {
      BackupRequests.createBackup(cluster.directory, cluster.directory.readTopology().getShard(0));
      // Its peers write no backup at a new location during the first interval.
      stopNodes(cluster, node -> node.getEnvironment().nodeName().equals("central-1"));
      executeCommand(new TopologyCommand(), "set", "backup_url=" + secondStorage);
      DocumentId id = confirmDocument(cluster.nodes.getFirst().getContext(), secondStorage);
      beforeLoss.accept(secondStorage);
      stopNodes(cluster, node -> node.getRole() == NodeRole.CENTRAL);
      Files.move(root.resolve("data/central-1"), root.resolve("lost"));

      executeCommand(new TakeOverCommand(), "--yes", "--set=backup_url=" + firstStorage);
      NodeConfig config = NodeConfig.read(cluster.directory.getNodeConfigFile("central-1"));
      NodeRestore.restoreNode(config, BackupRepository.open(firstStorage.toString()), null);
      return Path.of(config.dataDir(), DocumentStore.getPath(id));
    }
  }

  private static void stopNodes(EmbeddedCluster cluster, Predicate<NodeContext> selector) {
    List<Node> nodes =
        cluster.nodes.stream().filter(node -> selector.test(node.getContext())).toList();
    nodes.forEach(Node::close);
    cluster.nodes.removeAll(nodes);
  }

  private static DocumentId confirmDocument(NodeContext node, Path storage) throws Exception {
    new Poller(Duration.ofSeconds(60), Duration.ofMillis(50))
        .waitUntil(
            "the node has the new backup_url",
            () ->
                node.getEnvironment()
                    .settings()
                    .get(CommonSettings.BACKUP_URL)
                    .equals(storage.toString()));
    byte[] content = "rows".getBytes(UTF_8);
    String digest = DocumentId.computeDigest(content);
    DocumentStore documents = node.getComponent(DocumentStore.class);
    documents.putDocument("statement-content", digest, 0, content);
    DocumentCopies.uploadDocuments(node.getEnvironment(), documents, "The statement");
    return new DocumentId("statement-content", digest, 0, digest);
  }

  private void executeCommand(Object command, String action, String setting) {
    assertThat(
            Main.createCommandLine(command).execute(action, setting, "--data-dir", root.toString()))
        .isZero();
  }
}
