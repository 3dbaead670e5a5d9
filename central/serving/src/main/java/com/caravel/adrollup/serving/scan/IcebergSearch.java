package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.serving.table.Axis;
import com.caravel.adrollup.serving.table.Rollup;
import com.caravel.adrollup.serving.table.StoredSum;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a top-N by a descending sum without reading most keys. While no amount is negative, a
 * group's sum is at most that of the coarser group with some of its keys. The icebergs give those
 * coarser sums up to a known <i>slack</i>. Only the groups under the leading ones are read, until
 * the N-th sum exceeds the bound of all others. Immutable.
 */
final class IcebergSearch {
  /** The bounds must cost at most this share of a complete scan. */
  private static final int MAX_COST_DIVISOR = 5;

  /** The first pass, which may prove nothing, must cost at most this share. */
  private static final int FIRST_PASS_DIVISOR = 3;

  private static final int EXTRA_POINT_COUNT = 16;
  private static final int MAX_POINT_COUNT = 1 << 17;

  private final ScanPlan plan;
  private final ScanContext context;
  private final Metric sum;

  /**
   * Has the keys of the coarser groups, and the conjuncts of the filter that their rollups allow.
   */
  private final ReportQuery boundQuery;

  private IcebergSearch(ScanPlan plan, ScanContext context, Metric sum, ReportQuery boundQuery) {
    this.plan = plan;
    this.context = context;
    this.sum = sum;
    this.boundQuery = boundQuery;
  }

  /** Returns a search if the plan allows one that costs far less than a complete scan. */
  static Optional<IcebergSearch> createFor(ScanPlan plan, ScanContext context) {
    long rowCount = Source.estimateRowCount(plan.sources);
    if (plan.order.length == 0
        || !(plan.order[0] instanceof SortField.Measured first && first.descending())
        || !List.of(Metric.COST_MICROS, Metric.IMPRESSIONS, Metric.EVENTS).contains(first.metric())
        || (first.metric().isAmount() && !plan.profile.nonNegative())
        || plan.query.advertiser() == null
        || plan.points != null
        || plan.selection.restrictsHashes()
        || !plan.selection.scope().nonZeroSums().isEmpty()
        || rowCount < context.tuning.minPruningRowCount()
        || plan.keys.countCombinations() < 8.0 * plan.query.limit()) {
      return Optional.empty();
    }
    return chooseDimensions(plan)
        .map(
            dimensions ->
                new IcebergSearch(
                    plan,
                    context,
                    first.metric(),
                    createBoundQuery(plan.query, dimensions, first.metric())))
        .filter(
            search ->
                Source.estimateRowCount(
                        Source.listSources(search.createBoundInput(search.boundQuery)))
                    <= rowCount / MAX_COST_DIVISOR);
  }

  /** Returns the selection's result, unless the bounds are too weak to prove it. */
  CompletableFuture<Optional<PartialResult>> findGroups() {
    // One coarser group has many of the report's groups.
    boolean isCoarser = boundQuery.groupBy().size() < plan.query.groupBy().size();
    long pointCount =
        (isCoarser ? plan.query.limit() / 4 : 2L * plan.query.limit()) + EXTRA_POINT_COUNT;
    return searchPoints(
        boundQuery.toBuilder().limit(Math.clamp(pointCount, 1, MAX_POINT_COUNT)).build(), 0);
  }

  /**
   * Reads the groups under the coarser ones that {@code pointQuery} returns.
   *
   * @param minPointSum 0, or the minimum that the query's {@code having} requires
   */
  private CompletableFuture<Optional<PartialResult>> searchPoints(
      ReportQuery pointQuery, long minPointSum) {
    ScanPlan bounds = new ScanPlan(createBoundInput(pointQuery), context);
    if (bounds.layout.wide) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    double slack = computeSlack(bounds);
    return new ScanPass(bounds, context, null, null)
        .runPass()
        .thenApply(GroupCollector::buildResult)
        .thenCompose(points -> readPoints(points, minPointSum, slack));
  }

  private CompletableFuture<Optional<PartialResult>> readPoints(
      PartialResult points, long minPointSum, double slack) {
    SumColumn sums = points.getSums(sum);
    boolean isFirst = minPointSum == 0;
    // No coarser group besides the points has a larger sum in the icebergs.
    long maxOtherSum =
        Math.max(
            0, points.isTruncated() ? sums.getLong(points.getRowCount() - 1) : minPointSum - 1);
    int lastRow = Math.min(points.getRowCount() - 1, plan.query.limit());
    if (lastRow < 0 || sums.getLong(lastRow) <= slack || (!isFirst && points.isTruncated())) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    ScanPass pass =
        new ScanPass(plan, context, null, new PointFilter(plan.axes, boundQuery.groupBy(), points));
    return pass.runWithin(
            isFirst ? Source.estimateRowCount(plan.sources) / FIRST_PASS_DIVISOR : Long.MAX_VALUE)
        .thenCompose(
            collector ->
                collector.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : checkResult(
                        collector.get(), maxOtherSum, slack, isFirst && points.isTruncated()));
  }

  private CompletableFuture<Optional<PartialResult>> checkResult(
      GroupCollector collector, long maxOtherSum, double slack, boolean mayWiden) {
    PartialResult groups = collector.buildResult();
    // The cutoff is at the first omitted group, which proves that the result is truncated.
    long lastSum = Math.max(0, ~collector.getCutoff().getFirstValue());
    long margin = lastSum - Math.min((long) Math.ceil(slack), lastSum);
    if (margin > maxOtherSum) {
      return CompletableFuture.completedFuture(Optional.of(groups));
    }
    if (margin <= 0 || !mayWiden) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    MetricCondition reachesMargin =
        new MetricCondition(sum, ComparisonOperator.GTE, BigDecimal.valueOf(margin));
    return searchPoints(
        boundQuery.toBuilder().having(List.of(reachesMargin)).limit(MAX_POINT_COUNT).build(),
        margin);
  }

  /** Returns the most that the keys outside the icebergs can add to one coarser group. */
  private double computeSlack(ScanPlan bounds) {
    int sumIndex = StoredSum.findNumber(sum);
    double[] slacksByTime = new double[bounds.axes.getDictionary(QueryAxes.TIME).getCodeCount()];
    for (Source source : bounds.sources) {
      double slack =
          source.rollup.maxOmittedSums().get(sumIndex) * source.choice.countFanOut(source.rollup);
      Arrays.stream(source.runs.timeCodes).distinct().forEach(code -> slacksByTime[code] += slack);
    }
    double maxSlack = Arrays.stream(slacksByTime).max().orElse(0);
    // The factor covers the rounding errors of these doubles.
    return maxSlack == 0
        ? 0
        : 1.000_001 * maxSlack * bounds.keys.countMaxTuples(bounds.axes, bounds.filter);
  }

  private ScanInput createBoundInput(ReportQuery query) {
    List<Integer> keyIndexes = query.groupBy().stream().map(plan.query.groupBy()::indexOf).toList();
    List<PartialResult> deltas =
        plan.input.deltas().stream()
            .map(rows -> rows.withKeys(keyIndexes.stream().map(rows::getKeyColumn).toList()))
            .toList();
    // A retraction of an omitted key can cancel the count of a group whose sum is not 0.
    GroupSelection selection =
        new Subquery(query).withNonZeroSums(Set.of(sum)).selectReport(MAX_POINT_COUNT);
    return new ScanInput(query, selection, plan.input.reads(), deltas, true);
  }

  private static ReportQuery createBoundQuery(
      ReportQuery query, Set<Dimension> dimensions, Metric sum) {
    return query.toBuilder()
        .groupBy(
            query.groupBy().stream()
                .filter(
                    key ->
                        key instanceof TimeGrain
                            || (key instanceof DimensionKey(Dimension dimension)
                                && dimensions.contains(dimension)))
                .toList())
        .filter(
            new Filter.All(
                query.filter().getConjuncts().stream()
                    .filter(
                        conjunct ->
                            !conjunct.readsEventType()
                                && dimensions.containsAll(conjunct.getDimensions()))
                    .toList()))
        .metrics(List.of(sum))
        .having(List.of())
        .orderBy(List.of(new SortKey(sum, true)))
        .build();
  }

  /**
   * Returns the dimensions of the largest source's finest rollup that is cheap, or has an iceberg,
   * and whose keys the report groups by or fixes.
   */
  private static Optional<Set<Dimension>> chooseDimensions(ScanPlan plan) {
    Source source =
        Collections.max(plan.sources, Comparator.comparingLong(item -> item.rollup.keyCount()));
    Set<Dimension> available = new TreeSet<>();
    available.addAll(plan.query.getGroupDimensions());
    for (Filter conjunct : plan.query.filter().getConjuncts()) {
      if (conjunct instanceof Filter.IdIn || conjunct instanceof Filter.TextIn) {
        available.addAll(conjunct.getDimensions());
      }
    }
    List<Rollup> rollups = source.table.readRollups(source.section);
    Set<Dimension> best = null;
    double bestKeyCount = 1;
    for (int index = 0; index < rollups.size(); index++) {
      Rollup rollup = rollups.get(index);
      Set<Dimension> dimensions = new TreeSet<>();
      for (int axis = 0; axis < rollup.depths().size(); axis++) {
        dimensions.addAll(
            source
                .table
                .getMetadata()
                .axes()
                .get(axis)
                .dimensions()
                .subList(0, rollup.depths().get(axis)));
      }
      dimensions.retainAll(available);
      RollupChoice choice = new RollupChoice(source.table, Axis.listAxes(dimensions));
      // Columns that the report does not read make the rollup larger, but the bounds no finer.
      double keyCount =
          rollups.get(rollup.isIceberg() ? index - 1 : index).keyCount()
              / choice.countFanOut(rollup);
      if (keyCount > bestKeyCount
          && rollup.omittedTypeMask() == 0
          && choice.isUsable(rollup)
          && MAX_COST_DIVISOR * rollup.estimateReadCost() <= source.rollup.estimateReadCost()
          && !Collections.disjoint(dimensions, plan.query.getGroupDimensions())) {
        best = dimensions;
        bestKeyCount = keyCount;
      }
    }
    return Optional.ofNullable(best);
  }
}
