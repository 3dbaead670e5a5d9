package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.ReportRow;
import java.io.IOException;
import java.util.List;

/** Writes the rows of one report to a stream, through a bounded buffer. Not thread-safe. */
public interface RowWriter {
  void writeRow(ReportRow row) throws IOException;

  default void writeRows(List<ReportRow> rows) throws IOException {
    for (ReportRow row : rows) {
      writeRow(row);
    }
  }

  /** Writes what remains after the last row, and leaves the stream open. */
  void finishOutput() throws IOException;
}
