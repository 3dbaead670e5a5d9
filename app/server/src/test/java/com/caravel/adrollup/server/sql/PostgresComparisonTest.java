package com.caravel.adrollup.server.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares answers with those of PostgreSQL. It holds only the events that the token covers, so any
 * construct that reveals another advertiser's shows as a difference.
 */
class PostgresComparisonTest {
  private static final int FIRST_SEED = Integer.getInteger("sql.firstSeed", 0);
  private static final int STATEMENT_COUNT = Integer.getInteger("sql.statementCount", 2_000);
  private static final int MAX_REPORTED_COUNT = 25;

  private static PostgresServer postgres;
  private static SqlCluster cluster;

  /** The names and types of the columns, and the rows; or only the SQLSTATE of an error. */
  private record Answer(String header, List<List<String>> rows) {}

  @BeforeAll
  static void startServers(@TempDir Path root) throws Exception {
    postgres = new PostgresServer();
    cluster = new SqlCluster(root, "http", Map.of());
    postgres.loadEvents(cluster.events);
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (var _ = postgres;
        var _ = cluster) {
      // Closes both, also if one fails.
    }
  }

  @Test
  void randomStatementsHaveTheSameAnswers() throws Exception {
    compareRandomStatements("STATEMENT", STATEMENT_COUNT);
  }

  @Test
  void statementsWithPushedDownOrderOrSplitAggregatesHaveTheSameAnswers() throws Exception {
    compareRandomStatements("REWRITTEN", STATEMENT_COUNT / 4);
  }

  private static void compareRandomStatements(String symbol, int statementCount) throws Exception {
    List<String> differences = new ArrayList<>();
    int nonEmptyCount = 0;
    try (Connection expected = postgres.connect();
        Connection actual = cluster.connect(cluster.createEuroToken())) {
      for (int seed = FIRST_SEED;
          seed < FIRST_SEED + statementCount && differences.size() < MAX_REPORTED_COUNT;
          seed++) {
        StatementGenerator generator = new StatementGenerator(seed);
        nonEmptyCount +=
            compareAnswers(
                    expected,
                    actual,
                    generator.expandSymbol("ZONE"),
                    generator.expandSymbol(symbol),
                    differences)
                ? 1
                : 0;
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(nonEmptyCount).isGreaterThan(statementCount / 2);
  }

  @Test
  void listedStatementsHaveTheSameAnswersInTextAndBinaryForm() throws Exception {
    List<String> differences = new ArrayList<>();
    for (String option : List.of("preferQueryMode=simple", "prepareThreshold=-1")) {
      try (Connection expected = postgres.connect(option);
          Connection actual = cluster.connect(cluster.createEuroToken(), option)) {
        for (String sql : StatementGenerator.readLines("compared.sql")) {
          compareAnswers(
              expected,
              actual,
              option.contains("simple") ? "'America/New_York'" : "'UTC'",
              sql,
              differences);
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  @Test
  void validStatementIsAnsweredOrRefusedAsUnsupported() throws Exception {
    List<String> differences = new ArrayList<>();
    try (Connection expected = postgres.connect("preferQueryMode=simple");
        Connection actual = cluster.connect(cluster.createEuroToken(), "preferQueryMode=simple")) {
      for (String sql : StatementGenerator.readLines("valid.sql")) {
        assertThat(fetchAnswer(expected, "'UTC'", sql).header())
            .as(sql)
            .doesNotStartWith("ERROR 42");
        if (!fetchAnswer(actual, "'UTC'", sql).header().startsWith("ERROR 0A000")) {
          compareAnswers(expected, actual, "'UTC'", sql, differences);
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }

  /** Returns whether the expected answer has rows. */
  private static boolean compareAnswers(
      Connection expectedServer,
      Connection actualServer,
      String zone,
      String sql,
      List<String> differences)
      throws SQLException {
    Answer expected = fetchAnswer(expectedServer, zone, sql);
    Answer actual = fetchAnswer(actualServer, zone, sql);
    boolean areErrors =
        expected.header().startsWith("ERROR")
            && actual.header().startsWith(expected.header().substring(0, "ERROR 22".length()));
    int rowIndex = 0;
    while (rowIndex < Math.min(expected.rows().size(), actual.rows().size())
        && areEqual(expected.rows().get(rowIndex), actual.rows().get(rowIndex))) {
      rowIndex++;
    }
    if (!areErrors
        && (!expected.header().equals(actual.header())
            || rowIndex < Math.max(expected.rows().size(), actual.rows().size()))) {
      differences.add(
          "In %s: %s%n  expected %s%n  actual   %s"
              .formatted(
                  zone, sql, describeAnswer(expected, rowIndex), describeAnswer(actual, rowIndex)));
    }
    return !expected.rows().isEmpty();
  }

  private static String describeAnswer(Answer answer, int rowIndex) {
    return "%s, %d rows, at %d: %s"
        .formatted(
            answer.header(),
            answer.rows().size(),
            rowIndex,
            answer.rows().stream().skip(rowIndex).limit(1).toList());
  }

  /** Floating-point values, which start with a tilde, depend on the order of additions. */
  private static boolean areEqual(List<String> expected, List<String> actual) {
    return expected.size() == actual.size()
        && IntStream.range(0, expected.size())
            .allMatch(
                index -> {
                  String left = expected.get(index);
                  String right = actual.get(index);
                  return left.equals(right)
                      || (left.startsWith("~")
                          && right.startsWith("~")
                          && Math.abs(
                                  Double.parseDouble(left.substring(1))
                                          / Double.parseDouble(right.substring(1))
                                      - 1)
                              < 1e-9);
                });
  }

  private static Answer fetchAnswer(Connection connection, String zone, String sql)
      throws SQLException {
    SqlCluster.fetchLines(connection, "SET TIME ZONE " + zone);
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      ResultSet result = statement.executeQuery(sql);
      List<String> types = new ArrayList<>();
      StringJoiner header = new StringJoiner(" ");
      for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
        types.add(result.getMetaData().getColumnTypeName(column));
        header.add(result.getMetaData().getColumnLabel(column) + ":" + types.getLast());
      }
      List<List<String>> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (String type : types) {
          String text = result.getString(row.size() + 1);
          row.add(
              text == null
                  ? "NULL"
                  : type.equals("float8")
                      ? "~" + text
                      : type.equals("numeric") && sql.contains("/ 1000000.0")
                          ? new BigDecimal(text).stripTrailingZeros().toString()
                          : text);
        }
        rows.add(row);
      }
      // Only an ORDER BY outside all parentheses orders the answer.
      String tail = sql.substring(sql.lastIndexOf("ORDER BY") + 1);
      if (!sql.contains("ORDER BY")
          || tail.chars().filter(character -> character == ')').count()
              > tail.chars().filter(character -> character == '(').count()) {
        rows.sort(
            Comparator.comparing(
                row ->
                    row.stream()
                        .map(
                            text ->
                                text.startsWith("~")
                                    ? Float.valueOf(text.substring(1)).toString()
                                    : text)
                        .toList()
                        .toString()));
      }
      return new Answer(header.toString(), rows);
    } catch (SQLException e) {
      return new Answer("ERROR " + e.getSQLState() + " " + e.getMessage(), List.of());
    }
  }
}
