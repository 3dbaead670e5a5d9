package com.caravel.adrollup.server.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.backup.BackupId;
import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupService;
import com.caravel.adrollup.backup.BackupVerifier;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.reconcile.ReconcileSettings;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.StoreSnapshot;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the files that each release wrote. The fixtures' README.md files derive the figures. */
class ReleaseFixtureTest {
  @TempDir private Path root;
  private ReleaseFixture fixture;
  private TestCluster cluster;
  private ClusterDirectory directory;

  private void unpackFixture(String release) throws Exception {
    fixture = new ReleaseFixture(release + "/cluster", root);
    cluster = fixture.cluster;
    directory = cluster.getDirectory();
  }

  private void openFixture(String release) throws Exception {
    unpackFixture(release);
    fixture.prepareUpgrade();
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void centralNodeStartsOnlyFromVerifiedBackups() throws Exception {
    unpackFixture("0.3.0");
    Path topologyFile = root.resolve("data/central-1/topology");
    byte[] storedTopology = Files.readAllBytes(topologyFile);
    assertThatThrownBy(() -> cluster.startNode("central-1", Features.ALL))
        .hasMessageContaining("backup prepare-upgrade");
    assertThat(topologyFile).hasBinaryContent(storedTopology);

    fixture.prepareUpgrade();
    BackupId pinned = BackupRepository.open(fixture.storageUrl).listBackups().getLast();
    Files.delete(root.resolve("storage/manifests/" + pinned));
    assertThatThrownBy(() -> cluster.startNode("central-1", Features.ALL))
        .hasMessageContainingAll(pinned.toString(), "has been deleted");

    fixture.prepareUpgrade();
    cluster.startNode("central-1", Features.ALL);
  }

  @Test
  void upgradeIsNotPreparedFromACorruptBackup() throws Exception {
    unpackFixture("0.3.0");
    try (Stream<Path> paths = Files.walk(root.resolve("storage/chunks"))) {
      for (Path chunk : paths.filter(Files::isRegularFile).toList()) {
        Files.write(chunk, new byte[] {1});
      }
    }

    assertThatThrownBy(fixture::prepareUpgrade).hasMessageContaining("missing or corrupt");
    assertThatThrownBy(() -> cluster.startNode("central-1", Features.ALL))
        .hasMessageContaining("backup prepare-upgrade");
  }

  @Test
  void opensEveryNodeAndContinuesTheStatementChain() throws Exception {
    openFixture("0.1.0");
    assertThat(root.resolve("data/central-1/home")).isNotEmptyDirectory();
    // Without the site nodes, a discarded store cannot be rebuilt from their logs.
    fixture.startNodes(NodeRole.CENTRAL);
    JsonNode exchanges = readExchanges(9);
    assertResponses(exchanges);
    // December and January get cubes. The archived day keeps its rollups.
    for (NodeSpec node : directory.readTopology().getCentralNodes()) {
      TestCluster.waitUntil(() -> countDaysWithOnlyCubes(node.name()) == 2);
    }
    assertResponses(exchanges);

    fixture.startNodes(NodeRole.SITE);
    assertTotals();
    assertJanuaryStatement(createJanuaryRequest(exchanges).put("time_zone", "UTC"));
    TestCluster.waitUntil(() -> Files.notExists(root.resolve("data/central-1/home")));
    assertThat(root.resolve("data/central-1")).isDirectoryNotContaining("glob:**/*home*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.2.0", "0.3.0"})
  void opensSealedDaysAndKeepsTheOpenVoid(String release) throws Exception {
    openFixture(release);
    // The void of 0.3.0 is automatic, so a slow run would find the late event voided already.
    new ClusterInitializer(directory)
        .updateSettings(Map.of(ReconcileSettings.OPEN_VOID_INTERVAL.key(), "1h"));
    fixture.startNodes(NodeRole.CENTRAL);
    for (NodeSpec node : directory.readTopology().getCentralNodes()) {
      TestCluster.waitUntil(() -> getReplicaStatus(node.name()).sealing().sealedDayCount() >= 2);
      assertThat(getReplicaStatus(node.name()).completedRepairCount()).isZero();
    }
    JsonNode exchanges = readExchanges(10);
    assertResponses(exchanges);

    fixture.startNodes(NodeRole.SITE);
    assertTotals();
    ObjectNode lateEvent =
        Json.MAPPER
            .createObjectNode()
            .put("event_id", "late")
            .put("event_time", "2027-01-05T12:00:00Z")
            .put("type", "click")
            .put("advertiser", TestCluster.ADVERTISER)
            .put("campaign", 1)
            .put("placement", "fraud")
            .put("cost_micros", 5_000);
    sendEvent(lateEvent);
    ObjectNode request = createJanuaryRequest(exchanges);
    assertThat(
            TestCluster.getOutcome(
                fixture.sendUntilAvailable(
                    "central-1", Scope.ADMIN, "/v1/statements", request.toString())))
        .isEqualTo("409 unvoided_events");
    sendEvent(lateEvent.put("revision", 1).put("void", true));
    assertJanuaryStatement(request);
  }

  @Test
  void repairsCorruptRollupsOfTheFirstRelease() throws Exception {
    openFixture("0.1.0");
    Map<Path, byte[]> corruptContentsByPath = new HashMap<>();
    try (var paths = Files.newDirectoryStream(root.resolve("data/central-1/store"), "*.rollup")) {
      for (Path path : paths) {
        byte[] contents = Files.readAllBytes(path);
        contents[37] ^= 0x10;
        corruptContentsByPath.put(Files.write(path, contents), contents);
      }
    }
    assertThat(corruptContentsByPath).isNotEmpty();

    fixture.startNodes(NodeRole.CENTRAL);
    JsonNode exchanges = readExchanges(9);
    assertResponses(exchanges);
    fixture.startNodes(NodeRole.SITE);
    for (var entry : corruptContentsByPath.entrySet()) {
      TestCluster.waitUntil(() -> !hasContents(entry.getKey(), entry.getValue()));
    }
    TestCluster.waitUntil(() -> getReplicaStatus("central-1").ready());
    assertTotals();
    assertJanuaryStatement(createJanuaryRequest(exchanges).put("time_zone", "UTC"));
    cluster.stopNode("central-2");
    cluster.stopNode("central-3");
    assertTotals();
  }

  /** A backup is refused if the migration has dropped a document of the previous one. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void continuesTheBackups(String release) throws Exception {
    openFixture(release);
    cluster.startAllNodes();
    fixture.fetchJson("/v1/statements", null);

    for (NodeSpec node : directory.readTopology().getCentralNodes()) {
      BackupService backups = cluster.getContext(node.name()).getComponent(BackupService.class);
      // A replica may still lack batches of the previous backup.
      TestCluster.waitUntil(
          () -> {
            long request = backups.requestBackup();
            TestCluster.waitUntil(() -> backups.getStatus().completedRequest() >= request);
            String error = Objects.requireNonNullElse(backups.getStatus().requestError(), "");
            assertThat(error).doesNotContain("The cluster lacks");
            return error.isEmpty();
          });
    }
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 2, 0", "0.2.0, 4, 1", "0.3.0, 4, 1"})
  void restoresTheBackups(String release, int backupCount, int openVoidCount) throws Exception {
    openFixture(release);
    BackupRepository repository = BackupRepository.open(fixture.storageUrl);
    assertThat(repository.listBackups()).hasSize(backupCount);
    assertThat(
            new BackupVerifier(repository, _ -> repository.storage())
                .verifyBackups(repository.listBackups()))
        .isEmpty();
    Topology previous = directory.readTopology();
    Topology topology =
        Takeover.startLineage(new ClusterStorage(previous), previous.getCentralNodes(), 1);
    for (NodeSpec node : topology.getCentralNodes()) {
      new ClusterInitializer(directory)
          .writeNodeConfig(
              node,
              new NodeOptions(
                  root.resolve("restored", node.name()),
                  cluster.getAuditLogFile(node.name()),
                  Map.of()));
    }
    directory.writeTopology(directory.signTopology(topology));
    for (String nodeName : List.of("central-1", "central-4")) {
      NodeRestore.restoreNode(cluster.readConfig(nodeName), repository, null);
    }
    cluster.startAllNodes();
    assertTotals();
    assertThat(fixture.fetchJson("/v1/statements", null).findValues("id")).hasSize(2);
    assertThat(fixture.fetchJson("/v1/catalog/7", null).path("name").asText()).isEqualTo("Thé");
    assertThat(fixture.fetchJson("/v1/open-voids", null).get("open_voids")).hasSize(openVoidCount);
  }

  private JsonNode readExchanges(int expectedCount) throws IOException {
    JsonNode exchanges = Json.MAPPER.readTree(root.resolve("responses.json").toFile());
    assertThat(exchanges).hasSize(expectedCount);
    return exchanges;
  }

  private static ObjectNode createJanuaryRequest(JsonNode exchanges) {
    return Json.MAPPER
        .createObjectNode()
        .put("from", "2027-01-01")
        .put("to", "2027-01-06")
        .put("previous", exchanges.at("/2/response/id").asText());
  }

  private void assertJanuaryStatement(ObjectNode request) throws Exception {
    List<Map<String, Integer>> entries =
        IntStream.range(100, 120).mapToObj(id -> Map.of("id", id)).toList();
    fixture.fetchJson(
        "/v1/catalog", Json.MAPPER.writeValueAsString(Map.of("advertisers", entries)));
    JsonNode statement = fixture.fetchJson("/v1/statements", request.toString());
    assertThat(sumColumn(statement.get("rows"), "cost_micros")).isEqualTo(29_833);
    assertThat(sumColumn(statement.get("adjustments"), "cost_micros")).isEqualTo(-200 + 67);
    assertThat(fixture.fetchJson("/v1/reconciliation", null).findValues("difference_count"))
        .isNotEmpty()
        .allMatch(count -> count.asInt() == 0);
  }

  /** Saves event, and waits until reports include it. */
  private void sendEvent(ObjectNode event) throws Exception {
    String response =
        fixture
            .sendUntilAvailable("east-1", Scope.BACKFILL, "/v1/events", "[" + event + "]")
            .body();
    assertThat(Json.MAPPER.readTree(response).path("accepted").asInt()).as(response).isEqualTo(1);
    fixture.fetchJson(
        "/v1/query",
        Json.MAPPER.writeValueAsString(
            Map.of(
                "advertiser",
                TestCluster.ADVERTISER,
                "from",
                "2027-01-05",
                "to",
                "2027-01-06",
                "min_watermark",
                System.currentTimeMillis())));
  }

  private ReplicaStatus getReplicaStatus(String nodeName) {
    return cluster.getContext(nodeName).getComponent(Replica.class).getStatus();
  }

  private static boolean hasContents(Path path, byte[] contents) throws IOException {
    try {
      return Arrays.equals(Files.readAllBytes(path), contents);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private void assertResponses(JsonNode exchanges) throws Exception {
    // The last one reads an asynchronous report, which has expired.
    for (JsonNode exchange : exchanges.valueStream().limit(exchanges.size() - 1L).toList()) {
      String path = exchange.get("path").asText();
      JsonNode expected = exchange.get("response");
      JsonNode actual = fixture.fetchJson(path, exchange.get("body").textValue());
      ReleaseFixture.assertContains(actual, expected, path);
      assertThat(usesRollups(actual))
          .as(exchange.get("body").asText())
          .isEqualTo(usesRollups(expected));
    }
  }

  private long countDaysWithOnlyCubes(String nodeName) {
    try (StoreSnapshot snapshot =
        cluster.getContext(nodeName).getComponent(Replica.class).getStore().pinSnapshot()) {
      return snapshot.computeHourDigests().stream()
          .map(hour -> Grain.DAY.getCellStart(hour.hourStartMs()))
          .distinct()
          .map(dayStartMs -> snapshot.listRollupFiles(dayStartMs, Grain.DAY.getCellEnd(dayStartMs)))
          .filter(
              names -> !names.isEmpty() && names.stream().allMatch(name -> name.endsWith(".cube")))
          .count();
    }
  }

  private void assertTotals() throws Exception {
    JsonNode rows =
        fixture
            .fetchJson(
                "/v1/query",
                Json.MAPPER.writeValueAsString(
                    Map.of(
                        "from",
                        "2026-11-01",
                        "to",
                        "2027-01-07",
                        "group_by",
                        List.of("advertiser"),
                        "min_watermark",
                        System.currentTimeMillis())))
            .get("rows");
    assertThat(
            sumColumn(rows, "impressions")
                + sumColumn(rows, "clicks")
                + sumColumn(rows, "conversions"))
        .isEqualTo(970);
    assertThat(sumColumn(rows, "cost_micros")).isEqualTo(89_500);
    assertThat(sumColumn(rows, "revenue_micros")).isEqualTo(4_850);
  }

  private static boolean usesRollups(JsonNode response) {
    return response.at("/stats/rollup_rows_scanned").asLong() > 0;
  }

  private static long sumColumn(JsonNode rows, String column) {
    return rows.findValues(column).stream().mapToLong(JsonNode::asLong).sum();
  }
}
