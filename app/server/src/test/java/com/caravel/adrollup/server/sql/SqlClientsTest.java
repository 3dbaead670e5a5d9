package com.caravel.adrollup.server.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.event.Event;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects real clients over TLS. */
class SqlClientsTest {
  private static SqlCluster cluster;
  private static Map<String, String> environment;
  private static List<Event> visibleEvents;
  private static List<Event> selectedEvents;
  private static long selectedCost;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new SqlCluster(root, "https", Map.of());
    environment =
        Map.of(
            "PGHOST",
            "127.0.0.1",
            "PGPORT",
            Integer.toString(cluster.getAddress().getPort()),
            "PGUSER",
            "analyst",
            "PGDATABASE",
            "adrollup",
            "PGPASSWORD",
            cluster.createEuroToken(),
            "PGSSLMODE",
            "verify-full",
            "PGSSLROOTCERT",
            cluster.nodes.getDirectory().getCaFile().toString(),
            "LC_ALL",
            "C.UTF-8");
    visibleEvents =
        cluster.events.stream()
            .filter(event -> SqlCluster.EURO_ADVERTISERS.contains(event.advertiser()))
            .toList();
    selectedEvents =
        visibleEvents.stream()
            .filter(event -> event.campaign() == 1 || event.campaign() == 2)
            .toList();
    selectedCost = selectedEvents.stream().mapToLong(Event::costMicros).sum();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void psqlListsAndDescribesTables() throws Exception {
    Programs.assumeSuccess(environment, "psql", "--version");
    List<String> command =
        new ArrayList<>(
            List.of(
                "psql",
                "--no-psqlrc",
                "--no-align",
                "--set=ON_ERROR_STOP=1",
                "--set=FETCH_COUNT=100"));
    Stream.of(
            "\\d",
            "\\d events",
            "\\d+ adrollup.completeness",
            "\\dt+",
            "\\dn",
            "\\l",
            "\\du",
            "\\dv",
            "\\di",
            "\\df",
            "SELECT event_id FROM events")
        .forEach(line -> command.add("--command=" + line));

    assertThat(Programs.runCommand(environment, command).lines())
        .contains(
            "public|events|table|analyst",
            "cost_micros|bigint||not null|",
            "campaign_name|text|||",
            "(%d rows)".formatted(visibleEvents.size()));
  }

  @Test
  void nodePostgresRunsAPreparedStatement() throws Exception {
    Programs.assumeSuccess(environment, "node", "--eval", "require('pg')");

    assertThat(runScript("node", "client.js"))
        .containsExactly(
            selectedCost
                + " "
                + selectedEvents.stream().mapToLong(Event::eventTimeMs).min().orElseThrow(),
            "0A000");
  }

  @Test
  void pythonReadsFramesBinarySumsCursorsAndTheCatalog() throws Exception {
    Programs.assumeSuccess(
        environment, "/usr/bin/python3", "-c", "import pandas, psycopg, psycopg2, sqlalchemy");
    BigInteger revenue =
        visibleEvents.stream()
            .map(event -> BigInteger.valueOf(event.revenueMicros()))
            .reduce(BigInteger.ZERO, BigInteger::add);

    assertThat(revenue.bitLength()).isGreaterThan(Long.SIZE);
    assertThat(runScript("/usr/bin/python3", "client.py"))
        .containsExactly(
            selectedCost + " int64",
            revenue.toString(),
            Integer.toString(visibleEvents.size()),
            "['events'] []",
            "BIGINT True");
  }

  @Test
  void jdbcReadsMetadata() throws Exception {
    try (Connection connection = connect()) {
      DatabaseMetaData metadata = connection.getMetaData();

      assertThat(
              SqlCluster.readLines(metadata.getTables(null, "public", "%", new String[] {"TABLE"})))
          .singleElement()
          .asString()
          .contains("|public|events|TABLE|");
      assertThat(SqlCluster.readLines(metadata.getColumns(null, "public", "events", "cost%")))
          .singleElement()
          .asString()
          .contains("|cost_micros|" + Types.BIGINT + "|int8|");
      assertThat(SqlCluster.readLines(metadata.getSchemas()))
          .anyMatch(line -> line.startsWith("public|"));
      assertThat(SqlCluster.readLines(metadata.getCatalogs())).containsExactly("adrollup");
      assertThat(SqlCluster.readLines(metadata.getTypeInfo()))
          .anyMatch(line -> line.startsWith("timestamptz|"));
      assertThat(SqlCluster.readLines(metadata.getPrimaryKeys(null, "public", "events"))).isEmpty();
      assertThat(SqlCluster.readLines(metadata.getImportedKeys(null, "public", "events")))
          .isEmpty();
      assertThat(SqlCluster.readLines(metadata.getIndexInfo(null, "public", "events", false, true)))
          .isEmpty();
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    }
  }

  /** The driver prepares a statement on the server, with binary values, from its fifth run. */
  @Test
  void jdbcRepeatsAStatementWithParameters() throws Exception {
    try (Connection connection = connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT sum(cost_micros) * ? FROM events WHERE campaign = ANY(?) AND event_time >= ? AND country <> ? LIMIT ?")) {
      connection.setAutoCommit(false);
      connection.setReadOnly(true);
      for (int factor = 1; factor <= 8; factor++) {
        statement.setBigDecimal(1, BigDecimal.valueOf(factor, 1));
        statement.setArray(2, connection.createArrayOf("int8", new Long[] {1L, 2L}));
        statement.setObject(3, OffsetDateTime.parse("2026-01-01T00:00:00+01:00"));
        statement.setString(4, "none");
        statement.setInt(5, factor);

        assertThat(SqlCluster.readLines(statement.executeQuery()))
            .containsExactly(BigDecimal.valueOf(selectedCost * factor, 1).toString());
      }
    }
  }

  @Test
  void connectionWithoutTlsIsRefusedBeforeItSendsTheToken() {
    assertThatThrownBy(() -> cluster.connect(cluster.createEuroToken(), "sslmode=disable"))
        .hasFieldOrPropertyWithValue("SQLState", "28000");
  }

  private static Connection connect() throws SQLException {
    return cluster.connect(
        cluster.createEuroToken(),
        "sslmode=verify-full",
        "sslrootcert=" + environment.get("PGSSLROOTCERT"));
  }

  private static List<String> runScript(String program, String name) throws Exception {
    return Programs.runCommand(
            environment,
            List.of(program, Path.of(SqlClientsTest.class.getResource(name).toURI()).toString()))
        .lines()
        .toList();
  }
}
