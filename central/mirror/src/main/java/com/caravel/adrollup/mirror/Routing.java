package com.caravel.adrollup.mirror;

import com.caravel.adrollup.mirror.MirrorProtocol.Part;
import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Divides batches into numbered parts: one for each folding shard, and then, if there are home
 * replicas, one for each of their nodes. Thread-safe.
 */
final class Routing {
  private final List<Shard> shards;
  private final List<Integer> shardIds;
  private final List<HashRange> shardRanges;
  private final List<HashRange> homeRanges;

  /** It only grows, so it includes whatever any earlier chunk omits. */
  private final Set<Long> omittedAdvertisers = new ConcurrentSkipListSet<>();

  Routing(Topology topology) {
    shards = topology.getFoldingShards();
    shardIds = shards.stream().map(Shard::id).toList();
    shardRanges = shards.stream().map(Shard::range).toList();
    homeRanges =
        HomePlacement.isEnabled(topology)
            ? shards.stream().flatMap(shard -> HomePlacement.listRanges(shard).stream()).toList()
            : List.of();
  }

  boolean hasSameParts(Routing other) {
    return shardIds.equals(other.shardIds)
        && shardRanges.equals(other.shardRanges)
        && homeRanges.equals(other.homeRanges);
  }

  int getPartCount() {
    return shardRanges.size() + homeRanges.size();
  }

  /** Returns the index of the part that nodeName reads, and omits its exclusions from now on. */
  int registerReader(String nodeName, Part part) {
    int shardIndex = Collections.binarySearch(shardIds, part.shardId());
    List<Long> exclusions = part.homeExclusions();
    if (shardIndex >= 0 && exclusions == null) {
      return shardIndex;
    }
    int replicaIndex = shardIndex < 0 ? -1 : shards.get(shardIndex).replicas().indexOf(nodeName);
    if (exclusions == null || replicaIndex < 0 || homeRanges.isEmpty()) {
      throw ServiceException.unavailable(
          "unknown_shard",
          "%s is not a part of the folding shards %s".formatted(part, shardIds),
          0);
    }
    omittedAdvertisers.addAll(exclusions);
    return shards.size() + Topology.REPLICATION_FACTOR * shardIndex + replicaIndex;
  }

  /** Returns the advertisers whose rows the part with partIndex may lack. */
  List<Long> listOmittedAdvertisers(int partIndex) {
    return partIndex < shards.size()
        ? List.of()
        : HomePlacement.selectAdvertisers(
            omittedAdvertisers, homeRanges.get(partIndex - shards.size()));
  }

  /** Returns the rows of batch for each part index. */
  List<EventBatch> splitBatch(EventBatch batch) {
    List<EventBatch> parts = new ArrayList<>(BatchSplitter.split(batch, shardRanges));
    if (!homeRanges.isEmpty()) {
      parts.addAll(BatchSplitter.splitByAdvertiser(batch, homeRanges, omittedAdvertisers));
    }
    return parts;
  }
}
