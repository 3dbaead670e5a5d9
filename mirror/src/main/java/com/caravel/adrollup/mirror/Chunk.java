package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.topology.HashRange;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The result of one fetch, as one sequence of {@link BatchFrames} per shard. Immutable. */
final class Chunk {
  private static final Logger LOGGER = LoggerFactory.getLogger(Chunk.class);
  private static final long MAX_UNCOMPRESSED_BYTES = 8 << 20;
  private static final long MAX_EXPANSION = 12;

  private final BatchRun run;
  private final List<byte[]> framesByShardIndex;
  private final long sizeBytes;

  private Chunk(BatchRun run, List<byte[]> framesByShardIndex) {
    this.run = run;
    this.framesByShardIndex = framesByShardIndex;
    sizeBytes = framesByShardIndex.stream().mapToLong(frames -> frames.length).sum();
  }

  /** Splits consecutive records by ranges. With several ranges this decodes, so use a worker. */
  static Chunk create(StreamId stream, List<LogRecord> records, List<HashRange> ranges) {
    List<List<ByteBuffer>> partsByRecord =
        records.stream().map(record -> splitRecord(stream, record, ranges)).toList();
    return new Chunk(
        new BatchRun(stream, records.getFirst().getOffset(), records.getLast().getOffset() + 1),
        IntStream.range(0, ranges.size())
            .mapToObj(
                index ->
                    BatchFrames.encodeFrames(
                        partsByRecord.stream().map(parts -> parts.get(index)).toList()))
            .toList());
  }

  BatchRun getRun() {
    return run;
  }

  byte[] getFrames(int shardIndex) {
    return framesByShardIndex.get(shardIndex);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private static List<ByteBuffer> splitRecord(
      StreamId stream, LogRecord record, List<HashRange> ranges) {
    if (ranges.size() == 1) {
      return List.of(record.getBatch());
    }
    try {
      EventBatch batch = BatchCodec.decode(record.getBatch());
      // Compression saves no time within a site; it only keeps a chunk within the message limit.
      boolean small =
          batch.estimateHeapBytes()
              < Math.min(MAX_UNCOMPRESSED_BYTES, MAX_EXPANSION * record.getSizeBytes());
      BatchCompression compression = small ? BatchCompression.NONE : BatchCompression.ZSTD;
      return BatchSplitter.split(batch, ranges).stream()
          .map(
              part ->
                  part.getRowCount() == batch.getRowCount()
                      ? record.getBatch()
                      : BatchCodec.encode(part, compression))
          .toList();
    } catch (CorruptBatchException e) {
      // Replicas reject this batch alone, so it stops the watermark but not its neighbours.
      LOGGER.error("Cannot decode offset={} of stream={}", record.getOffset(), stream, e);
      return Collections.nCopies(ranges.size(), ByteBuffer.allocate(0));
    }
  }
}
