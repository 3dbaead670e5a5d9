package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport.Outcome;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.transfer.ImportPlan;
import com.caravel.adrollup.store.transfer.ImportPlan.Effect;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.OpenedFiles;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.StoreView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits an {@link ImportPlan}, if it is still valid. For the event loop only. */
record ImportInstaller(StoreState state, WriteScheduler scheduler, Compactor compactor) {
  private static final Logger LOG = LoggerFactory.getLogger(ImportInstaller.class);

  /**
   * A plan, and the store's state that it relies on.
   *
   * @param repairedDayCount the quarantine's, before the flush that preceded the plan
   * @param mayReduceCoverage whether batches that the source lacks may leave the coverage
   */
  record Request(
      ImportPlan plan,
      Manifest local,
      Set<Long> damagedDays,
      long repairedDayCount,
      boolean mayReduceCoverage) {
    static final Request NONE = new Request(ImportPlan.NONE, Manifest.EMPTY, Set.of(), 0, false);
  }

  /**
   * Returns whether the source holds all that the store needs of the days that request replaces.
   */
  boolean acceptsSource(Request request) {
    ImportPlan plan = request.plan();
    Progress source = plan.incoming().progress();
    return switch (plan.effect()) {
      case NONE -> false;
      case FILES -> true;
      case STORE -> source.coverage().containsAll(state.getView().progress().coverage());
      case DAYS ->
          plan.replacedDays().stream()
                  .allMatch(
                      day ->
                          state.getView().getDurableRetention().dropsAllOf(source.retention(), day))
              && (findMissingBatches(plan).isEmpty()
                  // A fold of these batches could not add their rows to an expired day.
                  || (request.mayReduceCoverage()
                      && Collections.min(plan.replacedDays())
                          >= state.getView().progress().retention().rawFloorMs()));
    };
  }

  /** Commits files, which are those of request. No compaction may be running. */
  CompletableFuture<Outcome> installFiles(Request request, OpenedFiles files) {
    return scheduler
        .pause()
        .thenCompose(
            _ ->
                acceptsSource(request)
                    ? commitFiles(request, files)
                    : CompletableFuture.completedFuture(Outcome.REJECTED))
        .whenComplete((_, _) -> scheduler.resume());
  }

  private CompletableFuture<Outcome> commitFiles(Request request, OpenedFiles files) {
    if (!isCurrent(request)) {
      throw new IllegalStateException("The store has changed since the import was planned");
    }
    ImportPlan plan = request.plan();
    Coverage missing = findMissingBatches(plan);
    UnaryOperator<Progress> progressChange =
        progress ->
            plan.effect() == Effect.STORE
                ? progress.union(plan.incoming().progress())
                : progress.removeBatches(missing);
    return state
        .commitChange(
            contents ->
                replaceDays(
                    contents, plan, files.contents(), progressChange.apply(contents.progress())),
            unopened ->
                unopened
                    .selectDays(day -> !plan.replacedDays().contains(day))
                    .prependFiles(files.unopened()),
            view ->
                (plan.effect() == Effect.STORE ? clearMemtables(view, files.contents()) : view)
                    .withProgress(progressChange.apply(view.progress())))
        .thenApply(
            _ -> {
              if (plan.effect() == Effect.STORE) {
                state.recordStoreImport();
              }
              if (plan.effect() != Effect.FILES) {
                state.getQuarantine().clearWrongRows(plan.replacedDays()::contains);
              }
              if (!missing.isEmpty()) {
                LOG.warn("The batches {} must be folded again after a repair", missing);
                // A waiting fold may have a watermark or a floor that relies on those batches.
                scheduler.failWaitingCalls(
                    new CorruptStoreException("A repair has reduced the coverage"));
              }
              compactor.addPartitions(files.contents().partitions());
              return Outcome.INSTALLED;
            });
  }

  /** Returns the batches that may have rows in the replaced days, and that the source lacks. */
  private Coverage findMissingBatches(ImportPlan plan) {
    Progress source = plan.incoming().progress();
    return plan.replacedDays().stream()
        .filter(day -> plan.effect() == Effect.DAYS && day >= source.retention().rawFloorMs())
        .map(day -> state.getQuarantine().getDayCoverage(day).difference(source.coverage()))
        .reduce(Coverage.EMPTY, Coverage::union);
  }

  private boolean isCurrent(Request request) {
    ImportPlan plan = request.plan();
    Manifest manifest = state.getQuarantine().describeManifest();
    Set<String> names = manifest.listFileNames();
    StoreView view = state.getView();
    // Unflushed rows of a replaced day were deduplicated against its old files.
    boolean hasNoUnflushedRows =
        view.listMemtables().stream().allMatch(memtable -> memtable.getRowCount() == 0)
            || (request.damagedDays().containsAll(plan.replacedDays())
                && request.repairedDayCount() == state.getQuarantine().getRepairedDayCount());
    return plan.reusedByName().values().stream().allMatch(file -> names.contains(file.name()))
        && switch (plan.effect()) {
          case NONE -> false;
          case FILES -> listSegments(manifest, plan).equals(listSegments(request.local(), plan));
          // A frozen memtable would commit the coverage from before a reduction.
          case DAYS ->
              hasNoUnflushedRows && (view.flushing() == null || findMissingBatches(plan).isEmpty());
          case STORE -> true;
        };
  }

  private static Set<FileEntry> listSegments(Manifest manifest, ImportPlan plan) {
    return manifest.selectDays(plan.replacedDays()::contains).partitions().stream()
        .flatMap(partition -> partition.segments().stream())
        .collect(Collectors.toSet());
  }

  private static Contents replaceDays(
      Contents contents, ImportPlan plan, Contents added, Progress progress) {
    List<DictionaryFile> dictionaries = new ArrayList<>(contents.dictionaries());
    // The store continues its last dictionary.
    dictionaries.addAll(
        plan.effect() == Effect.STORE ? dictionaries.size() : 0,
        added.dictionaries().stream()
            .filter(file -> contents.findDictionaryFile(file.dictionary()).isEmpty())
            .toList());
    List<Partition> kept =
        contents.partitions().stream()
            .filter(partition -> !plan.replacedDays().contains(partition.getDayStartMs()))
            .toList();
    return new Contents(progress, dictionaries, kept)
        .replacePartitions(List.of(), added.partitions());
  }

  /** The source has all unflushed rows, either in a replaced day or in one with an equal digest. */
  private static StoreView clearMemtables(StoreView view, Contents added) {
    StoreView flushed = StoreView.createFlushed(view.version(), view.progress());
    // An earlier local generation may be in the middle of its conversion.
    return added.findDictionaryFile(flushed.active().getDictionary()).isPresent()
        ? flushed
        : view.withMemtables(null, new Memtable(new Dictionary(), 0).createView());
  }
}
