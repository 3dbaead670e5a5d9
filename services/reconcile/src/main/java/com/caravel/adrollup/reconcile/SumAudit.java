package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.FoldSum;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits log batches without reading them over their links. It compares each replica's {@link
 * FoldSum} with the sums that the sites compute from their own disks.
 *
 * <p>It can only accept: a {@link LogAudit} looks up the events of all other batches, and finds
 * what is missing. A batch is accepted if two replicas of each shard have folded it, and every
 * replica that answers agrees with the sites. Methods block.
 */
final class SumAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(SumAudit.class);
  private static final int MAX_REQUEST_RANGE_COUNT = 256;

  private final NodeEnvironment environment;
  private final ReplicaClient client;
  private final SiteLogs logs;
  private final List<Shard> shards;
  private final Queue<StreamSums> siteSums = new ConcurrentLinkedQueue<>();

  private record StreamSums(StreamId stream, BatchSummer.RangeSums sums) {
    boolean isIn(Coverage batches) {
      return batches.contains(stream, sums.range().start());
    }
  }

  SumAudit(ReplicaClient client) {
    this.client = client;
    environment = client.environment();
    logs = new SiteLogs(environment, client.detector(), client.silenceTimeoutMs());
    shards =
        environment.topology().getActiveShards().stream()
            .sorted(Comparator.comparingLong(shard -> shard.range().end()))
            .toList();
  }

  /** Adds the accepted part of batches, and its number of events to state. */
  void auditBatches(Coverage batches, TaskState state) throws InterruptedException {
    Map<String, FoldSum> sumsByReplica = new AuditedReplicas(client, state).takeFoldSums(shards);
    List<Coverage> folded = sumsByReplica.values().stream().map(FoldSum::batches).toList();
    Coverage accepted =
        shards.stream()
            .map(shard -> selectFoldedByQuorum(shard, sumsByReplica))
            .reduce(batches, Coverage::intersection);
    if (accepted.isEmpty()) {
      return;
    }
    Coverage needed = folded.stream().reduce(Coverage.EMPTY, Coverage::union);
    logs.locateBatches(needed);
    if (!logs.getRetainedCoverage().containsAll(needed)) {
      return;
    }
    fetchSiteSums(needed, Stream.concat(Stream.of(batches), folded.stream()).toList());
    for (int index = 0; index < shards.size(); index++) {
      for (String replica : shards.get(index).replicas()) {
        FoldSum sum = sumsByReplica.get(replica);
        if (sum != null && !matchesSites(sum, index)) {
          LOGGER.info(
              "The sites do not confirm the sum of replica={}, so events are looked up", replica);
          return;
        }
      }
    }
    state.addBatches(accepted);
    state.addRows(
        siteSums.stream()
            .filter(range -> range.isIn(accepted))
            .mapToLong(range -> range.sums.eventCount())
            .sum());
    LOGGER.info("Audited {} log events by their sums", state.getStatus().rowCount());
  }

  /** A replica that has copied batches from a peer has no sum of them. Its pass compares them. */
  private static Coverage selectFoldedByQuorum(Shard shard, Map<String, FoldSum> sumsByReplica) {
    Coverage foldedOnce = Coverage.EMPTY;
    Coverage foldedTwice = Coverage.EMPTY;
    for (String replica : shard.replicas()) {
      FoldSum sum = sumsByReplica.get(replica);
      if (sum != null) {
        foldedTwice = foldedTwice.union(foldedOnce.intersection(sum.batches()));
        foldedOnce = foldedOnce.union(sum.batches());
      }
    }
    return foldedTwice;
  }

  private boolean matchesSites(FoldSum sum, int shardIndex) {
    long batchCount = 0;
    long expectedSum = 0;
    for (StreamSums range : siteSums) {
      if (range.isIn(sum.batches())) {
        batchCount += range.sums.range().size();
        expectedSum += range.sums.sums().get(shardIndex);
      }
    }
    return batchCount == sum.batches().getBatchCount() && expectedSum == sum.sum();
  }

  /** Fetches the sums of batches, in ranges that lie wholly in or outside each of boundaries. */
  private void fetchSiteSums(Coverage batches, List<Coverage> boundaries) {
    try (ExecutorService executor = environment.threads().createPerTaskExecutor("audit-sums")) {
      logs.assignBatches(batches)
          .forEach(
              (siteNode, assigned) ->
                  assigned
                      .asMap()
                      .forEach(
                          (stream, ranges) ->
                              executor.execute(
                                  () ->
                                      fetchStreamSums(
                                          siteNode,
                                          stream,
                                          divideRanges(stream, ranges, boundaries)))));
    }
  }

  private static List<OffsetRange> divideRanges(
      StreamId stream, List<OffsetRange> ranges, List<Coverage> boundaries) {
    NavigableSet<Long> offsets = new TreeSet<>();
    Stream.concat(
            ranges.stream(),
            boundaries.stream().flatMap(coverage -> coverage.getRanges(stream).stream()))
        .forEach(range -> Collections.addAll(offsets, range.start(), range.end()));
    List<OffsetRange> parts = new ArrayList<>();
    for (OffsetRange range : ranges) {
      long start = range.start();
      for (long end : offsets.subSet(range.start(), false, range.end(), true)) {
        parts.add(new OffsetRange(start, end));
        start = end;
      }
    }
    return parts;
  }

  private void fetchStreamSums(String siteNode, StreamId stream, List<OffsetRange> ranges) {
    List<Long> hashRangeEnds = shards.stream().map(shard -> shard.range().end()).toList();
    try {
      for (List<OffsetRange> remaining = ranges; !remaining.isEmpty(); ) {
        var request =
            Message.of(
                new BatchSummer.Request(
                    stream,
                    remaining.subList(0, Math.min(remaining.size(), MAX_REQUEST_RANGE_COUNT)),
                    hashRangeEnds));
        List<BatchSummer.RangeSums> sums =
            Futures.await(
                    environment
                        .rpc()
                        .call(
                            siteNode,
                            Lane.BACKLOG,
                            BatchSummer.SUM_BATCHES,
                            request,
                            ReconcileProtocol.TIMEOUT_MS))
                .body()
                .ranges();
        if (sums.isEmpty()) {
          return;
        }
        sums.forEach(range -> siteSums.add(new StreamSums(stream, range)));
        long nextOffset = sums.getLast().range().end();
        remaining =
            remaining.stream()
                .filter(range -> range.end() > nextOffset)
                .map(range -> new OffsetRange(Math.max(range.start(), nextOffset), range.end()))
                .toList();
      }
    } catch (ServiceException | CompletionException | InterruptedException e) {
      // Site nodes of earlier releases lack the endpoint.
      LOGGER.info(
          "The audit by sums omits stream={} of node={}: {}", stream, siteNode, e.getMessage());
    }
  }
}
