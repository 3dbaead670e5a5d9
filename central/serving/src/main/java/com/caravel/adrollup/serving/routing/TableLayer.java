package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.TableSpan;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The days of a query that one set of slots answers: a bucket, or the partitions of one count.
 *
 * @param holdings the slots that can have events of the query, in the order of partitions
 * @param spans ascending
 */
record TableLayer(List<Holding> holdings, List<TableSpan> spans) {
  /** A slot, and the nodes that should answer for it, best first. */
  record Holding(TableSlot slot, List<String> nodeNames) {}

  boolean isPartitioned() {
    return holdings.size() > 1;
  }

  /** Returns the key whose hash decides the slot of a group, if the layer is partitioned. */
  DimensionKey getPartitionKey() {
    return new DimensionKey(holdings.getFirst().slot().toPartition().dimension());
  }

  /** Returns whether each group of {@code query} has all of the layer's events in one slot. */
  boolean hasDisjointGroups(ReportQuery query) {
    return !isPartitioned() || query.groupBy().contains(getPartitionKey());
  }

  /**
   * Returns a key of {@code query} each of whose values usually occurs with one value of the
   * partition key, as a placement does with its publisher. Nothing guarantees that.
   */
  Optional<DimensionKey> findDependentKey(ReportQuery query) {
    if (!isPartitioned()) {
      return Optional.empty();
    }
    Dimension partitioned = getPartitionKey().dimension();
    return query.getGroupDimensions().stream()
        .filter(
            dimension ->
                dimension.getGroup().equals(partitioned.getGroup())
                    && dimension.getIndexInGroup() > partitioned.getIndexInGroup())
        .min(Comparator.comparingInt(Dimension::getIndexInGroup))
        .map(DimensionKey::new);
  }

  /** Returns the division of the groups of {@code query}, which are disjoint, among the slots. */
  Partitioner createPartitioner(ReportQuery query) {
    return isPartitioned()
        ? new Partitioner(
            query.groupBy().indexOf(getPartitionKey()), holdings.getFirst().slot().partitionCount())
        : new Partitioner(Partitioner.ALL_KEYS, 1);
  }

  /** Returns the partition of {@link #createPartitioner} that the slot at {@code index} has. */
  int getPartitionIndex(int index) {
    return isPartitioned() ? holdings.get(index).slot().partitionIndex() : 0;
  }
}
