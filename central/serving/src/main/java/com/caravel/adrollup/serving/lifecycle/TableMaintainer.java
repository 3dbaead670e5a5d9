package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.lifecycle.TableTransfer.Copy;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node's tables match the {@link LayoutCatalog}. Each holder acts alone, on what the
 * others report. For a table that it lacks, it does the first of these that applies:
 *
 * <ol>
 *   <li>If a peer has verified this node's build, it starts to use that.
 *   <li>If a peer has a verified table, it copies it.
 *   <li>If a peer has built one, it copies it, and verifies it against the shards.
 *   <li>If it is the first holder, or has waited long for that one, it builds the table.
 * </ol>
 *
 * <p>So no table is read before a node other than its builder has verified it. Confined to the
 * event loop.
 */
public final class TableMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintainer.class);

  /** The number of tables for which one request asks a peer. */
  private static final int BATCH_SIZE = 32;

  /** The number of rounds after which a holder stops waiting for the first one's build. */
  private static final int TAKEOVER_ROUND_COUNT = 30;

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final TableTransfer transfer;
  private final TableScrubber scrubber;
  private final DiskGuard diskGuard;
  private Map<TableKey, Assignment> assignmentsByKey = new HashMap<>();

  /** The tables of which other nodes are now the holders. */
  private final SortedSet<TableKey> movedKeys = new TreeSet<>();

  private List<Assignment> pendingAssignments = List.of();
  private long catalogChangeCount = -1;
  private long storeChangeCount = -1;
  private long round;
  private boolean isWorking;
  private long buildCount;

  /** {@code storeBytes} supplies the size of the shard's store, on any thread. */
  public TableMaintainer(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      TableStore store,
      LongSupplier storeBytes) {
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    transfer = new TableTransfer(environment, store, this::handleRejection);
    scrubber = new TableScrubber(environment, store);
    diskGuard = new DiskGuard(environment, store, storeBytes);
  }

  /** Starts the work that is due. Call it after each update of the catalog. */
  public void startRound() {
    round++;
    diskGuard.releaseSpace();
    scrubber.scrubNextTables();
    if (!isWorking && (!listPendingAssignments().isEmpty() || !movedKeys.isEmpty())) {
      isWorking = true;
      var _ =
          Futures.repeatWhile(environment.loop(), this::runPass)
              .thenCompose(_ -> deleteMovedTables())
              .whenComplete(
                  (_, failure) -> {
                    isWorking = false;
                    if (failure != null) {
                      LOGGER.warn("Maintaining the serving tables failed", failure);
                    }
                  });
    }
  }

  /** Returns the number of tables that this node has yet to build, copy or verify. */
  public int countPendingTables() {
    return listPendingAssignments().size();
  }

  /** Returns the number of tables that this process has built. */
  public long getBuildCount() {
    return buildCount;
  }

  /** Returns how often this process has lacked the disk space for a table. */
  public long getDiskRefusalCount() {
    return diskGuard.getRefusalCount();
  }

  /** Deletes the tables that hold a purged advertiser or an expired day, or all if they are off. */
  public void applySettings() {
    store.deleteTables(this::isForbidden);
  }

  private boolean isForbidden(TableManifest manifest) {
    Set<Long> purged = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    return !isEnabled()
        || manifest.id().key().dayStartMs()
            < environment.settings().get(RetentionSettings.RAW_FLOOR)
        || (!purged.isEmpty() && manifest.digests().streamKeys().anyMatch(purged::contains));
  }

  /**
   * Returns the assignments without a verified table: the newest day first, and its small tables.
   */
  private List<Assignment> listPendingAssignments() {
    if (catalogChangeCount == catalog.getChangeCount()
        && storeChangeCount == store.getChangeCount()) {
      return pendingAssignments;
    }
    if (catalogChangeCount != catalog.getChangeCount()) {
      assignTables();
    }
    pendingAssignments =
        assignmentsByKey.values().stream()
            .filter(this::isPending)
            .sorted(
                Comparator.comparingLong((Assignment assignment) -> -assignment.key.dayStartMs())
                    .thenComparingLong(assignment -> assignment.goal.rowCount())
                    .thenComparing(assignment -> assignment.key))
            .toList();
    catalogChangeCount = catalog.getChangeCount();
    storeChangeCount = store.getChangeCount();
    return pendingAssignments;
  }

  private boolean isPending(Assignment assignment) {
    return !assignment.isAbandoned() && !assignment.isMetBy(store.findVerified(assignment.key));
  }

  /**
   * An outdated table stays until its replacement, because most of its advertisers are unchanged.
   */
  private void assignTables() {
    Map<TableKey, Assignment> previous = assignmentsByKey;
    assignmentsByKey = new HashMap<>();
    movedKeys.clear();
    catalog
        .listLayouts()
        .forEach(
            layout -> {
              for (TableSlot slot : layout.listAllSlots()) {
                TableKey key = layout.createKey(slot);
                if (catalog.getPlacement().listHolders(slot).contains(environment.nodeName())) {
                  DayLayout.Goal goal = layout.getGoal(slot);
                  Assignment known = previous.get(key);
                  assignmentsByKey.put(
                      key,
                      known != null && known.goal.equals(goal) ? known : new Assignment(key, goal));
                } else if (!store.listTables(key).isEmpty()) {
                  movedKeys.add(key);
                }
              }
            });
    store.deleteTables(manifest -> isObsolete(manifest.id().key()));
  }

  private boolean isObsolete(TableKey key) {
    return catalog.isWithoutTables(key)
        || (catalog.isPlanned(key)
            && !assignmentsByKey.containsKey(key)
            && !movedKeys.contains(key)
            && !awaitsReplacement(key));
  }

  /** Returns whether the rows of an open day's table are in one that this node has yet to get. */
  private boolean awaitsReplacement(TableKey key) {
    return !key.saved().isSealed()
        && assignmentsByKey.values().stream()
            .anyMatch(
                other ->
                    other.key.dayStartMs() == key.dayStartMs()
                        && other.key.slot().equals(key.slot())
                        && other.key.saved().overlapsRange(key.saved())
                        && !other.isMetBy(store.findVerified(other.key)));
  }

  /** Tries each pending assignment once, and returns whether any advanced. */
  private CompletableFuture<Boolean> runPass() {
    Iterator<List<Assignment>> batches =
        listPendingAssignments().stream()
            .filter(assignment -> assignment.isDue(round))
            .gather(Gatherers.windowFixed(BATCH_SIZE))
            .iterator();
    long initialChangeCount = store.getChangeCount();
    return Futures.repeatWhile(
            environment.loop(),
            () ->
                batches.hasNext() && isEnabled()
                    ? runBatch(batches.next()).thenApply(_ -> true)
                    : CompletableFuture.completedFuture(false))
        .thenApply(_ -> store.getChangeCount() != initialChangeCount && isEnabled());
  }

  private CompletableFuture<?> runBatch(List<Assignment> batch) {
    return listCopies(
            batch.stream().map(assignment -> assignment.key).toList(),
            catalog.getPlacement()::listCopySources)
        .thenCompose(
            copiesByKey -> {
              Iterator<Assignment> remaining = batch.iterator();
              return Futures.repeatWhile(
                  environment.loop(),
                  () -> {
                    Assignment assignment = remaining.next();
                    return Futures.invokeSafely(
                            () ->
                                advanceAssignment(
                                    assignment,
                                    copiesByKey.getOrDefault(assignment.key, List.of())))
                        .handle(
                            (_, failure) -> {
                              recordOutcome(assignment, failure);
                              return remaining.hasNext();
                            });
                  });
            });
  }

  private CompletableFuture<Boolean> advanceAssignment(
      Assignment assignment, List<Copy> allCopies) {
    DayLayout layout = catalog.findLayout(assignment.key);
    if (layout == null || !isEnabled() || !isCurrent(assignment)) {
      return CompletableFuture.completedFuture(false);
    }
    List<Copy> copies =
        allCopies.stream()
            .filter(copy -> copy.id().version() == assignment.goal.version())
            .toList();
    StoredTable built = store.findUnverified(assignment.key);
    if (built != null
        && copies.stream().anyMatch(copy -> copy.verified() && copy.id().equals(built.getId()))) {
      return store.addVerified(built).thenApply(_ -> true);
    }
    Optional<Copy> source = copies.stream().max(Comparator.comparing(Copy::verified));
    if (source.isPresent()) {
      return writeTable(assignment, path -> copyTable(source.get(), layout, path));
    }
    boolean isBuilder =
        catalog
            .getPlacement()
            .listHolders(assignment.key.slot())
            .getFirst()
            .equals(environment.nodeName());
    if (assignment.isMetBy(built)
        || !(isBuilder || assignment.recordWait(round) >= TAKEOVER_ROUND_COUNT)) {
      return CompletableFuture.completedFuture(false);
    }
    return writeTable(
        assignment,
        path ->
            new SealReader(environment, catalog, layout, assignment.key)
                .buildTable(path)
                .thenAccept(
                    table -> {
                      buildCount++;
                      store.addUnverified(table);
                    }));
  }

  private boolean isCurrent(Assignment assignment) {
    if (catalogChangeCount != catalog.getChangeCount()) {
      var _ = listPendingAssignments();
    }
    return assignment.equals(assignmentsByKey.get(assignment.key));
  }

  private CompletableFuture<?> copyTable(Copy source, DayLayout layout, String path) {
    return transfer
        .fetchTable(source, path)
        .thenCompose(
            table ->
                source.verified()
                    ? CompletableFuture.completedFuture(table)
                    : new SealReader(environment, catalog, layout, source.id().key())
                        .verifyTable(table)
                        .thenApply(_ -> table))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && Futures.unwrap(failure) instanceof CorruptTableException corruption) {
                transfer.rejectCopy(source, corruption);
              }
            })
        .thenCompose(store::addVerified);
  }

  /**
   * Runs {@code writer} on a new path if the disk has space, and deletes the file after a failure.
   */
  private CompletableFuture<Boolean> writeTable(
      Assignment assignment, Function<String, CompletableFuture<?>> writer) {
    String path = store.createTemporaryPath();
    return diskGuard
        .prepareWrite(assignment.goal.rowCount())
        .thenCompose(_ -> writer.apply(path))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                var _ = store.deleteFile(path);
              } else {
                // A change of the settings or the layout during the write has missed this table.
                store.listTables(assignment.key).stream()
                    .filter(table -> isForbidden(table.getManifest()))
                    .forEach(store::deleteTable);
                catalogChangeCount = isCurrent(assignment) ? catalogChangeCount : -1;
              }
            })
        .thenApply(_ -> true);
  }

  private void recordOutcome(Assignment assignment, @Nullable Throwable failure) {
    if (failure == null) {
      if (!isPending(assignment)) {
        assignment.recordSuccess();
      }
    } else if (Futures.unwrap(failure) instanceof TableTooLargeException cause) {
      LOGGER.warn("The shards will answer for {}: {}", assignment.key, cause.getMessage());
      assignment.abandon();
      storeChangeCount = -1;
    } else {
      LOGGER.info(
          "The serving table of {} failed, and will be tried again: {}",
          assignment.key,
          Futures.unwrap(failure).toString());
      assignment.recordFailure(round);
    }
  }

  /** The bytes of a verified table may have changed only on their way, so it is read again. */
  private void handleRejection(StoredTable table) {
    TableKey key = table.getId().key();
    if (table.equals(store.findVerified(key))) {
      var _ = scrubber.scrubTable(table);
    } else {
      store.deleteCorruptTable(
          new CorruptTableException(table.getPath(), "Another node rejected it"));
      Optional.ofNullable(assignmentsByKey.get(key))
          .ifPresent(assignment -> assignment.recordFailure(round));
    }
  }

  /** Deletes the moved tables of which every new holder has a verified copy. */
  private CompletableFuture<?> deleteMovedTables() {
    List<TableKey> keys = movedKeys.stream().limit(BATCH_SIZE * BATCH_SIZE).toList();
    TablePlacement placement = catalog.getPlacement();
    return listCopies(keys, placement::listHolders)
        .thenAccept(
            copiesByKey -> {
              for (TableKey key : keys) {
                long copyCount =
                    copiesByKey.getOrDefault(key, List.of()).stream()
                        .filter(Copy::verified)
                        .count();
                if (copyCount == placement.listHolders(key.slot()).size()
                    && movedKeys.remove(key)) {
                  store.listTables(key).forEach(store::deleteTable);
                }
              }
            });
  }

  private CompletableFuture<Map<TableKey, List<Copy>>> listCopies(
      List<TableKey> keys, Function<TableSlot, List<String>> nodeLister) {
    SortedMap<String, List<TableKey>> keysByNode = new TreeMap<>();
    for (TableKey key : keys) {
      nodeLister.apply(key.slot()).stream()
          .filter(name -> !name.equals(environment.nodeName()) && catalog.isReachable(name))
          .forEach(name -> keysByNode.computeIfAbsent(name, _ -> new ArrayList<>()).add(key));
    }
    return transfer.listCopies(keysByNode);
  }

  private boolean isEnabled() {
    return environment.settings().get(ServingSettings.ENABLED);
  }
}
