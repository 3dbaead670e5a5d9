package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.HashRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a store, readable by any number of threads until it is closed. Methods that
 * read rows may block on the disk, and throw {@link CorruptStoreException} on a checksum mismatch,
 * which also marks the file's day as damaged, and for any day that was damaged at the pin.
 */
public interface StoreSnapshot extends ScanSource, AutoCloseable {
  /** The kind of work that keeps a snapshot open. */
  enum Reader {
    /** Keeps the unflushed rows in memory if the budget allows, to avoid the delay of a flush. */
    INTERACTIVE,
    /** May last for hours, and so always waits for a flush. */
    BACKGROUND
  }

  /**
   * Returns a snapshot that may stay open for any time, and takes over this one. It is this
   * snapshot, or one that is at least as recent and reads only flushed rows. A snapshot that is
   * open for longer than one short task must come from this method or be revocable, because others
   * can delay folds. It fails with an OVERLOADED error if the store has neither the memory nor the
   * disk for that.
   */
  CompletableFuture<StoreSnapshot> retainFor(Reader reader);

  /**
   * Lets this snapshot stay open until {@code revocation} runs, and so never waits for a flush.
   * That happens at most once, if folds need the memory of its unflushed rows. They then wait until
   * the snapshot is closed. {@code revocation} runs on any thread, and must only schedule that.
   */
  void retainRevocably(Runnable revocation);

  /** Returns this snapshot's rows, divided into those of sealed days and all others. */
  SealedRows getSealedRows();

  /** Returns this snapshot's rows, divided by their times of saving. */
  SavedRows getSavedRows();

  /**
   * Returns another snapshot of this one's flushed rows alone, which may stay open for any time.
   * Its coverage and watermarks are the durable ones.
   */
  StoreSnapshot pinFlushedRows();

  Coverage getCoverage();

  Retention getRetention();

  /** Returns the watermarks by site group, in epoch milliseconds, sorted by group. */
  Map<String, Long> getWatermarksMs();

  /**
   * Returns the digests of all non-empty hours from the raw floor on, ascending. Call it on a
   * worker.
   */
  default List<HourDigest> computeHourDigests() {
    return computeHourDigests(Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns the digests of the whole hours that make up [fromMs, toMs). Call it on a worker. */
  List<HourDigest> computeHourDigests(long fromMs, long toMs);

  /**
   * Returns the hashes among probes whose bodies are not stored with the same or an earlier time of
   * saving, except where retention has dropped the rows. It may also return one whose body is
   * stored with an earlier time, mostly if that is over 17 minutes earlier. Call it on a worker.
   */
  long[] findAbsentBodies(List<BodyProbes> probes);

  /**
   * Passes the hashes of the winning bodies that request selects to visitor, one advertiser's day
   * after another. Call it on a worker.
   */
  void visitHashes(ExportRequest request, Consumer<RowHashes> visitor);

  /** Works like {@link #visitHashes} for the superseded bodies. */
  void visitSupersededHashes(ExportRequest request, Consumer<RowHashes> visitor);

  /**
   * Returns the recorded digests of each segment that may overlap [fromMs, toMs), by file name.
   * Reads no file.
   */
  Map<String, List<HourDigest>> listSegmentDigests(long fromMs, long toMs);

  /**
   * Reads the rows of [fromMs, toMs) that are not in the segments verifiedFiles, and of those
   * segments only the milliseconds in which the advertiser has such a row or a retraction. Uses no
   * filter. Call it on a worker.
   *
   * @return null if these rows hold an identity twice, retract a row that they lack, or are too
   *     many for one check
   */
  @Nullable AddedRows recountAddedRows(long fromMs, long toMs, Set<String> verifiedFiles);

  /**
   * Returns the time in one hour from which reading all rows costs less than {@link
   * #recountAddedRows}, and before which it costs more. Reads no file.
   */
  long findAddedRangeStartMs(long hourStartMs, Set<String> verifiedFiles);

  /**
   * Computes the digest of the rows in [fromMs, toMs) of the named segments. Call it on a worker.
   */
  RowDigest computeSegmentDigest(long fromMs, long toMs, Set<String> fileNames);

  /**
   * Lists the rollups of one UTC day whose raw rows have not expired, except those in skippedFiles.
   * Call it on a worker.
   */
  List<RollupSet> listRollupSets(long dayStartMs, Set<String> skippedFiles);

  /**
   * Returns the names of the files of {@link #listRollupSets} that may overlap [fromMs, toMs).
   * Reads no file.
   */
  Set<String> listRollupFiles(long fromMs, long toMs);

  /**
   * Opens a cursor over the winning bodies that request selects, void ones included. Call it on a
   * worker.
   */
  default RowExport exportRows(ExportRequest request) {
    return exportRows(request, null);
  }

  /** Works like {@link #exportRows(ExportRequest)}, without the rows that filter rejects. */
  RowExport exportRows(ExportRequest request, @Nullable RowFilter filter);

  /**
   * Opens a cursor over the winning and the superseded bodies. Folding them gives another store the
   * same contents. Call it on a worker.
   */
  RowExport exportAllBodies(ExportRequest request);

  /**
   * Works like {@link #exportAllBodies}, but reads only the milliseconds in which an advertiser has
   * superseded bodies.
   */
  RowExport exportHistories(ExportRequest request, @Nullable RowFilter filter);

  /**
   * Plans a scan of the times of saving of all raw rows. Reads no file.
   *
   * @param maxComparedRows a larger segment that spans only the previous cutoff counts as saved
   *     after it
   */
  SavedTimeScan scanSavedTimes(long previousCutoffMs, long nextCutoffMs, long maxComparedRows);

  /**
   * Returns a superset of the advertisers that have raw rows in [fromMs, toMs). It reads no
   * archived row. Call it on a worker.
   */
  Set<Long> listAdvertisers(long fromMs, long toMs);

  /** Returns the advertisers of all dictionaries, with or without rows. Call it on a worker. */
  Set<Long> listKnownAdvertisers();

  /**
   * Returns a value that differs between this process's snapshots if their {@link
   * #listKnownAdvertisers} do. Reads no advertiser.
   */
  long computeAdvertiserChecksum();

  /** Returns the starts of the UTC days that have flushed raw rows or long-term rollups. */
  Set<Long> listFlushedDays();

  /**
   * Returns the starts of the UTC days before toMs with data, flushed or not. Call it on a worker.
   */
  Set<Long> listDaysBefore(long toMs);

  /**
   * Returns the starts of the UTC days with data that are not in excludedDays. It reads no row if
   * those span all unflushed rows. Call it on a worker.
   */
  Set<Long> listDaysExcept(Set<Long> excludedDays);

  /**
   * Returns the digests that another store's {@link #exportDifference} needs. Call it on a worker.
   */
  RowSummary summarizeRows(RowSummary.Buckets buckets);

  /**
   * Selects bodies of range whose folding gives the store of other all of this one's. Call it on a
   * worker.
   */
  DifferenceExport exportDifference(RowSummary other, HashRange range);

  /** Releases the files. No read may be running or follow. Idempotent. */
  @Override
  void close();
}
