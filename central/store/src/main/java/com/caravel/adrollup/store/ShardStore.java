package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The events of one shard replica: each identity once, with the coverage and watermarks that they
 * correspond to. The store flushes, compacts and builds rollups by itself.
 *
 * <p>Call methods on the event loop unless they are marked thread-safe. Futures complete on the
 * loop.
 *
 * <p>A corrupt file makes its UTC days {@linkplain DamagedDay damaged}. Reads and folds of those
 * fail with {@link CorruptStoreException} until an import has repaired them. All others go on.
 */
public interface ShardStore {

  /**
   * Adds the events of batches, unites coverage with the store's, and raises each group's watermark
   * to its value in watermarksMs, all in one atomic step. The result completes once snapshots show
   * that step; it is durable after the next flush.
   *
   * <p>Calls take effect in call order, except that one which {@link #needsArchive} is overtaken by
   * later ones, and fails alone if the archive does. Outstanding calls are processed together, with
   * their batches in parallel, and wait while flushing lags. The caller bounds the outstanding
   * rows.
   */
  CompletableFuture<FoldResult> fold(
      List<EventBatch> batches, Coverage coverage, Map<String, Long> watermarksMs);

  /**
   * Completes once compaction keeps up. A bulk load waits for it before each fold. Otherwise the
   * backlog of compactions may double, and then all folds wait.
   */
  CompletableFuture<Boolean> waitForCapacity();

  /**
   * Makes every completed fold durable, and returns the durable coverage. Watermarks alone cause no
   * write, so they may be older after a restart.
   */
  CompletableFuture<Coverage> flush();

  /**
   * Removes the watermarks whose group and time satisfy the thread-safe condition, from memory at
   * once and from the disk when the result completes. A running fold or flush can bring one back,
   * so call it regularly.
   */
  CompletableFuture<?> discardWatermarks(BiPredicate<String, Long> condition);

  /** Flushes, then completes once no compaction or rollup is left to do, even for an idle store. */
  CompletableFuture<StoreStatus> compact();

  /** Returns the coverage of all completed folds. Thread-safe. */
  Coverage getCoverage();

  /** Returns the coverage that survives a power loss. Thread-safe. */
  Coverage getDurableCoverage();

  /** Returns the watermarks by site group, in epoch milliseconds. Thread-safe. */
  Map<String, Long> getWatermarksMs();

  /** Describes a corrupt or missing file, or wrong rows, or returns null. Thread-safe. */
  @Nullable String getCorruption();

  /**
   * Returns false if the manifest is corrupt. All folds, flushes and pins then fail until a whole
   * store is imported. Thread-safe.
   */
  boolean isReadable();

  /** Marks a file as corrupt, unless the store no longer uses it. Thread-safe. */
  void reportCorruptFile(String fileName, String description);

  /** Marks a UTC day as damaged for a reason that no checksum shows. Thread-safe. */
  void reportWrongRows(long dayStartMs, String description);

  /** Thread-safe. */
  ExpiredDays getExpiredDays();

  /** Returns the damaged days in ascending order. */
  List<DamagedDay> listDamagedDays();

  /** Returns whether a fold of batches would fail, because they have rows in a damaged day. */
  boolean needsRepair(List<EventBatch> batches);

  /** Thread-safe. */
  StoreStatus getStatus();

  /** Sets the zones that later cubes align their hours and days with. Thread-safe. */
  void setAdvertiserZones(AdvertiserZones zones);

  /**
   * Leaves the closed days to the result from now on. Until then, compaction alone maintains them.
   */
  DaySealer startSealing();

  /**
   * Makes the store one of its shard's replicas: it verifies what the others archive, and archives
   * only what one of them has verified. Call it once, right after opening.
   */
  void connectArchivePeers();

  /** Returns whether a fold of batches may wait for the archive. */
  boolean needsArchive(List<EventBatch> batches);

  /** Thread-safe. */
  ArchiveStatus getArchiveStatus();

  /** Returns the archived segments that the store or a pinned snapshot uses. Thread-safe. */
  List<ArchiveId> listArchiveReferences();

  /** Returns the archived files of each UTC day that has any, by the day's start. Thread-safe. */
  Map<Long, List<ArchiveId>> listArchivedDays();

  /** Pins the result of all completed folds, in constant time. Thread-safe. */
  StoreSnapshot pinSnapshot();

  /**
   * Works like {@link #pinSnapshot()}, with each watermark replaced by the result of the
   * thread-safe watermarkLimiter for its group and time. The result must not be later.
   */
  StoreSnapshot pinSnapshot(ToLongBiFunction<String, Long> watermarkLimiter);

  /** Pins the files of the last flush, or throws if one is corrupt. Thread-safe. */
  default FileSnapshot pinFiles() {
    return pinFiles(ImportScope.STORE);
  }

  /** Works like {@link #pinFiles()} for the files that another store's import of scope may need. */
  FileSnapshot pinFiles(ImportScope scope);

  /** Pins the flushed rows of a UTC day, which may be damaged. */
  DaySalvage openSalvage(long dayStartMs);

  /** Prepares to receive the files of another store's {@link FileSnapshot}. */
  SnapshotImport beginImport(ImportScope scope);

  /**
   * Removes those corrupt cubes of a day that compaction can build again. Returns whether it had
   * any.
   */
  CompletableFuture<Boolean> removeCorruptCubes(long dayStartMs);

  /** Deletes the files of abandoned imports in the background. No import may be running. */
  void deleteStagedFiles();

  /**
   * Rebuilds from raw rows the rollups of the UTC days that overlap [fromMs, toMs), and swaps each
   * partition's in atomically. Returns the number of partitions.
   */
  CompletableFuture<Integer> rebuildRollups(long fromMs, long toMs);

  /**
   * Returns what the store has gained from each site group since the previous call, or since it was
   * opened.
   */
  CompletableFuture<List<FoldSum>> takeFoldSums();

  /**
   * Durably unites retention with the store's, and returns the union. From then on, folds count the
   * rows that it drops as duplicates, and compaction frees their space in the background. Replicas
   * keep equal long-term rollups only if they held the same events before the raw floor.
   */
  CompletableFuture<Retention> applyRetention(Retention retention);

  /** Verifies every file's checksum, one file at a time. Returns false if the store is corrupt. */
  CompletableFuture<Boolean> scrub();

  /** Works like {@link #scrub} for the files with the given names. */
  CompletableFuture<Boolean> verifyFiles(List<String> names);

  /**
   * Stops background work without flushing. The result completes once no task of the store uses its
   * directory. Pinned snapshots stay readable.
   */
  CompletableFuture<Boolean> close();
}
