package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.EventBatchBuilder;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.schema.SchemaErrors;
import com.github.luben.zstd.ZstdIOException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.zip.ZipException;

/** Converts a request body to encoded batches and per-line errors. Thread-safe. */
public final class IngestParser {
  private static final int MAX_LISTED_REASONS = 100;
  static final ObjectPool<EventBatchBuilder> BUILDER_POOL =
      new ObjectPool<>(EventBatchBuilder::new);

  private IngestParser() {}

  /**
   * Reads body to its end on the calling thread, and closes it.
   *
   * @throws ServiceException if the request is refused as a whole: it exceeds a limit, or its
   *     compression or record boundaries are unreadable
   * @throws IOException if reading body fails
   */
  public static IngestResult parse(InputStream body, IngestRequest request) throws IOException {
    EventBatchBuilder builder = BUILDER_POOL.acquire();
    IngestResult result = parseInto(builder, true, body, request);
    // After an exception the builder holds rows of the failed request, so it is not reused.
    BUILDER_POOL.release(builder);
    return result;
  }

  /** Adds the events of body to builder, where they stay unless encodesBatches is true. */
  static IngestResult parseInto(
      EventBatchBuilder builder, boolean encodesBatches, InputStream body, IngestRequest request)
      throws IOException {
    BatchingSink sink = new BatchingSink(builder, encodesBatches);
    try (body;
        InputStream input =
            new SizeLimitedInputStream(
                request.encoding().decompress(body), request.maxBodyBytes())) {
      EventReader.readEvents(
          input,
          request.format(),
          request.charset(),
          request.options(),
          request.rules(),
          sink,
          _ -> {});
    } catch (ZipException | EOFException | ZstdIOException e) {
      throw ServiceException.invalidRequest(
          "invalid_compression",
          "The body is truncated or is not valid for Content-Encoding "
              + request.encoding().name().toLowerCase(Locale.ROOT)
              + (e.getMessage() == null ? "" : ": " + e.getMessage()));
    }
    return sink.createResult();
  }

  static boolean isFull(EventBatchBuilder builder) {
    return builder.getRowCount() >= IngestLimits.MAX_BATCH_ROWS
        || builder.getByteCount() >= IngestLimits.MAX_BATCH_BYTES;
  }

  private static final class BatchingSink implements EventSink {
    private final EventBatchBuilder builder;
    private final boolean encodesBatches;
    private final List<EncodedBatch> batches = new ArrayList<>();
    private final List<LineError> errors = new ArrayList<>();
    private final Map<String, Integer> rejectedCountsByCode = new HashMap<>();
    private final Set<String> reasons = new TreeSet<>();
    private int acceptedCount;
    private int rejectedCount;
    private long minEventTimeMs = Long.MAX_VALUE;

    BatchingSink(EventBatchBuilder builder, boolean encodesBatches) {
      this.builder = builder;
      this.encodesBatches = encodesBatches;
    }

    @Override
    public void acceptEvent(long line, EventRecord event) {
      event.appendTo(builder);
      acceptedCount++;
      minEventTimeMs = Math.min(minEventTimeMs, event.getLong(EventField.EVENT_TIME));
      if (event.hasValue(EventField.REASON) && reasons.size() < MAX_LISTED_REASONS) {
        reasons.add(event.getString(EventField.REASON));
      }
      if (encodesBatches && isFull(builder)) {
        closeBatch();
      }
    }

    @Override
    public boolean tryAcceptBatch(EventBatch batch) {
      if (!encodesBatches
          || batch.getRowCount() > IngestLimits.MAX_BATCH_ROWS
          || batch.getByteCount() > IngestLimits.MAX_BATCH_BYTES) {
        return false;
      }
      batches.add(new EncodedBatch(BatchCodec.encode(batch), batch.getRowCount()));
      acceptedCount += batch.getRowCount();
      for (int row = 0; row < batch.getRowCount(); row++) {
        minEventTimeMs = Math.min(minEventTimeMs, batch.getEventTimesMs()[row]);
      }
      return true;
    }

    @Override
    public void rejectRecord(LineError error, Supplier<String> recordText) {
      if (error.code().equals(InputSchema.OUTDATED_CODE)) {
        throw SchemaErrors.createOutdatedError(error.detail());
      }
      rejectedCountsByCode.merge(error.code(), 1, Integer::sum);
      if (++rejectedCount <= IngestLimits.MAX_LISTED_ERRORS) {
        errors.add(error);
      } else if (rejectedCount > IngestLimits.MAX_REJECTED_RECORDS) {
        LineError first = errors.getFirst();
        throw ServiceException.invalidRequest(
            "too_many_errors",
            "More than %d records are invalid, so none was saved. The first is on line %d: %s"
                .formatted(IngestLimits.MAX_REJECTED_RECORDS, first.line(), first.detail()));
      }
    }

    IngestResult createResult() {
      if (encodesBatches && builder.getRowCount() > 0) {
        closeBatch();
      }
      return new IngestResult(
          batches,
          acceptedCount,
          rejectedCount,
          errors,
          rejectedCountsByCode,
          reasons,
          minEventTimeMs);
    }

    private void closeBatch() {
      batches.add(
          new EncodedBatch(
              BatchCodec.encode(builder, BatchCompression.LZ4), builder.getRowCount()));
      builder.clear();
    }
  }
}
