package com.caravel.adrollup.engine.gather;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.math.BigInteger;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What the last rows of truncated {@link GroupSelection.Kind#LEADING} results imply about the
 * groups that the shards omitted: on each shard, an omitted group is absent or follows that row.
 */
final class OmittedGroupBounds {
  /** Covers the rounding of amounts, in units in the last place of their ratio. */
  private static final int RATIO_MARGIN_ULPS = 64;

  private final ReportQuery query;
  private final List<SortKey> order;
  private final int maxPartCount;
  private final List<PartialResult> truncatedResults;

  OmittedGroupBounds(ReportQuery query, List<PartialResult> results, ShardRounds rounds) {
    maxPartCount = rounds.getMaxPartCount(query);
    this.query = query;
    this.order = query.getTotalOrder();
    this.truncatedResults = results.stream().filter(PartialResult::isTruncated).toList();
  }

  /**
   * Returns true if the shards' rows bound the first sort key, which is a metric. A ratio of
   * non-negative sums is at least the lowest ratio of its parts. It has no upper bound, because a
   * part may have a denominator of 0.
   */
  static boolean supportsOrder(ReportQuery query, ShardRounds rounds) {
    SortKey first = query.getTotalOrder().getFirst();
    Metric metric = (Metric) first.field();
    return !metric.isRatio() || (!first.descending() && rounds.isNonNegative(metric));
  }

  /** Returns true if the exact {@code row} precedes every group that no shard returned. */
  boolean precedesUnseenGroups(PartialResult groups, int row) {
    // A group that reaches a sum's bound ties with the last row wherever it is present, so the next
    // sort key is bounded too.
    int position = 0;
    for (; order.get(position).field() instanceof Metric metric && !metric.isRatio(); position++) {
      int comparison =
          getScore(groups, row, order.get(position)).compareTo(findMaxScore(order.get(position)));
      if (comparison != 0) {
        return comparison > 0;
      }
    }
    if (position == 0 && order.getFirst().field() instanceof Metric ratio) {
      long minRank =
          truncatedResults.stream()
              .mapToLong(result -> getRank(result, result.getRowCount() - 1, ratio))
              .min()
              .orElseThrow();
      long rank = getRank(groups, row, ratio);
      boolean isExact = !ratio.getNumerator().isAmount() || rank == 0 || minRank == Long.MAX_VALUE;
      if (!isExact || rank != minRank) {
        return rank < minRank - (isExact ? 0 : RATIO_MARGIN_ULPS);
      }
      position++;
    }
    return createKeyRangePredicate(groups, position).test(row);
  }

  /**
   * Returns the rows of {@code groups} that no shard can have omitted, if the order starts with
   * keys.
   */
  PartialResult selectCompleteKeyRange(PartialResult groups) {
    return groups.filterRows(createKeyRangePredicate(groups, 0));
  }

  /** Returns a sum, negated for an ascending order, so that a higher score sorts first. */
  static BigInteger getScore(PartialResult groups, int row, SortKey sortKey) {
    BigInteger sum = groups.getSums((Metric) sortKey.field()).getBigInteger(row);
    return sortKey.descending() ? sum : sum.negate();
  }

  /**
   * A group is on at least one shard, and scores highest when it is on those with the highest
   * positive bounds.
   */
  BigInteger findMaxScore(SortKey sortKey) {
    List<BigInteger> lastScores =
        truncatedResults.stream()
            .map(result -> getScore(result, result.getRowCount() - 1, sortKey))
            .toList();
    return lastScores.stream()
        .filter(score -> score.signum() > 0)
        .sorted(Comparator.reverseOrder())
        .limit(maxPartCount)
        .reduce(BigInteger::add)
        .orElseGet(() -> Collections.max(lastScores));
  }

  private static long getRank(PartialResult groups, int row, Metric ratio) {
    return ResultFinisher.encodeRatio(groups.getRatio(ratio, row), false);
  }

  /**
   * Tests whether the group keys from position {@code orderStart} of the order, up to the next
   * metric, show that a row does not follow the last row of any truncated result.
   */
  private IntPredicate createKeyRangePredicate(PartialResult groups, int orderStart) {
    RowOrder keys =
        new RowOrder(
            query.groupBy(),
            order.stream()
                .skip(orderStart)
                .takeWhile(sortKey -> sortKey.field() instanceof GroupKey)
                .toList());
    int maxComparison = orderStart + keys.sortKeys().size() == order.size() ? 0 : -1;
    return truncatedResults.stream()
        .min(
            (first, second) ->
                keys.compareRows(first, first.getRowCount() - 1, second, second.getRowCount() - 1))
        .<IntPredicate>map(
            earliest ->
                row ->
                    keys.compareRows(groups, row, earliest, earliest.getRowCount() - 1)
                        <= maxComparison)
        .orElse(_ -> true);
  }
}
