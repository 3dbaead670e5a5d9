package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Sums;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes RFC 4180 CSV in UTF-8, with a header. A null ratio is an empty field, and an empty string
 * is {@code ""}.
 */
public final class CsvRowWriter implements RowWriter {
  private static final String FORMULA_PREFIXES = "=+-@";

  private final CsvWriter writer;
  private final List<KeyType> keyTypes;
  private final List<Metric> metrics;
  private final TimeKeyFormatter timeFormatter;

  public CsvRowWriter(ReportQuery query, OutputStream output) {
    writer =
        CsvWriter.builder()
            .quoteStrategy(QuoteStrategies.EMPTY)
            .build(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    keyTypes = KeyType.listTypes(query);
    metrics = query.metrics();
    timeFormatter = new TimeKeyFormatter(query.timeZone());
    List<String> header = new ArrayList<>();
    query.groupBy().forEach(key -> header.add(key.getFieldName()));
    metrics.forEach(metric -> header.add(metric.getFieldName()));
    if (query.options().comparisonRange() != null) {
      metrics.forEach(metric -> header.add("previous_" + metric.getFieldName()));
    }
    writer.writeRecord(header);
  }

  /**
   * Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula. Text that starts
   * with an apostrophe gets one too, so removing one leading apostrophe restores any value.
   */
  public static String escapeFormula(String text) {
    String strippedText = text.stripLeading();
    boolean isFormula =
        !strippedText.isEmpty() && FORMULA_PREFIXES.indexOf(strippedText.charAt(0)) >= 0;
    return isFormula || text.startsWith("'") || text.startsWith("\t") || text.startsWith("\r")
        ? "'" + text
        : text;
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    try {
      CsvWriter.CsvWriterRecord record = writer.writeRecord();
      for (int keyIndex = 0; keyIndex < keyTypes.size(); keyIndex++) {
        record.writeField(formatKey(row, keyIndex));
      }
      writeMetrics(row, record);
      Sums previousSums = row.getPreviousSums();
      if (previousSums != null) {
        writeMetrics(previousSums, record);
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

  private String formatKey(ReportRow row, int keyIndex) {
    return switch (keyTypes.get(keyIndex)) {
      case ID, ORDINAL -> Long.toString(row.getLongKey(keyIndex));
      case INSTANT -> timeFormatter.formatTime(row.getLongKey(keyIndex));
      case TEXT -> escapeFormula(new String(row.getTextKey(keyIndex), StandardCharsets.UTF_8));
    };
  }

  private void writeMetrics(Sums sums, CsvWriter.CsvWriterRecord record) {
    for (Metric metric : metrics) {
      if (metric.isRatio()) {
        double ratio = sums.getRatio(metric);
        record.writeField(Double.isNaN(ratio) ? null : Double.toString(ratio));
      } else {
        record.writeField(
            sums.fitsInLong(metric)
                ? Long.toString(sums.getLowBits(metric))
                : sums.getExactSum(metric).toString());
      }
    }
  }
}
