package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.exchange.Partitioner;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.TableSpan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/**
 * The days of a query that one set of slots answers: a bucket, or the partitions of one count.
 *
 * @param holdings the slots that can have events of the query, in the order of partitions
 * @param spans ascending
 * @param revertedTargetsByDay the session's targets whose previous seal is in a day's tables
 */
record TableLayer(
    List<Holding> holdings, List<TableSpan> spans, Map<Long, BitSet> revertedTargetsByDay) {
  /** A slot, and the nodes that should answer for it, best first. */
  record Holding(TableSlot slot, List<String> nodeNames) {}

  TableLayer(List<Holding> holdings, List<TableSpan> spans) {
    this(holdings, spans, Map.of());
  }

  /** Returns the layers that keep a day. One that two have goes to the later cutoff. */
  static List<TableLayer> selectLatestSpans(List<TableLayer> layers) {
    Map<Long, TableSpan> spansByDay = new HashMap<>();
    for (TableLayer layer : layers) {
      for (TableSpan span : layer.spans()) {
        spansByDay.merge(
            span.dayStartMs(),
            span,
            BinaryOperator.maxBy(Comparator.comparingLong(TableSpan::cutoffMs)));
      }
    }
    List<TableLayer> disjoint = new ArrayList<>();
    for (TableLayer layer : layers) {
      List<TableSpan> spans = new ArrayList<>(layer.spans());
      spans.removeIf(span -> !spansByDay.remove(span.dayStartMs(), span));
      if (!spans.isEmpty()) {
        disjoint.add(new TableLayer(layer.holdings(), spans, layer.revertedTargetsByDay()));
      }
    }
    return disjoint;
  }

  /** Returns the spans as the session's target at {@code targetIndex} must read them. */
  List<TableSpan> listTargetSpans(int targetIndex) {
    return spans.stream()
        .map(
            span -> {
              BitSet reverted = revertedTargetsByDay.get(span.dayStartMs());
              return reverted != null && reverted.get(targetIndex)
                  ? new TableSpan(span.dayStartMs(), TableSpan.PREVIOUS_SEAL_CUTOFF_MS)
                  : span;
            })
        .toList();
  }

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
        ? new Partitioner(query.groupBy().indexOf(getPartitionKey()), getPartitionCount())
        : new Partitioner(Partitioner.ALL_KEYS, 1);
  }

  /** Counts the partitions of a partitioned layer, including those that a filter excludes. */
  int getPartitionCount() {
    return holdings.getFirst().slot().partitionCount();
  }

  /** Returns the partition of {@link #createPartitioner} that the slot at {@code index} has. */
  int getPartitionIndex(int index) {
    return isPartitioned() ? holdings.get(index).slot().partitionIndex() : 0;
  }
}
