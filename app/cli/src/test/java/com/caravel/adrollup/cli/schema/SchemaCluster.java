package com.caravel.adrollup.cli.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.cli.Main;
import com.caravel.adrollup.cli.backup.EmbeddedCluster;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.client.ConnectionConfig;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** A running cluster with the sites east and west. In all JSON, ' stands for a double quote. */
final class SchemaCluster implements AutoCloseable {
  static final String DECLARATIONS =
      """
      {'dimensions': {'deal_id': {'type': 'string'}, 'line_item': {'type': 'integer'}},
       'event_types': {'viewable': {'metric': 'viewables'}},
       'amounts': {'fee_micros': {'money': true}, 'view_time_ms': {'money': false}},
       'metrics': {'margin_micros': 'revenue_micros - cost_micros - fee_micros'}}""";
  static final String RANGE = "'from': '2026-01-20', 'to': '2026-01-21'";

  final EmbeddedCluster nodes;

  SchemaCluster(Path root, Settings settings) throws Exception {
    nodes = new EmbeddedCluster(root, List.of("east", "west"), settings);
  }

  static JsonNode parseJson(String json) throws IOException {
    return Json.MAPPER.readTree(json.replace('\'', '"'));
  }

  /** Returns an event of advertiser 1 in {@link #RANGE}, as one line. */
  static String formatEvent(String id, String type, String otherFields) {
    return "{'event_id': '%s', 'event_time': '2026-01-20T10:00:00.123Z', 'type': '%s', 'advertiser': 1%s}\n"
        .formatted(id, type, otherFields.isEmpty() ? "" : ", " + otherFields);
  }

  String applySchema(int expectedExitCode, String json, String options) throws IOException {
    return runCommand(
        expectedExitCode, "schema apply " + writeFile("schema.json", json) + " " + options);
  }

  Path writeFile(String name, String content) throws IOException {
    return Files.writeString(nodes.directory.root().resolve(name), content.replace('\'', '"'));
  }

  /** Returns the standard output and standard error. */
  String runCommand(int expectedExitCode, String arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        Main.createRootCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute((arguments + " --data-dir " + nodes.directory.root()).split(" +", -1));
    assertThat(exitCode).as("%s", output).isEqualTo(expectedExitCode);
    return output.toString();
  }

  /** Returns "ok", or the status and code of the problem. */
  String sendEvents(String nodeName, String ndjson) throws Exception {
    try (ApiClient client =
        new ApiClient(
            createConfig(nodeName, Scope.BACKFILL), Duration.ofMinutes(1), Duration.ZERO)) {
      client.sendRequest(
          ApiRequest.of("POST", "/v1/events")
              .withBody(
                  "application/x-ndjson",
                  ndjson.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
      return "ok";
    } catch (ApiException e) {
      return e.getStatus() + " " + e.getCode();
    }
  }

  /** Sends a request for {@link #RANGE} whose answer has all acknowledged events. */
  JsonNode postRequest(String path, String fields) throws Exception {
    try (ApiClient client = createCentralClient()) {
      return client
          .sendRequest(
              ApiRequest.of("POST", path)
                  .withJsonBody(createRequest(client, fields))
                  .asIdempotent())
          .parseJson();
    }
  }

  ObjectNode createRequest(ApiClient client, String fields) throws Exception {
    ObjectNode request = (ObjectNode) parseJson("{" + RANGE + ", 'advertiser': 1}");
    request.setAll((ObjectNode) parseJson("{" + fields + "}"));
    return request.set("min_watermark", client.getJson("/v1/watermark").get("min_watermark"));
  }

  /** Returns the rows of a report, after checking that raw rows give the same. */
  String fetchRows(String fields) throws Exception {
    JsonNode rows = postRequest("/v1/query", fields).get("rows");
    assertThat(postRequest("/v1/query", fields + ", 'source': 'raw'").get("rows")).isEqualTo(rows);
    return formatRows(rows);
  }

  static String formatRows(JsonNode rows) {
    return rows.valueStream()
        .map(row -> row.valueStream().map(JsonNode::asText).collect(Collectors.joining(",")))
        .collect(Collectors.joining(" "));
  }

  ApiClient createCentralClient() throws IOException {
    return new ApiClient(
        createConfig("central", Scope.ADMIN), Duration.ofMinutes(1), Duration.ofSeconds(30));
  }

  ConnectionConfig createConfig(String nodeName, Scope scope) throws IOException {
    return OperatorConnections.createConfig(nodes.directory, listNodes(nodeName), scope);
  }

  List<NodeSpec> listNodes(String namePrefix) {
    return nodes.directory.readTopology().nodes().stream()
        .filter(node -> node.name().startsWith(namePrefix))
        .toList();
  }

  @Override
  public void close() {
    nodes.close();
  }
}
