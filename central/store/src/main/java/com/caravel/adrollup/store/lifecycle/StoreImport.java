package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.lifecycle.ImportInstaller.Request;
import com.caravel.adrollup.store.transfer.ImportPlan;
import com.caravel.adrollup.store.transfer.ImportPlan.Effect;
import com.caravel.adrollup.store.transfer.ImportPlanner;
import com.caravel.adrollup.store.transfer.InheritedDays;
import com.caravel.adrollup.store.transfer.PinnedFiles;
import com.caravel.adrollup.store.transfer.SegmentSplitter;
import com.caravel.adrollup.store.transfer.StagedFiles;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.OpenedFiles;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link SnapshotImport}. */
final class StoreImport implements SnapshotImport {
  /** Creates a plan, on a worker. */
  interface PlanFactory {
    ImportPlan createPlan(ImportPlanner planner) throws IOException;
  }

  private final StoreState state;
  private final Importer importer;
  private final ImportScope scope;
  private final StagedFiles staged;
  private Request request = Request.NONE;
  private Coverage lostCoverage = Coverage.EMPTY;
  private Map<Long, RowDigest> sourceDigests = Map.of();

  StoreImport(StoreState state, Importer importer, ImportScope scope) {
    this.state = state;
    this.importer = importer;
    this.scope = scope;
    staged = new StagedFiles(state.getDirectory());
  }

  @Override
  public void setLostCoverage(Coverage lostCoverage) {
    this.lostCoverage = lostCoverage;
  }

  @Override
  public CompletableFuture<List<FileEntry>> selectSnapshot(SnapshotDescriptor descriptor) {
    sourceDigests = descriptor.digestsByDay();
    Predicate<Long> allowsOwnStep = importer.createStepCondition();
    return selectPlan(planner -> createPlan(planner, descriptor, allowsOwnStep));
  }

  /** Works like {@link #selectSnapshot}, for any plan. */
  CompletableFuture<List<FileEntry>> selectPlan(PlanFactory factory) {
    Quarantine quarantine = state.getQuarantine();
    long repairedDayCount = quarantine.getRepairedDayCount();
    Set<Long> damagedDays = quarantine.getProblemsByDay().keySet();
    boolean mayReduceCoverage = scope.kind() == ImportScope.Kind.INCOMPLETE_DAYS;
    return importer
        .prepareImport()
        .thenCompose(
            _ -> {
              ImportPlanner planner =
                  new ImportPlanner(
                      quarantine.describeManifest(),
                      PinnedFiles.computeDigests(
                          state.getView().version().getContents().partitions()),
                      quarantine.getFindings(),
                      damagedDays);
              return state
                  .getLoop()
                  .offload(
                      WorkerPool.DISK,
                      () ->
                          new Request(
                              factory.createPlan(planner),
                              planner.local(),
                              damagedDays,
                              repairedDayCount,
                              mayReduceCoverage));
            })
        .thenCompose(this::stageFiles);
  }

  @Override
  public boolean takesCoverage() {
    return request.plan().effect() == Effect.STORE;
  }

  @Override
  public CompletableFuture<?> finishRound() {
    HashRange range = getFilterRange();
    return range == null
        ? CompletableFuture.allOf()
        : SegmentSplitter.filterSegments(
            state.getDirectory(), staged, request.plan().incoming(), range);
  }

  @Override
  public CompletableFuture<Outcome> installFiles() {
    if (request.plan().effect() == Effect.NONE) {
      return CompletableFuture.completedFuture(Outcome.REJECTED);
    } else if (state.isClosed()) {
      return CompletableFuture.failedFuture(state.createFailure());
    }
    Version version = state.getView().version();
    version.retain();
    return state
        .getLoop()
        .offload(WorkerPool.DISK, () -> openFiles(version.getContents()))
        .whenComplete((_, _) -> version.release())
        .thenCompose(
            files ->
                importer
                    .installFiles(scope, request, files)
                    .whenComplete((_, _) -> files.releaseFiles()));
  }

  @Override
  public long getReceivedBytes(String name) {
    return staged.getReceivedBytes(name);
  }

  @Override
  public void writeFile(String name, long offset, ByteBuffer contents) throws IOException {
    staged.writeFile(name, offset, contents);
  }

  @Override
  public void syncFile(String name) throws IOException {
    staged.syncFile(name);
  }

  @Override
  public List<String> listRejectedFiles() {
    return staged.listRejectedFiles();
  }

  private @Nullable HashRange getFilterRange() {
    ImportScope.Inheritance inheritance = scope.inheritance();
    return inheritance == null ? null : inheritance.range();
  }

  private ImportPlan createPlan(
      ImportPlanner planner, SnapshotDescriptor descriptor, Predicate<Long> allowsOwnStep)
      throws IOException {
    Manifest source = PinnedFiles.decodeManifest(descriptor);
    Set<Long> days = new TreeSet<>(scope.dayStartsMs());
    return switch (scope.kind()) {
      case CORRUPT_FILES -> planner.planFiles(days, descriptor.files());
      case DAYS, INCOMPLETE_DAYS -> planner.planDays(days, source);
      case STORE -> {
        InheritedDays inherited =
            scope.inheritance() == null ? null : InheritedDays.read(state.getDirectory().getDisk());
        Retention retention = planner.local().progress().retention();
        yield planner.planStore(
            planner.findDifferingDays(source, descriptor.digestsByDay(), inherited, lostCoverage),
            source,
            scope.inheritance(),
            allowsOwnStep.and(day -> retention.dropsAllOf(source.progress().retention(), day)));
      }
    };
  }

  private CompletableFuture<List<FileEntry>> stageFiles(Request planned) {
    if (!importer.acceptsSource(planned)) {
      request = Request.NONE;
      return CompletableFuture.completedFuture(List.of());
    }
    request = planned;
    return state
        .getLoop()
        .offload(
            WorkerPool.DISK,
            () ->
                staged.selectFiles(
                    planned.plan().listCopiedFiles(),
                    planned.local().listFileNames(),
                    getFilterRange()));
  }

  private OpenedFiles openFiles(Contents current) throws IOException {
    StoreDirectory directory = state.getDirectory();
    Manifest incoming = request.plan().resolveFiles(staged);
    directory.getDisk().syncDirectory(StoreDirectory.PATH);
    OpenedFiles files =
        OpenedFiles.openIntact(
            directory,
            incoming,
            state.getQuarantine().getFindings().problemsByFile().keySet(),
            current.dictionaries());
    try {
      rejectCorruptFiles(files.problemsByFile());
      if (scope.inheritance() != null) {
        Map<Long, RowDigest> parentDigests = new TreeMap<>(sourceDigests);
        parentDigests.keySet().retainAll(request.plan().replacedDays());
        InheritedDays.addDays(directory.getDisk(), parentDigests, files.contents().partitions());
      }
    } catch (IOException e) {
      files.releaseFiles();
      throw e;
    }
    return files;
  }

  /** Throws unless problemsByFile is empty, and makes the next import copy those files. */
  private void rejectCorruptFiles(Map<String, String> problemsByFile) throws IOException {
    if (problemsByFile.isEmpty()) {
      return;
    }
    Set<String> localNames = request.local().listFileNames();
    for (var problem : problemsByFile.entrySet()) {
      if (localNames.contains(problem.getKey())) {
        state.getQuarantine().reportCorruptFile(problem.getKey(), problem.getValue());
      } else {
        state.getDirectory().getDisk().delete(StoreDirectory.getPath(problem.getKey()));
      }
    }
    throw new IOException("The import has corrupt files: " + problemsByFile.values());
  }
}
