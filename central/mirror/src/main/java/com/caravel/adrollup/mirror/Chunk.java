package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.List;

/** The result of one fetch, divided by shard. Immutable. */
sealed interface Chunk {
  BatchRun run();

  long sizeBytes();

  /** A chunk in this node's memory, as one sequence of {@link BatchFrame}s per part of routing. */
  record Local(BatchRun run, long sizeBytes, Routing routing, List<byte[]> framesByPartIndex)
      implements Chunk {
    byte[] getFrames(int shardId) {
      return framesByPartIndex.get(routing.getPartIndex(shardId));
    }
  }

  /** A chunk that a worker keeps for this node's mirror. */
  record Remote(BatchRun run, long sizeBytes, String workerName, long sessionId, int partCount)
      implements Chunk {}

  /** Splits consecutive records by routing. With several parts this decodes, so use a thread. */
  static Local create(StreamId stream, List<LogRecord> records, Routing routing) {
    List<List<BatchFrame>> parts =
        routing.getPartCount() == 1
            ? List.of(
                records.stream().map(record -> BatchFrame.wrapBatch(record.getBatch())).toList())
            : RecordSplitter.splitRecords(stream, records, routing);
    List<byte[]> frames = parts.stream().map(BatchFrame::encodeFrames).toList();
    return new Local(
        new BatchRun(stream, records.getFirst().getOffset(), records.getLast().getOffset() + 1),
        frames.stream().mapToLong(bytes -> bytes.length).sum(),
        routing,
        frames);
  }
}
