package com.caravel.adrollup.export.format;

import com.caravel.adrollup.query.output.ReportMetadata;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.ReportRow;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;

/** Streams a Parquet file. It buffers one row group. */
final class ParquetRowWriter implements RowWriter {
  private static final long ROW_GROUP_BYTES = ExportFormat.BUFFER_HEAP_BYTES / 2;

  private final ParquetWriter<ReportRow> writer;

  ParquetRowWriter(ReportMetadata metadata, OutputStream output) throws IOException {
    writer =
        new WriterBuilder(new StreamFile(output), new ParquetRowSchema(metadata))
            .withConf(new PlainParquetConfiguration())
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withRowGroupSize(ROW_GROUP_BYTES)
            .build();
  }

  @Override
  public void writeRow(ReportRow row) throws IOException {
    writer.write(row);
  }

  @Override
  public void finishOutput() throws IOException {
    writer.close();
  }

  private static final class WriterBuilder extends ParquetWriter.Builder<ReportRow, WriterBuilder> {
    private final WriteSupport<ReportRow> schema;

    WriterBuilder(OutputFile file, WriteSupport<ReportRow> schema) {
      super(file);
      this.schema = schema;
    }

    @Override
    protected WriterBuilder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // The method is abstract, and its replacement delegates to it.
    protected WriteSupport<ReportRow> getWriteSupport(Configuration configuration) {
      return schema;
    }
  }
}
