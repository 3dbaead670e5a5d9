package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The slots of a layer, no two of which share a group of {@code query}, as one source. Each slot
 * first returns a few times its equal share of a selection's rows, and only those that may have
 * more are asked again. Confined to the event loop.
 */
record DisjointSlots(ReportRoute route, LayerScanner scanner, ReportQuery query, boolean isSimple) {
  private static final int SHARE_FACTOR = 6;

  /** Repeating a costly scan would double the report's time, so its first share is larger. */
  private static final int COSTLY_SHARE_FACTOR = 24;

  private static final int EXTRA_ROW_COUNT = 16;

  /** Returns {@code selection} of the groups of all slots. */
  CompletableFuture<PartialResult> fetchGroups(GroupSelection selection) {
    if (selection.kind() == GroupSelection.Kind.UNORDERED
        || selection.kind() == GroupSelection.Kind.PROBE) {
      return fetchAllGroups(selection);
    }
    ReportQuery report = selection.adaptQuery(query);
    if (report.limit() <= selection.maxRowCount()) {
      return fetchLeadingGroups(selection, report);
    }
    return fetchAllGroups(selection.toUnordered(query))
        .thenCompose(
            groups -> {
              if (groups.isTruncated()) {
                throw ResultFinisher.createTooLargeError(selection.maxRowCount());
              }
              return route.runTask(
                  groups.getRowCount(),
                  () -> ResultFinisher.sortRows(report, groups, report.limit()));
            });
  }

  /** Returns at least the groups of {@code candidates}, each of which only its slot looks up. */
  CompletableFuture<PartialResult> lookUpGroups(Subquery subquery, PartialResult candidates) {
    return route
        .runTask(
            Long.MAX_VALUE,
            () ->
                Arrays.stream(
                        Objects.requireNonNull(scanner.groupPartitioner).divideRows(candidates))
                    .map(
                        rows ->
                            rows.length == 0
                                ? Optional.<GroupSelection>empty()
                                : Optional.of(subquery.selectLookup(candidates.selectRows(rows))))
                    .toList())
        .thenCompose(
            lookups -> {
              ScanTiming timing = scanner.startTiming();
              return fetchSlots(
                  index ->
                      lookups
                          .get(scanner.layer.getPartitionIndex(index))
                          .map(lookup -> scanner.fetchGroups(index, lookup, timing))
                          .orElseGet(
                              () ->
                                  CompletableFuture.completedFuture(
                                      PartialResult.createEmpty(subquery.query()))));
            })
        .thenCompose(parts -> joinGroups(parts, Integer.MAX_VALUE));
  }

  private CompletableFuture<PartialResult> fetchAllGroups(GroupSelection selection) {
    int maxRowCount = selection.maxRowCount();
    GroupSelection shares = selection.withMaxRowCount(computeShare(maxRowCount, selection));
    return fetchSlots(index -> scanner.fetchGroups(index, shares))
        .thenCompose(
            parts ->
                selection.kind() == GroupSelection.Kind.PROBE || countGroups(parts) > maxRowCount
                    ? CompletableFuture.completedFuture(parts)
                    : fetchAgain(parts, selection, PartialResult::isTruncated))
        .thenCompose(parts -> joinGroups(parts, maxRowCount));
  }

  private CompletableFuture<PartialResult> fetchLeadingGroups(
      GroupSelection selection, ReportQuery report) {
    GroupSelection shares =
        selection.withShapeOf(
            report.toBuilder().limit(computeShare(report.limit(), selection)).build());
    return fetchSlots(index -> scanner.fetchShare(index, shares, isSimple ? 0 : report.limit()))
        .thenCompose(
            parts ->
                joinReports(report, parts)
                    .thenCompose(
                        union ->
                            parts.stream().noneMatch(part -> mayHaveMore(report, part, union))
                                ? CompletableFuture.completedFuture(union)
                                : fetchAgain(
                                        parts, selection, part -> mayHaveMore(report, part, union))
                                    .thenCompose(longer -> joinReports(report, longer))));
  }

  /** Replaces each of {@code parts} that {@code isShort} accepts by {@code selection}. */
  private CompletableFuture<List<PartialResult>> fetchAgain(
      List<PartialResult> parts, GroupSelection selection, Predicate<PartialResult> isShort) {
    return fetchSlots(
        index ->
            isShort.test(parts.get(index))
                ? scanner
                    .fetchGroups(index, selection)
                    .thenApply(
                        rows -> rows.withStats(rows.getStats().plus(parts.get(index).getStats())))
                : CompletableFuture.completedFuture(parts.get(index)));
  }

  private CompletableFuture<List<PartialResult>> fetchSlots(
      IntFunction<CompletableFuture<PartialResult>> fetcher) {
    return Futures.collectAll(
        IntStream.range(0, scanner.getSlotCount()).mapToObj(fetcher).toList());
  }

  /** Returns all groups of {@code parts}, or none and a lower bound of their number. */
  private CompletableFuture<PartialResult> joinGroups(List<PartialResult> parts, int maxRowCount) {
    long groupCount = countGroups(parts);
    boolean fits =
        groupCount <= maxRowCount && parts.stream().noneMatch(PartialResult::isTruncated);
    return route.runTask(
        fits ? groupCount : 0,
        () ->
            (fits
                    ? ResultMerger.mergeResults(parts)
                    : parts.getFirst().selectRows(new int[0]).withOmittedGroupCount(groupCount))
                .withStats(ScanStats.sumStats(parts))
                .withProfile(PlanProfile.combineProfiles(parts)));
  }

  private CompletableFuture<PartialResult> joinReports(
      ReportQuery report, List<PartialResult> parts) {
    return route.runTask(
        parts.stream().mapToLong(PartialResult::getRowCount).sum(),
        () ->
            ResultFinisher.combineDisjointReports(report, parts, report.limit())
                .withProfile(PlanProfile.combineProfiles(parts)));
  }

  /** Returns how many of {@code rowCount} rows one slot first returns. */
  private int computeShare(int rowCount, GroupSelection selection) {
    boolean isCheap =
        isSimple
            || selection.kind() == GroupSelection.Kind.PROBE
            || !selection.scope().nonZeroSums().isEmpty();
    long factor = isCheap ? SHARE_FACTOR : COSTLY_SHARE_FACTOR;
    return (int) Math.min(rowCount, factor * rowCount / scanner.getSlotCount() + EXTRA_ROW_COUNT);
  }

  private static long countGroups(List<PartialResult> parts) {
    return parts.stream().mapToLong(part -> part.getRowCount() + part.getOmittedGroupCount()).sum();
  }

  /** Returns whether a group that {@code part} omitted could be in the report. */
  private static boolean mayHaveMore(ReportQuery report, PartialResult part, PartialResult union) {
    return part.isTruncated()
        && part.getRowCount() < report.limit()
        && (union.getRowCount() < report.limit()
            || new RowOrder(report.groupBy(), report.getTotalOrder())
                    .compareRows(part, part.getRowCount() - 1, union, union.getRowCount() - 1)
                < 0);
  }
}
