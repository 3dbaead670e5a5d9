package com.caravel.adrollup.log;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.SerialExecutor;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The batches on a site node's disk, of its own streams and its peers'. Event loop only. */
final class LogStore implements StreamLog.Listener {
  private final NodeEnvironment environment;
  private final Map<StreamId, StreamLog> logsByStream = new TreeMap<>();
  private Consumer<StreamId> writeListener = _ -> {};
  private Runnable corruptionListener = () -> {};
  private Coverage stored = Coverage.EMPTY;
  private long usableBytes;
  private long corruptFileCount;

  LogStore(NodeEnvironment environment, List<Segment> segments, long usableBytes) {
    this.environment = environment;
    this.usableBytes = usableBytes;
    for (Segment segment : segments) {
      getOrCreateLog(segment.stream()).putSegment(segment);
      stored = stored.union(segment.getCoverage());
    }
  }

  /** Sets the function that is called when new batches of a stream are durable. */
  void setWriteListener(Consumer<StreamId> listener) {
    writeListener = listener;
  }

  /** Sets the function that is called in the loop task in which corruption shrinks the coverage. */
  void setCorruptionListener(Runnable listener) {
    corruptionListener = listener;
  }

  Coverage getStored() {
    return stored;
  }

  /** Returns the free disk space at the last measurement, less what the log has written since. */
  long getUsableBytes() {
    return usableBytes;
  }

  long getCorruptFileCount() {
    return corruptFileCount;
  }

  List<Segment> listSegments() {
    List<Segment> segments = new ArrayList<>();
    logsByStream.values().forEach(log -> segments.addAll(log.getSegments()));
    return segments;
  }

  @Nullable StreamLog findLog(StreamId stream) {
    return logsByStream.get(stream);
  }

  StreamLog getOrCreateLog(StreamId stream) {
    return logsByStream.computeIfAbsent(stream, _ -> new StreamLog(environment, stream, this));
  }

  /** Completes once all records are on disk. */
  CompletableFuture<Void> writeRecords(StreamId stream, List<LogRecord> records) {
    // Copies of peers' batches may use half of the reserve. The rest is for the release state,
    // without which nothing could be deleted again.
    if (usableBytes < environment.settings().get(LogSettings.DISK_RESERVE) / 2) {
      return CompletableFuture.failedFuture(LogErrors.createDiskFull(environment, usableBytes));
    }
    return getOrCreateLog(stream).writeRecords(records);
  }

  /** Deletes the segments that lie entirely in deletable. */
  CompletableFuture<Void> deleteSegments(Coverage deletable) {
    return SerialExecutor.applyInOrder(
        List.copyOf(stored.intersection(deletable).getStreams()),
        stream -> getOrCreateLog(stream).deleteSegments(deletable));
  }

  CompletableFuture<Void> sealSegmentsCreatedBefore(long monotonicMs) {
    return SerialExecutor.applyInOrder(
        List.copyOf(logsByStream.values()), log -> log.sealSegmentsCreatedBefore(monotonicMs));
  }

  CompletableFuture<Void> measureUsableBytes() {
    return environment
        .loop()
        .offload(WorkerPool.DISK, environment.disk()::getUsableBytes)
        .thenAccept(measured -> usableBytes = measured);
  }

  @Override
  public void onStored(StreamId stream, OffsetRange range, long sizeBytes) {
    stored = stored.with(stream, range.start(), range.end());
    usableBytes = Math.max(0, usableBytes - sizeBytes);
    writeListener.accept(stream);
  }

  @Override
  public void onDeleted(Coverage deleted) {
    stored = stored.difference(deleted);
  }

  @Override
  public void onCorruption(Coverage lost) {
    stored = stored.difference(lost);
    corruptFileCount++;
    corruptionListener.run();
  }
}
