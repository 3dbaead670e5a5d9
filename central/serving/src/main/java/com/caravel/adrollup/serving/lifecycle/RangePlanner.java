package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.serving.shard.CutoffGrid;
import com.caravel.adrollup.serving.shard.OpenDays;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Divides one open day into the ranges of saving that should have tables. The result is a function
 * of what the replicas have listed, so all nodes compute the same one.
 *
 * @param replicasByShard the lists of the answering replicas
 * @param minRowCount the fewest bodies of a range
 * @param minDayRowCount the same for a day's first range
 */
record RangePlanner(
    CutoffGrid grid,
    long dayStartMs,
    SortedMap<Integer, List<OpenDays>> replicasByShard,
    long minRowCount,
    long minDayRowCount) {
  /**
   * A range has at least the inverse of this share of the earlier rows, so late events get few
   * tables.
   */
  private static final int MIN_SHARE_DIVISOR = 1024;

  /**
   * One range's rows.
   *
   * @param sealsByShard omits the shards without any
   * @param isNewest whether it ends with one of the last periods, and so is neither a join nor part
   *     of the backlog after a replay
   */
  record PlannedRange(SavedRange saved, SortedMap<Integer, Seal> sealsByShard, boolean isNewest) {
    long countRows() {
      return sealsByShard.values().stream().mapToLong(seal -> seal.digest().rowCount()).sum();
    }
  }

  /**
   * Returns the latest cutoff that two replicas of each shard have reached, or its only answering
   * one.
   */
  long findCommonCutoffMs() {
    return replicasByShard.values().stream()
        .mapToLong(
            replicas -> {
              long[] cutoffsMs =
                  replicas.stream()
                      .mapToLong(replica -> replica.getLatestCutoffMs(grid, dayStartMs))
                      .sorted()
                      .toArray();
              return cutoffsMs[Math.max(0, cutoffsMs.length - 2)];
            })
        .min()
        .orElseThrow();
  }

  /**
   * Returns consecutive ranges from the start of the day to at most {@code cutoffMs}, or nothing if
   * a shard has no replica that knows one of them.
   */
  Optional<List<PlannedRange>> planRanges(long cutoffMs) {
    List<PlannedRange> ranges = new ArrayList<>();
    long earlierRowCount = 0;
    for (long timeMs = findFirstTimeMs(); timeMs < cutoffMs; ) {
      long endMs = grid.findJoinedEndMs(timeMs, cutoffMs);
      SavedRange saved =
          new SavedRange(
              ranges.isEmpty() ? SavedRange.START_MS : ranges.getLast().saved.toMs(), endMs);
      Optional<SortedMap<Integer, Seal>> seals = electSeals(saved);
      if (seals.isEmpty()) {
        return Optional.empty();
      }
      PlannedRange range = new PlannedRange(saved, seals.get(), grid.isRecent(endMs, cutoffMs));
      // Rows after a closed day's last range would make reports divide its sealed segments.
      boolean isLast = endMs == grid.getFinalCutoffMs(dayStartMs) && !ranges.isEmpty();
      if (range.countRows()
          >= (isLast
              ? 1
              : Math.max(
                  minRowCount,
                  ranges.isEmpty() ? minDayRowCount : earlierRowCount / MIN_SHARE_DIVISOR))) {
        ranges.add(range);
        earlierRowCount += range.countRows();
      }
      timeMs = endMs;
    }
    return Optional.of(ranges);
  }

  private long findFirstTimeMs() {
    return replicasByShard.values().stream()
        .flatMap(List::stream)
        .flatMap(replica -> replica.findDay(dayStartMs).stream())
        .flatMapToLong(day -> day.digestsByEnd().streamKeys().limit(1))
        .map(endMs -> endMs - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Optional<SortedMap<Integer, Seal>> electSeals(SavedRange saved) {
    SortedMap<Integer, Seal> sealsByShard = new TreeMap<>();
    for (Map.Entry<Integer, List<OpenDays>> shard : replicasByShard.entrySet()) {
      Seal seal =
          SealMonitor.electSeals(
                  shard.getValue().stream()
                      .flatMap(replica -> replica.findSeal(grid, dayStartMs, saved).stream()))
              .get(dayStartMs);
      if (seal == null) {
        return Optional.empty();
      } else if (!seal.digest().equals(RowDigest.EMPTY)) {
        sealsByShard.put(shard.getKey(), seal);
      }
    }
    return Optional.of(sealsByShard);
  }
}
