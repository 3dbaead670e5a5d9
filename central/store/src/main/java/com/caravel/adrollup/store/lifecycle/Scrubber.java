package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.ChecksumVerifier;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Verifies files one after another, in short, paced steps that bypass the page cache. For the event
 * loop only.
 */
final class Scrubber {
  /** Leaves the disk to queries, and still verifies 7 TB in half a day. */
  private static final long MAX_BYTES_PER_MS = 200_000;

  private static final long STEP_BYTES = 15 << 20;

  private final StoreState state;
  private final Deque<FileEntry> remainingFiles;
  private @Nullable ChecksumVerifier verifier;

  private Scrubber(StoreState state, List<FileEntry> files) {
    this.state = state;
    remainingFiles = new ArrayDeque<>(files);
  }

  /**
   * Verifies the present files whose names meet condition. Returns false if the store is corrupt.
   */
  static CompletableFuture<Boolean> scrubFiles(StoreState state, Predicate<String> condition) {
    Scrubber scrubber =
        new Scrubber(
            state,
            state.getQuarantine().describeManifest().listFiles().stream()
                .filter(file -> condition.test(file.name()))
                .toList());
    return Futures.repeatWhile(state.getLoop(), scrubber::runStep)
        .thenApply(_ -> state.getCorruption() == null);
  }

  /** Completes with whether another step follows. */
  private CompletableFuture<Boolean> runStep() {
    FileEntry entry = remainingFiles.peek();
    if (entry == null || !state.isUsable()) {
      return CompletableFuture.completedFuture(false);
    }
    ChecksumVerifier current = verifier == null ? new ChecksumVerifier(entry) : verifier;
    return state
        .getLoop()
        .offload(WorkerPool.BACKGROUND, () -> verifyNextBytes(entry, current))
        .thenCompose(
            hasRemaining -> {
              verifier = hasRemaining ? current : null;
              if (!hasRemaining) {
                remainingFiles.remove();
              }
              CompletableFuture<Boolean> delay = new CompletableFuture<>();
              state
                  .getLoop()
                  .schedule(
                      Math.min(STEP_BYTES, entry.sizeBytes()) / MAX_BYTES_PER_MS,
                      () -> delay.complete(true));
              return delay;
            });
  }

  private boolean verifyNextBytes(FileEntry entry, ChecksumVerifier current) throws IOException {
    Disk disk = state.getDirectory().getDisk();
    try {
      if (DictionaryFile.isLog(entry)) {
        Manifest.verifyFile(disk, entry);
        return false;
      }
      try (DiskFile file = disk.openUncached(StoreDirectory.getPath(entry.name()))) {
        return current.verifyNextBytes(file, STEP_BYTES);
      }
    } catch (IOException e) {
      // The report is ignored if compaction has replaced the file meanwhile.
      state.getQuarantine().reportCorruptFile(entry.name(), Recovery.describeCorruption(e));
      return false;
    }
  }
}
