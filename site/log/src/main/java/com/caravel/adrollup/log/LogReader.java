package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads verified records, and has a segment repaired when verification fails. Event loop only. */
final class LogReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogReader.class);
  private static final int MAX_CACHED_INDEXES = 16;
  private static final int MAX_READ_ATTEMPTS = 4;
  // The free space, in sizes of a segment, from which it is copied out of a corrupt file.
  private static final int SPACE_FACTOR_FOR_COPY = 2;

  private final EventLoop loop;
  private final LogStore store;
  private final SegmentFiles files;
  // The least recently used index is first.
  private final LinkedHashMap<Segment, CompletableFuture<SegmentIndex>> sealedIndexes =
      new LinkedHashMap<>();

  LogReader(NodeEnvironment environment, LogStore store) {
    this.loop = environment.loop();
    this.store = store;
    this.files = new SegmentFiles(environment.disk());
  }

  boolean hasRecords(StreamId stream, OffsetRange range) {
    return findFirstSegment(stream, range) != null;
  }

  /** Returns the first stored records in range, from one segment; only one may exceed maxBytes. */
  CompletableFuture<ByteBuffer> readRecords(StreamId stream, OffsetRange range, int maxBytes) {
    StreamLog log = store.findLog(stream);
    List<LogRecord> run = log == null ? List.of() : log.getLatestRun();
    // A mirror that follows the tail asks for exactly what has just been written.
    if (!run.isEmpty()
        && run.getFirst().getOffset() == range.start()
        && run.size() <= range.size()
        && LogRecord.sumSizes(run) <= maxBytes) {
      return CompletableFuture.completedFuture(LogRecord.encodeAll(run));
    }
    return readWithRetries(stream, range, maxBytes, 1);
  }

  /** Verifies all of segment at low priority, and drops the records that it has lost. */
  CompletableFuture<Void> verifySegment(Segment segment) {
    if (segment.location() != null
        && store.getUsableBytes() > SPACE_FACTOR_FOR_COPY * segment.sizeBytes()) {
      return repairUnlessMoved(segment);
    }
    return loop.offload(WorkerPool.BACKGROUND, () -> files.scanFile(segment))
        .thenAccept(_ -> {})
        .exceptionallyCompose(
            failure ->
                isInaccessible(segment, failure)
                    ? CompletableFuture.allOf()
                    : repairUnlessMoved(segment));
  }

  private CompletableFuture<ByteBuffer> readWithRetries(
      StreamId stream, OffsetRange range, int maxBytes, int attempt) {
    Segment segment = findFirstSegment(stream, range);
    if (segment == null) {
      return CompletableFuture.completedFuture(ByteBuffer.allocate(0));
    }
    return loadIndex(segment)
        .thenCompose(index -> readFromSegment(segment, index, range, maxBytes))
        .exceptionallyCompose(
            failure ->
                isInaccessible(segment, failure) || attempt == MAX_READ_ATTEMPTS
                    ? CompletableFuture.failedFuture(failure)
                    : repairUnlessMoved(segment)
                        .thenCompose(_ -> readWithRetries(stream, range, maxBytes, attempt + 1)));
  }

  private CompletableFuture<ByteBuffer> readFromSegment(
      Segment segment, SegmentIndex index, OffsetRange range, int maxBytes) {
    long startOffset = Math.max(range.start(), segment.start());
    int startIndex = (int) (startOffset - segment.start());
    int endIndex =
        index.findEndIndex(
            startIndex, (int) (Math.min(range.end(), segment.end()) - segment.start()), maxBytes);
    int position = index.getPosition(startIndex);
    int sizeBytes = index.getPosition(endIndex) - position;
    return loop.offload(
        WorkerPool.DISK, () -> files.readRecords(segment, startOffset, position, sizeBytes));
  }

  /** Returns whether the file could not be opened, so that a later read may succeed. */
  private boolean isInaccessible(Segment segment, Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (!SegmentFiles.isAccessFailure(cause)) {
      return false;
    }
    var _ = sealedIndexes.remove(segment);
    LOGGER.warn("Cannot open file {}: {}", segment.getPath(), cause.toString());
    return true;
  }

  /** Reads run beside sealing and deletion, so a failed read alone does not prove corruption. */
  private CompletableFuture<Void> repairUnlessMoved(Segment segment) {
    var _ = sealedIndexes.remove(segment);
    StreamLog log = store.getOrCreateLog(segment.stream());
    CompletableFuture<Void> repair =
        log.awaitOperations()
            .thenCompose(
                _ -> {
                  Segment current = log.findSegment(segment.start());
                  return current != null && current.getPath().equals(segment.getPath())
                      ? log.repairSegment(segment.start())
                      : CompletableFuture.allOf();
                });
    // After an interrupted repair only recovery knows which files exist.
    loop.haltOnFailure(repair);
    return repair;
  }

  private CompletableFuture<SegmentIndex> loadIndex(Segment segment) {
    SegmentIndex knownIndex = store.getOrCreateLog(segment.stream()).findIndex(segment);
    if (knownIndex != null) {
      return CompletableFuture.completedFuture(knownIndex);
    }
    CompletableFuture<SegmentIndex> index =
        sealedIndexes.computeIfAbsent(
            segment, _ -> loop.offload(WorkerPool.DISK, () -> files.readIndex(segment)));
    var _ = sealedIndexes.putLast(segment, index);
    if (sealedIndexes.size() > MAX_CACHED_INDEXES) {
      sealedIndexes.pollFirstEntry();
    }
    return index;
  }

  private @Nullable Segment findFirstSegment(StreamId stream, OffsetRange range) {
    StreamLog log = store.findLog(stream);
    Segment segment =
        log == null || range.size() == 0 ? null : log.findSegmentAtOrAfter(range.start());
    return segment != null && segment.start() < range.end() ? segment : null;
  }
}
