package com.caravel.adrollup.server.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.AuthSettings;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tokens, cancellation, transactions and snapshots of a connection. The last test stops the site.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SqlConnectionTest {
  private static final String ENDLESS_QUERY =
      "SELECT count(*) FROM generate_series(1, 1000000000000)";

  private static SqlCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new SqlCluster(root, "http", Map.of(SqlSettings.MAX_CONNECTIONS.key(), "8"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void loginNeedsATokenThatReadsReports() throws Exception {
    assertState("28P01", () -> cluster.connect("not a token"));
    assertState("42501", () -> cluster.connect(cluster.nodes.createToken(Scope.INGEST)));
  }

  @Test
  void expiredOrRevokedTokenEndsItsConnection() throws Exception {
    String revokedToken = cluster.createEuroToken();
    try (Connection revoked = cluster.connect(revokedToken);
        Connection expiring =
            cluster.connect(cluster.createToken(List.of(7L), Duration.ofSeconds(5)))) {
      assertState("28P01", () -> SqlCluster.fetchLines(expiring, ENDLESS_QUERY));
      assertThat(expiring.isValid(5)).isFalse();
      assertThat(revoked.isValid(5)).isTrue();

      installSetting(
          AuthSettings.REVOKED_TOKENS.key(),
          SignedJWT.parse(revokedToken).getJWTClaimsSet().getJWTID());

      TestCluster.waitUntil(() -> fetchMetrics().contains("adrollup_sql_connections 0"));
      assertThat(revoked.isValid(5)).isFalse();
    }
  }

  @Test
  void statementStopsOnCancellationTimeoutAndDisconnection() throws Exception {
    try (Connection connection = cluster.connect(cluster.createEuroToken());
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(ENDLESS_QUERY))
          .hasMessageContaining("user request");
      SqlCluster.fetchLines(connection, "SET statement_timeout = '100ms'");
      assertThatThrownBy(
              () ->
                  SqlCluster.fetchLines(
                      connection,
                      "SELECT repeat('a', 900000) LIKE '%' || repeat('a', 400000) || 'b'"))
          .hasMessageContaining("statement timeout");
      SqlCluster.fetchLines(connection, "RESET ALL");
      connection.setNetworkTimeout(Runnable::run, 200);
      assertState("08006", () -> SqlCluster.fetchLines(connection, ENDLESS_QUERY));
    }

    TestCluster.waitUntil(() -> fetchMetrics().contains("adrollup_sql_connections 0"));
    assertThat(fetchMetrics()).contains("code=\"query_canceled\",route=\"SQL statement\"");
  }

  @Test
  void httpStatementStopsWhenItsClientLeaves() throws Exception {
    byte[] body = Json.toBytes(Map.of("sql", (ENDLESS_QUERY + ";").repeat(3)));
    HttpRequest.Builder request =
        cluster
            .nodes
            .createRequest("central-1", "/v1/sql", cluster.createEuroToken())
            .timeout(Duration.ofSeconds(1))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));

    assertThatThrownBy(() -> cluster.nodes.sendRequest(request)).isInstanceOf(IOException.class);

    TestCluster.waitUntil(
        () -> fetchMetrics().contains("code=\"client_disconnected\",route=\"POST /v1/sql\""));
  }

  @Test
  void cursorComputesOnlyTheRowsThatAreFetched() throws Exception {
    try (Connection connection = cluster.connect(cluster.createEuroToken());
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(10);
      ResultSet rows =
          statement.executeQuery(
              "SELECT n, event_id FROM events, LATERAL generate_series(campaign, 1000000000000) n");
      for (int index = 0; index < 35; index++) {
        assertThat(rows.next()).isTrue();
      }
      QueryService queries = cluster.nodes.getContext("central-1").getComponent(QueryService.class);
      assertThat(queries.listQueries().get()).isNotEmpty();

      connection.rollback();

      TestCluster.waitUntil(() -> queries.listQueries().get().isEmpty());
    }
  }

  @Test
  void failedTransactionRefusesStatementsAndRestoresSettings() throws Exception {
    try (Connection connection = cluster.connect(cluster.createEuroToken())) {
      SqlCluster.fetchLines(connection, "SET TIME ZONE 'asia/tokyo'");
      SqlCluster.fetchLines(connection, "BEGIN; SET TIME ZONE -8; SAVEPOINT s");
      assertState("22012", () -> SqlCluster.fetchLines(connection, "SELECT 1 / 0"));
      assertState("25P02", () -> SqlCluster.fetchLines(connection, "SELECT 1"));
      SqlCluster.fetchLines(connection, "ROLLBACK TO s");
      assertThat(SqlCluster.fetchLines(connection, "SELECT to_timestamp(0)"))
          .containsExactly("1969-12-31 16:00:00-08");
      SqlCluster.fetchLines(connection, "ROLLBACK");
      SqlCluster.fetchLines(connection, "BEGIN; SET LOCAL TimeZone = 'UTC'; COMMIT");

      assertThat(SqlCluster.fetchLines(connection, "SHOW TIME ZONE")).containsExactly("Asia/Tokyo");
    }
  }

  @Test
  void oneCallerGetsHalfOfTheConnections() throws Exception {
    String token = cluster.createToken(List.of(9L), Duration.ofHours(1));
    try (var _ = cluster.connect(token);
        var _ = cluster.connect(token);
        var _ = cluster.connect(token);
        var _ = cluster.connect(token);
        Connection other = cluster.connect(cluster.createEuroToken())) {
      assertState("53300", () -> cluster.connect(token));
      assertThat(other.isValid(5)).isTrue();
    }
  }

  @Test
  void malformedStartupGetsAnErrorAndIsClosed() throws Exception {
    for (byte[] bytes :
        List.of(
            "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8),
            new byte[] {0, 0, 0, 5, 1},
            new byte[] {0, 0, 0, 10, 0, 3, 0, 0, 'a', 'b'})) {
      try (Socket socket =
          new Socket(cluster.getAddress().getAddress(), cluster.getAddress().getPort())) {
        socket.getOutputStream().write(bytes);

        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
            .startsWith("E")
            .contains("C08P01");
      }
    }
  }

  @Test
  void reportsOfOneStatementAgreeWhileEventsArrive() throws Exception {
    AtomicBoolean isSending = new AtomicBoolean(true);
    Set<String> totals = new HashSet<>();
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection connection = cluster.connect(cluster.createEuroToken())) {
      Future<?> sender =
          executor.submit(
              () -> {
                for (int index = 0; isSending.get(); index++) {
                  cluster.postUntilAccepted(
                      "east-1",
                      Scope.INGEST,
                      "/v1/events",
                      List.of(
                          Event.builder(
                                  "new-" + index, System.currentTimeMillis(), EventType.CLICK, 7)
                              .build()));
                }
                return null;
              });
      try {
        while (totals.size() < 8) {
          TestCluster.waitUntil(
              () -> {
                assertThat(sender).isNotDone();
                String line =
                    SqlCluster.fetchLines(
                            connection,
                            "SELECT count(DISTINCT n), min(n) FROM (SELECT (SELECT count(*) FROM events WHERE campaign <> i) AS n FROM generate_series(100, 115) i) t")
                        .getFirst();
                assertThat(line).startsWith("1|");
                return totals.add(line);
              });
        }
      } finally {
        isSending.set(false);
      }
      sender.get();
    }
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void statementStartsAgainAfterTheLossOfAReplica() throws Exception {
    String sql =
        "SELECT count(DISTINCT n), count(*) FROM (SELECT (SELECT count(*) FROM events WHERE campaign <> i) AS n FROM generate_series(100, 399) i) t";
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection connection = cluster.connect(cluster.createEuroToken())) {
      Future<List<String>> answer = executor.submit(() -> SqlCluster.fetchLines(connection, sql));
      AtomicReference<String> replica = new AtomicReference<>();
      TestCluster.waitUntil(
          () -> {
            for (String name : List.of("central-4", "central-5", "central-6")) {
              if (cluster
                      .nodes
                      .getContext(name)
                      .getComponent(QueryService.class)
                      .fetchStatus()
                      .get()
                      .sessionCount()
                  > 0) {
                replica.set(name);
              }
            }
            return replica.get() != null;
          });

      cluster.nodes.stopNode(replica.get());

      assertThat(answer.get()).containsExactly("1|300");
    }
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void partialAnswerIsAnErrorUnlessItsRangeIsClosedOrItIsAllowed() throws Exception {
    installSetting(CommonSettings.MAX_LAG.key(), "2s");
    Stream.of("east-1", "east-2", "east-3").forEach(cluster.nodes::stopNode);
    String token = cluster.createEuroToken();
    TestCluster.waitUntil(
        () ->
            TestCluster.getOutcome(
                    cluster.post(
                        "central-1",
                        token,
                        "/v1/sql",
                        Map.of("sql", "SELECT count(*) FROM events")))
                .equals("503 partial_answer"));
    try (Connection connection = cluster.connect(token)) {
      for (String sql :
          List.of(
              "SELECT sum(clicks) FROM events",
              "SELECT * FROM events LIMIT 1",
              "SELECT (SELECT count(*) FROM events WHERE event_time < '2026-05-01'), (SELECT count(*) FROM events)")) {
        assertThatThrownBy(() -> SqlCluster.fetchLines(connection, sql))
            .hasFieldOrPropertyWithValue("SQLState", "55000")
            .hasMessageContaining("delayed: east (watermark");
      }
      assertThat(
              SqlCluster.fetchLines(
                  connection, "SELECT min(_status) FROM events WHERE event_time < '2026-05-01'"))
          .containsExactly("partial");
      SqlCluster.fetchLines(connection, "SET adrollup.allow_partial = on");
      String watermark =
          SqlCluster.fetchLines(connection, "SELECT min(_watermark) FROM events").getFirst();

      assertThat(
              SqlCluster.fetchLines(
                  connection, "SELECT site, delayed, status, watermark FROM adrollup.completeness"))
          .containsExactly("east|t|partial|" + watermark);
    }
  }

  private static void assertState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action).hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  private static String fetchMetrics() throws Exception {
    return cluster
        .nodes
        .sendRequest(
            cluster.nodes.createRequest(
                "central-1", "/metrics", cluster.nodes.createToken(Scope.MONITOR)))
        .body();
  }

  private static void installSetting(String key, String value) throws Exception {
    NodeEnvironment environment = cluster.nodes.getContext("central-1").getEnvironment();
    Topology next =
        cluster
            .nodes
            .getDirectory()
            .signTopology(
                environment.topology().withSettings(environment.settings().with(key, value)));
    Futures.await(
        Futures.composeOn(environment.loop(), () -> environment.topologyStore().install(next)));
  }
}
