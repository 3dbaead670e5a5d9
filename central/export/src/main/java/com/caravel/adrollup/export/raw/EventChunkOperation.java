package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.result.Timestamp;
import com.caravel.adrollup.query.session.ClusterSession;
import com.caravel.adrollup.query.session.Codec;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.session.ShardRequest;
import com.caravel.adrollup.store.ExportRequest;
import com.caravel.adrollup.store.RowExport;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the next matching events of every shard, as encoded batches. A replica keeps its position
 * in the snapshot until the session ends. The result is empty once every shard has been read.
 */
final class EventChunkOperation
    extends ShardOperation<EventChunkOperation.Request, List<ByteBuffer>> {
  private static final int BATCH_ROWS = 8_192;
  private static final int BATCHES_PER_CHUNK = 4;
  private static final long CHUNK_COST_MICROS = 20_000;

  /** The chunks of one export are requested one at a time, with indexes from 0. */
  record Request(int exportIndex, long chunkIndex, EventSelector selector) {}

  /** One export's position in this replica's snapshot. Confined to the event loop. */
  private static final class ChunkReader {
    final StoreSnapshot snapshot;
    @Nullable CompletableFuture<RowExport> rows;
    long chunkIndex = -1;
    CompletableFuture<List<ByteBuffer>> chunk = new CompletableFuture<>();

    ChunkReader(StoreSnapshot snapshot) {
      this.snapshot = snapshot;
    }
  }

  private final EventLoop loop;

  /** Each session pins its own snapshot, and numbers its exports. */
  private final IdentityHashMap<StoreSnapshot, Map<Integer, ChunkReader>> readersBySnapshot =
      new IdentityHashMap<>();

  EventChunkOperation(EventLoop loop) {
    super(
        "event_chunks",
        Request.class,
        new Codec<>(EventChunkOperation::encodeChunk, EventChunkOperation::decodeChunk));
    this.loop = loop;
  }

  @Override
  public CompletableFuture<ShardTask<List<ByteBuffer>>> planTask(
      ShardRequest<Request> request, StoreSnapshot snapshot) {
    long rawFloorMs = snapshot.getRetention().rawFloorMs();
    if (request.query().fromMs() < rawFloorMs) {
      return CompletableFuture.failedFuture(
          ServiceException.invalidRequest(
              "data_expired",
              "Raw events before %s have expired, but from=%s"
                  .formatted(new Timestamp(rawFloorMs), new Timestamp(request.query().fromMs()))));
    }
    ChunkReader reader =
        readersBySnapshot
            .computeIfAbsent(snapshot, _ -> new HashMap<>())
            .computeIfAbsent(request.parameters().exportIndex(), _ -> new ChunkReader(snapshot));
    return CompletableFuture.completedFuture(
        new ShardTask<>(
            CHUNK_COST_MICROS,
            false,
            (_, _) -> readChunk(reader, request),
            () -> readersBySnapshot.remove(snapshot)));
  }

  @Override
  public CompletableFuture<List<ByteBuffer>> gatherResult(
      ShardRequest<Request> request, ClusterSession session) {
    return session
        .callAllTargets(this, request)
        .thenApply(chunks -> chunks.stream().flatMap(List::stream).toList());
  }

  @Override
  public long estimateResultBytes(List<ByteBuffer> chunk) {
    return getEncodedSize(chunk);
  }

  /** A repeated message gets the same chunk again. */
  private CompletableFuture<List<ByteBuffer>> readChunk(
      ChunkReader reader, ShardRequest<Request> request) {
    long chunkIndex = request.parameters().chunkIndex();
    if (chunkIndex == reader.chunkIndex) {
      return reader.chunk;
    }
    if (chunkIndex != reader.chunkIndex + 1) {
      return CompletableFuture.failedFuture(
          new IOException(
              "chunkIndex=%d does not follow chunkIndex=%d"
                  .formatted(chunkIndex, reader.chunkIndex)));
    }
    ReportQuery query = request.query();
    EventSelector selector = request.parameters().selector();
    WorkerPool pool =
        reader.snapshot.hasArchivedRows(query.fromMs(), query.toMs())
            ? WorkerPool.ARCHIVE
            : WorkerPool.QUERY;
    if (reader.rows == null) {
      ExportRequest range =
          new ExportRequest(query.fromMs(), query.toMs(), query.advertiser(), HashRange.FULL);
      reader.rows =
          loop.offload(
              pool,
              () ->
                  reader.snapshot.exportRows(
                      range,
                      new ScanPrefilter(query.filter(), selector, new EventScan.RowDemand() {})));
    }
    reader.chunkIndex = chunkIndex;
    reader.chunk =
        reader.rows.thenCompose(
            rows -> loop.offload(pool, () -> readBatches(rows, new BatchMatcher(query, selector))));
    return reader.chunk;
  }

  private static List<ByteBuffer> readBatches(RowExport rows, BatchMatcher matcher) {
    List<ByteBuffer> chunk = new ArrayList<>();
    while (chunk.size() < BATCHES_PER_CHUNK) {
      EventBatch batch = rows.readBatch(BATCH_ROWS);
      if (batch == null) {
        break;
      }
      int[] matches = matcher.findRows(batch);
      chunk.add(
          BatchCodec.encode(
              matches.length == batch.getRowCount()
                  ? batch
                  : batch.selectRows(matches, matches.length)));
    }
    return chunk;
  }

  private static int getEncodedSize(List<ByteBuffer> chunk) {
    return chunk.stream().mapToInt(batch -> Integer.BYTES + batch.remaining()).sum();
  }

  /** Writes each batch after its int32 length. */
  private static ByteBuffer encodeChunk(List<ByteBuffer> chunk) {
    ByteBuffer encoded = ByteBuffer.allocate(getEncodedSize(chunk));
    chunk.forEach(batch -> encoded.putInt(batch.remaining()).put(batch.duplicate()));
    return encoded.flip();
  }

  private static List<ByteBuffer> decodeChunk(ByteBuffer encoded) {
    ByteBuffer bytes = encoded.slice();
    List<ByteBuffer> chunk = new ArrayList<>();
    for (int offset = 0; offset < bytes.limit(); offset += Integer.BYTES + bytes.getInt(offset)) {
      chunk.add(bytes.slice(offset + Integer.BYTES, bytes.getInt(offset)));
    }
    return chunk;
  }
}
