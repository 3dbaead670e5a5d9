package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.workload.DeliveryPlan;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;

/** One embedded DuckDB whose history is sorted for its zone maps. It has no rollups or indexes. */
public final class DuckDbSystem extends EmbeddedSystem {
  private static final String COLUMNS =
      """
      event_id: 'VARCHAR', event_time: 'BIGINT', type: 'event_type', advertiser: 'BIGINT',
      campaign: 'BIGINT', ad_group: 'BIGINT', creative: 'BIGINT', publisher: 'VARCHAR',
      placement: 'VARCHAR', country: 'country', region: 'region', device: 'device', os: 'os',
      browser: 'browser', ad_format: 'ad_format', cost_micros: 'BIGINT', revenue_micros: 'BIGINT'
      """;
  private static final String CREATE_STAGING =
      "CREATE OR REPLACE TABLE staging.unsorted AS FROM events LIMIT 0";
  private static final SqlDialect DIALECT = new SqlDialect(List.of(), false);

  private final QueryQueue queries = new QueryQueue(2 * CORE_COUNT);
  private final Path directory;
  private final String url;
  // The database stays open for as long as one connection is.
  private final Connection firstConnection;

  public DuckDbSystem(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    url =
        "jdbc:duckdb:"
            + directory.resolve("comparison.duckdb")
            + ";storage_compatibility_version=latest";
    try {
      firstConnection = DriverManager.getConnection(url);
    } catch (SQLException e) {
      throw new IOException("Cannot open url=" + url, e);
    }
    executeSql(
        "CREATE TYPE IF NOT EXISTS event_type AS ENUM ('impression', 'click', 'conversion')");
    for (String name : List.of("country", "region", "device", "os", "browser", "ad_format")) {
      executeSql(
          "CREATE TYPE IF NOT EXISTS %s AS ENUM (%s)".formatted(name, SqlReport.listValues(name)));
    }
    executeSql("CREATE TABLE IF NOT EXISTS events (%s)".formatted(COLUMNS.replaceAll("[:']", "")));
    executeSql("ATTACH ':memory:' AS staging");
    executeSql(CREATE_STAGING);
    executeSql("SET GLOBAL checkpoint_threshold = '1GB'");
  }

  @Override
  public String getVersion() throws IOException {
    return "DuckDB " + Json.MAPPER.readTree(executeSql("SELECT version()")).get(0).asText();
  }

  @Override
  public void sendBatch(int siteIndex, byte[] ndjson) throws IOException {
    insertNdjson("events", ndjson, " ORDER BY advertiser");
  }

  @Override
  void insertHistory(byte[] ndjson) throws IOException {
    insertNdjson("staging.unsorted", ndjson, "");
  }

  @Override
  public void loadHistory(DeliveryPlan plan, long startIndex, long endIndex)
      throws IOException, InterruptedException {
    super.loadHistory(plan, startIndex, endIndex);
    executeSql("INSERT INTO events FROM staging.unsorted ORDER BY " + SqlReport.SORT_KEY);
    executeSql(CREATE_STAGING);
  }

  @Override
  public void waitUntilCompacted() throws IOException {
    executeSql("CHECKPOINT");
  }

  @Override
  public String describeState() throws IOException {
    return "write-ahead log " + selectDatabaseSize("wal_size");
  }

  @Override
  public String executeQuery(JsonNode request) throws IOException, InterruptedException {
    String sql = new SqlReport(request).createSql(DIALECT);
    return queries.executeQuery(() -> executeSql(sql, QUERY_TIMEOUT_SECONDS));
  }

  @Override
  public StorageSize getStorageSize() throws IOException {
    String row = selectDatabaseSize("used_blocks * block_size / (SELECT count(*) FROM events)");
    return new StorageSize(Json.MAPPER.readTree(row).get(0).asDouble(), 0, 0);
  }

  @Override
  public void close() throws IOException {
    try {
      firstConnection.close();
    } catch (SQLException e) {
      throw new IOException("Cannot close url=" + url, e);
    }
  }

  private void insertNdjson(String table, byte[] ndjson, String order) throws IOException {
    Path file = Files.write(Files.createTempFile(directory, "batch", ".ndjson"), ndjson);
    try {
      executeSql(
          "INSERT INTO %s FROM read_json(%s, format = 'newline_delimited', columns = {%s})%s"
              .formatted(table, SqlReport.quoteText(file.toString()), COLUMNS, order));
    } finally {
      Files.delete(file);
    }
  }

  private String selectDatabaseSize(String expression) throws IOException {
    return executeSql(
        "SELECT %s FROM pragma_database_size() WHERE database_name = current_database()"
            .formatted(expression));
  }

  private String executeSql(String sql) throws IOException {
    return executeSql(sql, 0);
  }

  private String executeSql(String sql, int timeoutSeconds) throws IOException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(timeoutSeconds);
      return statement.execute(sql) ? formatRows(statement.getResultSet()) : "";
    } catch (SQLException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static String formatRows(ResultSet rows) throws SQLException, IOException {
    StringJoiner lines = new StringJoiner("\n");
    Object[] values = new Object[rows.getMetaData().getColumnCount()];
    while (rows.next()) {
      for (int index = 0; index < values.length; index++) {
        values[index] = rows.getObject(index + 1);
      }
      lines.add(Json.MAPPER.writeValueAsString(values));
    }
    return lines.toString();
  }
}
