package com.caravel.adrollup.benchmarks.peer;

import static com.caravel.adrollup.benchmarks.peer.SqlTimeKeys.HOUR_MS;

import com.caravel.adrollup.benchmarks.peer.SqlDialect.Rollup;
import com.caravel.adrollup.model.schema.DeclaredField;
import com.caravel.adrollup.model.schema.Schema;
import java.util.List;
import java.util.stream.Collectors;

/**
 * ClickHouse's tables. journal/peer-comparison.md has the measurements behind each choice. Declared
 * fields are columns of the raw table, and in no view.
 */
record ClickHouseSchema(Schema schema) {
  private static final SqlDialect DIALECT =
      new SqlDialect(
          List.of(
              new Rollup(HOUR_MS / 4, List.of("campaign")),
              new Rollup(HOUR_MS, List.of("device", "os", "browser")),
              new Rollup(HOUR_MS, List.of("country", "region")),
              new Rollup(HOUR_MS, List.of("campaign", "ad_group", "creative", "ad_format")),
              new Rollup(HOUR_MS, List.of("campaign", "country", "device")),
              new Rollup(HOUR_MS, List.of("publisher"))),
          true);

  private static final String PARTITION_BY_WEEK = "PARTITION BY intDiv(event_time, 604800000)";

  /** The types and codecs that scan fastest. */
  String createEventTable() {
    return createRawTable(
        "events",
        """
          event_id String CODEC(ZSTD(1)), event_time Int64 CODEC(T64, LZ4),
          publisher String, placement String, cost_micros Int64 CODEC(T64, LZ4)
          """,
        "LZ4");
  }

  /** The types and codecs that take the least space. */
  String createCompressedEventTable() {
    return createRawTable(
        "compressed_events",
        """
          event_id String, event_time Int64 CODEC(Delta, ZSTD(1)),
          publisher LowCardinality(String), placement String,
          cost_micros Int64 CODEC(T64, ZSTD(1))
          """,
        "ZSTD(1)");
  }

  SqlDialect getDialect() {
    return schema.hasDeclaredTypes() ? DIALECT.withDeclaredTypes() : DIALECT;
  }

  String createRollupTable(Rollup rollup) {
    return "CREATE TABLE IF NOT EXISTS %s ENGINE SummingMergeTree %s ORDER BY (advertiser, %s, %s, event_time) EMPTY AS %s"
        .formatted(
            rollup.getTable(),
            PARTITION_BY_WEEK,
            SqlReport.UTC_DAY,
            String.join(", ", rollup.dimensions()),
            createRollupQuery(rollup));
  }

  String createRollupView(Rollup rollup) {
    return "CREATE MATERIALIZED VIEW IF NOT EXISTS %1$s_view TO %1$s AS %2$s"
        .formatted(rollup.getTable(), createRollupQuery(rollup));
  }

  private String createRollupQuery(Rollup rollup) {
    return """
        SELECT advertiser, bucket AS event_time, %1$s,
          sum_impressions, sum_clicks, sum_conversions, sum_cost_micros, sum_revenue_micros%4$s
        FROM (SELECT advertiser, event_time - event_time %% %2$d AS bucket, %1$s, %3$s
          FROM events GROUP BY advertiser, bucket, %1$s)
        """
        .formatted(
            String.join(", ", rollup.dimensions()),
            rollup.grainMs(),
            getDialect().rawSums(),
            // SummingMergeTree deletes a row whose sums are all 0, as those of declared types can
            // be.
            schema.hasDeclaredTypes() ? ", toUInt64(1) AS part_count" : "");
  }

  private String createRawTable(String name, String columns, String defaultCodec) {
    String enumColumns =
        SqlReport.ENUM_COLUMNS.stream()
            .map(column -> "%s Enum8(%s)".formatted(column, SqlReport.listValues(column)))
            .collect(Collectors.joining(", "));
    return """
        CREATE TABLE IF NOT EXISTS %s (%s, %s, type Enum8(%s),
          advertiser UInt64, campaign UInt64, ad_group UInt64, creative UInt64,
          country FixedString(2), region LowCardinality(String), revenue_micros Int64%s)
        ENGINE MergeTree %s ORDER BY (%s) SETTINGS default_compression_codec = '%s'
        """
        .formatted(
            name,
            columns,
            enumColumns,
            schema.listEventTypes().stream()
                .map(type -> SqlReport.quoteText(schema.getTypeName(type)))
                .collect(Collectors.joining(", ")),
            schema.fields().stream()
                .map(field -> formatColumn(field, defaultCodec))
                .collect(Collectors.joining()),
            PARTITION_BY_WEEK,
            SqlReport.SORT_KEY,
            defaultCodec);
  }

  private static String formatColumn(DeclaredField field, String codec) {
    String prefix = ", " + field.name() + " ";
    return switch (field.kind()) {
      case STRING ->
          prefix + (field.rawOnly() ? "String CODEC(ZSTD(1))" : "LowCardinality(String)");
      case INTEGER -> prefix + "UInt64";
      case MONEY, QUANTITY -> prefix + "Int64 CODEC(T64, %s)".formatted(codec);
      case EVENT_TYPE, METRIC -> "";
    };
  }
}
