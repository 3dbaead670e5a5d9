package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.SavedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The digests by advertiser of one replica's bodies of a UTC day, up to a cutoff of saving.
 * Checksums tie them to the rows, so they are valid for every snapshot that has the same checksums,
 * and no change of the store has to invalidate them. Immutable.
 *
 * @param ranges the non-empty ones between the kept cutoffs, ascending
 */
record OpenDay(long dayStartMs, long latestCutoffMs, List<Range> ranges) {
  /**
   * The bodies that were saved after those of the previous range, and before {@code toMs}.
   *
   * @param startChecksum the {@link SavedRows#computeChecksum} of all earlier bodies
   * @param endChecksum the same at {@code toMs}
   * @param total the sum of {@code advertisers}
   */
  record Range(
      long toMs, long startChecksum, long endChecksum, DigestMap advertisers, RowDigest total) {
    Range joinRange(Range next) {
      return new Range(
          next.toMs,
          startChecksum,
          next.endChecksum,
          DigestMap.sumMaps(List.of(advertisers, next.advertisers)),
          total.plus(next.total));
    }

    Range withEnd(long newToMs) {
      return new Range(newToMs, startChecksum, endChecksum, advertisers, total);
    }
  }

  /**
   * The shards' cubes of a day take about as long as the inverse of this share of its rows read
   * raw.
   */
  private static final int RAW_SHARE_DIVISOR = 64;

  /** The same for a report by publisher or placement, whose cubes have far more rows, if any. */
  private static final int INVENTORY_RAW_SHARE_DIVISOR = 4;

  static OpenDay createEmpty(long dayStartMs) {
    return new OpenDay(dayStartMs, SavedRange.START_MS, List.of());
  }

  /**
   * Returns the digest of the bodies of {@code advertiser} that were saved before {@code cutoffMs},
   * unless {@code rows} have others than this day knows, or the cutoff would make a report read so
   * many of its rows raw, although they have cubes, that the shards would be faster. It may always
   * read {@code maxDividedRows}.
   */
  Optional<RowDigest> findDigest(
      SavedRows rows, long advertiser, long cutoffMs, long maxDividedRows, boolean readsInventory) {
    List<Range> earlier = listRanges(new SavedRange(SavedRange.START_MS, cutoffMs));
    long advertiserRowCount =
        earlier.stream()
            .mapToLong(range -> range.advertisers.getDigest(advertiser).rowCount())
            .sum();
    double share =
        (double) advertiserRowCount
            / Math.max(1, earlier.stream().mapToLong(range -> range.total.rowCount()).sum());
    int divisor = readsInventory ? INVENTORY_RAW_SHARE_DIVISOR : RAW_SHARE_DIVISOR;
    return share * (double) rows.countDividedRows(dayStartMs, cutoffMs)
                <= (double) Math.max(maxDividedRows, advertiserRowCount / divisor)
            && rows.computeChecksum(dayStartMs, cutoffMs) == getEndChecksum(earlier)
            && !rows.hasUnflushedBodies(advertiser, dayStartMs, cutoffMs)
        ? Optional.of(
            earlier.stream()
                .map(range -> range.advertisers.getDigest(advertiser))
                .reduce(RowDigest.EMPTY, RowDigest::plus))
        : Optional.empty();
  }

  /** Returns the ranges that together have the digest of {@code seal}, if there are any. */
  Optional<List<Range>> findRanges(Seal seal) {
    List<Range> selected = listRanges(seal.saved());
    return selected.stream()
            .map(Range::total)
            .reduce(RowDigest.EMPTY, RowDigest::plus)
            .equals(seal.digest())
        ? Optional.of(selected)
        : Optional.empty();
  }

  OpenDays.Day describeDigests() {
    SortedMap<Long, RowDigest> digestsByEnd = new TreeMap<>();
    ranges.forEach(range -> digestsByEnd.put(range.toMs, range.total));
    return new OpenDays.Day(dayStartMs, latestCutoffMs, DigestMap.of(digestsByEnd));
  }

  /**
   * Returns the digests of {@code rows} up to {@code cutoffMs}. It reads the rows after the last
   * range that they still match.
   */
  OpenDay updateDigests(SavedRows rows, CutoffGrid grid, long cutoffMs) {
    if (cutoffMs == SavedRange.START_MS
        || (cutoffMs == latestCutoffMs
            && rows.computeChecksum(dayStartMs, cutoffMs) == getEndChecksum(ranges))) {
      return this;
    }
    List<Range> updated = new ArrayList<>(ranges.subList(0, countValidRanges(rows, cutoffMs)));
    long fromMs = updated.isEmpty() ? SavedRange.START_MS : updated.getLast().toMs;
    // Times of saving that are unknown or before the day all belong to its first range.
    long timeMs =
        updated.isEmpty() ? Math.max(dayStartMs - 1, rows.findMinSavedAtMs(dayStartMs)) : fromMs;
    LongStream.Builder cutoffs = LongStream.builder().add(fromMs);
    while (timeMs < cutoffMs) {
      timeMs = grid.findKeptCutoffMs(timeMs, cutoffMs);
      cutoffs.add(timeMs);
    }
    long[] cutoffsMs = cutoffs.build().toArray();
    List<SavedRows.RangeDigests> digests =
        cutoffsMs.length == 1 ? List.of() : rows.computeDigests(dayStartMs, cutoffsMs);
    for (int index = 0; index < digests.size(); index++) {
      SavedRows.RangeDigests added = digests.get(index);
      if (added.checksum() != 0) {
        long startChecksum = getEndChecksum(updated);
        updated.add(
            new Range(
                cutoffsMs[index + 1],
                startChecksum,
                startChecksum + added.checksum(),
                DigestMap.of(added.digestsByAdvertiser()),
                added.digestsByAdvertiser().values().stream()
                    .reduce(RowDigest.EMPTY, RowDigest::plus)));
      }
    }
    return new OpenDay(dayStartMs, cutoffMs, joinRanges(updated, grid, cutoffMs));
  }

  /** A checksum covers all earlier ranges, so the valid ones are a prefix. Mostly that is all. */
  private int countValidRanges(SavedRows rows, long cutoffMs) {
    int validCount = 0;
    int maxCount = listRanges(new SavedRange(SavedRange.START_MS, cutoffMs)).size();
    for (int count = maxCount;
        validCount < maxCount;
        count = Math.ceilDiv(validCount + maxCount, 2)) {
      Range last = ranges.get(count - 1);
      if (rows.computeChecksum(dayStartMs, last.toMs) == last.endChecksum) {
        validCount = count;
      } else {
        maxCount = count - 1;
      }
    }
    return validCount;
  }

  private static List<Range> joinRanges(List<Range> ranges, CutoffGrid grid, long latestCutoffMs) {
    List<Range> joined = new ArrayList<>();
    for (Range range : ranges) {
      Range moved = range.withEnd(grid.findKeptCutoffMs(range.toMs - 1, latestCutoffMs));
      joined.add(
          !joined.isEmpty() && joined.getLast().toMs == moved.toMs
              ? joined.removeLast().joinRange(moved)
              : moved);
    }
    return List.copyOf(joined);
  }

  private List<Range> listRanges(SavedRange saved) {
    return ranges.stream()
        .filter(range -> range.toMs > saved.fromMs() && range.toMs <= saved.toMs())
        .toList();
  }

  private static long getEndChecksum(List<Range> ranges) {
    return ranges.isEmpty() ? 0 : ranges.getLast().endChecksum;
  }
}
