package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.PlanProfile;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.RowOrder;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.report.GroupSources;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The slots of a layer, no two of which share a group of {@code query}, as one source. For a top-N
 * each first returns a few times its equal share, and only those that may have more of the leading
 * groups are asked again. So it suits queries whose scans are cheap. Confined to the event loop.
 */
record DisjointSlots(ReportRoute route, LayerScanner scanner, ReportQuery query)
    implements GroupSources {
  private static final int SHARE_FACTOR = 6;
  private static final int EXTRA_ROW_COUNT = 16;

  @Override
  public int getSourceCount() {
    return scanner.getSlotCount();
  }

  @Override
  public CompletableFuture<PartialResult> fetchGroups(int index, GroupSelection selection) {
    return scanner.fetchGroups(index, selection);
  }

  /** Returns {@code selection} of the groups of all slots. */
  CompletableFuture<PartialResult> fetchUnion(GroupSelection selection) {
    if (selection.kind() == GroupSelection.Kind.UNORDERED
        || selection.kind() == GroupSelection.Kind.PROBE) {
      return route.context().queries().getGroupOperation().gatherGroups(this, selection);
    }
    ReportQuery report = selection.adaptQuery(query);
    long share = (long) SHARE_FACTOR * report.limit() / getSourceCount() + EXTRA_ROW_COUNT;
    if (share >= report.limit() || report.limit() > selection.maxRowCount()) {
      return fetchSlots(selection, index -> fetchGroups(index, selection)).thenApply(Round::union);
    }
    GroupSelection shares = selection.withShapeOf(report.toBuilder().limit((int) share).build());
    return fetchSlots(selection, index -> fetchGroups(index, shares))
        .thenCompose(
            first ->
                first.parts().stream().noneMatch(part -> mayHaveMore(report, part, first.union()))
                    ? CompletableFuture.completedFuture(first)
                    : fetchSlots(
                        selection,
                        index ->
                            mayHaveMore(report, first.parts().get(index), first.union())
                                ? fetchGroups(index, selection)
                                : CompletableFuture.completedFuture(first.parts().get(index))))
        .thenApply(Round::union);
  }

  private record Round(List<PartialResult> parts, PartialResult union) {}

  private CompletableFuture<Round> fetchSlots(
      GroupSelection selection, IntFunction<CompletableFuture<PartialResult>> fetcher) {
    return Futures.collectAll(IntStream.range(0, getSourceCount()).mapToObj(fetcher).toList())
        .thenCompose(
            parts ->
                route.runTask(
                    parts.stream().mapToLong(PartialResult::getRowCount).sum(),
                    () ->
                        new Round(
                            parts,
                            ResultFinisher.combineDisjointReports(
                                    selection.adaptQuery(query), parts, selection.maxRowCount())
                                .withProfile(PlanProfile.combineProfiles(parts)))));
  }

  /** Returns whether a group that {@code part} omitted could be in the report. */
  private static boolean mayHaveMore(ReportQuery report, PartialResult part, PartialResult union) {
    return part.isTruncated()
        && (union.getRowCount() < report.limit()
            || new RowOrder(report.groupBy(), report.getTotalOrder())
                    .compareRows(part, part.getRowCount() - 1, union, union.getRowCount() - 1)
                < 0);
  }
}
