package com.caravel.adrollup.model.topology;

import com.caravel.adrollup.model.settings.Setting;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Assigns each advertiser to a home node, which may keep a copy of its events and answer its
 * reports alone. A node is the home of the advertisers whose hash is in one third of its shard's
 * range.
 */
public final class HomePlacement {
  /**
   * Home replicas make the cost of a small advertiser's report independent of the shard count. They
   * are off in small clusters, where that gains little, because they fold and store those
   * advertisers' events a fourth time. Lower the value when reports take more CPU than ingest. See
   * journal/placement.md.
   */
  public static final Setting<Integer> MIN_SHARDS =
      Setting.ofInt(
          "home_replica_min_shards",
          16,
          "Number of shards from which each small advertiser's events are also kept on one home node.");

  private HomePlacement() {}

  public static boolean isEnabled(Topology topology) {
    int minShardCount = Math.max(2, topology.settings().get(MIN_SHARDS));
    return topology.shards().size() >= minShardCount
        && topology.getActiveShards().size() >= minShardCount;
  }

  /** Returns the hash of advertiser that {@link HashRange#contains} tests. */
  public static long hashAdvertiser(long advertiser) {
    return Hashing.komihash5_0().hashLongToLong(advertiser);
  }

  /** Returns the range of advertiser hashes of each replica of shard. */
  public static List<HashRange> listRanges(Shard shard) {
    return shard.range().split(Topology.REPLICATION_FACTOR);
  }

  /** Returns the advertisers whose hash is in range. */
  public static List<Long> selectAdvertisers(Collection<Long> advertisers, HashRange range) {
    return advertisers.stream()
        .filter(advertiser -> range.contains(hashAdvertiser(advertiser)))
        .toList();
  }

  /** Returns the active shard that has the home node of advertiser. */
  public static Optional<Shard> findShard(Topology topology, long advertiser) {
    long hash = hashAdvertiser(advertiser);
    return topology.getActiveShards().stream()
        .filter(shard -> shard.range().contains(hash))
        .findFirst();
  }

  /** Returns the home node of advertiser, given the result of {@link #findShard}. */
  public static String getNode(Shard shard, long advertiser) {
    return shard.replicas().stream()
        .filter(nodeName -> getRange(shard, nodeName).contains(hashAdvertiser(advertiser)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the range of advertiser hashes of nodeName, a replica of shard. */
  public static HashRange getRange(Shard shard, String nodeName) {
    return listRanges(shard).get(shard.replicas().indexOf(nodeName));
  }
}
