package com.caravel.adrollup.reconcile;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.store.BodyProbes;
import com.caravel.adrollup.store.access.ProbeHashes;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The times and body hashes of log events that are audited together. They come from all streams and
 * a short period, so a replica finds most of them in consecutive rows. Not thread-safe.
 */
final class AuditWindow {
  /** An event takes up to 40 bytes, so this is at most half of the audit's budget. */
  private static final long MAX_EVENT_COUNT = MemoryBudget.AUDITS.getBytes() / 2 / 40;

  /**
   * Enough for long runs of rows. Each young collection copies the window, which lengthens its
   * pause.
   */
  private static final long MAX_EVENTS_PER_SHARD = 1 << 21;

  /** The heap of a list or a batch position, as a number of events. */
  private static final int OVERHEAD_EVENT_COUNT = 8;

  /** A request of this size takes a replica a few milliseconds. */
  private static final int REQUEST_PROBE_COUNT = 1 << 15;

  private record BatchPosition(StreamId stream, long offset) {}

  private static final class HashedBatch {
    final long offset;
    final long[] advertisers;
    final long[] timesMs;
    final long[] routingHashes;
    final long[] bodyHashes;

    HashedBatch(LogRecord logRecord) {
      EventBatch batch = BatchCodec.decode(logRecord.getBatch());
      offset = logRecord.getOffset();
      advertisers = batch.getAdvertisers();
      timesMs = batch.getEventTimesMs();
      routingHashes = BatchSplitter.getRoutingHashes(batch);
      bodyHashes = ProbeHashes.computeProbeHashes(batch);
    }
  }

  private record ShardProbes(
      Shard shard, List<ProbeList> lists, Map<Long, ProbeList> lastListsByAdvertiser) {
    ProbeList getOpenList(long advertiser) {
      ProbeList list = lastListsByAdvertiser.get(advertiser);
      if (list == null || list.isFull()) {
        list = new ProbeList(advertiser);
        lists.add(list);
        lastListsByAdvertiser.put(advertiser, list);
      }
      return list;
    }
  }

  private final List<ShardProbes> shardProbes;
  private final long[] rangeEnds;
  private final List<BatchPosition> positions = new ArrayList<>();
  private Coverage coverage = Coverage.EMPTY;
  private long eventCount;
  private final LongSummaryStatistics timesMs = new LongSummaryStatistics();

  AuditWindow(List<Shard> shards) {
    shardProbes =
        shards.stream()
            .sorted(Comparator.comparingLong(shard -> shard.range().end()))
            .map(shard -> new ShardProbes(shard, new ArrayList<>(), new HashMap<>()))
            .toList();
    rangeEnds = shardProbes.stream().mapToLong(probes -> probes.shard().range().end()).toArray();
  }

  Coverage getCoverage() {
    return coverage;
  }

  long getEventCount() {
    return eventCount;
  }

  boolean isFull() {
    long objectCount =
        positions.size() + shardProbes.stream().mapToLong(probes -> probes.lists().size()).sum();
    return eventCount + OVERHEAD_EVENT_COUNT * objectCount
        >= Math.min(MAX_EVENT_COUNT, MAX_EVENTS_PER_SHARD * shardProbes.size());
  }

  void addChunk(LogMerger.Chunk chunk) {
    // Decoding all batches first keeps the ends of the lists in the cache while rows are appended.
    for (HashedBatch batch : chunk.records().stream().map(HashedBatch::new).toList()) {
      addRows(batch);
      positions.add(new BatchPosition(chunk.stream(), batch.offset));
      eventCount += batch.bodyHashes.length;
    }
    coverage = coverage.union(chunk.getCoverage());
  }

  /** Returns the shards that have events. */
  List<Shard> listShards() {
    return shardProbes.stream()
        .filter(probes -> !probes.lists().isEmpty())
        .map(ShardProbes::shard)
        .toList();
  }

  /** Returns the range of the event times. The window must have an event. */
  TimeRange getTimeRange() {
    return new TimeRange(timesMs.getMin(), timesMs.getMax() + 1);
  }

  /** Passes the probes of shard outside skippedHours to sink, in requests of a bounded size. */
  void sendRequests(Shard shard, Set<Long> skippedHours, Consumer<List<BodyProbes>> sink) {
    List<BodyProbes> request = new ArrayList<>();
    int probeCount = 0;
    for (ProbeList list :
        shardProbes.get(Arrays.binarySearch(rangeEnds, shard.range().end())).lists()) {
      for (BodyProbes probes : list.sliceProbes(skippedHours, REQUEST_PROBE_COUNT)) {
        request.add(probes);
        probeCount += probes.timesMs().length;
        if (probeCount >= REQUEST_PROBE_COUNT) {
          sink.accept(request);
          request = new ArrayList<>();
          probeCount = 0;
        }
      }
    }
    if (probeCount > 0) {
      sink.accept(request);
    }
  }

  /** Returns the batches that have an event with one of hashes. */
  Coverage findBatches(SortedHashes hashes) {
    BitSet batchIndexes = new BitSet();
    shardProbes.forEach(
        probes -> probes.lists().forEach(list -> list.markBatches(hashes, batchIndexes)));
    Coverage batches = Coverage.EMPTY;
    for (BatchPosition position : batchIndexes.stream().mapToObj(positions::get).toList()) {
      batches = batches.with(position.stream(), position.offset(), position.offset() + 1);
    }
    return batches;
  }

  private void addRows(HashedBatch batch) {
    for (int row = 0; row < batch.bodyHashes.length; row++) {
      timesMs.accept(batch.timesMs[row]);
      int shardIndex = BatchSummer.findHashRange(rangeEnds, batch.routingHashes[row]);
      shardProbes
          .get(shardIndex)
          .getOpenList(batch.advertisers[row])
          .addProbe(batch.timesMs[row], batch.bodyHashes[row], positions.size());
    }
  }
}
