package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.BatchSplitter;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.store.ShardStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes events by identity, so that every query reads every shard. */
final class IdentityPlacement implements Placement {
  private final InProcessCluster cluster;
  private final List<HashRange> ranges;
  private List<ShardStore> stores = List.of();
  private List<QueryService> services = List.of();

  IdentityPlacement(InProcessCluster cluster) {
    this.cluster = cluster;
    ranges = HashRange.FULL.split(cluster.getShardCount());
  }

  @Override
  public List<EventBatch> splitBatch(EventBatch batch) {
    return BatchSplitter.split(batch, ranges);
  }

  @Override
  public List<ShardStore> loadEvents(List<EventBatch> batches)
      throws IOException, InterruptedException {
    stores = cluster.loadStores(batches, this::splitBatch);
    services = cluster.startServices(0, stores, List.of());
    return stores;
  }

  @Override
  public List<QueryService> getCoordinators(@Nullable Long advertiser) {
    return services;
  }

  List<ShardStore> getStores() {
    return stores;
  }
}
