package com.caravel.adrollup.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.StateFile;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A billing engineer's commands, on real processes. */
class BillingIT {
  private static final String EVENTS =
      """
      event_id,event_time,type,advertiser,campaign,publisher,cost_micros,revenue_micros
      a,2026-03-01T10:00:00Z,click,7,1,fraud.example,100,0
      b,2026-03-02T10:00:00Z,click,7,2,news.example,200,9
      c,2026-03-03T10:00:00Z,click,7,3,news.example,400,0
      """;

  @Test
  void correctionsAppearOnceAsAdjustments(@TempDir Path root) throws Exception {
    String events = Files.writeString(root.resolve("events.csv"), EVENTS).toString();
    String prices =
        Files.writeString(
                root.resolve("prices.csv"),
                "Event Id;event_time;type;advertiser;cost_micros\r\nb;2026-03-02T10:00:00Z;click;7;150\r\n")
            .toString();
    String identities =
        Files.writeString(
                root.resolve("identities.csv"),
                "event_id,event_time,type,advertiser\nc,2026-03-03T10:00:00Z,click,7\nunknown,2026-03-03T10:00:00Z,click,7\n")
            .toString();
    try (CommandRunner commands = new CommandRunner(root.resolve("cluster"))) {
      commands.runSuccessfully("local", "up", "--sites", "us-east", "--shards", "2", "--detach");
      commands.runSuccessfully("load", events);
      Path catalog =
          Files.writeString(
              root.resolve("catalog.json"),
              "{\"advertisers\": [{\"id\": \"7\", \"campaigns\": {\"1\": \"Spring\"}}]}");
      commands.runSuccessfully("catalog", "upload", catalog.toString());
      assertThat(commands.runSuccessfully("catalog", "show")).contains("advertisers", "Spring");
      String id =
          commands
              .runSuccessfully("statement", "create", "--from", "2026-03-01", "--to", "2026-04-01")
              .replaceFirst("(?s).*id: (\\w+).*", "$1");

      assertThat(
              commands.runSuccessfully(
                  "correct", "void", "--from", "2026-03-01", "--advertiser", "7", "--dry-run"))
          .contains("-700", "would change: 3");
      assertThat(
              commands.runSuccessfully(
                  "correct",
                  "void",
                  "--from",
                  "2026-03-01",
                  "--advertiser",
                  "7",
                  "--type",
                  "conversion"))
          .contains("changed: 0");
      assertThat(
              commands.runSuccessfully(
                  "correct", "void", "--from", "2026-03-01", "--filter", "publisher=fraud.example"))
          .contains("-100", "changed: 1");
      assertThat(commands.runSuccessfully("correct", "reprice", prices))
          .contains("-50", "changed: 1");
      assertThat(commands.runSuccessfully("correct", "reprice", prices)).contains("changed: 0");
      assertThat(commands.runCommand("correct", "reprice", identities).output())
          .contains("neither cost_micros nor revenue_micros");
      assertThat(commands.runCommand("correct", "void-file", identities).output())
          .contains("changed: 1", "event_id=\"unknown\"");
      commands.runSuccessfully("load", events);
      assertThat(commands.runSuccessfully("reconcile", "--full")).contains("Differences: 0");
      String[] rollingExpiry = {
        "retention", "expire", "--keep-raw", "30d", "--keep-rollups", "40d", "--yes"
      };
      assertThat(commands.runSuccessfully(rollingExpiry))
          .contains("Raw rows are kept from 2026-03-01", "Rollups are kept from 2026-03-01");
      assertThat(
              commands
                  .runSuccessfully(
                      "statement",
                      "create",
                      "--from",
                      "2026-04-01",
                      "--to",
                      "2026-05-01",
                      "--previous",
                      id,
                      "--format",
                      "csv")
                  .lines()
                  .map(line -> line.replaceFirst("\\p{XDigit}{64}", "ID")))
          .containsExactlyInAnyOrder(
              "id: ID",
              "kind,advertiser,campaign,impressions,clicks,conversions,cost_micros,revenue_micros,currency,period_from",
              "adjustment,7,1,0,-1,0,-100,0,,2026-03-01T00:00:00.000Z",
              "adjustment,7,2,0,0,0,-50,0,,2026-03-01T00:00:00.000Z",
              "adjustment,7,3,0,-1,0,-400,0,,2026-03-01T00:00:00.000Z");

      // All clocks seem to have jumped from this time since the last run.
      StateFile<ObjectNode> boundFile = new StateFile<>("retention-clock", 1, ObjectNode.class);
      Disk disk = new LocalDisk(root.resolve("cluster"));
      boundFile.write(
          disk,
          boundFile
              .read(disk)
              .put("time_ms", Instant.parse("2026-05-03T12:00:00Z").toEpochMilli()));
      assertThat(commands.runSuccessfully(rollingExpiry))
          .contains(
              "--trust-clock",
              "Raw rows are kept from 2026-04-03",
              "Rollups are kept from 2026-03-24");
    }
  }

  @Test
  void concurrentCoordinatorsCreateOneSuccessor(@TempDir Path root) throws Exception {
    String events = Files.writeString(root.resolve("events.csv"), EVENTS).toString();
    try (CommandRunner commands = new CommandRunner(root.resolve("cluster"))) {
      commands.runSuccessfully("local", "up", "--sites", "us-east", "--detach");
      commands.runSuccessfully("load", events);
      ClusterFile cluster = ClusterFile.read(root.resolve("cluster"));
      List<String> coordinators = new ArrayList<>(List.of("central-1", "central-2", "central-3"));
      JsonNode last =
          createCompetingStatements(cluster, coordinators, "2026-03-01T00:00:00Z", null);
      assertThat(commands.runCommand("retention", "purge", "7", "--yes").output())
          .contains("no statement bills");
      assertThat(
              commands
                  .runCommand(
                      "retention",
                      "expire",
                      "--raw-before",
                      "2026-03-02",
                      "--rollups-before",
                      "2026-03-02",
                      "--yes")
                  .output())
          .contains("no statement bills");

      List<JsonNode> statements = new ArrayList<>(List.of(last));
      for (int round = 0; round < 16; round++) {
        if (round == 11) {
          commands.runSuccessfully(
              "retention",
              "expire",
              "--raw-before",
              "2026-03-03",
              "--rollups-before",
              "2026-03-02",
              "--yes");
        } else if (round == 13) {
          ProcessHandle.of(
                  Objects.requireNonNull(cluster.getNode(coordinators.removeFirst()).pid()))
              .orElseThrow()
              .destroyForcibly();
        }
        last =
            createCompetingStatements(
                cluster, coordinators, last.get("to").asText(), last.get("id").asText());
        statements.add(last);
      }
      assertThat(
              statements.stream()
                  .flatMap(statement -> statement.findValuesAsText("cost_micros").stream()))
          .containsExactly("100", "200", "400");
      assertThat(
              commands
                  .runSuccessfully("statement", "list", "--advertiser", "7", "--replaced", "false")
                  .lines()
                  .filter(line -> line.matches("\\p{XDigit}{64} .*"))
                  .map(line -> line.substring(0, 64)))
          .containsExactlyElementsOf(
              statements.stream().map(statement -> statement.get("id").asText()).toList());
      commands.runSuccessfully("retention", "purge", "7", "--yes");
    }
  }

  /**
   * Sends two requests of 4 to 9 hours to each coordinator at once, and returns the only success.
   */
  private static JsonNode createCompetingStatements(
      ClusterFile cluster, List<String> coordinators, String from, @Nullable String previous)
      throws Exception {
    List<Callable<Optional<JsonNode>>> requests = new ArrayList<>();
    for (int index = 0; index < 2 * coordinators.size(); index++) {
      String coordinator = coordinators.get(index / 2);
      ObjectNode body =
          Json.MAPPER
              .createObjectNode()
              .put("from", from)
              .put("to", Instant.parse(from).plus(Duration.ofHours(4L + index)).toString())
              .put("previous", previous);
      requests.add(
          () -> {
            try (ApiClient client =
                new ApiClient(
                    cluster.createConnection(
                        node -> node.name().equals(coordinator), cluster.tokens().admin()),
                    Duration.ofMinutes(1),
                    Duration.ofMinutes(2))) {
              return Optional.of(
                  client
                      .sendRequest(
                          ApiRequest.of("POST", "/v1/statements").withJsonBody(body).asIdempotent())
                      .parseJson());
            } catch (ApiException e) {
              assertThat(e.getCode()).as(e.getMessage()).isEqualTo("statement_conflict");
              return Optional.empty();
            }
          });
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<JsonNode> created = new ArrayList<>();
      for (Future<Optional<JsonNode>> result : executor.invokeAll(requests)) {
        result.get().ifPresent(created::add);
      }
      assertThat(created).hasSize(1);
      return created.getFirst();
    }
  }
}
