package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Divides batches into numbered parts, one for each folding shard. Immutable. */
final class Routing {
  private final List<Integer> shardIds;
  private final List<HashRange> shardRanges;

  Routing(Topology topology) {
    List<Shard> shards = topology.getFoldingShards();
    shardIds = shards.stream().map(Shard::id).toList();
    shardRanges = shards.stream().map(Shard::range).toList();
  }

  /** Returns whether a chunk of this routing can serve every shard of other. */
  boolean hasAllParts(Routing other) {
    return IntStream.range(0, other.getPartCount())
        .allMatch(
            index -> {
              int shardId = other.shardIds.get(index);
              return hasShard(shardId)
                  && shardRanges.get(getPartIndex(shardId)).equals(other.shardRanges.get(index));
            });
  }

  int getPartCount() {
    return shardRanges.size();
  }

  boolean hasShard(int shardId) {
    return Collections.binarySearch(shardIds, shardId) >= 0;
  }

  /** Throws {@code unknown_shard} unless this routing {@link #hasShard}. */
  void checkShard(int shardId) {
    if (!hasShard(shardId)) {
      throw ServiceException.unavailable(
          "unknown_shard",
          "shardId=%d is not among the folding shards %s".formatted(shardId, shardIds),
          0);
    }
  }

  /** Returns the index of a shard that this routing has. */
  int getPartIndex(int shardId) {
    return Collections.binarySearch(shardIds, shardId);
  }

  /** Returns the joined rows of batches for each part index. */
  List<BatchSplitter.Part> splitBatches(List<EventBatch> batches) {
    return BatchSplitter.joinAndSplit(batches, shardRanges);
  }
}
