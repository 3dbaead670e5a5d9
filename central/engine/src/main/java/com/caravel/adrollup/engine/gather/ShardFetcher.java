package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Runs one query on the shards that together hold every event once. */
@FunctionalInterface
public interface ShardFetcher {
  /**
   * Returns the {@code selection} of the groups of shard {@code shardIndex}. Called on the event
   * loop. A shard is asked again only if its first result was truncated; such calls may overlap,
   * and must use the same snapshot as the first.
   */
  CompletableFuture<PartialResult> fetchGroups(int shardIndex, GroupSelection selection);

  /**
   * Has the node of shard {@code shardIndex} compute a {@link GroupSelection.Kind#RANKED}
   * selection, if it can read the other shards. Called on the event loop, and only if all first
   * results were truncated.
   */
  default Optional<CompletableFuture<PartialResult>> delegateMerge(
      int shardIndex, GroupSelection selection) {
    return Optional.empty();
  }

  /**
   * Works like fetching {@link Subquery#selectLookup} of {@code candidates}, if the shard can
   * divide them among its own sources. Called on the event loop.
   */
  default Optional<CompletableFuture<PartialResult>> lookUpGroups(
      int shardIndex, Subquery subquery, PartialResult candidates) {
    return Optional.empty();
  }

  /** Returns false if {@link #finishAtSources} always declines. Thread-safe. */
  default boolean mayFinishAtSources() {
    return false;
  }

  /**
   * Returns the rows of {@code report}, if the nodes that have most of the events can rank their
   * groups in place. Fails with {@code result_too_large} beyond {@code maxRowCount}. Called on the
   * event loop.
   */
  default CompletableFuture<Optional<PartialResult>> finishAtSources(
      Subquery report, int maxRowCount) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Works like {@link #finishAtSources}, if the sources can send all of their groups to many nodes.
   *
   * @param groupCounts the number of groups of each source
   */
  default CompletableFuture<Optional<PartialResult>> exchangeGroups(
      Subquery report, int maxRowCount, List<Long> groupCounts) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Returns an upper bound of the number of shards on which one group of {@code query} has non-zero
   * sums. Thread-safe.
   */
  default int getMaxPartCount(ReportQuery query) {
    return Integer.MAX_VALUE;
  }

  /**
   * Called on the event loop as soon as a large merge knows its size, and before each of its
   * ranges. An exception fails the merge.
   */
  default void reportProgress(MergeProgress progress) {}
}
