package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.query.output.ReportColumn;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.output.TimeKeyFormatter;
import com.caravel.adrollup.query.result.ReportRow;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.dhatim.fastexcel.UnsizedWorkbook;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;

/**
 * Streams a workbook whose first sheet has the rows, and whose second has the completeness, range,
 * totals and comparison. Strings and ids are text cells, which a spreadsheet neither evaluates nor
 * converts. So are sums with more digits than a spreadsheet keeps.
 */
final class XlsxRowWriter implements RowWriter {
  /** The rows of a sheet, less the header. */
  static final int MAX_ROW_COUNT = Worksheet.MAX_ROWS - 1;

  private static final long MAX_EXACT_NUMBER = 999_999_999_999_999L;
  private static final int MAX_ROW_HEAP_BYTES = 32 << 10;
  private static final long ROWS_PER_FLUSH = ExportFormat.BUFFER_HEAP_BYTES / MAX_ROW_HEAP_BYTES;
  private static final int TEXT_WIDTH = 28;
  private static final int NUMBER_WIDTH = 14;

  /**
   * Characters that XML drops, text that would look like their escape sequence, and white space
   * that a spreadsheet would trim.
   */
  private static final Pattern ESCAPED_CHARACTER =
      Pattern.compile(
          "[\\x00-\\x08\\x0B-\\x1F\\uFFFE\\uFFFF]|_(?=x\\p{XDigit}{4}(?:_|[\\x00-\\x08\\x0B-\\x1F\\uFFFE\\uFFFF]|\\s\\z))|^\\s|\\s\\z");

  private final ReportMetadata metadata;
  private final List<ReportColumn> columns;
  private final TimeKeyFormatter timeFormatter;
  private final Workbook workbook;
  private final Worksheet sheet;
  private int rowIndex;

  XlsxRowWriter(ReportMetadata metadata, OutputStream output) {
    this.metadata = metadata;
    columns = ReportColumn.listColumns(metadata);
    timeFormatter = new TimeKeyFormatter(metadata.query().timeZone());
    workbook = new UnsizedWorkbook(output, "adrollup");
    sheet = workbook.newWorksheet("Report");
    sheet.freezePane(0, 1);
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      ReportColumn column = columns.get(columnIndex);
      int width =
          switch (column.type()) {
            case TEXT, NAME, INSTANT -> TEXT_WIDTH;
            case ID, INTEGER, AMOUNT, RATIO -> NUMBER_WIDTH;
          };
      sheet.width(columnIndex, Math.max(width, column.name().length() + 2));
      sheet.value(0, columnIndex, column.name());
      sheet.style(0, columnIndex).bold().set();
    }
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    rowIndex++;
    if (columns.stream().allMatch(column -> column.reader().readValue(row) == null)) {
      // A sheet omits a row without cells.
      writeText(0, "");
    }
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      ReportColumn column = columns.get(columnIndex);
      switch (column.reader().readValue(row)) {
        case null -> {}
        case Long timeMs when column.type() == ReportColumn.Type.INSTANT ->
            writeTime(columnIndex, timeMs);
        case Long number
            when column.type() != ReportColumn.Type.ID
                && number >= -MAX_EXACT_NUMBER
                && number <= MAX_EXACT_NUMBER -> {
          sheet.value(rowIndex, columnIndex, number);
          // The default format shows 12 digits or more with an exponent.
          sheet.style(rowIndex, columnIndex).format("0").set();
        }
        case Double ratio -> sheet.value(rowIndex, columnIndex, ratio);
        case Object value -> writeText(columnIndex, value.toString());
      }
    }
    if (rowIndex % ROWS_PER_FLUSH == 0) {
      sheet.flush();
    }
  }

  @Override
  public void finishOutput() throws IOException {
    sheet.finish();
    ObjectNode summary =
        Json.MAPPER
            .createObjectNode()
            .set("completeness", Json.MAPPER.valueToTree(metadata.completeness()));
    summary.put("truncated", metadata.truncated()).setAll(metadata.summary());
    Worksheet summarySheet = workbook.newWorksheet("Summary");
    rowIndex = 0;
    summary.forEachEntry((name, value) -> writeSummary(summarySheet, name, value));
    workbook.finish();
  }

  private void writeTime(int columnIndex, long timeMs) {
    if (metadata.query().getTimeGrains().stream()
        .anyMatch(grain -> grain.dividesDays() && !grain.isCyclic())) {
      // A date cell has no offset, which tells the two occurrences of a repeated hour apart.
      writeText(columnIndex, timeFormatter.formatTime(timeMs));
    } else {
      sheet.value(
          rowIndex, columnIndex, metadata.query().timeZone().toOffsetTime(timeMs).toLocalDate());
      sheet.style(rowIndex, columnIndex).format("yyyy-mm-dd").set();
    }
  }

  private void writeText(int columnIndex, String text) {
    sheet.inlineString(
        rowIndex,
        columnIndex,
        ESCAPED_CHARACTER
            .matcher(text)
            .replaceAll(match -> "_x%04X_".formatted((int) match.group().charAt(0))));
    // Without the text format, editing the cell would evaluate it.
    sheet.style(rowIndex, columnIndex).format("@").set();
  }

  /** Writes one row for each scalar in {@code value}. */
  private void writeSummary(Worksheet summarySheet, String path, JsonNode value) {
    if (value.isValueNode()) {
      summarySheet.value(rowIndex, 0, path);
      summarySheet.value(rowIndex++, 1, value.asText());
    } else if (value.isArray()) {
      for (int index = 0; index < value.size(); index++) {
        writeSummary(summarySheet, path + "[" + index + "]", value.get(index));
      }
    } else {
      value.forEachEntry((name, child) -> writeSummary(summarySheet, path + "." + name, child));
    }
  }
}
