package com.caravel.adrollup.server.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.server.TestCluster;
import com.caravel.adrollup.server.auth.Scope;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.util.PSQLException;

/** What a statement asks of the report API, and what it may not do. */
class SqlStatementsTest {
  private static SqlCluster cluster;
  private static Connection admin;

  @BeforeAll
  static void startCluster(@TempDir Path root) throws Exception {
    cluster = new SqlCluster(root, "http", Map.of());
    admin = cluster.connect(cluster.nodes.createToken(Scope.ADMIN), "options=-c%20TimeZone=UTC");
    SqlCluster.fetchLines(admin, "SET TIME ZONE 'UTC'");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    admin.close();
    cluster.close();
  }

  /** The second column has parts of the last request, without their quotes. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      SELECT country, sum(clicks) FROM events WHERE advertiser = 7 AND event_time BETWEEN '2026-03-01' AND '2026-03-09' AND publisher LIKE 'news%' GROUP BY 1 HAVING count(*) >= 2 ORDER BY 2 DESC LIMIT 3 OFFSET 1 \
        | 1 | advertiser:[7] from:2026-03-01T00:00:00Z to:2026-03-09T00:00:00.001Z op:starts_with having:[{metric:events,value:2,op:gte}] order_by:[{field:clicks,direction:desc}] limit:4
      SELECT creative, round(sum(cost_micros) / 1e6, 2) FROM events WHERE advertiser = 7 GROUP BY 1 ORDER BY 2 DESC LIMIT 3 | 1 | order_by:[{field:cost_micros,direction:desc}] limit:3
      SELECT creative, sum(cost_micros / 1e6) FROM events WHERE advertiser = 7 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3 | 1 | order_by:[{field:cost_micros,direction:desc}] limit:106
      SELECT creative, sum(revenue_micros - cost_micros) FROM events WHERE advertiser = 7 GROUP BY 1 ORDER BY 2, 1 LIMIT 3 | 1 | formula:(revenue_micros {field:creative,direction:asc}] limit:3
      SELECT creative, country, publisher, sum(clicks) / 1000 FROM events GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1 LIMIT 3 | 2 | metrics:[clicks]}
      SELECT max(event_time), count(*), count(DISTINCT country), count(DISTINCT device) FROM events | 4 | group_by:[device]
      SELECT date_trunc('week', event_time, 'Asia/Tokyo'), count(*) FROM events GROUP BY 1 ORDER BY 1 DESC LIMIT 2 | 1 | group_by:[week] time_zone:Asia/Tokyo limit:2
      SELECT count(*) FROM events WHERE (event_time AT TIME ZONE 'Asia/Tokyo')::date = '2026-03-29' | 1 | from:2026-03-28T15:00:00Z to:2026-03-29T15:00:00Z group_by:[]
      SELECT floor(extract(epoch FROM event_time) / 300), count(*) FROM events WHERE event_time::date = '2026-03-29' GROUP BY 1 | 1 | group_by:[minute]
      SELECT type, count(*) FROM events GROUP BY 1 | 1 | group_by:[] metrics:[impressions,clicks,conversions]
      SELECT campaign, count(DISTINCT country), sum(clicks) FILTER (WHERE device = 'phone') FROM events GROUP BY ROLLUP (1) | 1 | group_by:[campaign,country,device]
      SELECT device, count(*) FROM events JOIN (SELECT advertiser AS top FROM events GROUP BY 1 ORDER BY 1 DESC LIMIT 1) t ON advertiser = top GROUP BY 1 | 2 | advertiser:[9]
      SELECT * FROM (SELECT campaign, sum(clicks) FROM events GROUP BY 1) g WHERE campaign = 3 | 1 | dimension:campaign,op:in,values:[3]
      SELECT * FROM events WHERE event_id = 'event-1' AND campaign BETWEEN 2 AND 4 LIMIT 1 | 1 | /v1/raw/export event_ids:[event-1] op:between,values:[0,4]
      """)
  void statementIsPushedDown(String sql, int expectedRequestCount, String expectedParts)
      throws Exception {
    List<String> requests = SqlCluster.fetchLines(admin, "EXPLAIN ANALYZE " + sql);

    assertThat(requests).hasSize(expectedRequestCount);
    assertThat(requests.getLast().replace("\"", "")).contains(expectedParts.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      true  | SELECT sum(cost_micros) FROM events
      true  | SELECT avg(revenue_micros - cost_micros) FROM events WHERE advertiser IN (7, 8) GROUP BY campaign_name
      true  | SELECT advertiser, sum(cost_micros) FROM events GROUP BY ROLLUP (1)
      true  | SELECT advertiser % 2, sum(cost_micros) FROM events GROUP BY 1
      true  | SELECT sum(cost_micros / 7) FROM events
      true  | SELECT sum(cost) FROM (SELECT currency, sum(cost_micros) AS cost FROM events GROUP BY 1) g
      true  | SELECT advertiser, sum(sum(cost_micros)) OVER () FROM events GROUP BY 1
      true  | SELECT sum(cost_micros) OVER (ORDER BY event_time) FROM events
      true  | SELECT (SELECT sum(cost_micros) FROM events WHERE advertiser = 7) + (SELECT sum(cost_micros) FROM events WHERE advertiser = 8)
      true  | SELECT sum(c) FROM (SELECT sum(cost_micros) c FROM events WHERE currency = 'EUR' UNION ALL SELECT sum(cost_micros) FROM events WHERE currency = 'USD') u
      true  | SELECT sum((SELECT sum(cost_micros) FROM events WHERE advertiser = id)) FROM generate_series(7, 8) id
      true  | WITH g AS (SELECT advertiser, sum(cost_micros) AS c FROM events GROUP BY 1) SELECT a.c - b.c FROM g a JOIN g b ON a.advertiser < b.advertiser
      false | WITH g AS (SELECT advertiser, sum(cost_micros) AS c FROM events GROUP BY 1) SELECT a.c - b.c FROM g a JOIN g b USING (advertiser)
      false | SELECT currency, sum(cost) FROM (SELECT currency, campaign, sum(cost_micros) AS cost FROM events GROUP BY 1, 2) g GROUP BY 1
      false | SELECT advertiser, country, sum(sum(cost_micros)) OVER (PARTITION BY advertiser) FROM events GROUP BY advertiser, ROLLUP (country)
      false | SELECT sum(cost_micros) FROM events WHERE currency = 'EUR'
      false | SELECT sum(cost_micros) FROM events WHERE advertiser IN (7, 9)
      false | SELECT sum(cost_micros) FROM events WHERE advertiser < 8
      true  | SELECT sum(cost_micros) FROM events WHERE advertiser <= 8
      false | SELECT sum(clicks), count(cost_micros) FROM events
      false | SELECT cost_micros FROM events LIMIT 5
      """)
  void amountsOfDifferentCurrenciesAreNeverAdded(boolean isMixed, String sql) throws Exception {
    if (isMixed) {
      assertThatThrownBy(() -> SqlCluster.fetchLines(admin, sql))
          .hasFieldOrPropertyWithValue("SQLState", "22000")
          .hasMessageContaining("EUR, USD");
    } else {
      assertThat(SqlCluster.fetchLines(admin, sql)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      0A000 | WITH RECURSIVE t AS (SELECT 1) SELECT * FROM t
      0A000 | SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY cost_micros) FROM events
      0A000 | SELECT md5(event_id) FROM events
      0A000 | SELECT '{}'::jsonb
      0A000 | SELECT 'a' -> 'b'
      0A000 | SELECT 'a' COLLATE "de_DE"
      0A000 | SELECT 'a' ~ '(?=a)'
      0A000 | SELECT * FROM events TABLESAMPLE SYSTEM (1)
      0A000 | SELECT * FROM events FOR UPDATE
      0A000 | SELECT 1 INTO other
      0A000 | SELECT sum(1) OVER (ORDER BY 1 RANGE 1 PRECEDING)
      0A000 | BEGIN ISOLATION LEVEL REPEATABLE READ
      0A000 | SET DateStyle = 'German'
      0A000 | COPY events TO STDOUT
      0A000 | SELECT 'a' ~ '((a{200}){200}){200}'
      0A000 | SELECT 1 = 1 IS TRUE
      0A000 | SELECT 1 ORDER BY 1 FETCH FIRST 1 ROW WITH TIES
      0A000 | SELECT sum(1) OVER (w ROWS 1 PRECEDING) WINDOW w AS ()
      0A000 | SELECT 0.1::real + 0.1::real
      25006 | DELETE FROM events
      42601 | SELECT TOP 1 country FROM events
      42601 | SELECT 1 MINUS SELECT 1
      """)
  void unsupportedStatementGetsAHint(String expectedState, String sql) {
    assertThatThrownBy(() -> SqlCluster.fetchLines(admin, sql))
        .isInstanceOfSatisfying(
            PSQLException.class,
            error -> {
              assertThat(error.getSQLState()).isEqualTo(expectedState);
              assertThat(error.getServerErrorMessage().getHint()).isNotEmpty();
            });
  }

  @Test
  void oversizedStatementsAreRefusedAndTheConnectionContinues() throws Exception {
    String doublingTables =
        IntStream.range(1, 60)
            .mapToObj(
                index ->
                    ", t%d AS (SELECT a.x + b.x AS x FROM t%d a, t%2$d b)"
                        .formatted(index, index - 1))
            .collect(Collectors.joining());
    for (String sql :
        List.of(
            "SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000),
            "SELECT " + "NOT ".repeat(50_000) + "true",
            "SELECT 1" + " + 1".repeat(20_000),
            "SELECT 1 IN (1" + ",1".repeat(100_000) + ")",
            "SELECT '" + "x".repeat(1 << 20) + "'",
            "SELECT repeat('x', 2000000000)",
            "WITH t0 AS (SELECT 1 AS x)" + doublingTables + " SELECT * FROM t59",
            "SELECT i FROM generate_series(1, 1000000000) i ORDER BY 1")) {
      assertThatThrownBy(() -> SqlCluster.fetchLines(admin, sql), "%.40s", sql)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).startsWith("54"));
    }

    assertThat(SqlCluster.fetchLines(admin, "SELECT count(*) FROM events"))
        .containsExactly(Integer.toString(cluster.events.size()));
  }

  @Test
  void httpRouteGivesTheFiguresOfTheReportApi() throws Exception {
    String token = cluster.createEuroToken();
    JsonNode report =
        Json.MAPPER.readTree(
            cluster
                .post(
                    "central-2",
                    token,
                    "/v1/query",
                    Map.of(
                        "advertiser",
                        7,
                        "from",
                        "2026-03-01",
                        "to",
                        "2026-05-01",
                        "time_zone",
                        "Asia/Kolkata",
                        "group_by",
                        List.of("month"),
                        "metrics",
                        List.of("revenue_micros")))
                .body());
    JsonNode answer =
        Json.MAPPER.readTree(
            cluster
                .post(
                    "central-2",
                    token,
                    "/v1/sql",
                    Map.of(
                        "parameters",
                        List.of(7),
                        "sql",
                        "SET TIME ZONE 'Asia/Kolkata'; SELECT date_trunc('month', event_time), sum(revenue_micros) FROM events WHERE advertiser = $1 AND event_time < '2026-05-01' GROUP BY 1 ORDER BY 1"))
                .body());
    HttpResponse<String> refusal =
        cluster.post("central-2", token, "/v1/sql", Map.of("sql", "SELECT md5('')"));

    assertThat(
            answer.get("rows").valueStream().map(row -> List.of(row.get(0), row.get(1))).toList())
        .hasSize(2)
        .isEqualTo(
            report
                .get("rows")
                .valueStream()
                .map(row -> List.of(row.get("month"), row.get("revenue_micros")))
                .toList());
    assertThat(answer.at("/completeness/status").asText()).isEqualTo("complete");
    assertThat(TestCluster.getOutcome(refusal)).isEqualTo("400 feature_not_supported");
    assertThat(Json.MAPPER.readTree(refusal.body()).get("sqlstate").asText()).isEqualTo("0A000");
  }
}
