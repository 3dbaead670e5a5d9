package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.output.CsvRowWriter;
import com.caravel.adrollup.query.output.NdjsonRowWriter;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.Completeness;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;

/** A file format in which a report's rows can be downloaded. */
public enum ExportFormat {
  CSV("text/csv"),
  NDJSON("application/x-ndjson"),
  PARQUET("application/vnd.apache.parquet");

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

  public RowWriter createWriter(ReportQuery query, Completeness completeness, OutputStream output)
      throws IOException {
    return switch (this) {
      case CSV -> new CsvRowWriter(query, output);
      case NDJSON -> new NdjsonRowWriter(query, output);
      case PARQUET -> new ParquetRowWriter(query, completeness, output);
    };
  }
}
