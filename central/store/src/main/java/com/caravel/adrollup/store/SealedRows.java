package com.caravel.adrollup.store;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;

/**
 * A snapshot's rows in two disjoint parts. The <i>seal</i> of a UTC day is its sealed partitions,
 * which hold real events and no retraction. The <i>unsealed rows</i> are all others: open days, and
 * the backfills, corrections and retractions that followed a seal. A day whose raw rows have
 * expired has no seal.
 *
 * <p>Thread-safe, and valid while the snapshot is open. Methods that take a time throw {@link
 * CorruptStoreException} for a damaged day.
 */
public interface SealedRows {
  /**
   * Returns the starts of the UTC days that have flushed raw rows, sealed or not. Reads no file.
   */
  NavigableSet<Long> listDays();

  /** Returns the digest of a day's seal, or {@link RowDigest#EMPTY} without one. Reads no file. */
  RowDigest getSealDigest(long dayStartMs);

  /**
   * Returns the digest of each advertiser's live events in a day's seal, also of purged advertisers
   * whose rows are still stored. It may read all of those events, so call it on a worker.
   */
  NavigableMap<Long, RowDigest> computeAdvertiserDigests(long dayStartMs);

  /** Returns false only if no unsealed row is in [fromMs, toMs). Reads no file. */
  boolean mayHaveUnsealedRows(long fromMs, long toMs);

  /** Returns false only if no unflushed row is in [fromMs, toMs). Reads no file. */
  boolean mayHaveUnflushedRows(long fromMs, long toMs);

  /** Returns the advertisers of a day's flushed rows outside its seal. Call it on a worker. */
  Set<Long> listUnsealedAdvertisers(long dayStartMs);

  /**
   * Returns false only if a day's unsealed rows are real events, as after a backfill without
   * corrections. Reads no file.
   */
  boolean mayRetractSealedRows(long dayStartMs);

  /** Returns the number of a day's flushed rows outside its seal. Reads no file. */
  long countUnsealedRows(long dayStartMs);

  /** Returns the rows of all seals. */
  ScanSource selectSealedRows();

  /** Returns the unsealed rows. Their sums are signed, because they retract events of the seals. */
  ScanSource selectUnsealedRows();

  /**
   * Returns the digest of the seal that a day had before it was sealed again, for as long as the
   * store keeps the difference. That is some hours, until a restart or purge. Reads no file.
   */
  Optional<RowDigest> findPreviousSealDigest(long dayStartMs);

  /** Returns the signed rows that turn each day's previous seal into its present one. */
  ScanSource selectResealedRows();
}
