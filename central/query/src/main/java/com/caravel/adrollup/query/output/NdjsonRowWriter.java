package com.caravel.adrollup.query.output;

import com.caravel.adrollup.query.result.ReportRow;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Objects;

/** Writes one JSON object per line. */
public final class NdjsonRowWriter implements RowWriter {
  private final JsonGenerator generator;
  private final JsonRowEncoder encoder;
  private final ReportMetadata metadata;

  public NdjsonRowWriter(ReportMetadata metadata, OutputStream output) throws IOException {
    generator = JsonRowEncoder.createGenerator(output).setRootValueSeparator(null);
    encoder = new JsonRowEncoder(metadata.query(), metadata.names(), generator);
    this.metadata = metadata;
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    generator.writeStartObject();
    encoder.writeFields(row);
    if (metadata.query().options().shape().hasSummaryRows()) {
      generator.writeStringField(
          ReportColumn.ROW_TYPE_NAME, Objects.requireNonNull(row.findGrouping()).getLabel());
    }
    if (metadata.marksRowsPartial()) {
      generator.writeStringField(
          ReportMetadata.COMPLETENESS_FIELD, metadata.completeness().status().toString());
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  @Override
  public void finishOutput() throws IOException {
    generator.close();
  }
}
