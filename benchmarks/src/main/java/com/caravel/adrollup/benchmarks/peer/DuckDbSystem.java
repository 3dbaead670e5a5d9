package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.model.Json;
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
      placement: 'VARCHAR', country: 'VARCHAR', region: 'VARCHAR', device: 'VARCHAR',
      os: 'VARCHAR', browser: 'VARCHAR', ad_format: 'VARCHAR', cost_micros: 'BIGINT',
      revenue_micros: 'BIGINT'
      """;
  private static final String CREATE_STAGING =
      "CREATE OR REPLACE TABLE staging AS FROM events LIMIT 0";

  private final Path directory;
  private final String url;
  // The database stays open for as long as one connection is.
  private final Connection firstConnection;

  public DuckDbSystem(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    url = "jdbc:duckdb:" + directory.resolve("comparison.duckdb");
    try {
      firstConnection = DriverManager.getConnection(url);
    } catch (SQLException e) {
      throw new IOException("Cannot open url=" + url, e);
    }
    executeSql("CREATE TYPE event_type AS ENUM ('impression', 'click', 'conversion')");
    executeSql("CREATE TABLE events (%s)".formatted(COLUMNS.replaceAll("[:']", "")));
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
    insertNdjson("staging", ndjson, "");
  }

  @Override
  void compactHistory() throws IOException {
    executeSql("INSERT INTO events FROM staging ORDER BY " + SqlReport.SORT_KEY);
    executeSql(CREATE_STAGING);
    executeSql("CHECKPOINT");
  }

  @Override
  String selectRows(JsonNode request) throws IOException {
    return executeSql(new SqlReport(request).createSql(List.of()), QUERY_TIMEOUT_SECONDS);
  }

  @Override
  public StorageSize getStorageSize() throws IOException {
    String row =
        executeSql(
            "SELECT used_blocks * block_size / (SELECT count(*) FROM events) FROM pragma_database_size()");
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

  String executeSql(String sql) throws IOException {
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
