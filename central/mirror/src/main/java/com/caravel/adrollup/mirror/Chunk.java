package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.StreamId;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The result of one fetch, as one sequence of {@link BatchFrames} per part. Immutable. */
final class Chunk {
  private static final Logger LOGGER = LoggerFactory.getLogger(Chunk.class);
  private static final long MAX_UNCOMPRESSED_BYTES = 8 << 20;
  private static final long MAX_EXPANSION = 12;

  private final BatchRun run;
  private final List<byte[]> framesByPartIndex;
  private final long sizeBytes;

  private Chunk(BatchRun run, List<byte[]> framesByPartIndex) {
    this.run = run;
    this.framesByPartIndex = framesByPartIndex;
    sizeBytes = framesByPartIndex.stream().mapToLong(frames -> frames.length).sum();
  }

  /** Splits consecutive records by routing. With several parts this decodes, so use a worker. */
  static Chunk create(StreamId stream, List<LogRecord> records, Routing routing) {
    List<List<ByteBuffer>> partsByRecord =
        records.stream().map(record -> splitRecord(stream, record, routing)).toList();
    return new Chunk(
        new BatchRun(stream, records.getFirst().getOffset(), records.getLast().getOffset() + 1),
        IntStream.range(0, routing.getPartCount())
            .mapToObj(
                index ->
                    BatchFrames.encodeFrames(
                        partsByRecord.stream().map(parts -> parts.get(index)).toList()))
            .toList());
  }

  BatchRun getRun() {
    return run;
  }

  byte[] getFrames(int partIndex) {
    return framesByPartIndex.get(partIndex);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private static List<ByteBuffer> splitRecord(StreamId stream, LogRecord record, Routing routing) {
    if (routing.getPartCount() == 1) {
      return List.of(record.getBatch());
    }
    try {
      EventBatch batch = BatchCodec.decode(record.getBatch());
      // Compression saves no time within a site; it only keeps a chunk within the message limit.
      boolean small =
          batch.estimateHeapBytes()
              < Math.min(MAX_UNCOMPRESSED_BYTES, MAX_EXPANSION * record.getSizeBytes());
      BatchCompression compression = small ? BatchCompression.NONE : BatchCompression.ZSTD;
      return routing.splitBatch(batch).stream()
          .map(
              part ->
                  part.getRowCount() == batch.getRowCount()
                      ? record.getBatch()
                      : part.getRowCount() == 0
                          ? BatchFrames.getEmptyBatch()
                          : BatchCodec.encode(part, compression))
          .toList();
    } catch (CorruptBatchException e) {
      // Replicas reject this batch alone, so it stops the watermark but not its neighbours.
      LOGGER.error("Cannot decode offset={} of stream={}", record.getOffset(), stream, e);
      return Collections.nCopies(routing.getPartCount(), ByteBuffer.allocate(0));
    }
  }
}
