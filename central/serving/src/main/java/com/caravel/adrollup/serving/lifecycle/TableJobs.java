package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.serving.lifecycle.TableTransfer.Copy;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gets this node a table that it lacks. Each holder acts alone, on what the others report, and does
 * the first of these that applies:
 *
 * <ol>
 *   <li>If a peer has verified this node's build, it starts to use that.
 *   <li>If a peer has a verified table, it copies it.
 *   <li>If a peer has built one, it copies it, and verifies it against the shards.
 *   <li>If it is the table's builder, or has waited long for that one, it builds the table.
 * </ol>
 *
 * <p>So no table is read before a node other than its builder has verified it. Confined to the
 * event loop.
 */
final class TableJobs {
  /** The number of rounds after which a holder stops waiting for a builder that has not started. */
  private static final int TAKEOVER_ROUND_COUNT = 30;

  /** A running build may take this many times as long. */
  private static final int RUNNING_BUILD_FACTOR = 32;

  /** One step toward a verified table, which may take {@code heapBytes}. */
  record Job(long heapBytes, Callable<CompletableFuture<Boolean>> action) {}

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final TableTransfer transfer;
  private final DiskGuard diskGuard;
  private final BuildSlots slots;
  private long buildCount;

  TableJobs(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      TableStore store,
      TableTransfer transfer,
      DiskGuard diskGuard,
      BuildSlots slots) {
    this.slots = slots;
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    this.transfer = transfer;
    this.diskGuard = diskGuard;
  }

  long getBuildCount() {
    return buildCount;
  }

  /** Returns the next step, given the peers' {@code allCopies}, or null if the node must wait. */
  @Nullable Job planJob(Assignment assignment, DayLayout layout, List<Copy> allCopies, long round) {
    List<Copy> copies =
        allCopies.stream()
            .filter(copy -> copy.id().version() == assignment.goal.version())
            .toList();
    StoredTable built = store.findUnverified(assignment.key);
    if (built != null
        && copies.stream().anyMatch(copy -> copy.verified() && copy.id().equals(built.getId()))) {
      return new Job(0, () -> store.addVerified(built).thenApply(_ -> true));
    }
    Optional<Copy> source =
        copies.stream().filter(Copy::isComplete).max(Comparator.comparing(Copy::verified));
    if (source.isPresent()) {
      return new Job(
          slots.estimateCopyBytes(assignment, source.get().verified()),
          () ->
              writeTable(
                  assignment.key,
                  source.get().sizeBytes(),
                  path -> copyTable(assignment, source.get(), layout, path)));
    }
    int timeoutRoundCount =
        copies.isEmpty()
            ? (isBuilder(assignment.key) ? 0 : TAKEOVER_ROUND_COUNT)
            : TAKEOVER_ROUND_COUNT * RUNNING_BUILD_FACTOR;
    if (assignment.isMetBy(built) || assignment.recordWait(round) < timeoutRoundCount) {
      return null;
    }
    long heapBytes = slots.estimateBuildBytes(assignment);
    return new Job(
        heapBytes,
        () ->
            writeTable(
                assignment.key,
                DiskGuard.estimateBuildBytes(
                    assignment, listParts(assignment, assignment.listOmittedDimensions())),
                path -> buildTable(assignment, layout, path, heapBytes)));
  }

  /**
   * The holders take turns, so that a large slot's builds spread. An open day skips the unreachable
   * ones.
   */
  private boolean isBuilder(TableKey key) {
    List<String> holders =
        catalog.getPlacement().listHolders(key.slot()).stream()
            .filter(
                name ->
                    key.saved().isSealed()
                        || name.equals(environment.nodeName())
                        || catalog.isReachable(name))
            .toList();
    return !holders.isEmpty()
        && holders
            .get(Math.floorMod(SealReader.hashRows(key) >> Integer.SIZE, holders.size()))
            .equals(environment.nodeName());
  }

  private CompletableFuture<?> buildTable(
      Assignment assignment, DayLayout layout, String path, long heapBytes) {
    SealReader reader =
        new SealReader(
            environment,
            catalog,
            layout,
            slots.getLane(assignment.key, layout),
            assignment.key,
            assignment.goal,
            assignment.listOmittedDimensions());
    TableId id = reader.createId(assignment.getFailureCount());
    transfer.addRunningBuild(id);
    return Futures.invokeSafely(
            () ->
                reader.buildTable(
                    id, path, heapBytes, listParts(assignment, assignment.listOmittedDimensions())))
        .whenComplete((_, _) -> transfer.removeRunningBuild(id))
        .thenAccept(
            table -> {
              buildCount++;
              store.addUnverified(table);
            });
  }

  private CompletableFuture<?> copyTable(
      Assignment assignment, Copy source, DayLayout layout, String path) {
    return transfer
        .fetchTable(source, path, slots.getLane(assignment.key, layout))
        .thenCompose(
            table ->
                source.verified()
                    ? CompletableFuture.completedFuture(table)
                    : new SealReader(
                            environment,
                            catalog,
                            layout,
                            slots.getLane(assignment.key, layout),
                            assignment.key,
                            assignment.goal,
                            table.getManifest().omittedDimensions())
                        .verifyTable(
                            table, listParts(assignment, table.getManifest().omittedDimensions()))
                        .thenApply(_ -> table))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Futures.unwrap(failure) instanceof CorruptTableException corruption
                  && corruption.getPath().equals(path)) {
                transfer.rejectCopy(source, corruption);
              }
            })
        .thenCompose(store::addVerified);
  }

  /** After a failure the parts of a day are in doubt, so only the shards are read. */
  private List<StoredTable> listParts(Assignment assignment, List<Dimension> omittedDimensions) {
    if (assignment.key.isMultiDay()) {
      return TableParts.findDayTables(store, assignment)
          .orElseThrow(() -> new CancellationException("A day's table is gone: " + assignment.key));
    }
    return assignment.getFailureCount() > 0
        ? List.of()
        : TableParts.listCandidates(
            store, assignment.key, omittedDimensions, assignment.goal.declaredDimensions());
  }

  /**
   * Runs {@code writer} on a new path if the disk has space, and deletes the file and any corrupt
   * part after a failure.
   */
  private CompletableFuture<Boolean> writeTable(
      TableKey key, long requiredBytes, Function<String, CompletableFuture<?>> writer) {
    String path = store.createTemporaryPath();
    return diskGuard
        .prepareWrite(key, requiredBytes)
        .thenCompose(_ -> writer.apply(path))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                var _ = store.deleteFile(path);
                if (Futures.unwrap(failure) instanceof CorruptTableException corruption
                    && !store.isReplaced(corruption.getPath())) {
                  store.deleteCorruptTable(corruption);
                }
              }
            })
        .thenApply(_ -> true);
  }
}
