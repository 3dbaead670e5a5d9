package com.caravel.adrollup.query.report;

import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryBuilder;
import com.caravel.adrollup.model.query.ReportShape;
import com.caravel.adrollup.model.query.TimeBuckets;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.transport.Futures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Computes {@code limit_per} by one top-N report for each partition, if those are few and large.
 * The sources then prune their groups, instead of passing all of them through the coordinator.
 *
 * @param plain selects all groups of {@code query}
 * @param selector receives the leading rows and the others
 */
record PartitionSearch(
    GroupReader reader, ReportQuery query, ReportQuery plain, RowSelector selector) {
  private static final int MAX_PARTITION_COUNT = 1_000;
  private static final int CONCURRENT_REPORT_COUNT = 4;

  /**
   * A partition must have this share of a batch's groups if its filter skips the others' rows, and
   * half a batch if each report reads all rows.
   */
  private static final int CLUSTERED_BATCH_DIVISOR = 32;

  /**
   * Returns the statistics of the search, or nothing if reading all {@code groupCount} is better.
   */
  CompletableFuture<Optional<ScanStats>> findLeadingRows(long groupCount) {
    List<GroupKey> keys = getLimit().keys();
    int divisor =
        keys.stream().anyMatch(PartitionSearch::isClustered) ? CLUSTERED_BATCH_DIVISOR : 2;
    int maxCount =
        (int) Math.min(MAX_PARTITION_COUNT, groupCount * divisor / reader.getBatchRowCount());
    if (maxCount == 0
        || plain.options().comparisonRange() != null
        || !plain.currencyPeriods().isEmpty()
        || (getLimit().others() && !query.having().isEmpty())
        || !keys.stream().allMatch(this::isSelectable)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return reader
        .fetchRows(plain.toBuilder().groupBy(keys).limit(maxCount).build())
        .thenCompose(
            partitions ->
                partitions.isTruncated() || partitions.getRowCount() == 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : searchPartitions(partitions, 0, partitions.getStats())
                        .thenApply(Optional::of));
  }

  private CompletableFuture<ScanStats> searchPartitions(
      PartialResult partitions, int start, ScanStats stats) {
    int end = Math.min(partitions.getRowCount(), start + CONCURRENT_REPORT_COUNT);
    if (start == end) {
      return CompletableFuture.completedFuture(stats);
    }
    return Futures.collectAll(
            IntStream.range(start, end)
                .mapToObj(row -> reader.fetchRows(createQuery(partitions, row)))
                .toList())
        .thenCompose(
            reports ->
                reader
                    .getEngine()
                    .runTask(
                        () -> {
                          for (int row = start; row < end; row++) {
                            addRows(
                                partitions.selectRows(new int[] {row}), reports.get(row - start));
                          }
                          return stats.plus(ScanStats.sumStats(reports));
                        }))
        .thenCompose(sum -> searchPartitions(partitions, end, sum));
  }

  private void addRows(PartialResult partition, PartialResult report) {
    GroupTable rows = GroupTable.fromRows(plain, report.withOmittedGroupCount(0));
    selector.addGroups(rows);
    if (getLimit().others() && report.isTruncated()) {
      PartialResult negated =
          report
              .withKeys(
                  getLimit().keys().stream()
                      .map(key -> report.getKeyColumn(plain.groupBy().indexOf(key)))
                      .toList())
              .withSums(plain.getRequiredSums(), sum -> report.getSums(sum).negateValues());
      selector.addOthers(
          new GroupTable(ResultMerger.mergeResults(List.of(partition, negated)), null));
    }
  }

  private ReportQuery createQuery(PartialResult partitions, int row) {
    ReportQueryBuilder builder =
        plain.toBuilder().having(query.having()).orderBy(query.orderBy()).limit(getLimit().limit());
    Filter filter = plain.filter();
    for (int index = 0; index < getLimit().keys().size(); index++) {
      if (getLimit().keys().get(index) instanceof DimensionKey(Dimension dimension)) {
        filter =
            filter.and(
                dimension.isNumeric()
                    ? new Filter.IdIn(dimension, List.of(partitions.getLongKey(index, row)))
                    : new Filter.TextIn(
                        dimension,
                        List.of(
                            new String(
                                partitions.getTextKey(index, row), StandardCharsets.UTF_8))));
      } else {
        long fromMs = Math.max(plain.fromMs(), partitions.getLongKey(index, row));
        builder.range(
            fromMs, Math.min(plain.toMs(), TimeBuckets.of(plain).findBucket(fromMs).endMs()));
      }
    }
    return builder.filter(filter).build();
  }

  /** A time bucket must be one range, which a change of the zone's offset can prevent. */
  private boolean isSelectable(GroupKey key) {
    return key instanceof DimensionKey
        || (key instanceof TimeGrain grain
            && !grain.isCyclic()
            && plain.getTimeGrains().size() == 1
            && plain.hours().isAll()
            && plain.timeZone().listTransitions(plain.fromMs(), plain.toMs()).isEmpty());
  }

  private static boolean isClustered(GroupKey key) {
    return !(key instanceof DimensionKey(Dimension dimension))
        || dimension.getGroup() == DimensionGroup.AD
        || dimension.getGroup() == DimensionGroup.INVENTORY;
  }

  private ReportShape.PartitionLimit getLimit() {
    return Objects.requireNonNull(query.options().shape().limitPer());
  }
}
