package com.caravel.adrollup.store;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Receives another store's files. Call {@link #selectSnapshot}, write the files that it returns,
 * and call {@link #finishRound}; repeat that with later snapshots if needed; then call {@link
 * #installFiles}. These three are for the event loop.
 *
 * <p>A store runs one import at a time. The files of an abandoned one stay on the disk, also after
 * a crash, and the next import continues with them.
 */
public interface SnapshotImport extends FileReceiver {
  /** What {@link #installFiles} has done. */
  enum Outcome {
    INSTALLED,
    /** Some days of a whole store were installed, to bound the disk space. Import it again. */
    PARTLY_INSTALLED,
    /** Nothing has changed, because the source lacks batches or files, or has another retention. */
    REJECTED
  }

  /**
   * Sets the batches that were declared lost, before {@link #selectSnapshot}. A store raises its
   * floor without them, so it replaces its expired days if the source has one that it lacks.
   */
  void setLostCoverage(Coverage lostCoverage);

  /**
   * Plans the import of descriptor, and returns its incomplete files in the best order to copy. A
   * further call must pass a later snapshot of the same running store. No write may be running.
   */
  CompletableFuture<List<FileEntry>> selectSnapshot(SnapshotDescriptor descriptor);

  /**
   * Returns whether the planned import takes the source's coverage, so that a later snapshot adds
   * to it.
   */
  boolean takesCoverage();

  /** Removes the rows of other hash ranges from the received files, if the source is a parent. */
  CompletableFuture<?> finishRound();

  /** Durably replaces local files with the received ones, in one step. Folds wait meanwhile. */
  CompletableFuture<Outcome> installFiles();

  /** Returns the source's names of the received files whose checksum was wrong. */
  List<String> listRejectedFiles();
}
