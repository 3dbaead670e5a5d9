package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes the events of several requests together. It holds all rows until then, so the caller
 * bounds the size of the decompressed bodies. Not thread-safe.
 */
public final class SharedBatches {
  private final EventBatchBuilder builder = IngestParser.BUILDER_POOL.acquire();
  private final BitSet acceptedRows = new BitSet();
  private int refusedRequestCount;

  /**
   * Parses body like {@link IngestParser#parse}, but returns a result without batches. If this
   * throws, no event of the request is encoded.
   *
   * @param resultCheck may throw to refuse the request
   */
  public IngestResult addRequest(
      InputStream body, IngestRequest request, Consumer<IngestResult> resultCheck)
      throws IOException {
    int startRow = builder.getRowCount();
    try {
      IngestResult result = IngestParser.parseInto(builder, false, body, request);
      resultCheck.accept(result);
      acceptedRows.set(startRow, builder.getRowCount());
      return result;
    } catch (IOException | RuntimeException e) {
      refusedRequestCount++;
      throw e;
    }
  }

  /** Returns the events of all accepted requests. This object must not be used afterwards. */
  public List<EncodedBatch> encodeBatches() {
    List<EncodedBatch> batches = new ArrayList<>();
    if (refusedRequestCount > 0 || IngestParser.isFull(builder)) {
      EventBatch rows = builder.build();
      builder.clear();
      for (int row = acceptedRows.nextSetBit(0); row >= 0; row = acceptedRows.nextSetBit(row + 1)) {
        builder.addRow(rows, row);
        if (IngestParser.isFull(builder)) {
          batches.add(closeBatch());
        }
      }
    }
    if (builder.getRowCount() > 0) {
      batches.add(closeBatch());
    }
    IngestParser.BUILDER_POOL.release(builder);
    return batches;
  }

  /** A shared batch has few rows per distinct tuple, so it needs the stronger compression. */
  private EncodedBatch closeBatch() {
    EncodedBatch batch =
        new EncodedBatch(BatchCodec.encode(builder, BatchCompression.ZSTD), builder.getRowCount());
    builder.clear();
    return batch;
  }
}
