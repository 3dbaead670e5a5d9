package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.cli.local.ClusterFile;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.testing.history.record.HistoryEntry;
import com.caravel.adrollup.testing.history.record.HistoryFile;
import com.caravel.adrollup.testing.history.record.OperationKind;
import com.caravel.adrollup.testing.history.record.Response;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Bills the closed days in one chain of statements, oldest first. Thread-safe: concurrent callers
 * compete for the same successor.
 */
final class BillingClient {
  private static final String REQUEST_KIND = "statement requests";
  private static final Pattern STATEMENT_ID = Pattern.compile("[0-9a-f]{64}");
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final Duration HOURLY_STATEMENT_INTERVAL = Duration.ofSeconds(3);

  /** The end of the chain, and the number of requests for its successor. */
  private record ChainEnd(
      @Nullable String statementId, long toMs, long confirmedTimeMs, AtomicInteger requestCount) {}

  private final TargetCluster cluster;
  private final RecordingClient client;
  private final HistoryFile history;
  private final ClosedDays days;
  private final Random random;
  private final List<String> statementIds = new CopyOnWriteArrayList<>();
  private final AtomicReference<ChainEnd> chainEnd;
  private volatile List<ClusterFile.Node> pausedNodes = List.of();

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
    this.chainEnd =
        new AtomicReference<>(new ChainEnd(null, days.fromMs(), 0, new AtomicInteger()));
  }

  /** Tries to bill one more day. The last five are left for the end of the run. */
  synchronized void billNextDay() throws IOException, InterruptedException {
    ChainEnd end = getChainEnd();
    if (end.toMs < days.getStartMs(ClosedDays.DAY_COUNT - 5)) {
      tryStatement(drawNode(), end, end.toMs + ClosedDays.DAY_MS);
    }
  }

  /** Bills one hour after another through the nodes of zone, while isActive. */
  void billHours(String zone, BooleanSupplier isActive) throws IOException, InterruptedException {
    // A refused request is repeated at the same node, which may still compute the statement.
    for (; isActive.getAsBoolean(); Thread.sleep(RETRY_INTERVAL)) {
      ChainEnd end = getChainEnd();
      if (System.currentTimeMillis() - end.confirmedTimeMs >= HOURLY_STATEMENT_INTERVAL.toMillis()
          && end.toMs < days.getStartMs(ClosedDays.DAY_COUNT - 3)) {
        tryStatement(cluster.getZoneNode(zone, end.toMs / HOUR_MS), end, end.toMs + HOUR_MS);
      }
    }
  }

  /** Repeats the request for the next day until it succeeds. */
  synchronized void waitForNextStatement() throws IOException, InterruptedException {
    billUntil(getChainEnd().toMs + ClosedDays.DAY_MS);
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
    billUntil(days.getStartMs(ClosedDays.DAY_COUNT - 1));
  }

  /** Bills the last day and every adjustment, and then reads all statements again. */
  synchronized void finishChain() throws IOException, InterruptedException {
    billUntil(days.getStartMs(ClosedDays.DAY_COUNT));
    for (String id : statementIds) {
      Polling.waitUntil("statement " + id + " is read", () -> readStatement(id));
    }
  }

  /** A failed request may have created a shorter statement, which the chain then continues. */
  private void billUntil(long toMs) throws IOException, InterruptedException {
    Polling.waitUntil(
        "a statement is created",
        () -> {
          tryStatement(drawNode(), getChainEnd(), toMs);
          return getChainEnd().toMs >= toMs;
        });
  }

  private void tryStatement(ClusterFile.Node node, ChainEnd end, long toMs)
      throws IOException, InterruptedException {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("from", end.toMs)
            .put("to", toMs)
            .put("time_zone", "UTC")
            .put("previous", end.statementId)
            .put("accept_repeats", true);
    long timeMs = System.currentTimeMillis();
    end.requestCount.incrementAndGet();
    Response response = client.postJson(node, "/v1/statements", request.toString());
    Matcher existingId = STATEMENT_ID.matcher(response.body());
    if (end.requestCount.get() > 1
        && response.parseBody().path("code").asText().equals("statement_conflict")
        && existingId.find()) {
      response = client.fetchPath(node, "/v1/statements/" + existingId.group());
    }
    JsonNode statement = response.parseBody();
    String id = statement.path("id").asText();
    history.appendOperation(OperationKind.STATEMENT, node.name(), timeMs, response, List.of(id));
    if (response.isSuccessful()) {
      history.appendEntry(new HistoryEntry.Statement(response));
      long billedUntilMs = Instant.parse(statement.required("to").asText()).toEpochMilli();
      if (chainEnd.compareAndSet(
          end, new ChainEnd(id, billedUntilMs, response.timeMs(), new AtomicInteger()))) {
        statementIds.add(id);
      }
    }
  }

  private boolean readStatement(String id) throws IOException, InterruptedException {
    Response response = client.fetchPath(drawNode(), "/v1/statements/" + id);
    if (client.recordIfFailed(REQUEST_KIND, response)) {
      return false;
    }
    history.appendEntry(new HistoryEntry.Statement(response));
    return true;
  }

  private ChainEnd getChainEnd() {
    return Objects.requireNonNull(chainEnd.get());
  }

  private ClusterFile.Node drawNode() throws IOException {
    ClusterFile.Node node = cluster.drawCentralNode(random);
    return TargetCluster.getNames(pausedNodes).contains(node.name()) ? drawNode() : node;
  }
}
