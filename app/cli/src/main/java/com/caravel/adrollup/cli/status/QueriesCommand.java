package com.caravel.adrollup.cli.status;

import com.caravel.adrollup.cli.connection.ConnectionOptions;
import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.client.ApiException;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code adrollup queries}. */
@Command(
    name = "queries",
    description = "Lists and cancels the running queries of all central nodes.")
public final class QueriesCommand {
  record RunningQuery(NodeSpec node, JsonNode description) {
    String getId() {
      return description.path("id").asText();
    }
  }

  @Command(name = "list", description = "Lists the running queries.")
  void listQueries(@Mixin ConnectionOptions connection) throws IOException, InterruptedException {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (RunningQuery query : fetchQueries(ClusterReader.createForAdmin(connection))) {
      rows.addObject()
          .put("id", query.getId())
          .put("node", query.node().name())
          .put(
              "elapsed", Quantities.formatDuration(query.description().path("elapsed_ms").asLong()))
          .put("query", query.description().path("query").toString());
    }
    TextTable.printRows(rows, new PrintWriter(System.out, true, System.out.charset()));
  }

  @Command(
      name = "cancel",
      description = "Stops a query on every node. Its client receives an error.")
  void cancelQuery(
      @Mixin ConnectionOptions connection,
      @Parameters(paramLabel = "ID", description = "The id from 'queries list'.") String queryId)
      throws IOException, InterruptedException {
    ClusterReader reader = ClusterReader.createForAdmin(connection);
    RunningQuery query =
        fetchQueries(reader).stream()
            .filter(running -> running.getId().equals(queryId))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "No query with ID=%s is running".formatted(queryId)));
    reader.callNode(
        query.node(),
        "DELETE",
        "/v1/queries/" + URLEncoder.encode(queryId, StandardCharsets.UTF_8));
    System.out.println("Cancelled " + queryId);
  }

  private static List<RunningQuery> fetchQueries(ClusterReader reader)
      throws IOException, InterruptedException {
    return reader.fetchTopology().getCentralNodes().stream()
        .gather(
            Gatherers.mapConcurrent(
                ClusterReader.MAX_CONCURRENT_CALLS, node -> fetchQueriesOfNode(reader, node)))
        .flatMap(List::stream)
        .toList();
  }

  private static List<RunningQuery> fetchQueriesOfNode(ClusterReader reader, NodeSpec node) {
    try {
      return reader
          .callNode(node, "GET", "/v1/queries")
          .path("queries")
          .valueStream()
          .map(description -> new RunningQuery(node, description))
          .toList();
    } catch (ApiException e) {
      throw new UncheckedIOException(e);
    } catch (IOException e) {
      System.err.printf(
          "adrollup: cannot list the queries of %s: %s%n", node.name(), e.getMessage());
      return List.of();
    }
  }
}
