package com.caravel.adrollup.export.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.report.ResultRow;
import com.caravel.adrollup.query.result.ReportRow;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetRowWriterTest {
  private static final ReportQuery QUERY =
      StoreCluster.createQuery(
          "'time_zone': 'Asia/Tokyo', 'group_by': ['hour', 'campaign', 'os'], 'metrics': ['clicks', 'cost_micros', 'cpc_micros']");

  @Test
  void duckDbReadsExactValuesAndTheCompleteness(@TempDir Path directory)
      throws IOException, SQLException {
    SumColumn costs = new SumColumn(new long[] {-7, 3});
    costs.addShifted(1, -8, 62);
    KeyColumn systems =
        TextColumn.fromCodes(
            new int[] {0, 1}, code -> "=é".repeat(code).getBytes(StandardCharsets.UTF_8));
    PartialResult rows =
        new PartialResult(
            2,
            List.of(
                new LongColumn(new long[] {0, 3_600_000}),
                new LongColumn(new long[] {1, Long.MAX_VALUE}),
                systems),
            Map.of(Metric.CLICKS, new SumColumn(new long[] {2, 0}), Metric.COST_MICROS, costs));
    Path file = writeFile(directory, ResultRow.listRows(rows));
    assertThat(
            queryFile(
                "SELECT concat_ws('|', epoch_ms(hour), campaign, os, clicks, cost_micros, coalesce(cpc_micros::TEXT, 'null')) FROM read_parquet(?)",
                file))
        .containsExactly(
            "0|1||2|-7|-3.5", "3600000|9223372036854775807|=é|0|-36893488147419103229|null");
    assertThat(queryFile("SELECT decode(value) FROM parquet_kv_metadata(?)", file))
        .anyMatch(value -> value.contains("\"status\":\"partial\""));
  }

  @Test
  void keysThatASubtotalLacksAreNull(@TempDir Path directory) throws IOException, SQLException {
    ReportQuery query =
        StoreCluster.createQuery("'group_by': ['day', 'publisher'], 'limit': 1, 'subtotals': [[]]");
    List<ReportRow> rows =
        new StoreCluster(1, Settings.DEFAULTS, StoreCluster.generateEvents(10))
            .executeQuery(query)
            .rows();
    assertThat(
            queryFile(
                "SELECT concat_ws('|', row_type, day IS NULL, publisher IS NULL) FROM read_parquet(?)",
                writeFile(directory, query, rows)))
        .containsExactly("group|false|false", "subtotal()|true|true");
  }

  @Test
  void duckDbReadsAnEmptyReport(@TempDir Path directory) throws IOException, SQLException {
    assertThat(queryFile("SELECT count(os) FROM read_parquet(?)", writeFile(directory, List.of())))
        .containsExactly("0");
  }

  @Test
  void arrowSchemaHasTheReportsZone(@TempDir Path directory) throws IOException, SQLException {
    String encoded =
        queryFile(
                "SELECT decode(value) FROM parquet_kv_metadata(?) WHERE decode(key) = 'ARROW:schema'",
                writeFile(directory, List.of()))
            .getFirst();
    Schema schema =
        (Schema)
            Message.getRootAsMessage(
                    ByteBuffer.wrap(Base64.getDecoder().decode(encoded)).position(8))
                .header(new Schema());
    assertThat(((Timestamp) schema.fields(0).type(new Timestamp())).timezone())
        .isEqualTo("Asia/Tokyo");
  }

  private static Path writeFile(Path directory, List<ReportRow> rows) throws IOException {
    return writeFile(directory, QUERY, rows);
  }

  private static Path writeFile(Path directory, ReportQuery query, List<ReportRow> rows)
      throws IOException {
    Path file = directory.resolve("report.parquet");
    try (OutputStream output = Files.newOutputStream(file)) {
      RowWriter writer =
          ExportFormat.PARQUET.createWriter(StoreCluster.createMetadata(query), output);
      writer.writeRows(rows);
      writer.finishOutput();
    }
    return file;
  }

  static List<String> queryFile(String sql, Path file) throws SQLException {
    try (Connection connection =
            DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false");
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, file.toString());
      List<String> values = new ArrayList<>();
      try (ResultSet results = statement.executeQuery()) {
        while (results.next()) {
          values.add(results.getString(1));
        }
      }
      return values;
    }
  }
}
