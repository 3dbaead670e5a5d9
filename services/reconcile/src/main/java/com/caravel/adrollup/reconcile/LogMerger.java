package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.mirror.PacedLogClient;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of many streams from their sites, merged approximately by append time, so that
 * consecutive results hold events of similar times. Not thread-safe; methods block.
 */
final class LogMerger {
  private static final int MAX_PREFETCH_COUNT = 24;

  /** The prefetched records take at most half of the audit's budget. */
  private static final int FETCH_BYTES =
      Math.clamp(MemoryBudget.AUDITS.getBytes() / 2 / MAX_PREFETCH_COUNT, 1, 2 << 20);

  /** Records of one stream with consecutive offsets; not empty. */
  record Chunk(StreamId stream, List<LogRecord> records) {
    Coverage getCoverage() {
      return Coverage.of(stream, records.getFirst().getOffset(), records.getLast().getOffset() + 1);
    }
  }

  /** The unread part of a range, and the append time of the record before it. */
  private record Cursor(
      String siteNode,
      LogProtocol.FetchRequest request,
      long end,
      long appendTimeMs,
      @Nullable CompletableFuture<List<LogRecord>> prefetch) {}

  private final NodeEnvironment environment;
  private final FailureDetector detector;
  private final LogClient client;
  private final Map<String, PacedLogClient> clientsByGroup = new HashMap<>();
  private final BiConsumer<String, RuntimeException> failureListener;
  private final Deque<Cursor> unstartedCursors = new ArrayDeque<>();
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::appendTimeMs));

  /** Creates a reader that gives up all ranges of a site node after telling failureListener. */
  LogMerger(
      NodeEnvironment environment,
      FailureDetector detector,
      LogClient client,
      BiConsumer<String, RuntimeException> failureListener) {
    this.detector = detector;
    this.environment = environment;
    this.client = client;
    this.failureListener = failureListener;
  }

  void addRanges(String siteNode, Coverage ranges) {
    ranges
        .asMap()
        .forEach(
            (stream, streamRanges) ->
                streamRanges.forEach(
                    range ->
                        unstartedCursors.add(
                            new Cursor(
                                siteNode,
                                createRequest(stream, range.start(), range.end()),
                                range.end(),
                                Long.MIN_VALUE,
                                null))));
  }

  /** Returns the next records of the range that is furthest behind, or null after the last. */
  @Nullable Chunk readChunk() throws InterruptedException {
    for (startRanges(); !cursors.isEmpty(); startRanges()) {
      Cursor cursor = cursors.remove();
      try {
        List<LogRecord> records =
            detector.awaitSiteResponse(
                cursor.siteNode(),
                cursor.prefetch() != null
                    ? cursor.prefetch()
                    : fetchRecords(cursor.siteNode(), cursor.request()));
        if (!records.isEmpty()) {
          advanceCursor(cursor, records.getLast());
          return new Chunk(cursor.request().stream(), records);
        }
      } catch (ServiceException | CompletionException e) {
        cursors.removeIf(other -> other.siteNode().equals(cursor.siteNode()));
        unstartedCursors.removeIf(other -> other.siteNode().equals(cursor.siteNode()));
        failureListener.accept(cursor.siteNode(), e);
      }
    }
    return null;
  }

  /** Starts a group of ranges together, so that short ones share a round trip. */
  private void startRanges() {
    if (!cursors.isEmpty() && cursors.element().appendTimeMs() == Long.MIN_VALUE) {
      return;
    }
    for (int count = 0; count < MAX_PREFETCH_COUNT && !unstartedCursors.isEmpty(); count++) {
      Cursor cursor = unstartedCursors.remove();
      cursors.add(
          new Cursor(
              cursor.siteNode(),
              cursor.request(),
              cursor.end(),
              cursor.appendTimeMs(),
              fetchRecords(cursor.siteNode(), cursor.request())));
    }
  }

  private void advanceCursor(Cursor cursor, LogRecord last) {
    if (last.getOffset() + 1 < cursor.end()) {
      var request = createRequest(cursor.request().stream(), last.getOffset() + 1, cursor.end());
      long prefetchCount = cursors.stream().filter(other -> other.prefetch() != null).count();
      cursors.add(
          new Cursor(
              cursor.siteNode(),
              request,
              cursor.end(),
              last.getAppendTimeMs(),
              prefetchCount < MAX_PREFETCH_COUNT
                  ? fetchRecords(cursor.siteNode(), request)
                  : null));
    }
  }

  private CompletableFuture<List<LogRecord>> fetchRecords(
      String siteNode, LogProtocol.FetchRequest request) {
    String group = request.stream().group();
    PacedLogClient link =
        clientsByGroup.computeIfAbsent(group, _ -> new PacedLogClient(environment, client));
    long otherCount =
        cursors.stream()
            .filter(
                other -> other.prefetch() != null && other.request().stream().group().equals(group))
            .count();
    return Futures.composeOn(
        environment.loop(),
        () ->
            link.fetchRecords(
                siteNode, request, (int) otherCount + 1, ReconcileProtocol.TIMEOUT_MS));
  }

  private static LogProtocol.FetchRequest createRequest(StreamId stream, long start, long end) {
    return new LogProtocol.FetchRequest(stream, start, end, FETCH_BYTES, 0);
  }
}
