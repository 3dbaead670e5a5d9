package com.caravel.adrollup.benchmarks.ingest;

import com.caravel.adrollup.workload.EventGenerator;
import com.caravel.adrollup.workload.NdjsonBuffer;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Sends one event loop's share of a load, and repeats each request until it is acknowledged. An
 * open-loop request is timed from its scheduled start. Only that event loop may call it.
 */
final class RequestSender {
  private static final long TICK_MICROS = 500;

  /** The requests that were acknowledged within the timed interval, and all refusals. */
  record Result(IntStream latenciesMicros, long refusalCount) {}

  /** Values of {@link System#nanoTime}. Warm-up lasts from startNanos to timedStartNanos. */
  record Schedule(long startNanos, long timedStartNanos, long endNanos) {}

  private record PendingRequest(long firstEventIndex, long startNanos) {}

  private final RequestLoad load;
  private final double intervalNanos;
  private final EventGenerator generator;
  private final AtomicLong nextEventIndex;
  private final NdjsonBuffer body = new NdjsonBuffer();
  // Holds a connection once for each further request that it can take.
  private final Queue<LoadConnection> idleStreams = new ArrayDeque<>();
  private final Queue<PendingRequest> refusedRequests = new ArrayDeque<>();
  private final IntStream.Builder latenciesMicros = IntStream.builder();
  private final CompletableFuture<Result> result = new CompletableFuture<>();
  private long startedCount;
  private long acknowledgedCount;
  private long refusalCount;

  RequestSender(
      RequestLoad load, int senderCount, EventGenerator generator, AtomicLong nextEventIndex) {
    this.load = load;
    this.generator = generator;
    this.nextEventIndex = nextEventIndex;
    intervalNanos =
        load.requestsPerSecond() == 0 ? 0 : 1e9 * senderCount / load.requestsPerSecond();
  }

  void addConnection(LoadConnection connection) {
    for (int index = 0; index < load.getStreamCount(); index++) {
      idleStreams.add(connection);
    }
  }

  /** Completes once schedule has ended and every started request is acknowledged. Thread-safe. */
  CompletableFuture<Result> startSending(EventLoop loop, Schedule schedule) {
    var _ =
        loop.scheduleAtFixedRate(
            () -> sendDueRequests(schedule), 0, TICK_MICROS, TimeUnit.MICROSECONDS);
    return result;
  }

  private void sendDueRequests(Schedule schedule) {
    long nowNanos = System.nanoTime();
    while (!idleStreams.isEmpty() && !refusedRequests.isEmpty()) {
      sendRequest(refusedRequests.remove(), schedule);
    }
    if (nowNanos >= schedule.endNanos()) {
      if (acknowledgedCount == startedCount && !result.isDone()) {
        result.complete(new Result(latenciesMicros.build(), refusalCount));
      }
      return;
    }
    while (!idleStreams.isEmpty()) {
      long startNanos =
          intervalNanos == 0
              ? nowNanos
              : schedule.startNanos() + (long) (startedCount * intervalNanos);
      if (startNanos > nowNanos) {
        return;
      }
      startedCount++;
      sendRequest(
          new PendingRequest(nextEventIndex.getAndAdd(load.eventsPerRequest()), startNanos),
          schedule);
    }
  }

  private void sendRequest(PendingRequest request, Schedule schedule) {
    body.clear();
    for (int index = 0; index < load.eventsPerRequest(); index++) {
      generator.appendEvent(request.firstEventIndex() + index, body);
    }
    LoadConnection connection = idleStreams.remove();
    connection.sendRequest(
        Unpooled.wrappedBuffer(body.toByteArray()),
        status -> {
          recordResponse(request, status, schedule);
          idleStreams.add(connection);
          sendDueRequests(schedule);
        });
  }

  private void recordResponse(PendingRequest request, int status, Schedule schedule) {
    long nowNanos = System.nanoTime();
    switch (status) {
      case 200 -> {
        acknowledgedCount++;
        if (nowNanos >= schedule.timedStartNanos() && nowNanos < schedule.endNanos()) {
          latenciesMicros.add((int) ((nowNanos - request.startNanos()) / 1000));
        }
      }
      case 429, 503 -> {
        refusalCount++;
        refusedRequests.add(request);
      }
      default ->
          result.completeExceptionally(
              new IllegalStateException("A request was answered with status=" + status));
    }
  }
}
