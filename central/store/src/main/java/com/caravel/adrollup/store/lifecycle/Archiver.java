package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.LineageSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.store.archive.Archive;
import com.caravel.adrollup.store.archive.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveJob;
import com.caravel.adrollup.store.archive.ArchivePolicy;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.store.archive.ArchivedRange;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs one {@link ArchiveJob} after another. A job reserves nothing while it uploads, so slow
 * storage delays neither compaction nor repair; its result is dropped if its input was replaced
 * meanwhile. For the event loop only.
 */
final class Archiver {
  /** Further threads would be compaction's, and would wait for the storage. */
  private static final int BUILD_THREAD_COUNT = 1;

  private final StoreState state;
  private final Compactor compactor;

  Archiver(StoreState state, Compactor compactor) {
    this.state = state;
    this.compactor = compactor;
  }

  /** Runs a job if one is due, and completes with whether it did. */
  CompletableFuture<Boolean> runStep() {
    Version version = state.getView().version();
    Settings settings = state.getDirectory().environment().settings();
    if (settings.get(ArchiveSettings.URL).isEmpty()
        || LineageSettings.isDrill(settings)
        || !state.getDirectory().archive().isHealthy()) {
      return CompletableFuture.completedFuture(false);
    }
    ArchivePolicy policy = createPolicy(settings);
    long rawFloorMs = policy.retention().rawFloorMs();
    // Compaction expires these days, but skips them while the archive fails.
    if (version.hasArchivedRows(Long.MIN_VALUE, rawFloorMs)) {
      compactor.recheckRetention();
    }
    return version.getDays(rawFloorMs, Long.MAX_VALUE).entrySet().stream()
        .filter(day -> compactor.isSettled(day.getKey()))
        .flatMap(day -> policy.selectPartition(day.getValue()).stream())
        .findFirst()
        .map(
            partition ->
                runJob(
                    new ArchiveJob(
                        state.getDirectory(),
                        partition,
                        policy.retention(),
                        state.createCubeFactory(BUILD_THREAD_COUNT))))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Verifies an archived segment if one is due, and completes with whether it did. */
  CompletableFuture<Boolean> runScrubStep() {
    Archive archive = state.getDirectory().archive();
    List<ArchiveId> ids =
        state.getView().version().getArchivedRanges().stream().map(ArchivedRange::id).toList();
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
    return new ArchivePolicy(
        state.getDirectory().environment().clock().getWallTimeMs() - ageMs,
        state.getLimits().compactionPolicy().maxSegmentRows() / 2,
        state.getView().getDurableRetention());
  }

  private CompletableFuture<Boolean> runJob(ArchiveJob job) {
    return state.runPinned(
        view ->
            state
                .getLoop()
                .offload(
                    WorkerPool.ARCHIVE,
                    () -> {
                      checkSameStorage(view.version());
                      return job.runStep();
                    })
                .thenCompose(outputs -> commitOutputs(job.input(), outputs)));
  }

  /** Keeps rows from moving to a mistyped URL, or to a mount point whose share is missing. */
  private void checkSameStorage(Version version) {
    version.getArchivedRanges().stream()
        .findFirst()
        .ifPresent(range -> state.getDirectory().archive().checkExists(range.id()));
  }

  private CompletableFuture<Boolean> commitOutputs(Partition input, List<Partition> outputs) {
    List<DataFile> newFiles = Partition.listFiles(outputs);
    newFiles.removeAll(Partition.listFiles(List.of(input)));
    return compactor
        .replaceIfUnused(input, outputs)
        .thenApply(
            replaced -> {
              newFiles.forEach(replaced ? DataFile::release : DataFile::discard);
              return replaced;
            });
  }
}
