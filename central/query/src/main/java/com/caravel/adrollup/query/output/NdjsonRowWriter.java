package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.ReportRow;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;

/** Writes one JSON object per line. */
public final class NdjsonRowWriter implements RowWriter {
  private final JsonGenerator generator;
  private final JsonRowEncoder encoder;

  public NdjsonRowWriter(ReportQuery query, OutputStream output) throws IOException {
    generator = JsonRowEncoder.createGenerator(output).setRootValueSeparator(null);
    encoder = new JsonRowEncoder(query, generator);
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    encoder.writeRow(row);
    generator.writeRaw('\n');
  }

  @Override
  public void finishOutput() throws IOException {
    generator.close();
  }
}
