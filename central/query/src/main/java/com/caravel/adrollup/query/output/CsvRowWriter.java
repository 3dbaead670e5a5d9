package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.ReportRow;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/**
 * Writes RFC 4180 CSV in UTF-8, with a header. Strings are exact. A null is an empty field, and an
 * empty string is {@code ""}. So is a null that is alone in its row, since readers skip empty
 * lines.
 */
public final class CsvRowWriter implements RowWriter {
  private final CsvWriter writer;
  private final List<ReportColumn> columns;
  private final TimeKeyFormatter timeFormatter;

  public CsvRowWriter(ReportMetadata metadata, OutputStream output) {
    writer =
        CsvWriter.builder()
            .quoteStrategy(QuoteStrategies.EMPTY)
            .build(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    columns = ReportColumn.listColumns(metadata);
    timeFormatter = new TimeKeyFormatter(metadata.query().timeZone());
    writer.writeRecord(columns.stream().map(ReportColumn::name).toList());
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    try {
      CsvWriter.CsvWriterRecord record = writer.writeRecord();
      for (ReportColumn column : columns) {
        Object value = column.reader().readValue(row);
        record.writeField(
            column.type() == ReportColumn.Type.INSTANT && value instanceof Long timeMs
                ? timeFormatter.formatTime(timeMs)
                : Objects.toString(value, columns.size() == 1 ? "" : null));
      }
      record.endRecord();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public void finishOutput() throws IOException {
    writer.flush();
  }
}
