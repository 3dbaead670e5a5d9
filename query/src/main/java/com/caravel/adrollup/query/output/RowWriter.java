package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.ReportRow;
import java.io.IOException;

/** Writes the rows of one report to a stream, through a bounded buffer. Not thread-safe. */
public interface RowWriter {
  void writeRow(ReportRow row) throws IOException;

  /** Writes what remains after the last row, and leaves the stream open. */
  void finishOutput() throws IOException;
}
