package com.caravel.adrollup.benchmarks.peer;

import com.caravel.adrollup.benchmarks.load.ClosedLoop;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One embedded ClickHouse with materialized views, and without replication, fsync or FINAL.
 *
 * <p>Large raw scans have a queue of their own and a lower CPU priority, so that they do not delay
 * dashboards and inserts.
 */
public final class ClickHouseSystem extends EmbeddedSystem {
  private static final int IDLE_POLL_COUNT = 8;
  private static final long LARGE_SCAN_ROWS = 10_000_000;
  private static final int LARGE_SCAN_CONCURRENCY = 4;
  // Neither is 0, with which a pool thread would keep the value of the thread that started it.
  private static final int DEFAULT_NICE_VALUE = 1;
  private static final int LARGE_SCAN_NICE_VALUE = 7;

  private final Chdb database;
  private final ClickHouseSchema tables;
  private final QueryQueue smallQueries = new QueryQueue(2 * CORE_COUNT);
  private final QueryQueue largeScans = new QueryQueue(LARGE_SCAN_CONCURRENCY);
  private final Map<Long, Double> rowsPerMsByAdvertiser = new ConcurrentHashMap<>();

  /** Opens the database in directory, which may be empty. */
  public ClickHouseSystem(Path directory, Path libraryFile, Schema schema) throws IOException {
    tables = new ClickHouseSchema(schema);
    Path configFile = directory.resolve("clickhouse.xml");
    try (InputStream config = ClickHouseSystem.class.getResourceAsStream("/clickhouse.xml")) {
      Files.write(configFile, Objects.requireNonNull(config).readAllBytes());
    }
    database =
        new Chdb(
            libraryFile,
            List.of(
                "clickhouse",
                "--path=" + directory,
                "--config-file=" + configFile,
                "--async_insert=0",
                "--os_threads_nice_value_query=" + DEFAULT_NICE_VALUE,
                // Inserts are concurrent already, and each view's GROUP BY has summed its block.
                "--max_threads=1",
                "--optimize_on_insert=0",
                "--deduplicate_insert=disable",
                "--max_threads_min_free_memory_per_thread=0",
                "--output_format_json_quote_64bit_integers=0"),
            4 * CORE_COUNT);
    database.executeSql(tables.createEventTable());
    for (SqlDialect.Rollup rollup : tables.getDialect().rollups()) {
      database.executeSql(tables.createRollupTable(rollup));
      database.executeSql(tables.createRollupView(rollup));
    }
    readAdvertiserSizes();
  }

  @Override
  public String getVersion() throws IOException {
    return "ClickHouse " + selectRows("SELECT version()").at("/0/0").asText();
  }

  @Override
  public String describeState() throws IOException {
    return "[parts, most in a partition, running merges] = "
        + selectRows(
                """
                SELECT sum(part_count), max(part_count), (SELECT count() FROM system.merges)
                FROM (SELECT count() AS part_count FROM system.parts WHERE active
                  GROUP BY table, partition)
                """)
            .get(0);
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
  public void waitUntilCompacted() throws IOException, InterruptedException {
    int idleCount = 0;
    while (idleCount < IDLE_POLL_COUNT) {
      Thread.sleep(250);
      idleCount = selectRows("SELECT 1 FROM system.merges").isEmpty() ? idleCount + 1 : 0;
    }
  }

  /** Merges each partition of the views into one part, as time would for closed weeks. */
  @Override
  public void optimizeHistory() throws IOException, InterruptedException {
    JsonNode partitions =
        selectRows(
            """
            SELECT table, partition FROM system.parts WHERE active AND table LIKE 'rollup%'
            GROUP BY ALL HAVING count() > 1 ORDER BY sum(rows) DESC
            """);
    ClosedLoop.executeAll(
        partitions.size(),
        CORE_COUNT,
        index -> {
          JsonNode row = partitions.get((int) index);
          database.executeSql(
              "OPTIMIZE TABLE %s PARTITION %s FINAL"
                  .formatted(row.get(0).asText(), row.get(1).asText()));
        });
    readAdvertiserSizes();
  }

  @Override
  public String executeQuery(JsonNode request) throws IOException, InterruptedException {
    SqlReport report = new SqlReport(request);
    boolean isLarge =
        report.getFullScanRangeMs(tables.getDialect())
                * rowsPerMsByAdvertiser.getOrDefault(request.path("advertiser").asLong(), 0.0)
            > LARGE_SCAN_ROWS;
    String sql =
        """
        %s SETTINGS max_execution_time = %d, use_query_condition_cache = %b, max_threads = %d,
          os_threads_nice_value_query = %d
        """
            .formatted(
                report.createSql(tables.getDialect()),
                QUERY_TIMEOUT_SECONDS,
                !request.has("source"),
                isLarge ? CORE_COUNT : Math.ceilDiv(CORE_COUNT, 2),
                isLarge ? LARGE_SCAN_NICE_VALUE : DEFAULT_NICE_VALUE);
    return (isLarge ? largeScans : smallQueries).executeQuery(() -> database.executeSql(sql));
  }

  /** Measures the raw size on a copy of one day with the strongest codecs that were tried. */
  @Override
  public StorageSize getStorageSize() throws IOException {
    database.executeSql(tables.createCompressedEventTable());
    database.executeSql(
        """
        INSERT INTO compressed_events SELECT * FROM events
        WHERE %1$s = (SELECT max(%1$s) - %2$d FROM rollup_campaign)
        SETTINGS max_threads = %3$d, min_insert_block_size_rows = 100000000,
          min_insert_block_size_bytes = 8000000000
        """
            .formatted(SqlReport.UTC_DAY, 7 * SqlTimeKeys.DAY_MS, CORE_COUNT));
    JsonNode row =
        selectRows(
                """
                WITH table = 'events' AS is_raw, table = 'compressed_events' AS is_copy
                SELECT sumIf(data_compressed_bytes, is_copy) / sumIf(rows, is_copy),
                  sumIf(bytes_on_disk, table LIKE 'rollup%') / sumIf(rows, is_raw),
                  sumIf(bytes_on_disk - data_compressed_bytes, is_raw) / sumIf(rows, is_raw),
                  sumIf(data_compressed_bytes, is_raw) / sumIf(rows, is_raw)
                FROM system.parts WHERE active AND database = currentDatabase()
                """)
            .get(0);
    database.executeSql("DROP TABLE compressed_events SYNC");
    System.err.printf("The queried table has %.1f bytes per event%n", row.get(3).asDouble());
    return new StorageSize(row.get(0).asDouble(), row.get(1).asDouble(), row.get(2).asDouble());
  }

  @Override
  public void close() {
    database.close();
  }

  private void readAdvertiserSizes() throws IOException {
    selectRows(
            """
            SELECT advertiser, sum(sum_impressions) / (max(event_time) - min(event_time) + %d)
            FROM rollup_campaign GROUP BY advertiser
            """
                .formatted(SqlTimeKeys.HOUR_MS))
        .forEach(row -> rowsPerMsByAdvertiser.put(row.get(0).asLong(), row.get(1).asDouble()));
  }

  private JsonNode selectRows(String sql) throws IOException {
    return parseLines(database.executeSql(sql));
  }
}
