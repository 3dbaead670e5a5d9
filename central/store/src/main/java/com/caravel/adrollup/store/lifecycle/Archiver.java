package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.store.archive.ArchivedFile;
import com.caravel.adrollup.store.compaction.ArchiveJob;
import com.caravel.adrollup.store.compaction.ArchivePolicy;
import com.caravel.adrollup.store.compaction.CompactionJob;
import com.caravel.adrollup.store.compaction.JobRunner;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link ArchiveJob}, or purge of an archived partition, after another. A job reserves
 * nothing while it uploads, so slow storage delays neither compaction nor repair; its result is
 * dropped if its input was replaced meanwhile. For the event loop only.
 */
final class Archiver {
  /** Further threads would be compaction's, and would wait for the storage. */
  private static final int BUILD_THREAD_COUNT = 1;

  /** The flush intervals for which the files of one day wait for peers. */
  private static final int MAX_WAIT_INTERVAL_COUNT = 360;

  /** An uploaded file, and the partition with its stub if enough nodes have verified it. */
  private record Attempt(ArchiveId.WholeFile id, @Nullable Partition output) {}

  private final StoreState state;
  private final Compactor compactor;
  private final Archive archive;
  private @Nullable ArchivePeers peers;

  /** The day of the latest job, and the monotonic time of its first one. */
  private long currentDayMs = Long.MIN_VALUE;

  private long currentDayStartedMs;

  Archiver(StoreState state, Compactor compactor) {
    this.state = state;
    this.compactor = compactor;
    archive = state.getDirectory().archive();
  }

  void connectPeers() {
    peers = new ArchivePeers(state);
    peers.registerEndpoints();
  }

  /** Runs a job if one is due, and completes with whether it did. */
  CompletableFuture<Boolean> runStep() {
    Version version = state.getView().version();
    Settings settings = state.getDirectory().environment().settings();
    if (settings.get(ArchiveSettings.URL).isEmpty()
        || LineageState.read(settings).isDrill()
        || !archive.isHealthy()) {
      return CompletableFuture.completedFuture(false);
    }
    ArchivePolicy policy = createPolicy(settings);
    long rawFloorMs = policy.retention().rawFloorMs();
    // Compaction expires these days, but skips them while the archive fails.
    if (version.hasArchivedRows(Long.MIN_VALUE, rawFloorMs)) {
      compactor.recheckRetention();
    }
    for (List<Partition> day : version.getDays(rawFloorMs, Long.MAX_VALUE).values()) {
      if (compactor.isFullyCompacted(day.getFirst().getDayStartMs())) {
        Optional<CompletableFuture<Boolean>> result =
            policy
                .selectPurge(day)
                .map(partition -> purgePartition(partition, policy.retention()))
                .or(() -> policy.selectJob(day).map(this::runJob));
        if (result.isPresent()) {
          return result.get();
        }
      }
    }
    currentDayMs = Long.MIN_VALUE;
    return CompletableFuture.completedFuture(false);
  }

  /** Checks an archived file if one is due, and completes with whether it did. */
  CompletableFuture<Boolean> runScrubStep() {

    List<ArchiveId> ids =
        state.getView().version().getArchivedFiles().stream().map(ArchivedFile::id).toList();
    return ids.isEmpty() || !archive.isHealthy()
        ? CompletableFuture.completedFuture(false)
        : state.getLoop().offload(WorkerPool.ARCHIVE, () -> archive.getScrubber().runStep(ids));
  }

  /** A wrong clock can move rows early, which costs time but changes no answer. */
  private ArchivePolicy createPolicy(Settings settings) {
    long ageMs =
        Math.max(
            settings.getMillis(ArchiveSettings.AFTER),
            settings.getMillis(CommonSettings.MAX_LATENESS));
    long nowMs = state.getDirectory().environment().clock().getWallTimeMs();
    return new ArchivePolicy(
        nowMs - ageMs,
        nowMs - Math.max(ageMs, settings.getMillis(ArchiveSettings.CUBES_AFTER)),
        state.getLimits().compactionPolicy().maxSegmentRows() / 2,
        state.getView().getDurableRetention());
  }

  /** The rewritten files are local, and the next jobs archive them. */
  private CompletableFuture<Boolean> purgePartition(Partition input, Retention retention) {
    CubeFactory cubes = state.createCubeFactory(BUILD_THREAD_COUNT);
    cubes = input.isSealed() ? cubes.forSealedDay(() -> {}) : cubes;
    var runner =
        new JobRunner(
            cubes.directory(),
            state.getLimits().compactionPolicy(),
            /* rollupMemoryBytes= */ 0,
            retention,
            cubes);
    var job = new CompactionJob(List.of(input), CompactionJob.Kind.PURGE);
    return state.runPinned(
        _ ->
            offloadTask(() -> runner.runJob(job))
                .thenCompose(outputs -> commitOutputs(input, outputs)));
  }

  private CompletableFuture<Boolean> runJob(ArchiveJob job) {
    if (currentDayMs != job.input().getDayStartMs()) {
      currentDayMs = job.input().getDayStartMs();
      currentDayStartedMs = state.getMonotonicMs();
    }
    return state.runPinned(
        view -> {
          Version version = view.version();
          return mustWaitForPeer(job)
              .thenCompose(
                  waits ->
                      waits
                          ? CompletableFuture.completedFuture(false)
                          : moveFile(job, version, peers));
        });
  }

  private CompletableFuture<Boolean> mustWaitForPeer(ArchiveJob job) {
    String contentHash = job.file().getEntry().contentHash();
    long waitedMs = state.getMonotonicMs() - currentDayStartedMs;
    return peers != null
            && contentHash != null
            && waitedMs < MAX_WAIT_INTERVAL_COUNT * state.getLimits().flushIntervalMs()
        ? peers.hasPrecedingPeer(currentDayMs, contentHash)
        : CompletableFuture.completedFuture(false);
  }

  /** If the upload lacks a second verification, asks verifiers for it and tries once more. */
  private CompletableFuture<Boolean> moveFile(
      ArchiveJob job, Version version, @Nullable ArchivePeers verifiers) {
    String url = state.getDirectory().environment().settings().get(ArchiveSettings.URL);
    return offloadTask(() -> attemptMove(job, version))
        .thenCompose(
            attempt -> {
              CompletableFuture<Boolean> moved;
              Settings settings = state.getDirectory().environment().settings();
              if (attempt.output() != null
                  && (!settings.get(ArchiveSettings.URL).equals(url)
                      || !createPolicy(settings).isOldEnough(job))) {
                // archive_url or archive_after has changed, so the new location may lack this file.
                moved =
                    CompletableFuture.completedFuture(
                        releaseOutputs(
                            job.input(), List.of(attempt.output()), /* replaced= */ false));
              } else if (attempt.output() != null) {
                moved = commitOutputs(job.input(), List.of(attempt.output()));
              } else if (verifiers != null) {
                moved =
                    verifiers
                        .requestVerification(attempt.id())
                        .thenCompose(_ -> moveFile(job, version, null));
              } else {
                moved =
                    CompletableFuture.failedFuture(
                        new IOException(
                            "archive_id=%s is not yet verified by this node and a peer"
                                .formatted(attempt.id())));
              }
              return moved.whenComplete((_, _) -> archive.removeReference(attempt.id()));
            });
  }

  /** The result has one reference to its id. Blocks. */
  private Attempt attemptMove(ArchiveJob job, Version version) throws IOException {
    checkSameStorage(version);
    ArchiveId.WholeFile id = job.computeId();
    archive.addReference(id);
    try {
      List<String> verifiers =
          archive.storeFile(id, job.file()::readBytes, job.file()::verifyMapping);
      return new Attempt(
          id, isVerified(verifiers) ? job.writeOutput(state.getDirectory(), id) : null);
    } catch (IOException | RuntimeException e) {
      archive.removeReference(id);
      throw e;
    }
  }

  private boolean isVerified(List<String> verifiers) {
    return verifiers.contains(state.getDirectory().environment().nodeName())
        && (peers == null || verifiers.size() > 1);
  }

  /** Keeps rows from moving to a mistyped URL, or to a mount point whose share is missing. */
  private void checkSameStorage(Version version) {
    version.getArchivedFiles().stream()
        .findFirst()
        .ifPresent(file -> archive.checkArchived(file.id()));
  }

  private <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    return state.getLoop().offload(WorkerPool.ARCHIVE, task);
  }

  /** Takes one reference to each file of outputs. */
  private CompletableFuture<Boolean> commitOutputs(Partition input, List<Partition> outputs) {
    return compactor
        .replaceIfUnused(input, outputs)
        .thenApply(replaced -> releaseOutputs(input, outputs, replaced));
  }

  /** Deletes the new files of outputs unless they have replaced input, and returns replaced. */
  private static boolean releaseOutputs(
      Partition input, List<Partition> outputs, boolean replaced) {
    List<DataFile> inputFiles = Partition.listFiles(List.of(input));
    for (DataFile file : Partition.listFiles(outputs)) {
      if (replaced || inputFiles.contains(file)) {
        file.release();
      } else {
        file.discard();
      }
    }
    return replaced;
  }
}
