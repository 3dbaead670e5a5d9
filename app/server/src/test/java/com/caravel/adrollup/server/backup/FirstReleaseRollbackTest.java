package com.caravel.adrollup.server.backup;

import static com.caravel.adrollup.server.backup.RecoverySteps.CENTRAL_NODES;
import static com.caravel.adrollup.server.backup.RecoverySteps.MARCH;
import static com.caravel.adrollup.server.backup.RecoverySteps.assertTotals;
import static com.caravel.adrollup.server.backup.RecoverySteps.createBackup;
import static com.caravel.adrollup.server.backup.RecoverySteps.destroyCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.sendEvents;
import static com.caravel.adrollup.server.backup.RecoverySteps.startCentralNodes;
import static com.caravel.adrollup.server.backup.RecoverySteps.takeOver;
import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.billing.BillingCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The disk that a rollback to release 0.1.0 leaves, and the next upgrade. */
class FirstReleaseRollbackTest {
  private static final String STATEMENTS = "/v1/statements";

  @TempDir private Path root;
  private BackupRepository repository;
  private BillingCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    String url = Files.createDirectory(root.resolve("storage")).toString();
    repository = BackupRepository.open(url);
    cluster = new BillingCluster(root.resolve("cluster"), Map.of("backup_url", url));
    sendEvents(cluster, 0, 10);
    assertTotals(cluster, "central-1", 10);
    assertThat(createBackup(cluster, "central-1").requestError()).isNull();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void upgradeImportsTheCatalogAlthoughTheLineageIsReclaimed() throws Exception {
    cluster.fetchJson(
        "central-1",
        "/v1/catalog",
        Map.of("advertisers", List.of(Map.of("id", "7", "name", "Tea"))));
    destroyCentralNodes(cluster);
    Topology topology = takeOver(cluster).topology();
    NodeRestore.restoreNode(cluster.nodes.readConfig("central-1"), repository, null);
    // Release 0.1.0 restores only the documents of its backup.
    for (Path path : listDocuments("catalog.")) {
      Files.delete(path);
    }
    assertThat(downgradeStatements()).isEmpty();
    var directory = cluster.nodes.getDirectory();
    directory.writeTopology(
        directory.signTopology(
            topology.withSettings(topology.settings().with(LineageSettings.RECLAIMED.key(), "1"))));

    startCentralNodes(cluster);

    assertThat(cluster.sendRequest("central-1", Scope.ADMIN, "/v1/catalog/7", null).body())
        .contains("Tea");
  }

  @Test
  void upgradeCancelsTheDuplicateOfADowngradedStatement() throws Exception {
    DocumentId copy = createDowngradedStatement();
    byte[] content = Files.readAllBytes(listDocuments("statement.").getFirst());
    startCentralNodes(cluster);

    // Release 0.1.0 does this for a repeated request.
    getDocuments().putDocument("statement", copy.digest(), 0, content);

    assertThat(listValidIds()).containsExactly(copy.name());

    String successorId = storeVersion1Statement("2026-04-01", "2026-05-01", copy.digest());

    assertThat(listValidIds()).containsExactly(copy.digest(), successorId);
  }

  @Test
  void downgradeSkipsNoOpAndRepeatedLedgerEntries() throws Exception {
    cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "1");
    cluster.fetchJson("central-1", "/v1/unbilled?advertiser=1", null);
    cluster.installSetting(RetentionSettings.PURGING_ADVERTISERS.key(), "");
    String replacedId = cluster.fetchJson("central-1", STATEMENTS, MARCH).get("id").asText();
    byte[] entry =
        getDocuments().readLocalContent(getDocuments().listCompletely("ledger").getLast());
    var request = Map.of("from", "2026-03-01", "to", "2026-03-20", "replaces", replacedId);
    String id = cluster.fetchJson("central-1", STATEMENTS, request).get("id").asText();
    getDocuments().putDocument("ledger", "0000000004", 1, Objects.requireNonNull(entry));
    assertThat(createBackup(cluster, "central-1").requestError()).isNull();
    CENTRAL_NODES.forEach(cluster.nodes::stopNode);

    assertThat(downgradeStatements()).isEmpty();

    assertThat(listDocuments("statement.")).singleElement().asString().contains(id);
  }

  @Test
  void downgradeNamesAReplacedStatementOfVersion1() throws Exception {
    String replacedId = replaceVersion1Statement();

    assertThat(downgradeStatements()).singleElement().asString().contains("list id=" + replacedId);
  }

  @Test
  @ExpectedToFail(
      value = "Release 0.1.0 lists every statement that it has restored",
      withExceptions = AssertionError.class)
  void downgradeHidesAReplacedStatementOfVersion1() throws Exception {
    String replacedId = replaceVersion1Statement();

    var _ = downgradeStatements();

    assertThat(listDocuments("statement." + replacedId)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value =
          "Release 0.1.0 stores a repeated request under its digest, beside the downgraded copy",
      withExceptions = AssertionError.class)
  void repeatedRequestAfterARollbackLeavesOneStatement() throws Exception {
    DocumentId copy = createDowngradedStatement();
    byte[] content = Files.readAllBytes(listDocuments("statement.").getFirst());
    startCentralNodes(cluster);

    // Release 0.1.0 does this for a repeated request, and lists every document of that kind.
    getDocuments().putDocument("statement", copy.digest(), 0, content);

    assertThat(getDocuments().listCompletely("statement")).hasSize(1);
  }

  /** Leaves the central nodes stopped. */
  private DocumentId createDowngradedStatement() throws Exception {
    cluster.fetchJson("central-1", STATEMENTS, MARCH);
    CENTRAL_NODES.forEach(cluster.nodes::stopNode);
    assertThat(downgradeStatements()).isEmpty();
    return DocumentId.parse(listDocuments("statement.").getFirst().getFileName().toString());
  }

  /** Returns the replaced statement's id, and leaves the central nodes stopped. */
  private String replaceVersion1Statement() throws Exception {
    String id = storeVersion1Statement("2026-03-01", "2026-04-01", null);
    cluster.fetchJson(
        "central-1", STATEMENTS, Map.of("from", "2026-03-01", "to", "2026-04-01", "replaces", id));
    CENTRAL_NODES.forEach(cluster.nodes::stopNode);
    return id;
  }

  private String storeVersion1Statement(String from, String to, @Nullable String previous)
      throws Exception {
    var statement = Json.MAPPER.createObjectNode().put("format_version", 1);
    statement
        .putObject("period")
        .put("from", from + "T00:00:00Z")
        .put("to", to + "T00:00:00Z")
        .put("time_zone", "UTC")
        .put("previous", previous);
    List.of("rows", "adjustments", "data_loss").forEach(statement::putArray);
    byte[] content = Json.toBytes(statement);
    String id = DocumentId.computeDigest(content);
    getDocuments().putDocument("statement", id, 0, content);
    return id;
  }

  private List<String> downgradeStatements() throws IOException {
    return NodeRestore.downgradeStatements(cluster.nodes.readConfig("central-1"), repository);
  }

  private DocumentStore getDocuments() {
    return cluster.nodes.getContext("central-1").getComponent(DocumentStore.class);
  }

  private List<String> listValidIds() throws Exception {
    return cluster
        .fetchJson("central-1", STATEMENTS + "?replaced=false", null)
        .findValuesAsText("id");
  }

  private List<Path> listDocuments(String prefix) throws IOException {
    try (Stream<Path> paths =
        Files.list(Path.of(cluster.nodes.readConfig("central-1").dataDir(), "documents/v1"))) {
      return paths.filter(path -> path.getFileName().toString().startsWith(prefix)).toList();
    }
  }
}
