package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.store.FoldSum;
import com.caravel.adrollup.store.HourDigest;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentMetadata;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Implements {@link com.caravel.adrollup.store.ShardStore#takeFoldSums}. For the event loop only.
 */
final class FoldLedger {
  private static final RowDigest NO_ROWS = new RowDigest(0, 0);

  private final StoreState state;
  private final FoldExecutor folds;
  private CompletableFuture<Checkpoint> lastCheckpoint;

  /**
   * Sums of the digest terms of all bodies, winners or not.
   *
   * @param otherSum that of the unflushed rows, and of all copies that were not stored
   * @param termSumsByGroup those of the rows that were passed to folds
   */
  private record Checkpoint(
      Coverage coverage,
      Retention retention,
      NavigableMap<Long, RowDigest> flushedByDay,
      long otherSum,
      Map<String, Long> termSumsByGroup) {
    static Checkpoint of(StoreView view, long copySum, Map<String, Long> termSumsByGroup) {
      NavigableMap<Long, RowDigest> flushedByDay = new TreeMap<>();
      for (Partition partition : view.version().getContents().partitions()) {
        for (Segment segment : partition.segments()) {
          SegmentMetadata metadata = segment.getMetadata();
          long sum =
              Stream.concat(metadata.digests().stream(), metadata.supersededAdjustments().stream())
                  .mapToLong(HourDigest::digest)
                  .sum();
          long rowCount = metadata.digests().stream().mapToLong(HourDigest::rowCount).sum();
          flushedByDay.merge(
              partition.getDayStartMs(), new RowDigest(rowCount, sum), RowDigest::plus);
        }
      }
      long rawFloorMs = view.progress().retention().rawFloorMs();
      long unflushedSum =
          view.listMemtables().stream()
              .mapToLong(
                  memtable ->
                      memtable.computeChecksum(null, rawFloorMs, Long.MAX_VALUE, Long.MAX_VALUE))
              .sum();
      return new Checkpoint(
          view.progress().coverage(),
          view.progress().retention(),
          flushedByDay,
          unflushedSum + copySum,
          termSumsByGroup);
    }

    List<FoldSum> subtractEarlier(Checkpoint earlier) {
      Coverage batches = coverage.difference(earlier.coverage);
      long unattributedSum = computeGrowth(earlier) - (sumTerms() - earlier.sumTerms());
      return batches.getStreams().stream()
          .map(StreamId::group)
          .distinct()
          .map(
              group ->
                  new FoldSum(
                      group,
                      batches.filterByGroup(group),
                      unattributedSum + getTermSum(group) - earlier.getTermSum(group)))
          .toList();
    }

    private long getTermSum(String group) {
      return termSumsByGroup.getOrDefault(group, 0L);
    }

    private long sumTerms() {
      return termSumsByGroup.values().stream().mapToLong(Long::longValue).sum();
    }

    /**
     * Leaves out the days that have expired or that a purge has shrunk since earlier. If rows were
     * flushed into such a day meanwhile, the sum lacks them, so it confirms nothing that is false.
     */
    private long computeGrowth(Checkpoint earlier) {
      NavigableSet<Long> days = new TreeSet<>(flushedByDay.keySet());
      days.addAll(earlier.flushedByDay.keySet());
      long growth = otherSum - earlier.otherSum;
      for (long day : days.tailSet(retention.rawFloorMs())) {
        RowDigest before = earlier.flushedByDay.getOrDefault(day, NO_ROWS);
        RowDigest after = flushedByDay.getOrDefault(day, NO_ROWS);
        if (after.rowCount() >= before.rowCount() || retention.purgedAdvertisers().isEmpty()) {
          growth += after.digest() - before.digest();
        }
      }
      return growth;
    }
  }

  FoldLedger(StoreState state, FoldExecutor folds) {
    this.state = state;
    this.folds = folds;
    lastCheckpoint =
        CompletableFuture.completedFuture(
            Checkpoint.of(state.getView(), folds.getCopySum(), folds.getTermSumsByGroup()));
  }

  CompletableFuture<List<FoldSum>> takeSums() {
    StoreView view = state.getView();
    long copySum = folds.getCopySum();
    Map<String, Long> termSumsByGroup = folds.getTermSumsByGroup();
    CompletableFuture<Checkpoint> previous = lastCheckpoint;
    // It reads only footers and memtables, which are on the heap, so it needs no pin.
    lastCheckpoint =
        state
            .getLoop()
            .offload(WorkerPool.DISK, () -> Checkpoint.of(view, copySum, termSumsByGroup));
    return lastCheckpoint.thenCombine(previous, Checkpoint::subtractEarlier);
  }
}
