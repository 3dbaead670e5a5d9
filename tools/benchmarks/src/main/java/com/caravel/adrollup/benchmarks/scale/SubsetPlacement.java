package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.topology.HomePlacement;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.ShardStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The design that the product does not use (journal/placement.md): the advertiser selects a subset
 * of the shards, and the identity selects one of those. A fixed list of large advertisers is on all
 * shards. Changing that list would need the agreement of every mirror and coordinator.
 */
final class SubsetPlacement implements Placement {
  private final InProcessCluster cluster;
  private final int subsetSize;
  private final Set<Long> largeAdvertisers;
  private final List<List<QueryService>> servicesBySubset = new ArrayList<>();
  private List<QueryService> allServices = List.of();

  /**
   * Lists as large the advertisers of sample that would add a quarter to a shard of their subset.
   */
  SubsetPlacement(InProcessCluster cluster, int subsetSize, ShardStore sample) {
    if (subsetSize < 1 || cluster.getShardCount() % subsetSize != 0) {
      throw new IllegalArgumentException(
          "subsetSize=%d does not divide shardCount=%d"
              .formatted(subsetSize, cluster.getShardCount()));
    }
    this.cluster = cluster;
    this.subsetSize = subsetSize;
    largeAdvertisers = Placement.findLargeAdvertisers(sample, cluster.getShardCount() / subsetSize);
  }

  @Override
  public List<EventBatch> splitBatch(EventBatch batch) {
    List<IntStream.Builder> rowsByShard =
        Stream.generate(IntStream::builder).limit(cluster.getShardCount()).toList();
    long[] advertisers = batch.getAdvertisers();
    long[] hashes = batch.getIdentityHashes();
    for (int row = 0; row < hashes.length; row++) {
      rowsByShard.get(findShardIndex(advertisers[row], hashes[row])).add(row);
    }
    return rowsByShard.stream()
        .map(rows -> rows.build().toArray())
        .map(rows -> batch.selectRows(rows, rows.length))
        .toList();
  }

  @Override
  public List<ShardStore> loadEvents(List<EventBatch> batches)
      throws IOException, InterruptedException {
    List<ShardStore> stores = cluster.loadStores(batches, this::splitBatch);
    allServices = cluster.startServices(0, stores, List.of());
    for (int start = 0; start < stores.size(); start += subsetSize) {
      servicesBySubset.add(
          cluster.startServices(start, stores.subList(start, start + subsetSize), List.of()));
    }
    return stores;
  }

  @Override
  public List<QueryService> getCoordinators(@Nullable Long advertiser) {
    return advertiser == null || largeAdvertisers.contains(advertiser)
        ? allServices
        : servicesBySubset.get(findSubsetIndex(advertiser));
  }

  private int findShardIndex(long advertiser, long identityHash) {
    return largeAdvertisers.contains(advertiser)
        ? scaleHash(identityHash, cluster.getShardCount())
        : findSubsetIndex(advertiser) * subsetSize + scaleHash(identityHash, subsetSize);
  }

  private int findSubsetIndex(long advertiser) {
    return scaleHash(
        HomePlacement.hashAdvertiser(advertiser), cluster.getShardCount() / subsetSize);
  }

  private static int scaleHash(long hash, int bound) {
    return (int) Math.unsignedMultiplyHigh(hash, bound);
  }
}
