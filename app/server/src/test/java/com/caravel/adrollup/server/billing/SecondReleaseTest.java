package com.caravel.adrollup.server.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.server.Features;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.node.Feature;
import com.caravel.adrollup.server.node.NodeContext;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Message;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements during an upgrade from release 0.2.0, and after a rollback to it. */
class SecondReleaseTest {
  private static final String STATEMENTS = "/v1/statements";

  /** The response of release 0.2.0. */
  record CheckResponse(
      boolean verified, Coverage sourceBatches, Map<String, Long> watermarkMsByGroup) {}

  private static final class SecondReleaseCheck implements Feature {
    @Override
    public void install(NodeContext node) {
      var response = new CheckResponse(true, Coverage.EMPTY, Map.of());
      node.getEnvironment()
          .rpc()
          .register(
              new Endpoint<>(
                  "reconcile.check", JsonNode.class, CheckResponse.class, Access.CENTRAL),
              (_, _) -> CompletableFuture.completedFuture(Message.of(response)));
    }
  }

  @TempDir private Path root;

  @Test
  void statementIsRefusedUntilTheLastReplicaIsUpgraded() throws Exception {
    try (BillingCluster cluster = new BillingCluster(root)) {
      List<Feature> features =
          new ArrayList<>(
              Features.ALL.stream()
                  .takeWhile(feature -> !(feature instanceof BillingFeature))
                  .toList());
      features.add(new SecondReleaseCheck());
      cluster.nodes.stopNode("central-3");
      cluster.nodes.startNode("central-3", features);
      Map<String, String> march = Map.of("from", "2026-03-01", "to", "2026-04-01");
      // A restarted coordinator has no reconnection delay during which it would skip central-3.
      cluster.nodes.stopNode("central-1");
      cluster.nodes.startNode("central-1", Features.ALL);
      TestCluster.waitUntil(
          () -> cluster.nodes.getContext("central-1").collectNotReadyReasons().isEmpty());
      cluster.fetchJson("central-1", STATEMENTS, null);

      HttpResponse<String> response =
          cluster.sendRequest("central-1", Scope.BILLING, STATEMENTS, march);

      assertThat(TestCluster.getOutcome(response)).isEqualTo("503 not_reconciled");
      assertThat(response.body()).contains("[central-3] run release 0.2.0");
      assertThat(response.headers().firstValue("Retry-After")).isPresent();
      cluster.nodes.stopNode("central-3");
      cluster.nodes.startNode("central-3", Features.ALL);
      assertThat(cluster.fetchJson("central-1", STATEMENTS, march).has("id")).isTrue();
    }
  }

  @Test
  void statementOfVersion3HasACopyOfVersion2() throws Exception {
    Path storage = Files.createDirectory(root.resolve("storage"));
    try (BillingCluster cluster =
        new BillingCluster(root.resolve("cluster"), Map.of("backup_url", storage.toString()))) {
      cluster.sendEvents(List.of(BillingCluster.createEvent(0, BillingCluster.MARCH_MS, 5)));
      String februaryId =
          cluster
              .fetchJson(
                  "central-1",
                  STATEMENTS,
                  Map.of("from", "2026-02-01T00:00:01Z", "to", "2026-03-01"))
              .get("id")
              .asText();
      cluster.installSetting(RetentionSettings.RAW_FLOOR.key(), "2026-02-10");

      String id =
          cluster
              .fetchJson(
                  "central-1",
                  STATEMENTS,
                  Map.of("from", "2026-03-01", "to", "2026-04-01", "previous", februaryId))
              .get("id")
              .asText();

      JsonNode copy = readCopy(storage, "statement-content." + id);
      assertThat(copy.get("format_version").asInt()).isEqualTo(2);
      assertThat(copy.toString()).doesNotContain("unadjusted_periods", "overlap_totals");
      assertThat(copy.at("/rows/0/cost_micros").asLong()).isEqualTo(5);
      assertThat(readCopy(storage, "statement-original." + id).get("format_version").asInt())
          .isEqualTo(3);
      assertThat(
              cluster.fetchJson("central-2", STATEMENTS + "/" + id, null).get("unadjusted_periods"))
          .hasSize(1);
    }
  }

  private static JsonNode readCopy(Path storage, String prefix) throws Exception {
    try (Stream<Path> paths = Files.list(storage.resolve("statements/0"))) {
      return Json.MAPPER.readTree(
          paths
              .filter(path -> path.getFileName().toString().startsWith(prefix))
              .filter(path -> !path.toString().endsWith(".tmp"))
              .findFirst()
              .orElseThrow()
              .toFile());
    }
  }
}
