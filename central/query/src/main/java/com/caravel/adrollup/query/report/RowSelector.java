package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Applies {@code having} and {@code limit_per} to batches of complete groups, and then the order
 * and the limit. It holds about twice the rows that remain. Not thread-safe.
 */
final class RowSelector {
  private final ReportQuery query;
  private final ReportShape.PartitionLimit partitionLimit;
  private final List<Integer> partitionKeyIndexes;
  private final int maxRowCount;
  private final List<GroupTable> candidates = new ArrayList<>();

  /** The sums of the groups that were dropped, by partition. Partitions can repeat. */
  private final List<GroupTable> dropped = new ArrayList<>();

  private int retainedRowCount;
  private int addedRowCount;

  RowSelector(ReportQuery query, int maxRowCount) {
    this.query = query;
    this.maxRowCount = maxRowCount;
    partitionLimit =
        Objects.requireNonNullElse(
            query.options().shape().limitPer(),
            new ReportShape.PartitionLimit(List.of(), ReportQuery.NO_LIMIT, false));
    partitionKeyIndexes = partitionLimit.keys().stream().map(query.groupBy()::indexOf).toList();
  }

  void addGroups(GroupTable groups) {
    candidates.add(keepRows(groups, ResultFinisher.createHavingPredicate(query, groups.current())));
    addedRowCount += groups.getRowCount();
    if (addedRowCount > retainedRowCount) {
      limitPartitions();
    }
  }

  /** Adds the sums of groups that were dropped elsewhere, whose keys are those of partitions. */
  void addOthers(GroupTable others) {
    dropped.add(others);
  }

  /** Returns the rows in their order, with the number that the limit omits. */
  GroupTable finishRows() {
    GroupTable groups = limitPartitions();
    GroupTable rows =
        groups.selectRows(
            IntStream.range(0, Math.min(query.limit(), groups.getRowCount())).toArray());
    return new GroupTable(
        rows.current().withOmittedGroupCount((long) groups.getRowCount() - rows.getRowCount()),
        rows.previous());
  }

  /** Returns the sums of the dropped groups, for each partition of rows, in the order of rows. */
  GroupTable listOthers(GroupTable rows) {
    GroupTable others = GroupTable.mergeTables(dropped);
    PartialResult partitions = GroupTable.selectKeys(rows.current(), partitionKeyIndexes);
    List<Integer> allKeys = IntStream.range(0, partitionKeyIndexes.size()).boxed().toList();
    ResultMerger merger =
        new ResultMerger(List.of(GroupTable.selectKeys(others.current(), allKeys), partitions));
    return others.selectRows(
        IntStream.range(0, rows.getRowCount())
            .map(row -> merger.getMergedRow(others.getRowCount() + row))
            .filter(row -> row < others.getRowCount())
            .distinct()
            .toArray());
  }

  /** Replaces the candidates by the leading ones of each partition, and returns them in order. */
  private GroupTable limitPartitions() {
    GroupTable groups = GroupTable.mergeTables(candidates);
    GroupTable sorted =
        groups.selectRows(
            ResultFinisher.findLeadingRows(query, groups.current(), ReportQuery.NO_LIMIT));
    ResultMerger partitions =
        new ResultMerger(List.of(GroupTable.selectKeys(sorted.current(), partitionKeyIndexes)));
    int[] rowCountsByPartition = new int[sorted.getRowCount()];
    int[] ranks = new int[sorted.getRowCount()];
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] = rowCountsByPartition[partitions.getMergedRow(row)]++;
    }
    GroupTable retained = keepRows(sorted, row -> ranks[row] < partitionLimit.limit());
    candidates.clear();
    candidates.add(retained);
    if (partitionLimit.others()) {
      GroupTable others = GroupTable.mergeTables(dropped);
      dropped.clear();
      dropped.add(others);
    }
    retainedRowCount =
        Math.max(retained.getRowCount(), dropped.isEmpty() ? 0 : dropped.getFirst().getRowCount());
    addedRowCount = 0;
    if (retainedRowCount > maxRowCount) {
      throw ShapeComposer.createTooLargeError(maxRowCount);
    }
    return retained;
  }

  private GroupTable keepRows(GroupTable groups, IntPredicate isKept) {
    if (partitionLimit.others()) {
      GroupTable others = groups.filterRows(isKept.negate());
      dropped.add(
          others.withKeys(
              partitionKeyIndexes.stream().map(others.current()::getKeyColumn).toList()));
    }
    return groups.filterRows(isKept);
  }
}
