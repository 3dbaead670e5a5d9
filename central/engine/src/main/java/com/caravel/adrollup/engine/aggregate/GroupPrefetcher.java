package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.schedule.Job;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the rounds of a merge that reads one plan's groups in ascending ranges of {@link
 * GroupHash}. A scan per round would take quadratic time, so one scan aggregates as many further
 * ranges as fit in memory. Thread-safe.
 */
public final class GroupPrefetcher {
  /** The key, five sums, and the hash with its index. */
  private static final int BYTES_PER_GROUP = 8 * Long.BYTES;

  /** A window is expected to be this full, so that random variation rarely overflows it. */
  private static final double FILL_FACTOR = 0.8;

  private static final int MIN_RANGES_PER_WINDOW = 2;

  /** The number of groups in all ranges of the current merge, or 0 if it is unknown. */
  private long estimatedGroupCount;

  private @Nullable Window window;

  /** The groups of {@code range}, or none if they exceeded the lease. */
  private record Window(
      GroupSelection range,
      Resources.Lease lease,
      CompletableFuture<Optional<GroupWindow>> groups) {
    boolean containsSelection(GroupSelection selection) {
      return selection.kind() == GroupSelection.Kind.UNORDERED
          && selection.hashStart() >= range.hashStart()
          && selection.hashEnd() <= range.hashEnd()
          && sharesGroupsWith(selection);
    }

    boolean sharesGroupsWith(GroupSelection selection) {
      return Objects.equals(selection.shape(), range.shape())
          && selection.scope().equals(range.scope());
    }
  }

  /** Returns {@code selection} if an earlier scan has aggregated its groups. */
  public synchronized CompletableFuture<Optional<PartialResult>> findGroups(
      GroupSelection selection, Job job) {
    return window == null || !window.containsSelection(selection)
        ? CompletableFuture.completedFuture(Optional.empty())
        : window
            .groups()
            .thenCompose(
                groups -> job.runTask(() -> groups.map(found -> found.selectGroups(selection))));
  }

  /**
   * Computes the selection of {@code aggregation}, which has at most {@code keySpace} groups. All
   * calls must have the same range, filter and keys.
   */
  public CompletableFuture<PartialResult> runAggregation(
      Aggregation aggregation, LongSupplier keySpace) {
    GroupSelection selection = aggregation.selection();
    if (selection.kind() != GroupSelection.Kind.UNORDERED || !selection.hashes().isEmpty()) {
      return aggregation.run();
    }
    if (selection.hashEnd() - selection.hashStart() == GroupHash.LIMIT) {
      return startMerge(aggregation, keySpace).thenApply(this::recordGroupCount);
    }
    return prefetchGroups(aggregation)
        .thenCompose(
            groups -> groups.map(CompletableFuture::completedFuture).orElseGet(aggregation::run));
  }

  /** Frees the prefetched groups. */
  public synchronized void releaseMemory() {
    if (window != null) {
      window.lease().close();
      window = null;
    }
  }

  /**
   * A merge first asks for all groups. If they exceed its maximum, they are kept for its ranges.
   */
  private CompletableFuture<PartialResult> startMerge(
      Aggregation aggregation, LongSupplier keySpace) {
    releaseMemory();
    GroupSelection selection = aggregation.selection();
    long maxGroupCount = aggregation.scans().getRowCount();
    if (maxGroupCount > selection.maxRowCount()) {
      maxGroupCount = Math.min(maxGroupCount, keySpace.getAsLong());
    }
    if (maxGroupCount <= selection.maxRowCount()) {
      return aggregation.run();
    }
    Resources.Lease lease = leaseMemory(aggregation, maxGroupCount * BYTES_PER_GROUP);
    GroupSelection range =
        selection.selectRange(0, GroupHash.LIMIT, countFittingGroups(lease, selection));
    return aggregation
        .withSelection(range)
        .run(
            context -> {
              long groupCount = context.collector.countGroups();
              if (groupCount <= selection.maxRowCount() || groupCount > range.maxRowCount()) {
                return context.job.runTask(context.collector::buildResult);
              }
              return GroupWindow.indexGroups(context)
                  .thenApply(
                      groups -> {
                        lease.close();
                        retainWindow(
                            new Window(
                                range,
                                leaseMemory(aggregation, groupCount * BYTES_PER_GROUP),
                                CompletableFuture.completedFuture(groups)),
                            groupCount);
                        return PartialResult.createEmpty(aggregation.query())
                            .withOmittedGroupCount(groupCount);
                      });
            })
        .whenComplete((_, _) -> lease.close());
  }

  private synchronized void retainWindow(Window filled, long groupCount) {
    releaseMemory();
    window = filled;
    if (filled.lease().byteCount() < groupCount * BYTES_PER_GROUP) {
      releaseMemory();
    }
  }

  private synchronized PartialResult recordGroupCount(PartialResult result) {
    estimatedGroupCount = result.getRowCount() + result.getOmittedGroupCount();
    return result;
  }

  private synchronized CompletableFuture<Optional<PartialResult>> prefetchGroups(
      Aggregation aggregation) {
    GroupSelection selection = aggregation.selection();
    if (estimatedGroupCount > 0
        && (window == null
            || !window.sharesGroupsWith(selection)
            || selection.hashEnd() > window.range().hashEnd())) {
      advanceWindow(aggregation);
    }
    return findGroups(selection, aggregation.job());
  }

  private void advanceWindow(Aggregation aggregation) {
    releaseMemory();
    GroupSelection selection = aggregation.selection();
    int remainingWidth = GroupHash.LIMIT - selection.hashStart();
    double bytesPerHash =
        (double) estimatedGroupCount * BYTES_PER_GROUP / FILL_FACTOR / GroupHash.LIMIT;
    Resources.Lease lease =
        leaseMemory(aggregation, (long) (bytesPerHash * remainingWidth) + BYTES_PER_GROUP);
    long width = Math.min(remainingWidth, (long) (lease.byteCount() / bytesPerHash));
    if (width / MIN_RANGES_PER_WINDOW < selection.hashEnd() - selection.hashStart()) {
      lease.close();
      return;
    }
    GroupSelection range =
        selection.selectRange(
            selection.hashStart(),
            selection.hashStart() + (int) width,
            countFittingGroups(lease, selection));
    window =
        new Window(range, lease, aggregation.withSelection(range).run(GroupWindow::indexGroups));
  }

  private static Resources.Lease leaseMemory(Aggregation aggregation, long maxBytes) {
    return aggregation.resources().leaseMemory(maxBytes, aggregation.job().getPriority());
  }

  /** The groups of one round need no lease. */
  private static int countFittingGroups(Resources.Lease lease, GroupSelection selection) {
    return Math.clamp(
        lease.byteCount() / BYTES_PER_GROUP, selection.maxRowCount(), Integer.MAX_VALUE);
  }
}
