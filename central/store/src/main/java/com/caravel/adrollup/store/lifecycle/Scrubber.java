package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Verifies the files that a store has at one moment, one after another. For the event loop only.
 */
final class Scrubber {
  /** Leaves the disk to queries, and still verifies 7 TB in half a day. */
  private static final long MAX_BYTES_PER_MS = 200_000;

  private final StoreState state;
  private final Iterator<FileEntry> remainingFiles;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();

  private Scrubber(StoreState state) {
    this.state = state;
    remainingFiles = listCurrentFiles(state).iterator();
  }

  /** Returns false if the store is corrupt. */
  static CompletableFuture<Boolean> scrubFiles(StoreState state) {
    if (state.isUsable()) {
      // Rewriting the manifest from memory repairs any corruption of it.
      var _ = state.commitChange(UnaryOperator.identity(), UnaryOperator.identity());
    }
    Scrubber scrubber = new Scrubber(state);
    scrubber.verifyNextFile();
    return scrubber.result;
  }

  private static List<FileEntry> listCurrentFiles(StoreState state) {
    return Manifest.describeContents(state.getView().version().getContents()).listFiles();
  }

  private void verifyNextFile() {
    if (!remainingFiles.hasNext() || !state.isUsable()) {
      result.complete(state.getCorruption() == null);
      return;
    }
    FileEntry entry = remainingFiles.next();
    var _ =
        state
            .getLoop()
            .offload(WorkerPool.BACKGROUND, () -> findCorruption(entry))
            .thenAccept(
                corruption -> {
                  // A file that compaction has replaced meanwhile is rightly missing.
                  if (corruption.isPresent()
                      && listCurrentFiles(state).stream()
                          .anyMatch(current -> current.name().equals(entry.name()))) {
                    state.reportCorruption(corruption.get());
                  }
                  state
                      .getLoop()
                      .schedule(entry.sizeBytes() / MAX_BYTES_PER_MS, this::verifyNextFile);
                })
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  private Optional<String> findCorruption(FileEntry entry) throws IOException {
    try {
      Manifest.verifyFile(state.getDirectory().getDisk(), entry);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(Recovery.describeCorruption(e));
    }
  }
}
