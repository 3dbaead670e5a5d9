package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.query.output.CsvRowWriter;
import com.caravel.adrollup.query.output.NdjsonRowWriter;
import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;

/** A file format in which a report's rows can be downloaded. */
public enum ExportFormat {
  CSV("text/csv"),
  NDJSON("application/x-ndjson"),
  PARQUET("application/vnd.apache.parquet"),
  XLSX("application/vnd.openxmlformats-officedocument.spreadsheetml.sheet");

  /**
   * The heap size of the rows that a Parquet or XLSX writer buffers. On a small heap it shrinks, so
   * that several callers can download at once.
   */
  public static final long BUFFER_HEAP_BYTES =
      Math.min(32 << 20, MemoryBudget.RESPONSES.getBytes() / 4);

  private final String mediaType;

  ExportFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getMediaType() {
    return mediaType;
  }

  public String getContentType() {
    return this == CSV ? mediaType + "; charset=utf-8" : mediaType;
  }

  /** Returns the file extension, which is also the format's name in requests. */
  public String getExtension() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Throws {@code result_too_large} if a file of this format cannot hold {@code rowCount} rows. */
  public void checkRowCount(long rowCount) {
    if (this == XLSX && rowCount > XlsxRowWriter.MAX_ROW_COUNT) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "result_too_large",
          "The report has %d rows, and a spreadsheet holds %d. Set limit, or download it as csv or parquet."
              .formatted(rowCount, XlsxRowWriter.MAX_ROW_COUNT));
    }
  }

  public RowWriter createWriter(ReportMetadata metadata, OutputStream output) throws IOException {
    return switch (this) {
      case CSV -> new CsvRowWriter(metadata, output);
      case NDJSON -> new NdjsonRowWriter(metadata, output);
      case PARQUET -> new ParquetRowWriter(metadata, output);
      case XLSX -> new XlsxRowWriter(metadata, output);
    };
  }
}
