package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenSalvageRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.RowPage;
import com.caravel.adrollup.store.DamagedDay;
import com.caravel.adrollup.store.DaySalvage;
import com.caravel.adrollup.store.DaySalvage.Report;
import com.caravel.adrollup.store.FileSnapshot;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.access.ShardStores;
import com.caravel.adrollup.store.access.StoreLayout;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.SubdirectoryDisk;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Repairs a day of which no peer has a complete copy. It folds the readable rows of all replicas
 * into a temporary store, whose files then replace the day.
 */
final class DayRebuild extends Repair {
  private static final String DIRECTORY = "rebuild";

  /** The budget of the temporary store, whose two memtables take half of it. Nothing pins them. */
  private static final long MEMTABLE_BYTES = MemoryBudget.REPAIRS.getBytes() / 2;

  private final DamagedDay day;
  private final List<PeerMonitor> sources;
  private final boolean mayReduceCoverage;
  private final BooleanSupplier isNeeded;

  /**
   * Creates a rebuild that stops once isNeeded returns false.
   *
   * @param mayReduceCoverage whether batches that may have lost rows are left to be folded again
   */
  DayRebuild(
      ReplicaContext context,
      DamagedDay day,
      List<PeerMonitor> sources,
      boolean mayReduceCoverage,
      BooleanSupplier isNeeded) {
    super(
        context,
        Stream.concat(
                Stream.of(context.environment().nodeName()),
                sources.stream().map(PeerMonitor::getNodeName))
            .collect(Collectors.joining(",")),
        "rows");
    this.day = day;
    this.sources = sources;
    this.mayReduceCoverage = mayReduceCoverage;
    this.isNeeded = isNeeded;
  }

  /** Deletes the temporary store, if there is one. Blocks. */
  static boolean deleteStore(Disk disk) throws IOException {
    String storePath = DIRECTORY + "/" + StoreLayout.DIRECTORY;
    for (String name : disk.list(storePath)) {
      disk.delete(storePath + "/" + name);
    }
    return true;
  }

  @Override
  CompletableFuture<Result> run() {
    NodeEnvironment node = context.environment();
    return deleteStoreLater()
        .thenCompose(
            _ ->
                ShardStores.openStore(
                    new NodeEnvironment(
                        node.nodeName(),
                        node.loop(),
                        node.clock(),
                        new SubdirectoryDisk(node.disk(), DIRECTORY),
                        node.rpc(),
                        node.topologyStore(),
                        node.random()),
                    ObjectStorage.Factory.NONE,
                    MEMTABLE_BYTES))
        .thenCompose(
            union -> {
              CompletableFuture<Result> result =
                  Futures.invokeSafely(() -> mergeRows(union))
                      .thenCompose(reports -> replaceDay(union, reports));
              return result
                  .handle((_, _) -> true)
                  .thenCompose(_ -> union.close())
                  .thenCompose(_ -> deleteStoreLater())
                  .thenCompose(_ -> result);
            });
  }

  private CompletableFuture<Boolean> deleteStoreLater() {
    return context
        .getLoop()
        .offload(WorkerPool.DISK, () -> deleteStore(context.environment().disk()));
  }

  private CompletableFuture<List<Report>> mergeRows(ShardStore union) {
    List<CompletableFuture<Report>> reports = new ArrayList<>();
    reports.add(context.store().flush().thenCompose(_ -> foldOwnRows(union)));
    sources.forEach(peer -> reports.add(foldPeerRows(peer, union)));
    return Futures.collectAll(reports).thenCompose(result -> union.flush().thenApply(_ -> result));
  }

  private CompletableFuture<Report> foldOwnRows(ShardStore union) {
    DaySalvage salvage = context.store().openSalvage(day.dayStartMs());
    RowPager pager = RowPager.ofSalvage(context.getLoop(), salvage);
    return foldRows(pager::readNextPage, union)
        .whenComplete(
            (_, _) -> {
              var _ = pager.waitUntilIdle().thenRun(salvage::close);
            });
  }

  private CompletableFuture<Report> foldPeerRows(PeerMonitor peer, ShardStore union) {
    PeerSession session = new PeerSession(context, peer);
    return session
        .callPeer(
            ReplicaProtocol.OPEN_SALVAGE, new OpenSalvageRequest(session.getId(), day.dayStartMs()))
        .thenCompose(
            opened ->
                session.keepOpenDuring(
                    foldRows(session.createPageReader(opened.body().snapshotId(), 0), union)))
        .whenComplete((_, _) -> session.close());
  }

  private CompletableFuture<Report> foldRows(
      Supplier<CompletableFuture<Message<RowPage>>> reader, ShardStore union) {
    return foldPages(
            () ->
                isNeeded.getAsBoolean()
                    ? reader.get()
                    : CompletableFuture.failedFuture(
                        new IllegalStateException("A peer now has the complete day")),
            union)
        .thenApply(lastPage -> Objects.requireNonNull(lastPage.salvageReport()));
  }

  private CompletableFuture<Result> replaceDay(ShardStore union, List<Report> reports) {
    Retention retention = context.getRetention();
    List<Report> comparable =
        reports.stream()
            .filter(report -> retention.dropsAllOf(report.retention(), day.dayStartMs()))
            .toList();
    Coverage proven;
    try (FileSnapshot files = union.pinFiles()) {
      proven =
          SalvageProof.proveCoverage(
              comparable,
              files.getDescriptor().digestsByDay().getOrDefault(day.dayStartMs(), RowDigest.EMPTY));
    }
    // Nothing is proven if all replicas may have lost the same rows. The files then stay as they
    // are.
    ImportScope scope =
        ImportScope.ofDay(
            mayReduceCoverage && comparable.equals(reports) && !proven.isEmpty()
                ? ImportScope.Kind.INCOMPLETE_DAYS
                : ImportScope.Kind.DAYS,
            day.dayStartMs());
    return union
        .fold(List.of(), proven, Map.of())
        .thenCompose(_ -> union.flush())
        .thenCompose(_ -> importFiles(union.pinFiles(), scope));
  }

  private CompletableFuture<Result> importFiles(FileSnapshot files, ImportScope scope) {
    EventLoop loop = context.getLoop();
    SnapshotImport target = context.store().beginImport(scope);
    FileCopier copier =
        new FileCopier(
            loop,
            (name, offset) ->
                loop.offload(
                    WorkerPool.DISK,
                    () -> files.readFile(name, offset, ReplicaProtocol.FILE_BLOCK_BYTES)),
            target);
    return target
        .selectSnapshot(files.getDescriptor())
        .thenCompose(copier::copyFiles)
        .whenComplete((_, _) -> files.close())
        .thenCompose(_ -> target.installFiles())
        .thenApply(
            outcome ->
                outcome == SnapshotImport.Outcome.INSTALLED ? Result.COMPLETED : Result.REJECTED);
  }
}
