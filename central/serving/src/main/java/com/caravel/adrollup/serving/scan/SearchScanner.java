package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.ScanStats;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one round of a report's search, and decides when a scan computes more groups than the round
 * needs, for the later ones.
 *
 * @param report has all sums that the search's rounds usually need
 */
record SearchScanner(
    TableEngine engine, GroupCache cache, GroupCache.Search search, ReportQuery report, Job job) {
  /** Keeping a group costs as much as reading four rows, so this adds a sixteenth at most. */
  private static final int FIRST_ROWS_PER_GROUP = 64;

  /** A search that has come back once is likely to come back again. */
  private static final int REPEATED_ROWS_PER_GROUP = 4;

  /** The same for the groups that a scan finds, which are often far fewer than its plan allows. */
  private static final int COUNTED_ROWS_PER_GROUP = 24;

  /** Runs on a pool thread. */
  CompletableFuture<PartialResult> computeGroups(ScanInput input) {
    GroupSelection selection = input.selection();
    Optional<GroupCache.Window> window = search.findWindow(input);
    if (window.isPresent()) {
      return readWindow(input, window.get());
    }
    // A scan costs about the same for any range of hashes.
    long width = (long) selection.hashEnd() - selection.hashStart();
    // The ranges suit the largest source, so a smaller one can keep more of them.
    long estimatedWidth = search.estimateWindowWidth() / Math.max(1, width) * width;
    long windowWidth =
        estimatedWidth > width
            ? estimatedWidth
            : width * (cache.maxGroupCount / Math.max(1, selection.maxRowCount()));
    if (selection.kind() == GroupSelection.Kind.UNORDERED
        && selection.hashes().isEmpty()
        && input.query().having().isEmpty()
        && width < GroupHash.LIMIT
        && windowWidth > width) {
      int end = (int) Math.min(GroupHash.LIMIT, selection.hashStart() + windowWidth);
      return fillWindow(
          input, selection.selectRange(selection.hashStart(), end, cache.maxGroupCount));
    }
    return engine
        .tryScan(
            input,
            job,
            plan -> new TableEngine.FullScan(computeMaxRowCount(plan), computeMaxKeptCount(plan)))
        .thenCompose(
            attempt -> {
              if (selection.scope().nonZeroSums().isEmpty()) {
                search.addScannedRows(attempt.stats().getTotalRowCount());
              }
              attempt.allGroups().ifPresent(groups -> keepGroups(input, groups));
              return attempt
                  .groups()
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(
                      () ->
                          fillWindow(input, selectAllGroups(input))
                              .thenApply(
                                  rows -> rows.withStats(rows.getStats().plus(attempt.stats()))));
            });
  }

  /** Returns the size of the leaves beyond which it is better to compute and keep all groups. */
  private long computeMaxRowCount(ScanPlan plan) {
    GroupSelection selection = plan.selection;
    int minRowCount = engine.getTuning().minPruningRowCount();
    boolean isRepeated = search.getScannedRowCount() >= minRowCount;
    boolean isRestricted = !selection.scope().equals(RowScope.ALL) || selection.restrictsHashes();
    double groupCount = plan.countMaxGroups();
    if (countsAllGroups(plan.input) && groupCount > selection.maxRowCount()) {
      return minRowCount;
    }
    if (groupCount > cache.maxGroupCount
        || !selection.scope().nonZeroSums().isEmpty()
        || (isRestricted && !isRepeated)) {
      return Long.MAX_VALUE;
    }
    long rowsPerGroup = isRepeated ? REPEATED_ROWS_PER_GROUP : FIRST_ROWS_PER_GROUP;
    return Math.max(
        (long) (groupCount * rowsPerGroup),
        Math.max(minRowCount, isRestricted ? plan.profile.rowCount() / 2 : 0));
  }

  /**
   * Leading groups are mostly followed by a lookup. If the tables are not ordered by a key of the
   * report, that reads about all leaves again.
   */
  private int computeMaxKeptCount(ScanPlan plan) {
    GroupSelection selection = plan.selection;
    if (selection.kind() != GroupSelection.Kind.LEADING
        || !selection.scope().equals(RowScope.ALL)
        || selection.restrictsHashes()
        || !plan.query.having().isEmpty()
        || plan.profile.rowCount() < engine.getTuning().minPruningRowCount()
        || plan.sources.stream().allMatch(source -> source.isOrderedByAny(plan.keys.axes))) {
      return 0;
    }
    return (int) Math.min(cache.maxGroupCount, plan.profile.rowCount() / COUNTED_ROWS_PER_GROUP);
  }

  private void keepGroups(ScanInput input, PartialResult groups) {
    GroupSelection all = selectAllGroups(input.query().getRequiredSums());
    GroupCache.Window window =
        new GroupCache.Window(all.adaptQuery(report), all, new CompletableFuture<>());
    if (search.claimWindow(input, window).equals(window)) {
      search.fillWindow(window, groups);
    }
  }

  /** Returns whether an exchange follows if {@code input} has more groups than it allows. */
  private boolean countsAllGroups(ScanInput input) {
    GroupSelection selection = input.selection();
    return selection.kind() == GroupSelection.Kind.UNORDERED
        && selection.scope().equals(RowScope.ALL)
        && !selection.restrictsHashes()
        && input.query().having().isEmpty()
        && selection.maxRowCount() < cache.maxGroupCount;
  }

  private GroupSelection selectAllGroups(ScanInput input) {
    Set<Metric> sums = new TreeSet<>(report.getRequiredSums());
    sums.addAll(input.query().getRequiredSums());
    return selectAllGroups(sums);
  }

  private GroupSelection selectAllGroups(Set<Metric> requiredSums) {
    Set<Metric> sums = new TreeSet<>(requiredSums);
    sums.add(Metric.EVENTS);
    return new Subquery(report)
        .changeQuery(builder -> builder.metrics(List.copyOf(sums)))
        .selectAllGroups(cache.maxGroupCount, List.of());
  }

  private CompletableFuture<PartialResult> fillWindow(ScanInput input, GroupSelection selection) {
    ReportQuery query = selection.adaptQuery(report);
    GroupCache.Window created = new GroupCache.Window(query, selection, new CompletableFuture<>());
    GroupCache.Window window = search.claimWindow(input, created);
    if (!window.equals(created)) {
      return readWindow(input, window);
    }
    return Futures.invokeSafely(() -> engine.runScan(input.widenSelection(query, selection), job))
        .thenCompose(
            groups -> {
              search.fillWindow(window, groups);
              if (!groups.isTruncated()) {
                return CompletableFuture.completedFuture(
                    window.selectGroups(input, groups, groups.getStats()));
              }
              return countsAllGroups(input)
                      && groups.getOmittedGroupCount() > input.selection().maxRowCount()
                  ? CompletableFuture.completedFuture(
                      groups.withSums(input.query().getRequiredSums(), groups::getSums))
                  : engine.runScan(input, job);
            })
        .whenComplete((_, _) -> window.groups().complete(Optional.empty()));
  }

  private CompletableFuture<PartialResult> readWindow(ScanInput input, GroupCache.Window window) {
    return window
        .groups()
        .thenCompose(
            groups ->
                job.composeTask(
                    () ->
                        groups.isEmpty()
                            ? engine.runScan(input, job)
                            : CompletableFuture.completedFuture(
                                window.selectGroups(input, groups.get(), ScanStats.NONE))));
  }
}
