package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.KeyPredicates;
import com.caravel.adrollup.engine.scan.RowPredicate;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Speeds up a top-N that group keys decide. The top-N of a sample gives a cutoff key, and the full
 * pass filters out the rows that follow it. The groups that remain are a prefix of the order, so
 * the result is exact if they are more than {@code limit}; otherwise the pass is repeated without
 * the filter.
 *
 * <p>Keys also decide an order that starts with ascending metrics, if these are 0 in the whole
 * top-N and cannot be negative. That is the usual outcome of "fewest clicks" over many groups.
 */
final class KeyPruning {
  private static final int SAMPLE_DIVISOR = 128;

  private final QueryContext context;
  private final List<Metric> leadingMetrics;
  private final List<SortKey> leadingKeys;
  private volatile boolean hasNegativeAmount;

  KeyPruning(QueryContext context) {
    this.context = context;
    List<SortKey> order = context.query.getTotalOrder();
    leadingMetrics =
        order.stream()
            .takeWhile(sortKey -> sortKey.field() instanceof Metric && !sortKey.descending())
            .map(sortKey -> (Metric) sortKey.field())
            .toList();
    leadingKeys =
        order.stream()
            .skip(leadingMetrics.size())
            .takeWhile(sortKey -> sortKey.field() instanceof GroupKey)
            .toList();
  }

  boolean isApplicable() {
    return context.collector.isTopN() && !leadingKeys.isEmpty();
  }

  CompletableFuture<?> collectTopGroups() {
    ScanPass sample =
        new ScanPass(context, context.predicates)
            .sampleRows(SAMPLE_DIVISOR)
            .aggregateCells(null, context.createAggregator(1.0 / SAMPLE_DIVISOR));
    return context
        .runWithinMemory(sample)
        .thenCompose(_ -> context.job.composeTask(this::tryCollectUpToCutoff))
        .thenCompose(
            isExact -> {
              if (isExact) {
                return CompletableFuture.completedFuture(true);
              }
              context.collector.clear();
              return context.collectGroups(context.predicates, null, 1).thenApply(_ -> true);
            });
  }

  private CompletableFuture<Boolean> tryCollectUpToCutoff() {
    GroupBuffer sampleTop = context.collector.combineWorkers();
    if (!isDecidedByKeys(sampleTop)) {
      return CompletableFuture.completedFuture(false);
    }
    context.collector.clear();
    List<RowPredicate> predicates = new ArrayList<>();
    leadingMetrics.stream()
        .flatMap(
            metric ->
                metric.isRatio()
                    ? Stream.of(metric.getNumerator(), metric.getDenominator())
                    : Stream.of(metric))
        .map(Metric.SUMS::indexOf)
        .filter(sumIndex -> sumIndex >= SumLayout.COUNT_COLUMNS)
        .distinct()
        .forEach(sumIndex -> predicates.add(createSignCheck(sumIndex)));
    predicates.addAll(createCutoffPredicates(sampleTop.keys[sampleTop.size - 1]));
    predicates.addAll(context.predicates);
    return context
        .estimateSelectivity(predicates)
        .thenCompose(selectivity -> context.collectGroups(predicates, null, selectivity))
        .thenCompose(
            _ ->
                context.job.runTask(
                    () ->
                        !hasNegativeAmount && isDecidedByKeys(context.collector.combineWorkers())));
  }

  private boolean isDecidedByKeys(GroupBuffer top) {
    int limit = context.query.limit();
    return top.size > limit
        && leadingMetrics.stream()
            .allMatch(
                metric ->
                    MetricReader.of(metric, context.layout)
                            .readRank(top.sums, limit * context.layout.stride, false)
                        == 0);
  }

  private List<RowPredicate> createCutoffPredicates(long cutoffKey) {
    return KeyPredicates.matchKeysUpTo(
        leadingKeys.stream()
            .map(
                sortKey -> {
                  int keyIndex = context.query.groupBy().indexOf((GroupKey) sortKey.field());
                  return new KeyPredicates.Bound(
                      (GroupKey) sortKey.field(),
                      context.encoder.getFields().get(keyIndex),
                      sortKey.descending(),
                      context.encoder.decodeField(cutoffKey, keyIndex));
                })
            .toList(),
        context.scans);
  }

  /**
   * Matches every row until one would lower the amount at {@code sumIndex}, which voids the pass.
   */
  private RowPredicate createSignCheck(int sumIndex) {
    return (batch, matches) -> {
      int count = batch.getSelectedCount();
      long[] amounts = batch.readMeasure(sumIndex);
      long sign = batch.getScan().isRetraction() ? -1 : 1;
      long signBits = 0;
      for (int row = 0; row < count; row++) {
        signBits |= amounts[row] * sign;
      }
      if (signBits < 0) {
        hasNegativeAmount = true;
      }
      Arrays.fill(matches, 0, count, hasNegativeAmount ? 0 : 1);
    };
  }
}
