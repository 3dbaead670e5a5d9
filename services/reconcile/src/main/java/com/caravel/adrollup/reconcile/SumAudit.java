package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.FoldSum;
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
 * what is missing. A batch is accepted if its sums on two replicas of each shard agree with the
 * sites, and no replica's differs, unless that has copied rows from a peer. Methods block.
 */
final class SumAudit {
  private static final Logger LOGGER = LoggerFactory.getLogger(SumAudit.class);
  private static final int MAX_REQUEST_RANGE_COUNT = 256;
  private static final int MAX_ATTEMPT_COUNT = 2;

  private final NodeEnvironment environment;
  private final ReplicaClient client;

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
    shards =
        environment.topology().getActiveShards().stream()
            .sorted(Comparator.comparingLong(shard -> shard.range().end()))
            .toList();
  }

  /**
   * Adds the accepted part of batches, and its number of events to state.
   *
   * @param audited the batches whose sums the replicas may forget
   * @throws ServiceException unless two replicas of each shard answer
   */
  void auditBatches(Coverage batches, Coverage audited, TaskState state)
      throws InterruptedException {
    endIntervalsOfInactiveShards(audited);
    Map<String, ReconcileProtocol.SumResponse> responsesByReplica =
        new AuditedReplicas(client, state)
            .fetchFoldSums(shards, new ReconcileProtocol.SumRequest(batches, audited));
    shards.forEach(shard -> StatementGate.checkQuorum(shard, responsesByReplica::containsKey));
    List<Coverage> folded =
        responsesByReplica.values().stream()
            .flatMap(response -> response.intervals().stream())
            .map(FoldSumHistory.Interval::batches)
            .filter(interval -> !interval.intersection(batches).isEmpty())
            .toList();
    Coverage summed = fetchSiteSums(folded, batches);
    Coverage accepted = batches;
    for (int index = 0; index < shards.size(); index++) {
      accepted = accepted.intersection(selectConfirmed(index, responsesByReplica, folded, summed));
    }
    state.addBatches(accepted);
    long eventCount = 0;
    for (StreamSums range : siteSums) {
      eventCount += range.isIn(accepted) ? range.sums.eventCount() : 0;
    }
    state.addRows(eventCount);
    LOGGER.debug("Audited {} log events by their sums", eventCount);
  }

  /** Otherwise the first sums of a split's children would include their copy of the parent. */
  private void endIntervalsOfInactiveShards(Coverage audited) {
    var request = Message.of(new ReconcileProtocol.SumRequest(Coverage.EMPTY, audited));
    for (Shard shard : environment.topology().shards()) {
      for (String replica : shards.contains(shard) ? List.<String>of() : shard.replicas()) {
        var _ =
            environment
                .rpc()
                .call(
                    replica,
                    Lane.BACKLOG,
                    ReconcileProtocol.GET_FOLD_SUMS,
                    request,
                    ReconcileProtocol.TIMEOUT_MS);
      }
    }
  }

  /** Returns the batches whose sums agree on two replicas of a shard, and differ on none. */
  private Coverage selectConfirmed(
      int shardIndex,
      Map<String, ReconcileProtocol.SumResponse> responsesByReplica,
      List<Coverage> requested,
      Coverage summed) {
    Coverage confirmedOnce = Coverage.EMPTY;
    Coverage confirmedTwice = Coverage.EMPTY;
    Coverage disputed = Coverage.EMPTY;
    for (String replica : shards.get(shardIndex).replicas()) {
      ReconcileProtocol.SumResponse response = responsesByReplica.get(replica);
      if (response == null) {
        continue;
      }
      Coverage confirmed = response.confirmed();
      List<FoldSumHistory.Interval> matching = new ArrayList<>();
      for (FoldSumHistory.Interval interval : response.intervals()) {
        if (!requested.contains(interval.batches()) || !summed.containsAll(interval.batches())) {
          continue;
        }
        long difference = interval.sum() - computeSiteSum(interval.batches(), shardIndex);
        if (difference == 0) {
          matching.add(interval);
          confirmed = confirmed.union(interval.batches());
        } else if (!interval.repaired()) {
          LOGGER.info(
              "The sites do not confirm a sum of replica={}, so events are looked up: group={} batchCount={} difference={}",
              replica,
              interval.group(),
              interval.batches().getBatchCount(),
              Long.toHexString(difference));
          disputed = disputed.union(interval.batches());
        }
      }
      // If this call is lost, the next audit sums the intervals again or looks up their rest.
      var _ =
          environment
              .rpc()
              .call(
                  replica,
                  Lane.CONTROL,
                  ReconcileProtocol.CONFIRM_FOLD_SUMS,
                  Message.of(new ReconcileProtocol.Confirmation(matching)),
                  ReconcileProtocol.TIMEOUT_MS);
      confirmedTwice = confirmedTwice.union(confirmedOnce.intersection(confirmed));
      confirmedOnce = confirmedOnce.union(confirmed);
    }
    return confirmedTwice.difference(disputed);
  }

  private long computeSiteSum(Coverage batches, int shardIndex) {
    return siteSums.stream()
        .filter(range -> range.isIn(batches))
        .mapToLong(range -> range.sums.sums().get(shardIndex))
        .sum();
  }

  /**
   * Fetches the sums of those of intervals that the sites retain whole, in ranges that lie wholly
   * in or outside each interval and pending. Returns the batches that have a sum.
   */
  private Coverage fetchSiteSums(List<Coverage> intervals, Coverage pending)
      throws InterruptedException {
    List<Coverage> boundaries = Stream.concat(Stream.of(pending), intervals.stream()).toList();
    Coverage all = intervals.stream().reduce(Coverage.EMPTY, Coverage::union);
    Coverage summed = Coverage.EMPTY;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !summed.containsAll(all); attempt++) {
      // After a site node's failure, new inventories select another one.
      SiteLogs logs = new SiteLogs(environment, client.detector(), client.nodeTimeoutMs());
      logs.locateBatches(all.difference(summed));
      Coverage available = logs.getRetainedCoverage().union(summed);
      all =
          intervals.stream().filter(available::containsAll).reduce(Coverage.EMPTY, Coverage::union);
      try (ExecutorService executor = environment.threads().createPerTaskExecutor("audit-sums")) {
        for (var assigned : logs.assignBatches(all.difference(summed)).entrySet()) {
          assigned
              .getValue()
              .asMap()
              .forEach(
                  (stream, ranges) ->
                      executor.execute(
                          () ->
                              fetchStreamSums(
                                  assigned.getKey(),
                                  stream,
                                  divideRanges(stream, ranges, boundaries))));
        }
      }
      for (StreamSums range : siteSums) {
        summed = summed.with(range.stream(), range.sums.range().start(), range.sums.range().end());
      }
    }
    return summed;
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
            client
                .detector()
                .awaitSiteResponse(
                    siteNode,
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
      LOGGER.debug(
          "The audit by sums omits stream={} of node={}: {}", stream, siteNode, e.getMessage());
    }
  }
}
