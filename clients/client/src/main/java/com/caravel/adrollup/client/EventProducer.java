package com.caravel.adrollup.client;

import com.caravel.adrollup.model.batch.EventBatchBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Sends events to a site asynchronously, in batches, with bounded memory. Thread-safe.
 *
 * <p>Every future completes normally with a {@link SendResult}. Callbacks run on the producer's one
 * thread, so they must not block, flush or close.
 */
public final class EventProducer implements AutoCloseable {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final ProducerOptions options;
  private final ScheduledThreadPoolExecutor scheduler;
  private final BatchSender sender;
  private volatile @Nullable Thread schedulerThread;

  // lock guards all fields below.
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition spaceAvailable = lock.newCondition();
  private final AdEventEncoder encoder = new AdEventEncoder();
  private final EventBatchBuilder builder = new EventBatchBuilder();

  /** Batches that await an in-flight slot. */
  private final ArrayDeque<ProducerBatch> queuedBatches = new ArrayDeque<>();

  private final Set<ProducerBatch> inFlightBatches = new HashSet<>();

  // The latest batch of each format. New events join it until it is sealed.
  private @Nullable ProducerBatch columnarBatch;
  private @Nullable ProducerBatch ndjsonBatch;
  private NdjsonPayload ndjsonPayload = new NdjsonPayload(0);

  private long bufferedBytes;
  private int activeFlushCount;
  private boolean isClosed;
  private long savedCount;
  private long rejectedCount;
  private long failedCount;

  public EventProducer(ConnectionConfig connection) throws IOException {
    this(connection, new ProducerOptions());
  }

  public EventProducer(ConnectionConfig connection, ProducerOptions options) throws IOException {
    this.options = options;
    scheduler = new ScheduledThreadPoolExecutor(1, this::createThread);
    // A cancelled timer would otherwise retain its batch until its delay has passed.
    scheduler.setRemoveOnCancelPolicy(true);
    sender = new BatchSender(connection, options, scheduler);
  }

  /**
   * Copies event into the buffer, blocking for up to maxBlockTime while the buffer is full.
   *
   * @throws IllegalStateException if the producer is closed
   */
  public CompletableFuture<SendResult> send(AdEvent event) {
    ColumnarRow row = new ColumnarRow(event);
    lock.lock();
    try {
      if (!awaitSpace()) {
        return failWithFullBuffer();
      }
      CompletableFuture<SendResult> result = row.isEncodable() ? tryAppendRow(row) : null;
      if (result != null) {
        return result;
      }
      // The site decides the code and detail of every rejection.
      int length = encoder.encodeEvent(event);
      return appendLine(encoder.getBytes(), length);
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #send}, for an event that is already one UTF-8 JSON object. */
  public CompletableFuture<SendResult> sendJson(byte[] json) {
    byte[] line = AdEventEncoder.toSingleLine(json);
    lock.lock();
    try {
      if (!awaitSpace()) {
        return failWithFullBuffer();
      }
      return line == null
          ? completeLocally(
              SendResult.rejected("malformed_json", "The record is not a JSON object"))
          : appendLine(line, line.length);
    } finally {
      lock.unlock();
    }
  }

  /** Blocks until every event passed in before this call has its result. */
  public void flush() {
    List<ProducerBatch> pendingBatches = new ArrayList<>();
    runLocked(
        () -> {
          activeFlushCount++;
          pendingBatches.addAll(inFlightBatches);
          pendingBatches.addAll(queuedBatches);
          dispatchBatches();
        });
    pendingBatches.forEach(batch -> batch.getCompletion().join());
    runLocked(() -> activeFlushCount--);
  }

  /**
   * Returns a log position that covers every event with the result SAVED so far. A query that
   * passes it as {@code min_watermark} includes them. It is also available after {@link #close()}.
   */
  public String getMinWatermark() {
    return sender.getPosition();
  }

  public ProducerStats getStats() {
    lock.lock();
    try {
      return new ProducerStats(savedCount, rejectedCount, failedCount, bufferedBytes);
    } finally {
      lock.unlock();
    }
  }

  /** Flushes, which takes at most the delivery timeout, and releases threads and connections. */
  @Override
  public void close() {
    runLocked(
        () -> {
          isClosed = true;
          spaceAvailable.signalAll();
        });
    flush();
    sender.close();
    scheduler.shutdownNow();
  }

  /** Like {@link #close()}, but events without a result after timeout become FAILED. */
  public void close(Duration timeout) {
    if (!scheduler.isShutdown()) {
      var _ = scheduler.schedule(sender::abortDeliveries, timeout.toNanos(), TimeUnit.NANOSECONDS);
      close();
    }
  }

  private Thread createThread(Runnable task) {
    Thread thread = Thread.ofPlatform().name("adrollup-producer").daemon().unstarted(task);
    schedulerThread = thread;
    return thread;
  }

  /** Returns whether the buffer has space. The scheduler frees space, so it never waits for it. */
  private boolean awaitSpace() {
    if (isBufferFull() && !Thread.currentThread().equals(schedulerThread)) {
      try {
        long remainingNanos = options.maxBlockTime.toNanos();
        while (isBufferFull() && !isClosed && remainingNanos > 0) {
          remainingNanos = spaceAvailable.awaitNanos(remainingNanos);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
    if (isClosed) {
      throw new IllegalStateException("The producer is closed");
    }
    return !isBufferFull();
  }

  private CompletableFuture<SendResult> appendLine(byte[] json, int length) {
    if (length >= MAX_BATCH_BYTES) {
      return completeLocally(
          SendResult.rejected(
              "line_too_long",
              "The event has " + length + " bytes; expected fewer than " + MAX_BATCH_BYTES));
    }
    if (ndjsonBatch == null || ndjsonBatch.isSealed()) {
      ndjsonPayload = new NdjsonPayload(ndjsonPayload.getByteCount());
      ndjsonBatch = queueBatch(ndjsonPayload);
    }
    ndjsonPayload.appendLine(json, length);
    return addEvent(ndjsonBatch, length + 1);
  }

  /** Returns null if the row's declared fields do not fit the batch. */
  private @Nullable CompletableFuture<SendResult> tryAppendRow(ColumnarRow row) {
    if (columnarBatch == null || columnarBatch.isSealed()) {
      ColumnarPayload payload = new ColumnarPayload(builder, options.ignoredFields);
      if (!payload.tryAppendRow(row)) {
        return null;
      }
      columnarBatch = queueBatch(payload);
    } else if (!((ColumnarPayload) columnarBatch.getPayload()).tryAppendRow(row)) {
      return null;
    }

    return addEvent(columnarBatch, row.getByteCount());
  }

  private ProducerBatch queueBatch(BatchPayload payload) {
    ProducerBatch batch = new ProducerBatch(payload);
    queuedBatches.addLast(batch);
    var _ =
        scheduler.schedule(
            () -> runLocked(this::dispatchBatches), options.linger.toNanos(), TimeUnit.NANOSECONDS);
    return batch;
  }

  private CompletableFuture<SendResult> addEvent(ProducerBatch batch, int byteCount) {
    CompletableFuture<SendResult> result = batch.addEvent(byteCount);
    bufferedBytes += byteCount;
    if (isBatchFull(batch)) {
      batch.seal();
    }
    if (batch.isSealed() || isBufferFull()) {
      dispatchBatches();
    }
    return result;
  }

  private void dispatchBatches() {
    Iterator<ProducerBatch> batches = queuedBatches.iterator();
    while (batches.hasNext() && inFlightBatches.size() < options.maxInFlightBatches) {
      ProducerBatch batch = batches.next();
      if (isBatchReady(batch)) {
        batches.remove();
        batch.seal();
        inFlightBatches.add(batch);
        scheduler.execute(
            () -> sender.deliverBatch(batch, results -> completeBatch(batch, results)));
      }
    }
  }

  private void completeBatch(ProducerBatch batch, List<SendResult> results) {
    runLocked(
        () -> {
          results.forEach(this::countResult);
          bufferedBytes -= batch.getByteCount();
          spaceAvailable.signalAll();
        });
    // The batch stays in flight during callbacks, so that a concurrent flush waits for them.
    batch.completeEvents(results);
    runLocked(
        () -> {
          inFlightBatches.remove(batch);
          dispatchBatches();
        });
    batch.getCompletion().complete(true);
  }

  private boolean isBatchReady(ProducerBatch batch) {
    return isBatchFull(batch)
        || isBufferFull()
        || activeFlushCount > 0
        || batch.getAgeNanos() >= options.linger.toNanos();
  }

  private boolean isBatchFull(ProducerBatch batch) {
    return batch.getEventCount() >= options.maxBatchEvents
        || batch.getByteCount() >= MAX_BATCH_BYTES;
  }

  private boolean isBufferFull() {
    return bufferedBytes >= options.maxBufferedBytes;
  }

  private CompletableFuture<SendResult> failWithFullBuffer() {
    return completeLocally(
        SendResult.failed(
            "buffer_full",
            "The buffer of maxBufferedBytes="
                + options.maxBufferedBytes
                + " stayed full, so the event was not sent"));
  }

  private CompletableFuture<SendResult> completeLocally(SendResult result) {
    countResult(result);
    return CompletableFuture.completedFuture(result);
  }

  private void countResult(SendResult result) {
    switch (result.status()) {
      case SAVED -> savedCount++;
      case REJECTED -> rejectedCount++;
      case FAILED -> failedCount++;
    }
  }

  private void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
