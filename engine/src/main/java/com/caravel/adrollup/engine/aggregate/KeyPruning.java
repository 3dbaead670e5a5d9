package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.KeyPredicates;
import com.caravel.adrollup.engine.scan.RowPredicate;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Speeds up a top-N whose order starts with group keys. The top-N of a sample gives a cutoff key,
 * and the full pass filters out the rows that follow it. The groups that remain are a prefix of the
 * order, so the result is exact if they are more than {@code limit}; otherwise, which {@code
 * having} or retractions can cause, the pass is repeated without the filter.
 */
final class KeyPruning {
  private static final int SAMPLE_DIVISOR = 128;

  private final QueryContext context;
  private final List<SortKey> leadingKeys;

  KeyPruning(QueryContext context) {
    this.context = context;
    leadingKeys =
        context.query.getTotalOrder().stream()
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
        .thenCompose(_ -> context.job.runTask(this::takeCutoffPredicates))
        .thenCompose(this::collectUpToCutoff);
  }

  private List<RowPredicate> takeCutoffPredicates() {
    GroupBuffer top = context.collector.combineWorkers();
    context.collector.clear();
    if (top.size <= context.query.limit()) {
      return List.of();
    }
    return KeyPredicates.matchKeysUpTo(
        leadingKeys.stream()
            .map(
                sortKey -> {
                  int keyIndex = context.query.groupBy().indexOf((GroupKey) sortKey.field());
                  return new KeyPredicates.Bound(
                      context.encoder.getFields().get(keyIndex),
                      sortKey.descending(),
                      context.encoder.decodeField(top.keys[top.size - 1], keyIndex));
                })
            .toList());
  }

  private CompletableFuture<?> collectUpToCutoff(List<RowPredicate> cutoffPredicates) {
    return context
        .collectGroups(
            Stream.concat(cutoffPredicates.stream(), context.predicates.stream()).toList(), null)
        .thenCompose(
            _ ->
                context.job.runTask(
                    () ->
                        cutoffPredicates.isEmpty()
                            || context.collector.combineWorkers().size > context.query.limit()))
        .thenCompose(
            isExact -> {
              if (isExact) {
                return CompletableFuture.completedFuture(true);
              }
              context.collector.clear();
              return context.collectGroups(context.predicates, null).thenApply(_ -> true);
            });
  }
}
