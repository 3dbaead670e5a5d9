package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.LogClient;
import com.caravel.adrollup.log.LogProtocol;
import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.store.access.ProbeHashes;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sums the rows of a site node's batches for the {@link SumAudit}, so that they need not cross the
 * site's link again. Event loop only.
 */
public final class BatchSummer {
  private static final int FETCH_BYTES = 2 << 20;

  /** A response ends after this many fetches, which take under a second. */
  private static final int MAX_FETCH_COUNT = 16;

  /**
   * Asks for the sums of ranges, which ascend.
   *
   * @param hashRangeEnds the ascending ends of the shards' hash ranges, which cover all hashes
   */
  record Request(StreamId stream, List<OffsetRange> ranges, List<Long> hashRangeEnds) {}

  /** The sums of the digest terms of some batches' rows, one for each hash range. */
  record RangeSums(OffsetRange range, long eventCount, List<Long> sums) {}

  /**
   * Has the requested batches in order, up to the first that the node lacks or a limit on the work.
   * No element spans two requested ranges.
   */
  record Response(List<RangeSums> ranges) {}

  static final Endpoint<Request, Response> SUM_BATCHES =
      new Endpoint<>("reconcile.sum_batches", Request.class, Response.class, Access.CENTRAL);

  private final NodeEnvironment environment;
  private final LogClient client;

  private BatchSummer(NodeEnvironment environment) {
    this.environment = environment;
    client = new LogClient(environment.rpc());
  }

  /** Serves the requests on a site node. */
  public static void registerHandler(NodeEnvironment environment) {
    BatchSummer summer = new BatchSummer(environment);
    environment
        .rpc()
        .register(
            SUM_BATCHES,
            (_, request) ->
                summer.sumBatches(request.body(), new ArrayList<>(), 0).thenApply(Message::of));
  }

  /** Adds the sums of the batches after those in results. */
  private CompletableFuture<Response> sumBatches(
      Request request, List<RangeSums> results, int fetchCount) {
    long nextOffset = results.isEmpty() ? 0 : results.getLast().range().end();
    List<OffsetRange> remaining =
        request.ranges().stream().filter(range -> range.end() > nextOffset).toList();
    if (remaining.isEmpty() || fetchCount == MAX_FETCH_COUNT) {
      return CompletableFuture.completedFuture(new Response(results));
    }
    long startOffset = Math.max(nextOffset, remaining.getFirst().start());
    long endOffset = startOffset;
    for (OffsetRange range : remaining) {
      endOffset = range.start() <= endOffset ? range.end() : endOffset;
    }
    var fetch =
        new LogProtocol.FetchRequest(request.stream(), startOffset, endOffset, FETCH_BYTES, 0);
    return client
        .fetchRecords(environment.nodeName(), Lane.BACKLOG, fetch, ReconcileProtocol.TIMEOUT_MS)
        .thenCompose(
            records ->
                records.isEmpty() || records.getFirst().getOffset() != startOffset
                    ? CompletableFuture.completedFuture(new Response(results))
                    : environment
                        .loop()
                        .offload(
                            WorkerPool.BACKGROUND,
                            () -> sumRecords(records, remaining, request.hashRangeEnds()))
                        .thenCompose(
                            sums -> {
                              results.addAll(sums);
                              return sumBatches(request, results, fetchCount + 1);
                            }));
  }

  /** Returns the sums of those consecutive records that are in each of ranges. */
  private static List<RangeSums> sumRecords(
      List<LogRecord> records, List<OffsetRange> ranges, List<Long> hashRangeEnds) {
    long[] ends = hashRangeEnds.stream().mapToLong(Long::longValue).toArray();
    long firstOffset = records.getFirst().getOffset();
    List<RangeSums> results = new ArrayList<>();
    for (OffsetRange range : ranges) {
      long start = Math.max(range.start(), firstOffset);
      long end = Math.min(range.end(), firstOffset + records.size());
      if (start < end) {
        long[] sums = new long[ends.length];
        long eventCount = 0;
        for (LogRecord logRecord :
            records.subList((int) (start - firstOffset), (int) (end - firstOffset))) {
          EventBatch batch = BatchCodec.decode(logRecord.getBatch());
          addBatch(batch, ends, sums);
          eventCount += batch.getRowCount();
        }
        results.add(
            new RangeSums(
                new OffsetRange(start, end), eventCount, Arrays.stream(sums).boxed().toList()));
      }
    }
    return results;
  }

  private static void addBatch(EventBatch batch, long[] hashRangeEnds, long[] sums) {
    long[] terms = ProbeHashes.computeDigestTerms(batch);
    long[] routingHashes = sums.length == 1 ? terms : BatchSplitter.getRoutingHashes(batch);
    for (int row = 0; row < terms.length; row++) {
      sums[findHashRange(hashRangeEnds, routingHashes[row])] += terms[row];
    }
  }

  /**
   * Returns the index of the first of the ascending ends that exceeds the position of routingHash.
   */
  static int findHashRange(long[] ends, long routingHash) {
    long position = routingHash >>> Integer.SIZE;
    int index = 0;
    // Random hashes would make the branches of an ordinary search unpredictable.
    for (int count = ends.length; count > 1; count -= count / 2) {
      index +=
          (count / 2) & (int) ((ends[index + count / 2 - 1] - position - 1) >> (Long.SIZE - 1));
    }
    return index;
  }
}
