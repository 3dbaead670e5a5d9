package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Bills the closed days in one chain of statements, oldest first. Thread-safe. */
final class BillingClient {
  private static final String REQUEST_KIND = "statement requests";
  private static final Pattern STATEMENT_ID = Pattern.compile("[0-9a-f]{64}");

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final HistoryFile history;
  private final ClosedDays days;
  private final Random random;
  private final List<String> statementIds = new ArrayList<>();
  private long billedUntilMs;
  private boolean mayHaveUnknownStatement;
  private List<ClusterFile.Node> pausedNodes = List.of();

  BillingClient(
      TargetCluster cluster,
      RecordingClient client,
      HistoryFile history,
      ClosedDays days,
      long seed) {
    this.cluster = cluster;
    this.client = client;
    this.history = history;
    this.days = days;
    this.random = new Random(seed);
    this.billedUntilMs = days.fromMs();
  }

  /** Tries to bill one more day. The last five are left for the end of the run. */
  synchronized void billNextDay() throws IOException, InterruptedException {
    if (billedUntilMs < days.getStartMs(ClosedDays.DAY_COUNT - 5)) {
      tryStatement(billedUntilMs + ClosedDays.DAY_MS);
    }
  }

  /** Repeats the request for the next day until it succeeds. */
  synchronized void waitForNextStatement() throws IOException, InterruptedException {
    createStatement(billedUntilMs + ClosedDays.DAY_MS);
  }

  /** Works like {@link #waitForNextStatement}, on the nodes that are not paused until it ends. */
  synchronized void waitForStatementWithout(List<ClusterFile.Node> nodes)
      throws IOException, InterruptedException {
    pausedNodes = nodes;
    waitForNextStatement();
    pausedNodes = List.of();
  }

  /** Bills all days but the last. */
  synchronized void billEarlierDays() throws IOException, InterruptedException {
    // A failed request may have created the next day's statement.
    waitForNextStatement();
    createStatement(days.getStartMs(ClosedDays.DAY_COUNT - 1));
  }

  /** Bills the last day and every adjustment, and then reads all statements again. */
  synchronized void finishChain() throws IOException, InterruptedException {
    createStatement(days.getStartMs(ClosedDays.DAY_COUNT));
    for (String id : statementIds) {
      Polling.waitUntil("statement " + id + " is read", () -> recordStatement(fetchStatement(id)));
    }
  }

  private void createStatement(long toMs) throws IOException, InterruptedException {
    Polling.waitUntil("a statement is created", () -> tryStatement(toMs));
  }

  private boolean tryStatement(long toMs) throws IOException, InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", formatDate(billedUntilMs))
            .put("to", formatDate(toMs))
            .put("previous", statementIds.isEmpty() ? null : statementIds.getLast())
            .put("accept_repeats", true);
    Response response = client.postJson(drawNode(), "/v1/statements", request.toString());
    Matcher existingId = STATEMENT_ID.matcher(response.body());
    if (mayHaveUnknownStatement
        && response.parseBody().path("code").asText().equals("statement_conflict")
        && existingId.find()) {
      response = fetchStatement(existingId.group());
    }
    mayHaveUnknownStatement = !recordStatement(response);
    if (response.isSuccessful()) {
      statementIds.add(response.parseBody().required("id").asText());
      billedUntilMs = toMs;
    }
    return response.isSuccessful();
  }

  private Response fetchStatement(String id) throws IOException, InterruptedException {
    return client.fetchPath(drawNode(), "/v1/statements/" + id);
  }

  private ClusterFile.Node drawNode() throws IOException {
    ClusterFile.Node node = cluster.drawCentralNode(random);
    return TargetCluster.getNames(pausedNodes).contains(node.name()) ? drawNode() : node;
  }

  private boolean recordStatement(Response response) throws IOException {
    if (client.recordIfFailed(REQUEST_KIND, response)) {
      return false;
    }
    history.appendEntry(new HistoryEntry.Statement(response));
    return true;
  }

  private static String formatDate(long dayStartMs) {
    return LocalDate.ofEpochDay(dayStartMs / ClosedDays.DAY_MS).toString();
  }
}
