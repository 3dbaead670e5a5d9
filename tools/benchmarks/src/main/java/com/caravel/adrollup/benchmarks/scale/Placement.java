package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.query.QueryService;
import com.caravel.adrollup.replica.LargeAdvertiserDetector;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A way to place events on the nodes of an {@link InProcessCluster}, and to query them. */
interface Placement {
  /**
   * Returns the rows of batch for each shard, optionally followed by those for each node's home
   * replica. Thread-safe.
   */
  List<EventBatch> splitBatch(EventBatch batch);

  /**
   * Folds batches, starts the query services, and returns the stores in the order of splitBatch.
   */
  List<ShardStore> loadEvents(List<EventBatch> batches) throws IOException, InterruptedException;

  /** Returns the nodes that can coordinate a query of advertiser. Thread-safe. */
  List<QueryService> getCoordinators(@Nullable Long advertiser);

  /** Does what the nodes would do by themselves if a shard held the events of sample. */
  default void adaptToTraffic(ShardStore sample) {}

  /** Returns the advertisers with more than a quarter of one of partCount equal parts of sample. */
  static Set<Long> findLargeAdvertisers(ShardStore sample, int partCount) {
    try (StoreSnapshot snapshot = sample.pinSnapshot()) {
      return new LargeAdvertiserDetector()
          .findLargeAdvertisers(
              snapshot,
              sample.getStatus().eventCount(),
              partCount,
              PlacementCommand.START_MS,
              PlacementCommand.END_MS);
    }
  }
}
