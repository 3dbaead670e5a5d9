package com.caravel.adrollup.store;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveStatus;
import com.caravel.adrollup.store.lifecycle.LogStructuredStore;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The events of one shard replica: each identity once, with the coverage and watermarks that they
 * correspond to. The store flushes, compacts and builds rollups by itself.
 *
 * <p>Call methods on the event loop unless they are marked thread-safe. Futures complete on the
 * loop. Once {@link #getCorruption} is set, folds, flushes and pins fail with {@link
 * CorruptStoreException} until {@link #installImport} succeeds.
 */
public interface ShardStore {
  /**
   * Opens or creates the store in the directory {@code store}. A corrupt or missing file does not
   * fail the result: the store opens with {@link #getCorruption} set, and with the coverage that it
   * had, if its manifest is readable.
   */
  static CompletableFuture<ShardStore> open(
      NodeEnvironment environment, ObjectStorage.Factory storageFactory) {
    return LogStructuredStore.open(environment, storageFactory);
  }

  /** Opens a store that cannot reach an archive. */
  static CompletableFuture<ShardStore> open(NodeEnvironment environment) {
    return open(environment, ObjectStorage.Factory.NONE);
  }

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

  /** Describes the first corrupt or missing file found, or returns null. Thread-safe. */
  @Nullable String getCorruption();

  /** Marks the store as corrupt for a reason that no checksum shows. Thread-safe. */
  void reportCorruption(String description);

  /** Thread-safe. */
  StoreStatus getStatus();

  /** Sets the zones that later cubes align their hours and days with. Thread-safe. */
  void setAdvertiserZones(AdvertiserZones zones);

  /**
   * Leaves the closed days to the result from now on. Until then, compaction alone maintains them.
   */
  DaySealer startSealing();

  /** Returns whether a fold of batches may wait for the archive. */
  boolean needsArchive(List<EventBatch> batches);

  /** Thread-safe. */
  ArchiveStatus getArchiveStatus();

  /** Returns the archived segments that the store or a pinned snapshot uses. Thread-safe. */
  List<ArchiveId> listArchiveReferences();

  /** Pins the result of all completed folds, in constant time. Thread-safe. */
  StoreSnapshot pinSnapshot();

  /** Pins the files of the last flush, to copy them to a peer or a backup. Thread-safe. */
  FileSnapshot pinFiles();

  /** Prepares to receive the files of another store's {@link FileSnapshot}. Does not block. */
  SnapshotImport beginImport(SnapshotDescriptor descriptor);

  /**
   * Verifies all files if the store is corrupt, so that an import need replace only the UTC days
   * with a corrupt one. Installing such an import returns the store to its durable coverage, as a
   * restart does.
   */
  CompletableFuture<RepairPlan> planRepair();

  /**
   * Verifies a completely received import and durably replaces the store's contents with it, which
   * clears any corruption. Folds wait meanwhile. Closes snapshotImport in every case.
   *
   * @return false, with nothing changed, unless the import's coverage contains the store's at the
   *     moment of the swap; fails, with nothing changed, if a received file is incomplete or
   *     corrupt
   */
  default CompletableFuture<Boolean> installImport(SnapshotImport snapshotImport) {
    return installImport(snapshotImport, false);
  }

  /**
   * Works like {@link #installImport(SnapshotImport)}.
   *
   * @param discardLocal whether a corrupt store accepts any coverage. Its coverage and watermarks
   *     may then go back
   */
  CompletableFuture<Boolean> installImport(SnapshotImport snapshotImport, boolean discardLocal);

  /**
   * Rebuilds from raw rows the rollups of the UTC days that overlap [fromMs, toMs), and swaps each
   * partition's in atomically. Returns the number of partitions.
   */
  CompletableFuture<Integer> rebuildRollups(long fromMs, long toMs);

  /**
   * Durably unites retention with the store's, and returns the union. From then on, folds count the
   * rows that it drops as duplicates, and compaction frees their space in the background. Replicas
   * keep equal long-term rollups only if they held the same events before the raw floor.
   */
  CompletableFuture<Retention> applyRetention(Retention retention);

  /** Verifies every file's checksum, one file at a time. Returns false if the store is corrupt. */
  CompletableFuture<Boolean> scrub();

  /**
   * Stops background work without flushing. The result completes once no task of the store uses its
   * directory. Pinned snapshots stay readable.
   */
  CompletableFuture<Boolean> close();
}
