package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.List;

/** The result of one fetch, as one sequence of {@link BatchFrame}s per part. Immutable. */
final class Chunk {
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
    List<List<BatchFrame>> parts =
        routing.getPartCount() == 1
            ? List.of(
                records.stream().map(record -> BatchFrame.wrapBatch(record.getBatch())).toList())
            : RecordSplitter.splitRecords(stream, records, routing);
    return new Chunk(
        new BatchRun(stream, records.getFirst().getOffset(), records.getLast().getOffset() + 1),
        parts.stream().map(BatchFrame::encodeFrames).toList());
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
}
