package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.gather.ShardFetcher;
import com.caravel.adrollup.engine.result.PartialResult;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The sources that together hold each event of one query once. Each returns sums of real events,
 * never a signed difference. The first round must call them all, in the order of their indexes.
 */
public interface GroupSources extends ShardFetcher {
  int getSourceCount();

  /** Returns the same events as the sources that suit a search best. Call it before any round. */
  default CompletableFuture<GroupSources> prepareSearch() {
    return CompletableFuture.completedFuture(this);
  }

  /**
   * For each of the about {@code rowCount} combinations of all keys but the last, returns the
   * number of groups as {@code events}. It declines, without a call, unless the nodes that have
   * most of the events can count their groups in place.
   */
  default CompletableFuture<Optional<PartialResult>> countAtSources(int rowCount) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns true if the only source can run the whole search, in {@link #finishAtSources}. */
  default boolean isOnOneNode() {
    return false;
  }
}
