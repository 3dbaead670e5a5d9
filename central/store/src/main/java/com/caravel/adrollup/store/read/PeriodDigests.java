package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.SavedRows.RangeDigests;
import com.caravel.adrollup.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The digests by advertiser of the bodies that this process has flushed, by UTC day and period of
 * saving. A flush has their hashes at hand, so the next cutoffs need not read the rows again. It is
 * only a cache, which the segments' checksums confirm. Thread-safe.
 */
public final class PeriodDigests {
  private static final int BYTES_PER_ADVERTISER = 104;

  /** The sums of one day and period. Not thread-safe. */
  private static final class Sums {
    final Map<Long, RowDigest> digestsByAdvertiser = new HashMap<>();

    /** It includes the voids. */
    long checksum;
  }

  private final long maxEntryCount = getMaxBytes() / BYTES_PER_ADVERTISER;

  /** By the start of the day, and then by the number of the period. */
  private final NavigableMap<Long, NavigableMap<Long, Sums>> sumsByDay = new TreeMap<>();

  private long periodMs;

  /** Returns its share of the heap for exports. */
  static long getMaxBytes() {
    return MemoryBudget.TABLE_EXPORTS.getBytes() / 4;
  }

  /** Adds the rows of one flush, and forgets the days that it no longer collects. */
  public synchronized void addFlush(PeriodCollector flush) {
    long entryCount =
        sumsByDay.values().stream()
            .flatMap(periods -> periods.values().stream())
            .mapToLong(sums -> sums.digestsByAdvertiser.size())
            .sum();
    if (periodMs != flush.periodMs || entryCount > maxEntryCount) {
      sumsByDay.clear();
    }
    periodMs = flush.periodMs;
    sumsByDay.headMap(flush.minTimeMs).clear();
    flush.visitPeriods(
        (dayStartMs, period, checksum, digestsByAdvertiser) -> {
          Sums sums =
              sumsByDay
                  .computeIfAbsent(dayStartMs, _ -> new TreeMap<>())
                  .computeIfAbsent(period, _ -> new Sums());
          sums.checksum += checksum;
          addDigests(digestsByAdvertiser, sums.digestsByAdvertiser);
        });
  }

  /**
   * Returns what it knows of each range between two of {@code cutoffsMs}, unless one is inside a
   * period, and forgets the day's earlier periods. The caller must compare the checksums.
   */
  synchronized Optional<List<RangeDigests>> takeRanges(long dayStartMs, long[] cutoffsMs) {
    NavigableMap<Long, Sums> periods = sumsByDay.get(dayStartMs);
    if (periods == null
        || Arrays.stream(cutoffsMs)
            .anyMatch(cutoffMs -> cutoffMs != SavedRange.START_MS && cutoffMs % periodMs != 0)) {
      return Optional.empty();
    }
    periods.headMap(Math.floorDiv(cutoffsMs[0], periodMs)).clear();
    List<RangeDigests> ranges = new ArrayList<>();
    for (int index = 1; index < cutoffsMs.length; index++) {
      NavigableMap<Long, RowDigest> digests = new TreeMap<>();
      long checksum = 0;
      for (Sums sums :
          periods
              .subMap(
                  Math.floorDiv(cutoffsMs[index - 1], periodMs),
                  Math.floorDiv(cutoffsMs[index], periodMs))
              .values()) {
        checksum += sums.checksum;
        addDigests(sums.digestsByAdvertiser, digests);
      }
      digests.values().removeIf(RowDigest.EMPTY::equals);
      ranges.add(new RangeDigests(checksum, digests));
    }
    return Optional.of(ranges);
  }

  private static void addDigests(Map<Long, RowDigest> source, Map<Long, RowDigest> target) {
    source.forEach((advertiser, digest) -> target.merge(advertiser, digest, RowDigest::plus));
  }
}
