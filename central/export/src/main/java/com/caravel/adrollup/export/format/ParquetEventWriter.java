package com.caravel.adrollup.export.format;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.schema.Schema;
import com.caravel.adrollup.query.result.Completeness;
import com.caravel.adrollup.transport.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/**
 * Streams raw events as a Parquet file, whose row groups it encodes in parallel. Not thread-safe.
 */
public final class ParquetEventWriter {
  /** The approximate heap size of one row group while it is encoded. */
  public static final long ROW_GROUP_HEAP_BYTES = ExportFormat.BUFFER_HEAP_BYTES;

  private static final long ROW_GROUP_INPUT_BYTES = ROW_GROUP_HEAP_BYTES * 3 / 16;
  private static final long MAX_ROW_GROUP_ROWS = ROW_GROUP_HEAP_BYTES / 128;
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder()
          .withDictionaryEncoding("event_id", false)
          .withDictionaryEncoding("event_time", false)
          .withDictionaryEncoding("saved_at", false)
          .withSizeStatisticsEnabled(false)
          .withPageRowCountLimit(Integer.MAX_VALUE)
          .build();

  private record RowGroup(long rowCount, CompletableFuture<ColumnChunkPageWriteStore> pages) {}

  private final EventColumns columns;
  private final StreamFile stream;
  private final ParquetFileWriter file;
  private final Executor executor;
  private final int parallelism;
  private final Deque<RowGroup> rowGroups = new ArrayDeque<>();
  private final List<ByteBuffer> pendingBatches = new ArrayList<>();
  private long pendingByteCount;
  private long pendingRowCount;
  private long rowCount;

  /** Starts a file. Up to parallelism row groups are encoded on executor at once. */
  public ParquetEventWriter(Schema schema, OutputStream output, Executor executor, int parallelism)
      throws IOException {

    columns = new EventColumns(schema);
    this.executor = executor;
    this.parallelism = parallelism;
    stream = new StreamFile(output);
    file =
        new ParquetFileWriter(
            stream,
            columns.getMessageType(),
            ParquetFileWriter.Mode.CREATE,
            0,
            0,
            null,
            PROPERTIES);
    file.start();
  }

  /** Adds the events of a batch in the form of {@link BatchCodec}. */
  public void writeBatch(ByteBuffer batch) throws IOException, InterruptedException {
    int batchRowCount = BatchCodec.readRowCount(batch);
    if (batchRowCount > 0) {
      pendingBatches.add(batch);
      pendingByteCount += batch.remaining();
      pendingRowCount += batchRowCount;
    }
    if (pendingByteCount >= ROW_GROUP_INPUT_BYTES || pendingRowCount >= MAX_ROW_GROUP_ROWS) {
      startRowGroup();
    }
  }

  /**
   * Writes one byte between row groups, which readers skip, so that an idle connection stays open.
   */
  public void writePadding() throws IOException {
    stream.write(0);
  }

  /** Writes the footer, without which no reader accepts the file. Returns the number of events. */
  public long finishOutput(Completeness completeness) throws IOException, InterruptedException {
    if (pendingRowCount > 0) {
      startRowGroup();
    }
    writeRowGroups(0);
    file.end(
        Map.of(
            "adrollup.completeness",
            new String(Json.toBytes(completeness), StandardCharsets.UTF_8)));
    return rowCount;
  }

  private void startRowGroup() throws IOException, InterruptedException {
    writeRowGroups(parallelism - 1);
    List<ByteBuffer> batches = List.copyOf(pendingBatches);
    rowGroups.add(
        new RowGroup(
            pendingRowCount, CompletableFuture.supplyAsync(() -> encodePages(batches), executor)));
    pendingBatches.clear();
    pendingByteCount = 0;
    pendingRowCount = 0;
  }

  private void writeRowGroups(int remainingCount) throws IOException, InterruptedException {
    while (rowGroups.size() > remainingCount) {
      RowGroup rowGroup = rowGroups.remove();
      try (ColumnChunkPageWriteStore pages = Futures.await(rowGroup.pages())) {
        file.startBlock(rowGroup.rowCount());
        pages.flushToFileWriter(file);
        file.endBlock();
      }
      rowCount += rowGroup.rowCount();
    }
  }

  private ColumnChunkPageWriteStore encodePages(List<ByteBuffer> batches) {
    CompressionCodecFactory codecs =
        new CodecFactory(new PlainParquetConfiguration(), PROPERTIES.getPageSizeThreshold());
    ColumnChunkPageWriteStore pages =
        ColumnChunkPageWriteStore.builder()
            .withCompressorProvider(_ -> codecs.getCompressor(CompressionCodecName.SNAPPY))
            .withSchema(columns.getMessageType())
            .withAllocator(PROPERTIES.getAllocator())
            .build();
    try (ColumnWriteStore store = PROPERTIES.newColumnWriteStore(columns.getMessageType(), pages)) {
      batches.forEach(batch -> writeRows(BatchCodec.decode(batch), store));
    } finally {
      codecs.release();
    }
    return pages;
  }

  private void writeRows(EventBatch batch, ColumnWriteStore store) {
    columns.checkBatch(batch);
    List<ColumnWriter> targets =
        columns.getMessageType().getColumns().stream().map(store::getColumnWriter).toList();
    for (int row = 0; row < batch.getRowCount(); row++) {
      for (int column = 0; column < targets.size(); column++) {
        columns.getColumns().get(column).writer().writeValue(batch, row, targets.get(column));
      }
      store.endRecord();
    }
  }
}
