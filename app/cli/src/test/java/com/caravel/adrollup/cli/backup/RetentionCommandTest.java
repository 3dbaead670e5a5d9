package com.caravel.adrollup.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.topology.ControlClient;
import com.caravel.adrollup.cli.topology.TopologyCommand;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.control.ClusterObservation;
import com.caravel.adrollup.control.TopologyService;
import com.caravel.adrollup.control.change.RaiseRetentionFloors;
import com.caravel.adrollup.control.change.Step;
import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.node.Node;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import com.caravel.adrollup.server.topology.TopologyFeature;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.system.Poller;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the command against nodes in this process. */
class RetentionCommandTest {
  private static final String[] EXPIRE_JANUARY = {
    "expire", "--raw-before", "2026-02-01", "--rollups-before", "2026-02-01"
  };

  private final Poller poller = new Poller(Duration.ofSeconds(60), Duration.ofMillis(50));
  private final HttpClient client = HttpClient.newHttpClient();
  private EmbeddedCluster cluster;
  private ClusterDirectory directory;

  @BeforeEach
  void startCluster(@TempDir Path root) throws Exception {
    cluster = new EmbeddedCluster(root, List.of("east"), Settings.DEFAULTS);
    directory = cluster.directory;
    // A new cluster is ready before its first watermark, without which no floor can be raised.
    TopologyService service = cluster.getContext("central-1").getComponent(TopologyService.class);
    poller.waitUntil(
        "every replica has a watermark",
        () -> Futures.await(service.observeCluster()).getOldestWatermarkMs() > 0);
  }

  @AfterEach
  void stopCluster() {
    client.shutdownNow();
    cluster.close();
  }

  @Test
  void expiryRefusesToDeleteABackfillThatIsAcknowledgedJustBeforeItsFence() throws Exception {
    String januaryId = createStatement("2026-01-01", "2026-02-01", null).get("id").asText();
    // No central node can pass the fence on to a site until the backfill is acknowledged.
    FutureTask<Integer> backfill = new FutureTask<>(() -> sendEvent("racing", 5_000));
    CompletableFuture<Void> acknowledged = new CompletableFuture<>();
    for (Node node : cluster.nodes) {
      if (node.getContext().getRole() == NodeRole.CENTRAL) {
        node.getContext()
            .getEnvironment()
            .topologyStore()
            .addListener(
                _ -> {
                  backfill.run();
                  if (backfill.isDone()) {
                    acknowledged.complete(null);
                  }
                  acknowledged.join();
                });
      }
    }

    String errorOutput = runRetention(EXPIRE_JANUARY);

    assertThat(backfill.get()).isEqualTo(200);
    assertThat(errorOutput).contains("no statement bills", "cost_micros=5000");
    poller.waitUntil("the site accepts backfills again", () -> sendEvent("later", 70) == 200);
    assertThat(
            createStatement("2026-02-01", "2026-03-01", januaryId)
                .get("adjustments")
                .findValuesAsText("cost_micros"))
        .containsExactly("5070");
    assertThat(runRetention(EXPIRE_JANUARY)).isEmpty();
    assertThat(sendEvent("expired", 1)).isEqualTo(422);
  }

  @Test
  void expiryRemovesTheFenceOfAnInterruptedCommand() throws Exception {
    Topology topology = directory.readTopology();
    Topology fenced =
        directory.signTopology(
            topology.withSettings(
                topology.settings().with(RetentionSettings.INGEST_FLOOR.key(), "2026-03-01")));
    new ControlClient(directory)
        .sendRequest(
            ApiRequest.of("PUT", "/v1/topology").withBody("application/json", Json.toBytes(fenced)),
            Duration.ofMinutes(1));

    assertThat(runRetention("expire", "--raw-before", "2026-01-10")).isEmpty();

    assertThat(sendEvent("retained", 1)).isEqualTo(200);
  }

  /** The billing simulation checks that the central nodes then publish it. */
  @Test
  void changeWithoutAVoteStoresTheReleaseOfAnUnfinishedFence() throws Exception {
    publishNextStep(new RaiseRetentionFloors("2026-02-01", null, true));
    DocumentStore documents = cluster.getContext("central-1").getComponent(DocumentStore.class);
    assertThat(documents.readSnapshot().listIds("successor")).isEmpty();

    int exitCode =
        Main.createCommandLine(new TopologyCommand())
            .execute(
                "set", "max_lag=20s", "--skip-vote", "--data-dir", directory.root().toString());

    assertThat(exitCode).isZero();
    assertThat(documents.readSnapshot().listIds("successor"))
        .extracting(DocumentId::name)
        .containsExactly(
            DocumentId.computeDigest(Json.toBytes(directory.readTopology().withSignature(""))));
  }

  @Test
  void expiryOfOnlyRollupsHoldsBackStatementsUntilItEnds() throws Exception {
    String januaryId = createStatement("2026-01-01", "2026-02-01", null).get("id").asText();
    assertThat(runRetention("expire", "--raw-before", "2026-02-01")).isEmpty();

    Settings fenced = publishNextStep(new RaiseRetentionFloors(null, "2026-02-01", true));

    assertThat(RetentionState.read(fenced).isDeletionPending()).isTrue();
    assertThat(fenced.get(RetentionSettings.ROLLUP_FLOOR)).isEqualTo(RetentionSettings.NO_FLOOR);
    assertThat(runRetention(EXPIRE_JANUARY)).isEmpty();
    assertThat(createStatement("2026-02-01", "2026-03-01", januaryId).has("id")).isTrue();
  }

  @Test
  void expiryTrimsTheVoidsOfACommandThatWasInterruptedAfterPublishing() throws Exception {
    createStatement("2026-01-01", "2026-02-01", null);
    ControlClient control = new ControlClient(directory);
    control.sendRequest(
        ApiRequest.of("POST", "/v1/open-voids")
            .withJsonBody(
                Json.MAPPER.valueToTree(
                    Map.of("advertiser", 1, "from", "2026-01-01", "to", "2026-03-01"))),
        Duration.ofMinutes(1));
    RaiseRetentionFloors change = new RaiseRetentionFloors("2026-02-01", "2026-02-01", true);
    publishNextStep(change);
    assertThat(publishNextStep(change).asMap()).containsKey(RetentionSettings.RAW_FLOOR.key());

    assertThat(runRetention(EXPIRE_JANUARY)).isEmpty();

    String response =
        control.sendRequest(ApiRequest.of("GET", "/v1/open-voids"), Duration.ofMinutes(1));
    assertThat(Json.MAPPER.readTree(response).at("/open_voids/0/selection/from").asText())
        .startsWith("2026-02-01");
  }

  @Test
  void rollingWindowThatFailsBeforeItsExpiryRemovesAnEarlierFence() throws Exception {
    publishNextStep(new RaiseRetentionFloors("2026-02-01", null, true));
    Files.writeString(directory.root().resolve(TimeBound.FILE.path()), "corrupt");

    assertThat(runRetention("expire", "--keep-raw", "30d")).isNotEmpty();

    poller.waitUntil("the site accepts backfills again", () -> sendEvent("later", 70) == 200);
    assertThat(createStatement("2026-01-01", "2026-02-01", null).has("id")).isTrue();
  }

  @Test
  void expiryKeepsTheUntrimmedDaysOfAConcurrentOne() throws Exception {
    Settings published = Settings.DEFAULTS;
    for (String rawFloor : List.of("2026-01-15", "2026-01-20")) {
      RaiseRetentionFloors change = new RaiseRetentionFloors(rawFloor, null, true);
      publishNextStep(change);
      published = publishNextStep(change);
    }

    assertThat(published.asMap())
        .containsEntry(RetentionSettings.UNTRIMMED_FROM.key(), "1970-01-01")
        .containsEntry(RetentionSettings.CHECKED_EXPIRIES.key(), ",,2026-01-20,");
  }

  @Test
  void firstRollingWindowIgnoresAJumpOfAllClocks() throws Exception {
    // All clocks seem to have jumped from this time since the cluster was created.
    try (Stream<Path> files = Files.list(directory.root().resolve("keys"))) {
      for (Path file : files.toList()) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.parse("2026-05-03T12:00:00Z")));
      }
    }
    poller.waitUntil(
        "the site has a watermark", () -> runRetention("expire", "--keep-raw", "30d").isEmpty());

    assertThat(directory.readTopology().settings().asMap())
        .containsEntry(RetentionSettings.RAW_FLOOR.key(), "2026-04-03");
  }

  /** Returns the settings of the next topology of change, once every node has it. */
  private Settings publishNextStep(RaiseRetentionFloors change) throws Exception {
    ControlClient control = new ControlClient(directory);
    List<Topology> successors = new ArrayList<>();
    poller.waitUntil(
        "the change has a topology to publish",
        () ->
            change.planStep(
                        Json.MAPPER.readValue(
                            control.sendRequest(
                                ApiRequest.of("GET", TopologyFeature.OBSERVATION_PATH),
                                Duration.ofMinutes(1)),
                            ClusterObservation.class))
                    instanceof Step.Publish(Topology successor, _)
                && successors.add(successor));
    Topology signed = directory.signTopology(successors.getFirst());
    control.sendRequest(
        ApiRequest.of("PUT", "/v1/topology").withBody("application/json", Json.toBytes(signed)),
        Duration.ofMinutes(1));
    poller.waitUntil(
        "all nodes have the topology",
        () ->
            cluster.nodes.stream()
                .allMatch(
                    node ->
                        node.getContext().getEnvironment().topology().version()
                            == signed.version()));
    return signed.settings();
  }

  /** Returns the error output. */
  private String runRetention(String... arguments) {
    StringWriter errorOutput = new StringWriter();
    int exitCode =
        Main.createCommandLine(new RetentionCommand())
            .setErr(new PrintWriter(errorOutput, true))
            .execute(
                Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--yes", "--data-dir", directory.root().toString()))
                    .toArray(String[]::new));
    assertThat(exitCode == 0).as("%s", errorOutput).isEqualTo(errorOutput.toString().isEmpty());
    return errorOutput.toString();
  }

  /** Sends an event of 20 January, and returns the status. */
  private int sendEvent(String id, long costMicros) throws IOException, InterruptedException {
    String token =
        directory
            .createTokenIssuer()
            .createToken("test", List.of(Scope.BACKFILL), List.of(), Duration.ofHours(1));
    byte[] body =
        Json.toBytes(
            List.of(
                Map.of(
                    "event_id",
                    id,
                    "type",
                    "click",
                    "event_time",
                    "2026-01-20T10:00:00Z",
                    "advertiser",
                    1,
                    "cost_micros",
                    costMicros)));
    return client
        .send(
            HttpRequest.newBuilder(
                    URI.create(directory.readTopology().getNode("east-1").url() + "/v1/events"))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Duration.ofSeconds(30))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build(),
            HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private JsonNode createStatement(String from, String to, @Nullable String previous)
      throws Exception {
    ApiRequest request =
        ApiRequest.of("POST", "/v1/statements")
            .withJsonBody(
                Json.MAPPER
                    .createObjectNode()
                    .put("from", from)
                    .put("to", to)
                    .put("previous", previous));
    List<String> responses = new ArrayList<>();
    poller.waitUntil(
        "the period is reconciled",
        () -> {
          try {
            return responses.add(
                new ControlClient(directory).sendRequest(request, Duration.ofMinutes(1)));
          } catch (ApiException e) {
            assertThat(e.getStatus()).as(e.getMessage()).isEqualTo(503);
            return false;
          }
        });
    return Json.MAPPER.readTree(responses.getFirst());
  }
}
