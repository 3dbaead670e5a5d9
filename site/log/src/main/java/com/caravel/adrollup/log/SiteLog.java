package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogNode.RecoveredState;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One node of a site's leaderless, replicated log (docs/site-log.md). Batches are opaque to it. It
 * has no shutdown procedure: stopping the process at any point is safe.
 */
public final class SiteLog {
  /** The size limit of one encoded batch. */
  public static final int MAX_BATCH_BYTES = Message.MAX_PAYLOAD_BYTES - LogRecord.HEADER_BYTES;

  // Counted toward log_max_pending_bytes, so that the limit also bounds the number of tiny batches.
  private static final int APPEND_OVERHEAD_BYTES = 512;

  private final NodeEnvironment environment;
  private final StreamId stream;
  private final GroupClock clock;
  private final AcknowledgedRuns acknowledgedRuns = new AcknowledgedRuns();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicLong refusedBatchCount = new AtomicLong();
  private volatile SiteLogStatus status = SiteLogStatus.STARTING;
  private volatile @Nullable LogNode node;

  public SiteLog(NodeEnvironment environment) {
    this.environment = environment;
    this.clock = new GroupClock(environment.clock());
    String nodeName = environment.nodeName();
    this.stream =
        new StreamId(
            environment.topology().getCurrentOrRetiredGroupOfNode(nodeName).name(),
            nodeName,
            environment.random().nextLong());
  }

  /** Returns the latest time that a watermark can have according to disk, or 0. Blocks. */
  public static long readWatermarkBoundMs(Disk disk) throws IOException {
    return WatermarkBound.readBoundMs(disk);
  }

  /**
   * Recovers the files and starts to catch up. Completes when the log takes appends, which does not
   * wait for the peers; a failure halts the node. Call once, from any thread.
   */
  public CompletableFuture<Void> start() {
    CompletableFuture<Void> started =
        environment
            .loop()
            .offload(WorkerPool.DISK, () -> RecoveredState.readFrom(environment.disk()))
            .thenComposeAsync(
                recovered -> {
                  LogNode recoveredNode =
                      new LogNode(environment, stream, clock, recovered, this::publishStatus);
                  return recoveredNode
                      .start()
                      .thenRun(
                          () -> {
                            node = recoveredNode;
                            publishStatus();
                          });
                },
                environment.loop());
    environment.loop().haltOnFailure(started);
    return started;
  }

  /**
   * Appends a batch and completes, on the event loop, with its offset in {@link #getStream} once it
   * is on the disks of two nodes. Otherwise fails with a {@link ServiceException}; the batch may
   * then still reach the central site. Thread-safe.
   *
   * @param encodedBatch must not change until the result is complete
   * @param minEventTimeMs the batch's earliest event_time. The append fails with {@code
   *     retention_changed} if that is before {@code retention_ingest_floor}
   */
  public CompletableFuture<Long> append(
      ByteBuffer encodedBatch, int eventCount, long minEventTimeMs) {
    ByteBuffer batch = encodedBatch.duplicate();
    long reservedBytes = (long) batch.remaining() + APPEND_OVERHEAD_BYTES;
    ServiceException refusal = checkSize(batch.remaining(), pendingBytes.getAndAdd(reservedBytes));
    CompletableFuture<Long> result =
        refusal == null
            ? callOnLoop(started -> started.appendBatch(batch, eventCount, minEventTimeMs))
            : CompletableFuture.failedFuture(refusal);
    // The copy keeps a caller's cancellation from skipping the accounting.
    return result
        .whenComplete(
            (offset, failure) -> {
              pendingBytes.addAndGet(-reservedBytes);
              if (failure != null) {
                refusedBatchCount.incrementAndGet();
              } else {
                acknowledgedRuns.addOffset(offset);
              }
            })
        .copy();
  }

  /** Appends a batch that no retention floor refuses. */
  public CompletableFuture<Long> append(ByteBuffer encodedBatch, int eventCount) {
    return append(encodedBatch, eventCount, Long.MAX_VALUE);
  }

  /**
   * Fails with the error that an append would get now, so that a caller can refuse a request before
   * parsing it. Prepares {@link #checkPeriodOpen}. Thread-safe.
   */
  public CompletableFuture<Void> checkWritable() {
    return callOnLoop(
        started -> {
          ServiceException overload = checkSize(0, pendingBytes.get());
          ServiceException refusal = overload == null ? started.findRefusal() : overload;
          if (refusal == null) {
            return started.getWatermarkBound().refreshPeerBounds();
          }
          refusedBatchCount.incrementAndGet();
          return CompletableFuture.failedFuture(refusal);
        });
  }

  /**
   * Returns the time before which live events are too late for the watermark, or 0. Thread-safe.
   */
  public long getOpenPeriodStartMs(long wallTimeMs) {
    LogNode started = node;
    return started == null ? 0 : started.getWatermarkBound().getOpenPeriodStartMs(wallTimeMs);
  }

  /**
   * Throws a retryable {@link ServiceException} if a live event with the time minEventTimeMs may be
   * in a closed period. Call it after {@link #checkWritable}, and just before the append.
   * Thread-safe.
   */
  public void checkPeriodOpen(long minEventTimeMs) {
    LogNode started = node;
    if (started == null) {
      throw LogErrors.createStarting(environment.nodeName());
    }
    started.getWatermarkBound().checkPeriodOpen(minEventTimeMs);
  }

  /**
   * Suspends {@code max_outage} until a wall time; an earlier time than a previous one has no
   * effect. Completes when the extension is on disk. Peers adopt it within five times {@code
   * log_sync_interval}. Thread-safe.
   */
  public CompletableFuture<Void> extendOutage(long untilWallTimeMs) {
    return callOnLoop(started -> started.extendOutage(untilWallTimeMs));
  }

  /** Returns acknowledged batches that include offsets, the results of appends. Thread-safe. */
  public Coverage getPosition(List<Long> offsets) {
    return Coverage.of(
        Map.of(stream, offsets.stream().map(acknowledgedRuns::getRunEndingWith).toList()));
  }

  /** Returns the stream to which this incarnation appends. Thread-safe. */
  public StreamId getStream() {
    return stream;
  }

  /** Reads the wall clock, and compares it with the peers' clocks. Thread-safe. */
  public ClockReading readClock() {
    return clock.readClock();
  }

  /** Returns the latest status. Thread-safe. */
  public SiteLogStatus getStatus() {
    return status;
  }

  /**
   * Returns what a mirror would receive now, or null before the log has started. Event loop only.
   */
  public @Nullable Inventory getInventory() {
    return node == null ? null : node.getInventory();
  }

  private @Nullable ServiceException checkSize(int batchBytes, long otherPendingBytes) {
    if (batchBytes > MAX_BATCH_BYTES) {
      return new ServiceException(
          ErrorCategory.TOO_LARGE,
          "batch_too_large",
          "The encoded batch has %d bytes, above the limit of %d"
              .formatted(batchBytes, MAX_BATCH_BYTES));
    }
    long maxPendingBytes = environment.settings().get(LogSettings.MAX_PENDING_BYTES);
    // The batch's own size is left out, so that small batches cannot starve a large one.
    return otherPendingBytes > maxPendingBytes
        ? LogErrors.createOverloaded(environment.nodeName(), otherPendingBytes, maxPendingBytes)
        : null;
  }

  private <T> CompletableFuture<T> callOnLoop(Function<LogNode, CompletableFuture<T>> operation) {
    return CompletableFuture.allOf()
        .thenComposeAsync(
            _ ->
                node == null
                    ? CompletableFuture.<T>failedFuture(
                        LogErrors.createStarting(environment.nodeName()))
                    : operation.apply(node),
            environment.loop()::dispatch);
  }

  private void publishStatus() {
    if (node != null) {
      status = node.createStatus(refusedBatchCount.get(), pendingBytes.get());
    }
  }
}
