package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.SnapshotImport.Outcome;
import com.caravel.adrollup.store.lifecycle.ImportInstaller.Request;
import com.caravel.adrollup.store.transfer.ImportPlan;
import com.caravel.adrollup.store.transfer.StagedFiles;
import com.caravel.adrollup.store.version.OpenedFiles;
import com.caravel.adrollup.store.version.Recovery;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Starts a store's imports, and holds what outlasts each of them. For the event loop only. */
final class Importer {
  /** Runs a task while no compaction does. */
  interface ExclusiveRunner {
    CompletableFuture<Outcome> runTask(Supplier<CompletableFuture<Outcome>> task);
  }

  private final StoreState state;
  private final ImportInstaller installer;
  private final ExclusiveRunner exclusiveRunner;

  /** The days that were installed ahead of the rest of a store. None gets a second such step. */
  private final Set<Long> installedDays = new HashSet<>();

  private CompletableFuture<?> cleanup = CompletableFuture.allOf();

  Importer(StoreState state, ImportInstaller installer, ExclusiveRunner exclusiveRunner) {
    this.state = state;
    this.installer = installer;
    this.exclusiveRunner = exclusiveRunner;
  }

  StoreImport beginImport(ImportScope scope) {
    return new StoreImport(state, this, scope);
  }

  /** Implements {@link com.caravel.adrollup.store.ShardStore#removeCorruptCubes}. */
  CompletableFuture<Boolean> removeCorruptCubes(long dayStartMs) {
    // Compaction builds no cube of archived rows.
    if (state.getView().version().hasArchivedRows(dayStartMs, dayStartMs + 1)) {
      return CompletableFuture.completedFuture(false);
    }
    StoreImport removal =
        beginImport(ImportScope.ofDay(ImportScope.Kind.CORRUPT_FILES, dayStartMs));
    return removal
        .selectPlan(planner -> planner.planCubeRemoval(dayStartMs))
        .thenCompose(_ -> removal.installFiles())
        .thenApply(outcome -> outcome == Outcome.INSTALLED);
  }

  /** Implements {@link com.caravel.adrollup.store.ShardStore#deleteStagedFiles}. */
  void deleteStagedFiles() {
    Set<String> manifestNames = state.getQuarantine().describeManifest().listFileNames();
    StagedFiles staged = new StagedFiles(state.getDirectory());
    cleanup =
        cleanup
            .thenCompose(
                _ ->
                    state
                        .getLoop()
                        .offload(
                            WorkerPool.DISK,
                            () -> staged.selectFiles(List.of(), manifestNames, null)))
            .handle((_, _) -> true);
  }

  /**
   * Flushes, so that the manifest describes all rows. If it is corrupt instead, deletes the files
   * that it alone named, to make room for the copy.
   */
  CompletableFuture<?> prepareImport() {
    return cleanup.thenCompose(
        _ ->
            state.isUsable() || state.isClosed()
                ? installer.scheduler().requestFlush().thenApply(_ -> true)
                : state
                    .getLoop()
                    .offload(
                        WorkerPool.DISK,
                        () -> {
                          Recovery.deleteUnusedFiles(
                              state.getDirectory().getDisk(),
                              state.getQuarantine().describeManifest());
                          return true;
                        }));
  }

  /** Returns a thread-safe condition for the days that may be installed ahead of the rest. */
  Predicate<Long> createStepCondition() {
    NodeEnvironment environment = state.getDirectory().environment();
    // An open day would differ again by the last step.
    long closedEndMs =
        environment.clock().getWallTimeMs()
            - environment.settings().getMillis(CommonSettings.MAX_LATENESS);
    Set<Long> excludedDays = Set.copyOf(installedDays);
    boolean isUsable = state.isUsable();
    return day ->
        isUsable && Grain.DAY.getCellEnd(day) <= closedEndMs && !excludedDays.contains(day);
  }

  boolean acceptsSource(Request request) {
    return installer.acceptsSource(request);
  }

  CompletableFuture<Outcome> installFiles(ImportScope scope, Request request, OpenedFiles files) {
    return exclusiveRunner
        .runTask(() -> installer.installFiles(request, files))
        .thenApply(
            outcome -> {
              if (outcome == Outcome.REJECTED || scope.kind() != ImportScope.Kind.STORE) {
                return outcome;
              } else if (request.plan().effect() == ImportPlan.Effect.DAYS) {
                installedDays.addAll(request.plan().replacedDays());
                return Outcome.PARTLY_INSTALLED;
              }
              installedDays.clear();
              return outcome;
            });
  }
}
