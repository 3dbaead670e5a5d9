package com.caravel.adrollup.mirror;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns consecutive records into frames for each shard. It joins them first, so that a replica's
 * work follows its rows, and not the number of the sites' batches (journal/joined-frames.md).
 */
final class RecordSplitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordSplitter.class);

  /** The decoded size that joining aims at for one frame. A replica splits one on its loop. */
  private static final long MAX_FRAME_BYTES = 512 << 10;

  private static final long MAX_JOINED_BYTES = 8 << 20;
  private static final long MAX_EXPANSION = 12;

  private final Routing routing;
  private final List<List<BatchFrame>> framesByPartIndex;
  private final List<EventBatch> batches = new ArrayList<>();
  private long decodedBytes;
  private long encodedBytes;

  private RecordSplitter(Routing routing) {
    this.routing = routing;
    framesByPartIndex =
        Stream.<List<BatchFrame>>generate(ArrayList::new).limit(routing.getPartCount()).toList();
  }

  /** Returns the frames of each part index. */
  static List<List<BatchFrame>> splitRecords(
      StreamId stream, List<LogRecord> records, Routing routing) {
    RecordSplitter splitter = new RecordSplitter(routing);
    records.forEach(record -> splitter.addRecord(stream, record));
    splitter.splitBatches();
    return splitter.framesByPartIndex;
  }

  private void addRecord(StreamId stream, LogRecord record) {
    EventBatch batch;
    try {
      batch = BatchCodec.decode(record.getBatch());
    } catch (CorruptBatchException e) {
      // Replicas reject this batch alone, so it stops the watermark but not its neighbours.
      LOGGER.error("Cannot decode offset={} of stream={}", record.getOffset(), stream, e);
      splitBatches();
      framesByPartIndex.forEach(frames -> frames.add(BatchFrame.createUndecodable()));
      return;
    }
    if (decodedBytes + batch.estimateHeapBytes()
        > Math.min(MAX_JOINED_BYTES, MAX_FRAME_BYTES * routing.getPartCount())) {
      splitBatches();
    }
    batches.add(batch);
    decodedBytes += batch.estimateHeapBytes();
    encodedBytes += record.getSizeBytes();
  }

  private void splitBatches() {
    if (batches.isEmpty()) {
      return;
    }
    // LZ4 costs about the CPU time that sending its saving three times would, and spares the
    // mirror's network card. The stronger compression keeps a chunk within the message limit.
    BatchCompression compression =
        decodedBytes <= Math.min(MAX_JOINED_BYTES, MAX_EXPANSION * encodedBytes)
            ? BatchCompression.LZ4
            : BatchCompression.ZSTD;
    List<BatchSplitter.Part> parts = routing.splitBatches(batches);
    for (int index = 0; index < parts.size(); index++) {
      framesByPartIndex.get(index).add(BatchFrame.encodePart(parts.get(index), compression));
    }
    batches.clear();
    decodedBytes = 0;
    encodedBytes = 0;
  }
}
