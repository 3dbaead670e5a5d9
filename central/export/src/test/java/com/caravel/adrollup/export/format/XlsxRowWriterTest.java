package com.caravel.adrollup.export.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.export.StoreCluster;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.ReportRow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class XlsxRowWriterTest {
  @TempDir private Path directory;

  @Test
  void textIdsAndLargeSumsAreTextCells() throws IOException {
    List<String> publishers =
        List.of(" 007 ", "-1", "1E5", "=1+1", "@x", "_x0041_", "_x1080 ", "a\u0001<b>");
    List<Event> events =
        publishers.stream()
            .map(
                publisher ->
                    Event.builder(
                            "e" + publishers.indexOf(publisher),
                            StoreCluster.START_MS - 1,
                            EventType.CLICK,
                            1)
                        .setCampaign(Long.MAX_VALUE)
                        .setPublisher(publisher)
                        .setCostMicros(-5)
                        .setRevenueMicros(9_007_199_254_740_993L)
                        .build())
            .toList();
    ReportQuery query =
        StoreCluster.createQuery(
            "'time_zone': 'Asia/Tokyo', 'group_by': ['publisher', 'campaign', 'day'], 'metrics': ['cost_micros', 'revenue_micros']");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = ExportFormat.XLSX.createWriter(StoreCluster.createMetadata(query), output);
    List<ReportRow> reportRows =
        new StoreCluster(1, Settings.DEFAULTS, events).executeQuery(query).rows();
    // Enough rows for several flushes.
    for (int copy = 0; copy < 300; copy++) {
      writer.writeRows(reportRows);
    }
    writer.finishOutput();

    try (ReadableWorkbook workbook =
        new ReadableWorkbook(new ByteArrayInputStream(output.toByteArray()))) {
      List<Row> rows = workbook.getFirstSheet().read();
      assertThat(rows).hasSize(1 + 300 * publishers.size());
      assertThat(rows.subList(1, 9))
          .extracting(row -> describeCell(row, 0))
          .containsExactly(
              "STRING _x0020_007_x0020_",
              "STRING -1",
              "STRING 1E5",
              "STRING =1+1",
              "STRING @x",
              "STRING _x005F_x0041_",
              "STRING _x005F_x1080_x0020_",
              "STRING a_x0001_<b>");
      assertThat(Stream.of(1, 3, 4).map(column -> describeCell(rows.getLast(), column)))
          .containsExactly("STRING 9223372036854775807", "NUMBER -5", "STRING 9007199254740993");
      assertThat(rows.getLast().getCell(2).asDate()).isEqualTo("2026-10-25T00:00");
      assertThat(workbook.findSheet("Summary").orElseThrow().read())
          .anyMatch(
              row ->
                  row.getCellText(0).equals("completeness.status")
                      && row.getCellText(1).equals("partial"));
    }
  }

  /** Streaming readers, such as openpyxl's, return only the cells within a sheet's dimension. */
  @Test
  void sheetsDeclareNoDimension() throws IOException {
    ReportQuery query = StoreCluster.createQuery("'metrics': ['cost_micros', 'revenue_micros']");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ExportFormat.XLSX.createWriter(StoreCluster.createMetadata(query), output).finishOutput();

    Path file = Files.write(directory.resolve("report.xlsx"), output.toByteArray());
    try (FileSystem archive = FileSystems.newFileSystem(file)) {
      for (String name : List.of("sheet1.xml", "sheet2.xml")) {
        assertThat(Files.readString(archive.getPath("xl/worksheets", name)))
            .contains("<c r=\"B1\"")
            .doesNotContain("<dimension");
      }
    }
  }

  @Test
  void rowOfOnlyNullsIsWritten() throws IOException {
    ReportQuery query = StoreCluster.createQuery("'metrics': ['ctr']");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    RowWriter writer = ExportFormat.XLSX.createWriter(StoreCluster.createMetadata(query), output);
    writer.writeRows(new StoreCluster(1, Settings.DEFAULTS, List.of()).executeQuery(query).rows());
    writer.finishOutput();

    try (ReadableWorkbook workbook =
        new ReadableWorkbook(new ByteArrayInputStream(output.toByteArray()))) {
      assertThat(workbook.getFirstSheet().read())
          .extracting(row -> row.getCellText(0))
          .containsExactly("ctr", "");
    }
  }

  @Test
  void refusesMoreRowsThanASheetHolds() {
    ExportFormat.XLSX.checkRowCount(1_048_575);
    assertThatThrownBy(() -> ExportFormat.XLSX.checkRowCount(1_048_576))
        .hasMessageContaining("csv or parquet");
  }

  private static String describeCell(Row row, int columnIndex) {
    return row.getCell(columnIndex).getType() + " " + row.getCellText(columnIndex);
  }
}
