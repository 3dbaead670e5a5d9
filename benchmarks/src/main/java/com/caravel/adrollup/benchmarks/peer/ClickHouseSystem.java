package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** One embedded ClickHouse with materialized views, and without replication, fsync or FINAL. */
public final class ClickHouseSystem extends EmbeddedSystem {
  /** The dimensions of the materialized views, smallest view first. */
  static final List<List<String>> ROLLUPS =
      List.of(
          List.of("campaign"),
          List.of("device", "os", "browser"),
          List.of("country", "region"),
          List.of("campaign", "ad_group", "creative", "ad_format"),
          List.of("campaign", "country", "device"),
          List.of("publisher"));

  private static final String PARTITION_BY_WEEK = "PARTITION BY intDiv(event_time, 604800000)";
  private static final String CREATE_EVENTS =
      """
      CREATE TABLE events (
        event_id String CODEC(ZSTD(1)), event_time Int64 CODEC(Delta, ZSTD(1)),
        type Enum8('impression', 'click', 'conversion'),
        advertiser UInt64, campaign UInt64, ad_group UInt64, creative UInt64,
        publisher LowCardinality(String), placement String CODEC(ZSTD(1)),
        country LowCardinality(String), region LowCardinality(String),
        device LowCardinality(String), os LowCardinality(String),
        browser LowCardinality(String), ad_format LowCardinality(String),
        cost_micros Int64 CODEC(T64, LZ4), revenue_micros Int64)
      ENGINE MergeTree %s ORDER BY (%s)
      """
          .formatted(PARTITION_BY_WEEK, SqlReport.SORT_KEY);
  private static final int IDLE_POLL_COUNT = 8;

  private final Chdb database;

  public ClickHouseSystem(Path directory, Path libraryFile) throws IOException {
    database =
        new Chdb(
            libraryFile,
            List.of(
                "clickhouse",
                "--path=" + directory,
                "--async_insert=0",
                // Inserts are concurrent already, and each view's GROUP BY has summed its block.
                "--input_format_parallel_parsing=0",
                "--optimize_on_insert=0",
                "--output_format_json_quote_64bit_integers=0"),
            3 * Runtime.getRuntime().availableProcessors());
    database.executeSql(CREATE_EVENTS);
    for (List<String> rollup : ROLLUPS) {
      database.executeSql(
          "CREATE MATERIALIZED VIEW %s ENGINE SummingMergeTree %s ORDER BY (advertiser, event_time, %s) AS %s"
              .formatted(
                  SqlReport.getRollupTable(rollup),
                  PARTITION_BY_WEEK,
                  String.join(", ", rollup),
                  createRollupQuery(rollup)));
    }
  }

  static String createRollupQuery(List<String> dimensions) {
    return """
        SELECT advertiser, bucket AS event_time, %1$s,
          sum_impressions, sum_clicks, sum_conversions, sum_cost_micros, sum_revenue_micros
        FROM (SELECT advertiser, event_time - event_time %% %2$d AS bucket, %1$s, %3$s
          FROM events GROUP BY advertiser, bucket, %1$s)
        """
        .formatted(String.join(", ", dimensions), SqlReport.ROLLUP_GRAIN_MS, SqlReport.RAW_SUMS);
  }

  @Override
  public String getVersion() throws IOException {
    return "ClickHouse " + selectRow("SELECT version()").get(0).asText();
  }

  @Override
  public void sendBatch(int siteIndex, byte[] ndjson) throws IOException {
    insertHistory(ndjson);
  }

  @Override
  void insertHistory(byte[] ndjson) throws IOException {
    database.insertNdjson("events", ndjson);
  }

  @Override
  void compactHistory() throws IOException, InterruptedException {
    int idleCount = 0;
    while (idleCount < IDLE_POLL_COUNT) {
      Thread.sleep(250);
      idleCount =
          selectRow("SELECT count() FROM system.merges").get(0).asInt() == 0 ? idleCount + 1 : 0;
    }
    System.err.println(
        "Active parts and highest merge level: "
            + selectRow("SELECT count(), max(level) FROM system.parts WHERE active"));
  }

  @Override
  String selectRows(JsonNode request) throws IOException {
    return database.executeSql(
        "%s SETTINGS max_execution_time = %d, use_query_condition_cache = %b"
            .formatted(
                new SqlReport(request).createSql(ROLLUPS),
                QUERY_TIMEOUT_SECONDS,
                !request.has("source")));
  }

  @Override
  public StorageSize getStorageSize() throws IOException {
    JsonNode row =
        selectRow(
            """
            WITH table = 'events' AS is_raw, sumIf(rows, is_raw) AS event_count
            SELECT sumIf(data_compressed_bytes, is_raw) / event_count,
              sumIf(bytes_on_disk, NOT is_raw) / event_count,
              sumIf(bytes_on_disk - data_compressed_bytes, is_raw) / event_count
            FROM system.parts WHERE active AND database = currentDatabase()
            """);
    return new StorageSize(row.get(0).asDouble(), row.get(1).asDouble(), row.get(2).asDouble());
  }

  @Override
  public void close() {
    database.close();
  }

  private JsonNode selectRow(String sql) throws IOException {
    return Json.MAPPER.readTree(database.executeSql(sql));
  }
}
