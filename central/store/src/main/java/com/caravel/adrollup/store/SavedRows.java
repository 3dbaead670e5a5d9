package com.caravel.adrollup.store;

import java.util.List;
import java.util.NavigableMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's rows, divided at a <i>cutoff</i> in their times of saving. For every cutoff:
 *
 * <pre>
 * events = bodies saved before it - superseded bodies saved before it + winners saved from it on
 * </pre>
 *
 * <p>Voids are left out of all three. The first term does not change when a later body displaces a
 * winner, and does not depend on the order of arrival. So it is equal on all replicas that have
 * what was saved before the cutoff, and stays so.
 *
 * <p>Thread-safe, and valid while the snapshot is open. Unless stated otherwise, methods may read
 * files, and throw {@link CorruptStoreException} for a damaged day. The requests of a {@link
 * ScanSource} must name an advertiser.
 */
public interface SavedRows {
  /**
   * The flushed bodies of one UTC day and range of saving.
   *
   * @param checksum what they add to {@link #computeChecksum}
   * @param digestsByAdvertiser of those that are not void
   */
  record RangeDigests(long checksum, NavigableMap<Long, RowDigest> digestsByAdvertiser) {}

  /** Returns a lower bound of the times of saving of a day's flushed rows. Reads no file. */
  long findMinSavedAtMs(long dayStartMs);

  /**
   * Returns a sum of hashes of a day's flushed bodies that were saved before {@code cutoffMs}, with
   * their times of saving. It reads only the segments that span the cutoff, and each of them once.
   */
  long computeChecksum(long dayStartMs, long cutoffMs);

  /**
   * Returns whether the unflushed rows change the bodies of a day that were saved before {@code
   * cutoffMs}: those of {@code advertiser}, or of all if it is null. Reads no file.
   */
  boolean hasUnflushedBodies(@Nullable Long advertiser, long dayStartMs, long cutoffMs);

  /**
   * Returns the digests of each range between two of the ascending {@code cutoffsMs}. It reads all
   * rows of those ranges, unless this process has flushed them all, and no call has started at a
   * later cutoff.
   */
  List<RangeDigests> computeDigests(long dayStartMs, long[] cutoffsMs);

  /**
   * Returns the rows of those segments of a day that span {@code cutoffMs}, and that its next use
   * would have to read. Reads no file, and waits for no other thread that does.
   */
  long countUndividedRows(long dayStartMs, long cutoffMs);

  /**
   * Returns how many of a day's rows that have a cube {@link #selectLaterWinners} reads raw, over
   * all advertisers.
   */
  long countDividedRows(long dayStartMs, long cutoffMs);

  /** Returns the flushed bodies of {@code range}, as raw rows without retractions. */
  ScanSource selectBodies(SavedRange range);

  /**
   * Returns the winners that were saved from their day's cutoff on. They add up to real events. One
   * request for several days reads the unflushed rows once.
   *
   * @param cutoffsByDay maps the start of each requested UTC day to its cutoff
   */
  ScanSource selectLaterWinners(LongUnaryOperator cutoffsByDay);

  /** Returns false only if {@code advertiser} has no superseded body on a day. */
  boolean mayHaveSupersededBodies(long advertiser, long dayStartMs);

  /** Returns the superseded bodies that were saved before {@code cutoffMs}, as retractions. */
  ScanSource selectSupersededBodies(long cutoffMs);
}
