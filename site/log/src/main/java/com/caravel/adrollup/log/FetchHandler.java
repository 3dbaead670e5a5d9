package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.FetchRequest;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Caller;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Handler;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves {@link LogProtocol#FETCH}, with bounded memory for reads. Event loop only. */
final class FetchHandler implements Handler<FetchRequest, Empty> {
  private static final int MAX_REQUESTS = 4096;
  private static final int MAX_CONCURRENT_READS = 3;

  private record Waiter(FetchRequest request, CompletableFuture<Boolean> signal, Timer timeout) {}

  private final NodeEnvironment environment;
  private final LogReader reader;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<CompletableFuture<Boolean>> queuedReads = new ArrayDeque<>();
  private int activeReadCount;

  FetchHandler(NodeEnvironment environment, LogReader reader) {
    this.environment = environment;
    this.reader = reader;
  }

  @Override
  public CompletableFuture<Message<Empty>> handle(Caller caller, Message<FetchRequest> message) {
    FetchRequest request = message.body();
    if (request.startOffset() < 0 || request.endOffset() < request.startOffset()) {
      throw ServiceException.invalidRequest(
          "invalid_offset_range",
          "Invalid range: start_offset=%d, end_offset=%d"
              .formatted(request.startOffset(), request.endOffset()));
    }
    if (waiters.size() + queuedReads.size() >= MAX_REQUESTS) {
      throw LogErrors.createTooManyRequests(
          environment.nodeName(), LogProtocol.FETCH, MAX_REQUESTS);
    }
    return awaitRecords(request)
        .thenCompose(_ -> acquireReadPermit(request))
        .thenCompose(
            _ ->
                reader.readRecords(
                    request.stream(),
                    getRange(request),
                    Math.clamp(request.maxBytes(), 0, LogProtocol.MAX_FETCH_BYTES)))
        .whenComplete((_, _) -> releaseReadPermit())
        .thenApply(payload -> new Message<>(new Empty(), payload));
  }

  /** Resumes the long polls for which stream now has records. */
  void notifyWaiters(StreamId stream) {
    if (waiters.isEmpty()) {
      return;
    }
    List<Waiter> ready =
        waiters.stream()
            .filter(
                waiter -> waiter.request().stream().equals(stream) && hasRecords(waiter.request()))
            .toList();
    for (Waiter waiter : ready) {
      waiter.timeout().cancel();
      resumeWaiter(waiter.signal());
    }
  }

  private CompletableFuture<Boolean> awaitRecords(FetchRequest request) {
    if (request.maxWaitMs() <= 0 || hasRecords(request)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> signal = new CompletableFuture<>();
    Timer timeout =
        environment
            .loop()
            .schedule(
                Math.min(request.maxWaitMs(), LogProtocol.MAX_FETCH_WAIT_MS),
                () -> resumeWaiter(signal));
    waiters.add(new Waiter(request, signal, timeout));
    return signal;
  }

  private void resumeWaiter(CompletableFuture<Boolean> signal) {
    signal.complete(true);
    waiters.removeIf(waiter -> waiter.signal().isDone());
  }

  private CompletableFuture<Boolean> acquireReadPermit(FetchRequest request) {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    if (activeReadCount < MAX_CONCURRENT_READS) {
      activeReadCount++;
      permit.complete(true);
    } else if (request.maxWaitMs() > 0) {
      // A long poll reads fresh data, which must not wait behind a backlog.
      queuedReads.addFirst(permit);
    } else {
      queuedReads.addLast(permit);
    }
    return permit;
  }

  private void releaseReadPermit() {
    CompletableFuture<Boolean> next = queuedReads.poll();
    if (next == null) {
      activeReadCount--;
    } else {
      environment.loop().execute(() -> next.complete(true));
    }
  }

  private boolean hasRecords(FetchRequest request) {
    return reader.hasRecords(request.stream(), getRange(request));
  }

  private static OffsetRange getRange(FetchRequest request) {
    return new OffsetRange(request.startOffset(), request.endOffset());
  }
}
