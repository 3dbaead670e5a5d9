package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.ShardStore;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the product's home replicas to the shards of a loaded {@link IdentityPlacement}. */
final class HomeReplicaPlacement implements Placement {
  private final InProcessCluster cluster;
  private final IdentityPlacement shards;
  private final List<HashRange> homeRanges;
  private final Set<Long> excludedAdvertisers = new TreeSet<>();
  private List<QueryService> services = List.of();

  HomeReplicaPlacement(InProcessCluster cluster, IdentityPlacement shards) {
    this.cluster = cluster;
    this.shards = shards;
    homeRanges =
        HashRange.FULL.split(cluster.getShardCount()).stream()
            .flatMap(range -> range.split(Topology.REPLICATION_FACTOR).stream())
            .toList();
  }

  @Override
  public List<EventBatch> splitBatch(EventBatch batch) {
    return Stream.concat(shards.splitBatch(batch).stream(), splitByHome(batch).stream()).toList();
  }

  @Override
  public List<ShardStore> loadEvents(List<EventBatch> batches)
      throws IOException, InterruptedException {
    adaptToTraffic(shards.getStores().getFirst());
    List<ShardStore> homes = cluster.loadStores(batches, this::splitByHome, excludedAdvertisers);
    services = cluster.startServices(0, shards.getStores(), homes);
    return Stream.concat(shards.getStores().stream(), homes.stream()).toList();
  }

  @Override
  public List<QueryService> getCoordinators(@Nullable Long advertiser) {
    return services;
  }

  @Override
  public void adaptToTraffic(ShardStore sample) {
    excludedAdvertisers.addAll(Placement.findLargeAdvertisers(sample, cluster.getShardCount()));
  }

  private List<EventBatch> splitByHome(EventBatch batch) {
    return BatchSplitter.splitByAdvertiser(batch, homeRanges, excludedAdvertisers);
  }
}
