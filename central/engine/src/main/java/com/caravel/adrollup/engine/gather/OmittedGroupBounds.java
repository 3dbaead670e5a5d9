package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;

/**
 * What the last rows of truncated {@link GroupSelection.Kind#LEADING} results imply about the
 * groups that the shards omitted: on each shard, an omitted group is absent or follows that row.
 */
final class OmittedGroupBounds {
  /**
   * Counts are never negative, so such a ratio of a group is at least the lowest ratio of its
   * parts. No upper bound exists, because a part may have a denominator of 0.
   */
  private static final List<Metric> COUNT_RATIOS = List.of(Metric.CTR, Metric.CONVERSION_RATE);

  private final ReportQuery query;
  private final List<SortKey> order;
  private final List<PartialResult> truncatedResults;

  OmittedGroupBounds(ReportQuery query, List<PartialResult> results) {
    this.query = query;
    this.order = query.getTotalOrder();
    this.truncatedResults = results.stream().filter(PartialResult::isTruncated).toList();
  }

  /** Returns true if the first sort key is one whose merged value the shards' rows bound. */
  static boolean supportsOrder(ReportQuery query) {
    SortKey first = query.groupBy().isEmpty() ? null : query.getTotalOrder().getFirst();
    return first != null
        && (!(first.field() instanceof Metric metric && metric.isRatio())
            || (!first.descending() && COUNT_RATIOS.contains(metric)));
  }

  /** Returns true if the exact {@code row} precedes every group that no shard returned. */
  boolean precedesUnseenGroups(PartialResult groups, int row) {
    SortKey first = order.getFirst();
    if (!(first.field() instanceof Metric metric)) {
      return precedesLastRowsByKeys(groups, row, 0);
    }
    if (metric.isRatio()) {
      long minRank =
          truncatedResults.stream()
              .mapToLong(result -> getRank(result, result.getRowCount() - 1, metric))
              .min()
              .orElseThrow();
      long rank = getRank(groups, row, metric);
      return rank < minRank || (rank == minRank && precedesLastRowsByKeys(groups, row, 1));
    }
    List<BigInteger> lastScores =
        truncatedResults.stream()
            .map(result -> getScore(result, result.getRowCount() - 1, metric))
            .toList();
    // A group is on at least one shard, and scores highest when it is on those with a positive
    // bound.
    BigInteger maxScore =
        lastScores.stream()
            .filter(score -> score.signum() > 0)
            .reduce(BigInteger::add)
            .orElseGet(() -> Collections.max(lastScores));
    int comparison = getScore(groups, row, metric).compareTo(maxScore);
    // A group that reaches maxScore ties with the last row wherever it is present.
    return comparison > 0 || (comparison == 0 && precedesLastRowsByKeys(groups, row, 1));
  }

  private static long getRank(PartialResult groups, int row, Metric ratio) {
    return ResultFinisher.encodeRatio(groups.getRatio(ratio, row), false);
  }

  /** Returns a sum, negated for an ascending order, so that a higher score sorts first. */
  BigInteger getScore(PartialResult groups, int row, Metric metric) {
    BigInteger sum = groups.getSums(metric).getBigInteger(row);
    return order.getFirst().descending() ? sum : sum.negate();
  }

  /**
   * Returns true if the group keys from position {@code orderStart} of the order, up to the next
   * metric, show that {@code row} does not follow the last row of any truncated result.
   */
  boolean precedesLastRowsByKeys(PartialResult groups, int row, int orderStart) {
    return truncatedResults.stream()
        .allMatch(result -> precedesLastRow(groups, row, orderStart, result));
  }

  private boolean precedesLastRow(
      PartialResult groups, int row, int orderStart, PartialResult result) {
    for (SortKey sortKey : order.subList(orderStart, order.size())) {
      if (!(sortKey.field() instanceof GroupKey key)) {
        return false;
      }
      int keyIndex = query.groupBy().indexOf(key);
      int comparison =
          groups
              .getKeyColumn(keyIndex)
              .compareValues(row, result.getKeyColumn(keyIndex), result.getRowCount() - 1);
      if (comparison != 0) {
        return (comparison > 0) == sortKey.descending();
      }
    }
    return true;
  }
}
