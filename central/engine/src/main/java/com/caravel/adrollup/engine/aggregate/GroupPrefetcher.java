package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves the rounds of a merge that reads one plan's groups in ascending ranges of {@link
 * GroupHash}. A scan per round would take quadratic time, so one scan aggregates as many further
 * ranges as fit in memory. Thread-safe.
 */
public final class GroupPrefetcher {
  /** The key, the index entry and five sums. */
  private static final int BYTES_PER_GROUP = 7 * Long.BYTES;

  /** A window is expected to be this full, so that random variation rarely overflows it. */
  private static final double FILL_FACTOR = 0.8;

  private static final int MIN_RANGES_PER_WINDOW = 2;

  private long estimatedGroupCount;
  private int windowStart;
  private int windowEnd;
  private CompletableFuture<Optional<GroupWindow>> window =
      CompletableFuture.completedFuture(Optional.empty());
  private Resources.@Nullable Lease lease;

  /** Returns the result of {@link Aggregation#run}. All calls must have the same scans and keys. */
  public CompletableFuture<PartialResult> runAggregation(Aggregation aggregation) {
    GroupSelection selection = aggregation.selection();
    if (selection.hashEnd() - selection.hashStart() == GroupHash.LIMIT) {
      return aggregation.run().thenApply(this::startMerge);
    }
    return findWindow(aggregation)
        .thenCompose(
            groups ->
                groups.isPresent()
                    ? aggregation.job().runTask(() -> groups.get().selectGroups(selection))
                    : aggregation.run());
  }

  /** Frees the prefetched groups. */
  public synchronized void releaseMemory() {
    window = CompletableFuture.completedFuture(Optional.empty());
    if (lease != null) {
      lease.close();
    }
  }

  /** The merge first asks for all groups, and so learns how many there are. */
  private synchronized PartialResult startMerge(PartialResult result) {
    if (windowStart > 0) {
      // The ranges that follow start at 0 again.
      releaseMemory();
      windowStart = 0;
      windowEnd = 0;
    }
    estimatedGroupCount = Math.max(estimatedGroupCount, result.getOmittedGroupCount());
    return result;
  }

  private synchronized CompletableFuture<Optional<GroupWindow>> findWindow(
      Aggregation aggregation) {
    GroupSelection selection = aggregation.selection();
    if (selection.hashEnd() > windowEnd && estimatedGroupCount > 1) {
      advanceWindow(aggregation);
    }
    return selection.hashStart() >= windowStart && selection.hashEnd() <= windowEnd
        ? window
        : CompletableFuture.completedFuture(Optional.empty());
  }

  private void advanceWindow(Aggregation aggregation) {
    releaseMemory();
    GroupSelection selection = aggregation.selection();
    int remainingWidth = GroupHash.LIMIT - selection.hashStart();
    double bytesPerHash =
        (double) estimatedGroupCount * BYTES_PER_GROUP / FILL_FACTOR / GroupHash.LIMIT;
    Resources.Lease granted =
        aggregation
            .resources()
            .leaseMemory(
                (long) (bytesPerHash * remainingWidth) + BYTES_PER_GROUP,
                aggregation.job().getPriority());
    long width = Math.min(remainingWidth, (long) (granted.byteCount() / bytesPerHash));
    if (width / MIN_RANGES_PER_WINDOW < selection.hashEnd() - selection.hashStart()) {
      granted.close();
      return;
    }
    lease = granted;
    windowStart = selection.hashStart();
    windowEnd = windowStart + (int) width;
    window =
        aggregation
            .withSelection(
                GroupSelection.ofHashRange(
                    windowStart,
                    windowEnd,
                    Math.clamp(granted.byteCount() / BYTES_PER_GROUP, 1, Integer.MAX_VALUE)))
            .run(GroupWindow::indexGroups);
  }
}
