package com.caravel.adrollup.server.events;

import com.caravel.adrollup.ingest.EncodedBatch;
import com.caravel.adrollup.ingest.IngestRequest;
import com.caravel.adrollup.ingest.IngestResult;
import com.caravel.adrollup.ingest.SharedBatches;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Parses and saves concurrent small requests as one group, whose events share log batches
 * (journal/small-requests.md). Each request has its own result. Thread-safe.
 *
 * <p>A token bucket limits the rate of groups, so a request waits only if more than 200 arrive in a
 * second, and then for at most {@link #GROUP_INTERVAL_MS}.
 */
final class RequestCombiner {
  private static final long GROUP_INTERVAL_MS = 5;
  private static final int MAX_BURST_GROUPS = 20;

  /** The size of bodies at which a group starts without waiting for the token bucket. */
  private static final int MAX_GROUP_BYTES = 1 << 20;

  /** The approximate memory of a request besides its body. */
  private static final int REQUEST_OVERHEAD_BYTES = 4 << 10;

  private static final long RETRY_AFTER_MS = 1_000;

  private record Member(
      IngestRequest request,
      InputStream body,
      Consumer<IngestResult> resultCheck,
      CompletableFuture<SavedRequest> outcome) {}

  private record ParsedMember(IngestResult result, CompletableFuture<SavedRequest> outcome) {}

  private final EventLoop loop;
  private final Clock clock;
  private final BatchSaver saver;
  private final long maxBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private List<Member> openGroup = new ArrayList<>();
  private long openGroupBytes;
  private boolean isStartScheduled;
  private long nextStartMs = Long.MIN_VALUE;

  RequestCombiner(EventLoop loop, Clock clock, BatchSaver saver, long maxBytes) {
    this.loop = loop;
    this.clock = clock;
    this.saver = saver;
    this.maxBytes = maxBytes;
  }

  /** Reserves memory for a request until {@link #releaseMemory}, or throws ingest_overloaded. */
  void reserveMemory(long bodyBytes) {
    long totalBytes = reservedBytes.addAndGet(bodyBytes + REQUEST_OVERHEAD_BYTES);
    if (totalBytes > maxBytes) {
      releaseMemory(bodyBytes);
      throw ServiceException.overloaded(
          "ingest_overloaded",
          "Small requests would hold %d bytes, above their limit of %d"
              .formatted(totalBytes, maxBytes),
          RETRY_AFTER_MS);
    }
  }

  void releaseMemory(long bodyBytes) {
    reservedBytes.addAndGet(-bodyBytes - REQUEST_OVERHEAD_BYTES);
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }

  /**
   * Saves the valid events of body.
   *
   * @param resultCheck runs after parsing, and may throw to refuse the request as a whole
   */
  CompletableFuture<SavedRequest> saveRequest(
      IngestRequest request, ByteArrayInputStream body, Consumer<IngestResult> resultCheck) {
    CompletableFuture<SavedRequest> outcome = new CompletableFuture<>();
    Member member = new Member(request, body, resultCheck, outcome);
    addMember(member, body.available()).run();
    return outcome;
  }

  /** Returns an action to run outside of the lock, because waking a thread can preempt this one. */
  private synchronized Runnable addMember(Member member, int bodyBytes) {
    openGroup.add(member);
    openGroupBytes += bodyBytes;
    if (openGroupBytes >= MAX_GROUP_BYTES) {
      List<Member> group = takeOpenGroup();
      return () -> loop.dispatch(() -> saveGroup(group));
    }
    if (isStartScheduled) {
      return () -> {};
    }
    isStartScheduled = true;
    long nowMs = clock.getMonotonicMs();
    nextStartMs =
        Math.max(nextStartMs + GROUP_INTERVAL_MS, nowMs - MAX_BURST_GROUPS * GROUP_INTERVAL_MS);
    long delayMs = Math.max(0, nextStartMs - nowMs);
    Runnable start = () -> saveGroup(takeScheduledGroup());
    return delayMs == 0 ? () -> loop.dispatch(start) : () -> loop.schedule(delayMs, start);
  }

  private synchronized List<Member> takeScheduledGroup() {
    isStartScheduled = false;
    return takeOpenGroup();
  }

  private List<Member> takeOpenGroup() {
    List<Member> group = openGroup;
    openGroup = new ArrayList<>();
    openGroupBytes = 0;
    return group;
  }

  private void saveGroup(List<Member> group) {
    if (group.isEmpty()) {
      return;
    }
    List<ParsedMember> parsed = new ArrayList<>();
    var _ =
        saver
            .checkWritable()
            // A site node runs no queries. In that pool, a group does not wait for large requests.
            .thenCompose(_ -> loop.offload(WorkerPool.QUERY, () -> parseGroup(group, parsed)))
            .thenCompose(saver::saveBatches)
            .whenComplete(
                (position, failure) -> {
                  if (failure != null) {
                    group.forEach(member -> member.outcome().completeExceptionally(failure));
                    return;
                  }
                  for (ParsedMember member : parsed) {
                    member.outcome().complete(new SavedRequest(member.result(), position));
                  }
                });
  }

  /** Adds the members that have events to parsed, and completes the others. */
  private static List<EncodedBatch> parseGroup(List<Member> group, List<ParsedMember> parsed) {
    SharedBatches batches = new SharedBatches();
    for (Member member : group) {
      try {
        IngestResult result =
            batches.addRequest(member.body(), member.request(), member.resultCheck());
        if (result.acceptedCount() == 0) {
          member.outcome().complete(new SavedRequest(result, BatchSaver.EMPTY_POSITION));
        } else {
          parsed.add(new ParsedMember(result, member.outcome()));
        }
      } catch (IOException | RuntimeException e) {
        member.outcome().completeExceptionally(e);
      }
    }
    return batches.encodeBatches();
  }
}
