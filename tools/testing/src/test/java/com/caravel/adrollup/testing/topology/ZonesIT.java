package com.caravel.adrollup.testing.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.testing.CommandRunner;
import com.caravel.adrollup.transport.system.Poller;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Billing on real processes while central nodes are stopped, and while a zone is cut off or lost.
 */
class ZonesIT {
  private static final String EVENTS =
      """
      event_id,event_time,type,advertiser,campaign,cost_micros
      a,2026-03-01T10:00:00Z,click,7,1,100
      b,2026-03-02T10:00:00Z,click,7,1,200
      c,2026-03-03T10:00:00Z,click,7,1,400
      d,2026-03-04T10:00:00Z,click,7,1,800
      e,2026-03-05T10:00:00Z,click,7,1,1600
      """;

  @TempDir private Path root;
  private final List<JsonNode> statements = new ArrayList<>();
  private ClusterFile cluster;

  @Test
  void billingContinuesWithoutAZone() throws Exception {
    try (CommandRunner commands = new CommandRunner(root.resolve("cluster"))) {
      commands.runSuccessfully(
          "local", "up", "--sites", "us-east", "--shards", "2", "--zones", "x,y,z", "--detach");
      cluster = ClusterFile.read(root.resolve("cluster"));
      assertThat(cluster.getNodes(NodeRole.CENTRAL))
          .extracting(ClusterFile.Node::zone)
          .containsExactly("x", "y", "z", "x", "y", "z");
      for (String zone : List.of("x", "y", "z")) {
        commands.runSuccessfully("local", "link", "set", zone, "--latency", "40ms");
      }
      commands.runSuccessfully(
          "load", Files.writeString(root.resolve("events.csv"), EVENTS).toString());
      billNextDay("central-1", "all zones");

      // Two nodes in different zones, of which one is the first voter.
      List.of("central-1", "central-5").forEach(this::killNode);
      billNextDay("central-6", "two nodes killed");
      commands.runSuccessfully("local", "up", "--detach");

      commands.runSuccessfully("local", "link", "cut", "x");
      billNextDay("central-5", "zone x cut off");
      assertThatThrownBy(
              () -> sendRequest("central-4", ApiRequest.of("GET", "/v1/statements"), Duration.ZERO))
          .hasMessageContaining("documents_unavailable");
      assertThat(
              commands.runCommand("status", "--url", cluster.getNode("central-1").url()).output())
          .contains("Zone x is down or cut off")
          .doesNotContain("Zone y", "Zone z");
      commands.runSuccessfully("local", "link", "heal", "x");
      assertListed("central-4");
      commands.runSuccessfully("status", "--check", "--wait", "2m");

      cluster = ClusterFile.read(root.resolve("cluster"));
      List.of("central-2", "central-5").forEach(this::killNode);
      billNextDay("central-4", "zone y destroyed");
      assertThat(commands.runCommand("status").output()).contains("Zone y is down or cut off");

      // Once the lost voter is suspended, another one may restart.
      new Poller(Duration.ofMinutes(2), Duration.ofMillis(500))
          .waitUntil("central-2 is no voter", () -> fetchVoterCount() == 2);
      commands.runSuccessfully("local", "stop", "central-1");
      commands.runSuccessfully("local", "start", "central-1");
      billNextDay("central-6", "zone y destroyed, and central-1 restarted");

      for (String nodeName : List.of("central-2", "central-5")) {
        commands.runSuccessfully("topology", "replace", nodeName, "--zone", "w");
      }
      assertListed("central-5");
      assertThat(fetchVoterCount()).isEqualTo(3);
      assertThat(commands.runSuccessfully("topology", "show"))
          .contains("central:w")
          .doesNotContain("central:y");
      assertThat(
              statements.stream()
                  .flatMap(statement -> statement.findValuesAsText("cost_micros").stream()))
          .containsExactly("100", "200", "400", "800", "1600");
    }
  }

  /** Uploads the catalog, opens and removes a void, and continues the chain, all on nodeName. */
  private void billNextDay(String nodeName, String situation) throws Exception {
    long startNanos = System.nanoTime();
    String name = "Day " + statements.size();
    postJson(
        nodeName, "/v1/catalog", Map.of("advertisers", List.of(Map.of("id", "7", "name", name))));
    String voidId =
        postJson(
                nodeName,
                "/v1/open-voids",
                Map.of("advertiser", 8, "from", "2026-03-01", "to", "2026-04-01"))
            .get("id")
            .asText();
    sendRequest(
        nodeName, ApiRequest.of("DELETE", "/v1/open-voids/" + voidId), Duration.ofMinutes(2));
    long metadataNanos = System.nanoTime() - startNanos;
    LocalDate day = LocalDate.of(2026, 3, 1 + statements.size());
    Map<String, String> period =
        new HashMap<>(Map.of("from", day.toString(), "to", day.plusDays(1).toString()));
    if (!statements.isEmpty()) {
      period.put("previous", statements.getLast().get("id").asText());
    }
    statements.add(postJson(nodeName, "/v1/statements", period));
    System.out.printf(
        "%s: catalog and void after %d ms, statement after %d ms%n",
        situation, metadataNanos / 1_000_000, (System.nanoTime() - startNanos) / 1_000_000);
    assertListed(nodeName);
    assertThat(fetchJson(nodeName, "/v1/catalog/7").get("name").asText()).isEqualTo(name);
  }

  private void assertListed(String nodeName) throws Exception {
    assertThat(fetchJson(nodeName, "/v1/statements").findValuesAsText("id"))
        .containsExactlyElementsOf(
            statements.stream().map(statement -> statement.get("id").asText()).toList());
  }

  private int fetchVoterCount() throws IOException, InterruptedException {
    return fetchJson("central-3", "/v1/status").findPath("voters").size();
  }

  private void killNode(String nodeName) {
    ProcessHandle process = ProcessHandle.of(cluster.getNode(nodeName).pid()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  private JsonNode fetchJson(String nodeName, String path)
      throws IOException, InterruptedException {
    return sendRequest(nodeName, ApiRequest.of("GET", path), Duration.ofMinutes(2));
  }

  private JsonNode postJson(String nodeName, String path, Object body)
      throws IOException, InterruptedException {
    return sendRequest(
        nodeName,
        ApiRequest.of("POST", path).withJsonBody(Json.MAPPER.valueToTree(body)),
        Duration.ofMinutes(2));
  }

  private JsonNode sendRequest(String nodeName, ApiRequest request, Duration retryTimeout)
      throws IOException, InterruptedException {
    try (ApiClient client =
        new ApiClient(
            cluster.createConnection(
                node -> node.name().equals(nodeName), cluster.tokens().admin()),
            Duration.ofMinutes(1),
            retryTimeout)) {
      return client.sendRequest(request.asIdempotent()).parseJson();
    }
  }
}
