package com.caravel.adrollup.server.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.backup.BackupRepository;
import com.caravel.adrollup.backup.BackupVerifier;
import com.caravel.adrollup.backup.ClusterStorage;
import com.caravel.adrollup.backup.Takeover;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.replica.ReplicaStatus;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.auth.TopologySignatures;
import com.caravel.adrollup.server.backup.NodeRestore;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.setup.ClusterInitializer;
import com.caravel.adrollup.server.setup.NodeOptions;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.StateFile;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.jwk.ECKey;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens the files that each release wrote. The fixtures' README.md files derive the figures. */
class ReleaseFixtureTest {
  private static final Set<String> VOLATILE_PROPERTIES = Set.of("completeness", "stats");

  private final Path root;
  private final TestCluster cluster;
  private final ClusterDirectory directory;
  private final String storageUrl;

  ReleaseFixtureTest(@TempDir Path root) throws Exception {
    this.root = root;
    cluster = new TestCluster(root, "http", 2);
    directory = cluster.getDirectory();
    storageUrl = root.resolve("storage").toString();
  }

  /** Unpacks the fixture of release, and gives its nodes new keys and free ports. */
  private void openFixture(String release) throws Exception {
    extractFixture(release, root);
    Topology stored =
        new StateFile<>("topology", 2, Topology.class)
            .decode(Files.readAllBytes(root.resolve("data/east-1/topology")));
    TopologySignatures.verifyTopology(
        stored, ECKey.parse(Files.readString(root.resolve("topology-public-key.jwk"))));
    Topology layout = directory.readTopology();
    Settings settings =
        stored
            .settings()
            .withAll(
                Map.of(
                    "backup_url", storageUrl, "archive_url", storageUrl, "archive_after", "36500d"))
            .with(
                AuthSettings.TOKEN_KEYS.key(),
                Objects.requireNonNull(
                    layout.settings().asMap().get(AuthSettings.TOKEN_KEYS.key())));
    directory.writeTopology(directory.signTopology(layout.withSettings(settings)));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void opensEveryNodeAndContinuesTheStatementChain() throws Exception {
    openFixture("0.1.0");
    assertThat(root.resolve("data/central-1/home")).isNotEmptyDirectory();
    // Without the site nodes, a discarded store cannot be rebuilt from their logs.
    startNodes(NodeRole.CENTRAL);
    JsonNode exchanges = readExchanges(9);
    assertResponses(exchanges);
    // December and January get cubes. The archived day keeps its rollups.
    for (NodeSpec node : directory.readTopology().getCentralNodes()) {
      TestCluster.waitUntil(() -> countDaysWithOnlyCubes(node.name()) == 2);
    }
    assertResponses(exchanges);

    startNodes(NodeRole.SITE);
    assertTotals();
    assertJanuaryStatement(createJanuaryRequest(exchanges).put("time_zone", "UTC"));
    TestCluster.waitUntil(() -> Files.notExists(root.resolve("data/central-1/home")));
    assertThat(root.resolve("data/central-1")).isDirectoryNotContaining("glob:**/*home*");
  }

  @Test
  void opensSealedDaysAndKeepsTheOpenVoidOfTheSecondRelease() throws Exception {
    openFixture("0.2.0");
    startNodes(NodeRole.CENTRAL);
    for (NodeSpec node : directory.readTopology().getCentralNodes()) {
      TestCluster.waitUntil(() -> getReplicaStatus(node.name()).sealing().sealedDayCount() >= 2);
      assertThat(getReplicaStatus(node.name()).completedRepairCount()).isZero();
    }
    JsonNode exchanges = readExchanges(10);
    assertResponses(exchanges);

    startNodes(NodeRole.SITE);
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
                sendUntilAvailable("central-1", Scope.ADMIN, "/v1/statements", request.toString())))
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

    startNodes(NodeRole.CENTRAL);
    JsonNode exchanges = readExchanges(9);
    assertResponses(exchanges);
    startNodes(NodeRole.SITE);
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

  @Test
  void rollbackGivesTheFirstReleaseALaterStatement() throws Exception {
    assertStatementSurvivesRollback(request -> request.put("time_zone", "UTC"));
  }

  @Test
  @ExpectedToFail(
      value = "A statement of release 0.1.0 has one range for all advertisers",
      withExceptions = AssertionError.class)
  void rollbackGivesTheFirstReleaseAStatementInSeveralZones() throws Exception {
    assertStatementSurvivesRollback(request -> request);
  }

  private void assertStatementSurvivesRollback(UnaryOperator<ObjectNode> requestChange)
      throws Exception {
    openFixture("0.1.0");
    startNodes(NodeRole.CENTRAL);
    startNodes(NodeRole.SITE);
    JsonNode statement =
        fetchJson(
            "/v1/statements",
            requestChange.apply(createJanuaryRequest(readExchanges(9))).toString());
    Path restored = Files.createDirectory(root.resolve("restored"));
    extractFixture("0.1.0", restored);
    Path dataDirectory = restored.resolve("data/central-1");
    new ClusterInitializer(directory)
        .writeNodeConfig(
            directory.readTopology().getNode("central-1"),
            new NodeOptions(dataDirectory, cluster.getAuditLogFile("central-1"), Map.of()));

    assertThat(
            NodeRestore.downgradeStatements(
                cluster.readConfig("central-1"), BackupRepository.open(storageUrl)))
        .isEmpty();

    JsonNode original = readVersion1Statement(dataDirectory, statement.get("previous").asText());
    JsonNode converted = readVersion1Statement(dataDirectory, statement.get("id").asText());
    assertThat(converted.get("format_version").asInt()).isOne();
    // Release 0.1.0 refuses unknown fields.
    for (String pointer : List.of("", "/period", "/rows/0")) {
      assertThat(converted.at(pointer).propertyStream().map(Map.Entry::getKey))
          .hasSameElementsAs(original.at(pointer).propertyStream().map(Map.Entry::getKey).toList());
    }
    assertThat(converted.get("rows").findValuesAsText("cost_micros"))
        .isEqualTo(statement.get("rows").findValuesAsText("cost_micros"));
  }

  private static JsonNode readVersion1Statement(Path dataDirectory, String id) throws IOException {
    try (var paths =
        Files.newDirectoryStream(dataDirectory.resolve("documents/v1"), "statement." + id + ".*")) {
      return Json.MAPPER.readTree(paths.iterator().next().toFile());
    }
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 2, 0", "0.2.0, 4, 1"})
  void restoresTheBackups(String release, int backupCount, int openVoidCount) throws Exception {
    openFixture(release);
    BackupRepository repository = BackupRepository.open(storageUrl);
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
    assertThat(fetchJson("/v1/statements", null).findValues("id")).hasSize(2);
    assertThat(fetchJson("/v1/catalog/7", null).path("name").asText()).isEqualTo("Thé");
    assertThat(fetchJson("/v1/open-voids", null).get("open_voids")).hasSize(openVoidCount);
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
    JsonNode statement = fetchJson("/v1/statements", request.toString());
    assertThat(sumColumn(statement.get("rows"), "cost_micros")).isEqualTo(29_833);
    assertThat(sumColumn(statement.get("adjustments"), "cost_micros")).isEqualTo(-200 + 67);
    assertThat(fetchJson("/v1/reconciliation", null).findValues("difference_count"))
        .isNotEmpty()
        .allMatch(count -> count.asInt() == 0);
  }

  /** Saves event, and waits until reports include it. */
  private void sendEvent(ObjectNode event) throws Exception {
    String response =
        sendUntilAvailable("east-1", Scope.BACKFILL, "/v1/events", "[" + event + "]").body();
    assertThat(Json.MAPPER.readTree(response).path("accepted").asInt()).as(response).isEqualTo(1);
    fetchJson(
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
      JsonNode actual = fetchJson(path, exchange.get("body").textValue());
      assertContains(actual, expected, path);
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

  private void startNodes(NodeRole role) throws Exception {
    List<String> names =
        directory.readTopology().nodes().stream()
            .filter(node -> node.role() == role)
            .map(NodeSpec::name)
            .toList();
    for (String name : names) {
      cluster.startNode(name, Features.ALL);
    }
  }

  private void assertTotals() throws Exception {
    JsonNode rows =
        fetchJson(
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

  private JsonNode fetchJson(String path, @Nullable String body) throws Exception {
    HttpResponse<String> response = sendUntilAvailable("central-1", Scope.ADMIN, path, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  /** Repeats the request while its status is 503. A null body selects GET. */
  private HttpResponse<String> sendUntilAvailable(
      String nodeName, Scope scope, String path, @Nullable String body) throws Exception {
    HttpRequest.Builder request = cluster.createRequest(nodeName, path, cluster.createToken(scope));
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(body));
    }
    AtomicReference<HttpResponse<String>> result = new AtomicReference<>();
    TestCluster.waitUntil(
        () -> {
          HttpResponse<String> response = cluster.sendRequest(request);
          result.set(response);
          return response.statusCode() != 503;
        });
    return Objects.requireNonNull(result.get());
  }

  /** Asserts that actual equals expected, apart from properties that a later release adds. */
  private static void assertContains(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      expected
          .propertyStream()
          .filter(property -> !VOLATILE_PROPERTIES.contains(property.getKey()))
          .forEach(
              property ->
                  assertContains(
                      actual.path(property.getKey()),
                      property.getValue(),
                      path + "." + property.getKey()));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as(path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        assertContains(actual.path(index), expected.get(index), path + "." + index);
      }
    } else {
      assertThat(actual).as(path).isEqualTo(expected);
    }
  }

  private static boolean usesRollups(JsonNode response) {
    return response.at("/stats/rollup_rows_scanned").asLong() > 0;
  }

  private static long sumColumn(JsonNode rows, String column) {
    return rows.findValues(column).stream().mapToLong(JsonNode::asLong).sum();
  }

  private static void extractFixture(String release, Path root) throws IOException {
    try (var input =
        new ZipInputStream(
            Objects.requireNonNull(
                ReleaseFixtureTest.class.getResourceAsStream(
                    "/compatibility/" + release + "/cluster.zip")))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        if (entry.isDirectory()) {
          Files.createDirectories(root.resolve(entry.getName()));
        } else {
          Files.copy(input, root.resolve(entry.getName()));
        }
      }
    }
  }
}
