package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.serving.build.TableTooLargeException;
import com.caravel.adrollup.serving.lifecycle.TableTransfer.Copy;
import com.caravel.adrollup.serving.placement.ServingSettings;
import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.placement.TablePlacement;
import com.caravel.adrollup.serving.placement.TableSlot;
import com.caravel.adrollup.serving.shard.SealIndex;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Makes this node's tables match the {@link LayoutCatalog}, by running {@link TableJobs}. It learns
 * of the peers' tables in each round, and when they announce one. Confined to the event loop.
 */
public final class TableMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableMaintainer.class);

  /** The most tables for which one round asks the peers. */
  private static final int MAX_LISTED_COUNT = 2_048;

  /** The rounds between two warnings about failed jobs. */
  private static final int WARNING_ROUND_COUNT = 6;

  /**
   * Each open day's tables are read from the oldest range on. Large tables start first, so that
   * none ends long after the others. Declared slots delay no others.
   */
  private static final Comparator<Assignment> JOB_ORDER =
      Comparator.comparing((Assignment assignment) -> assignment.key.slot().isDeclared())
          .thenComparingLong(assignment -> -assignment.key.dayStartMs())
          .thenComparing(assignment -> assignment.key.saved())
          .thenComparingLong(assignment -> -assignment.goal.rowCount())
          .thenComparing(assignment -> assignment.key);

  /**
   * A report needs one cutoff on the holders of all partitions, which join their ranges at
   * different times.
   */
  private static final int REPLACED_ROUND_COUNT = 30;

  private final NodeEnvironment environment;
  private final LayoutCatalog catalog;
  private final TableStore store;
  private final TableTransfer transfer;
  private final TableScrubber scrubber;
  private final DiskGuard diskGuard;
  private final TableJobs jobs;
  private final BuildSlots slots;
  private final Set<TableKey> runningKeys = new HashSet<>();
  private Map<TableKey, Assignment> assignmentsByKey = new HashMap<>();

  /** The tables of which other nodes are now the holders. */
  private final SortedSet<TableKey> movedKeys = new TreeSet<>();

  /** The tables that this node verifies for a builder whose other holders are unreachable. */
  private final Set<TableKey> substitutedKeys = new HashSet<>();

  /** The round in which each replaced table of an open day was first seen as such. */
  private Map<TableKey, Long> replacementRoundsByKey = new HashMap<>();

  private List<Assignment> pendingAssignments = List.of();
  private long catalogChangeCount = -1;
  private long storeChangeCount = -1;
  private long round;
  private long nextWarningRound;
  private boolean isListing;

  /** {@code storeBytes} supplies the size of the shard's store, on any thread. */
  public TableMaintainer(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      TableStore store,
      LongSupplier storeBytes) {
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    transfer =
        new TableTransfer(environment, store, this::handleRejection, this::handleAnnouncement);
    scrubber = new TableScrubber(environment, store);
    diskGuard = new DiskGuard(environment, store, storeBytes);
    slots = new BuildSlots(environment.loop());
    jobs = new TableJobs(environment, catalog, store, transfer, diskGuard, slots);
  }

  /** Starts the work that is due. Call it after each update of the catalog. */
  public void startRound() {
    round++;
    deleteReplacedTables();
    diskGuard.releaseSpace();
    scrubber.scrubNextTables();
    if (!isListing && (!listPendingAssignments().isEmpty() || !movedKeys.isEmpty())) {
      isListing = true;
      var _ =
          updateCopies()
              .thenCompose(_ -> deleteMovedTables())
              .whenComplete(
                  (_, failure) -> {
                    isListing = false;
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
    return jobs.getBuildCount();
  }

  /** Returns how often this process has lacked the disk space for a table. */
  public long getDiskRefusalCount() {
    return diskGuard.getRefusalCount();
  }

  /** Deletes the tables that hold a purged advertiser or an expired day, or all if they are off. */
  public void applySettings() {
    store.deleteTables(this::isForbidden);
  }

  BuildSlots.Lane getLane(DayLayout layout) {
    return slots.getLane(layout);
  }

  private boolean isForbidden(TableManifest manifest) {
    Set<Long> purged = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    return !isEnabled()
        || manifest.id().key().dayStartMs()
            < environment.settings().get(RetentionSettings.RAW_FLOOR)
        || (!purged.isEmpty() && manifest.digests().streamKeys().anyMatch(purged::contains));
  }

  /** Returns the assignments without a verified table, in {@link #JOB_ORDER}. */
  private List<Assignment> listPendingAssignments() {
    if (catalogChangeCount == catalog.getChangeCount()
        && storeChangeCount == store.getChangeCount()) {
      return pendingAssignments;
    }
    if (catalogChangeCount != catalog.getChangeCount()) {
      assignTables();
    }
    pendingAssignments =
        assignmentsByKey.values().stream().filter(this::isPending).sorted(JOB_ORDER).toList();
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
                if (catalog.getPlacement().listHolders(slot).contains(environment.nodeName())
                    || substitutedKeys.contains(key)) {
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
    substitutedKeys.retainAll(assignmentsByKey.keySet());
    store.deleteTables(manifest -> isObsolete(manifest.id().key()));
  }

  private boolean isObsolete(TableKey key) {
    return catalog.isWithoutTables(key) || (key.saved().isSealed() && isUnassigned(key));
  }

  private boolean isUnassigned(TableKey key) {
    return catalog.isPlanned(key) && !assignmentsByKey.containsKey(key) && !movedKeys.contains(key);
  }

  /**
   * Deletes the tables of open days that others have replaced for {@link #REPLACED_ROUND_COUNT}
   * rounds.
   */
  private void deleteReplacedTables() {
    var _ = listPendingAssignments();
    Map<TableKey, Long> previous = replacementRoundsByKey;
    replacementRoundsByKey = new HashMap<>();
    store.deleteTables(
        manifest -> {
          TableKey key = manifest.id().key();
          return !key.saved().isSealed()
              && isUnassigned(key)
              && !awaitsReplacement(key)
              && round
                      - replacementRoundsByKey.computeIfAbsent(
                          key, _ -> previous.getOrDefault(key, round))
                  >= REPLACED_ROUND_COUNT;
        });
  }

  /** Returns whether the rows of an open day's table are in one that this node has yet to get. */
  private boolean awaitsReplacement(TableKey key) {
    return pendingAssignments.stream()
        .anyMatch(
            other ->
                other.key.dayStartMs() == key.dayStartMs()
                    && other.key.slot().equals(key.slot())
                    && other.key.saved().overlapsRange(key.saved()));
  }

  /** Asks the peers for their copies of the pending tables, and starts the jobs that follow. */
  private CompletableFuture<?> updateCopies() {
    List<Assignment> due =
        listPendingAssignments().stream()
            .filter(assignment -> assignment.isDue(round) && !runningKeys.contains(assignment.key))
            .limit(MAX_LISTED_COUNT)
            .toList();
    return listCopies(
            due.stream().map(assignment -> assignment.key).toList(),
            catalog.getPlacement()::listCopySources)
        .thenAccept(
            copiesByKey -> {
              for (Assignment assignment : due) {
                if (!runningKeys.contains(assignment.key)) {
                  assignment.peerCopies = copiesByKey.getOrDefault(assignment.key, List.of());
                }
              }
              startJobs();
            });
  }

  /** Returns whether a job builds or copies a table of a sealed day. */
  public boolean isBuildingSealedTable() {
    return runningKeys.stream().anyMatch(key -> key.saved().isSealed());
  }

  private void handleAnnouncement(Copy copy) {
    TableKey key = copy.id().key();
    if (needsSubstitute(copy) && substitutedKeys.add(key)) {
      catalogChangeCount = -1;
      var _ = listPendingAssignments();
    }
    Assignment assignment = assignmentsByKey.get(key);
    if (assignment != null && assignment.goal.version() == copy.id().version()) {
      assignment.peerCopies = List.of(copy);
      startJobs();
    }
  }

  /** Returns whether a builder asks this node, which is no holder, to verify its table. */
  private boolean needsSubstitute(Copy copy) {
    TableKey key = copy.id().key();
    return copy.isComplete()
        && !copy.verified()
        && !key.saved().isSealed()
        && catalog.findLayout(key) != null
        && !catalog.getPlacement().listHolders(key.slot()).contains(environment.nodeName());
  }

  /** A job that does not fit holds back the later ones of its lane, which would starve it. */
  private void startJobs() {
    Set<BuildSlots.Lane> fullLanes = new HashSet<>();
    for (Assignment assignment : isEnabled() ? listPendingAssignments() : List.<Assignment>of()) {
      DayLayout layout = catalog.findLayout(assignment.key);
      if (layout == null
          || assignment.peerCopies == null
          || !assignment.isDue(round)
          || fullLanes.contains(slots.getLane(layout))
          || runningKeys.contains(assignment.key)) {
        continue;
      }
      TableJobs.Job job = jobs.planJob(assignment, layout, assignment.peerCopies, round);
      BuildSlots.Lane lane = slots.getLane(layout);
      if (job == null) {
        assignment.peerCopies = null;
        endSubstitution(assignment.key);
        if (assignment.isMetBy(store.findUnverified(assignment.key))) {
          transfer.announceTables(assignment.key, findSubstitute(assignment.key).stream().toList());
        }
      } else if (lane.tryAcquire(job.heapBytes())) {
        assignment.peerCopies = null;
        runningKeys.add(assignment.key);
        var _ =
            Futures.invokeSafely(job.action())
                .whenCompleteAsync(
                    (_, failure) -> {
                      lane.release(job.heapBytes());
                      runningKeys.remove(assignment.key);
                      recordOutcome(assignment, failure);
                      endSubstitution(assignment.key);
                      startJobs();
                    },
                    environment.loop());
      } else {
        fullLanes.add(lane);
      }
    }
  }

  /**
   * Returns the node that should verify this holder's table of an open day, if no other holder can.
   * Cutoffs would otherwise stall until that node takes over.
   */
  private Optional<String> findSubstitute(TableKey key) {
    return catalog.getPlacement().listCopySources(key.slot()).stream()
        .filter(name -> !name.equals(environment.nodeName()) && catalog.isReachable(name))
        .findFirst()
        .filter(
            name ->
                !key.saved().isSealed()
                    && !catalog.getPlacement().listHolders(key.slot()).contains(name));
  }

  /** The substitute keeps its copy like a former holder. */
  private void endSubstitution(TableKey key) {
    catalogChangeCount = substitutedKeys.remove(key) ? -1 : catalogChangeCount;
  }

  private boolean isCurrent(Assignment assignment) {
    if (catalogChangeCount != catalog.getChangeCount()) {
      var _ = listPendingAssignments();
    }
    return assignment.equals(assignmentsByKey.get(assignment.key));
  }

  private void recordOutcome(Assignment assignment, @Nullable Throwable failure) {
    if (failure == null) {
      // A change of the settings or the layout during the job has missed this table.
      store.listTables(assignment.key).stream()
          .filter(table -> isForbidden(table.getManifest()))
          .forEach(store::deleteTable);
      catalogChangeCount = isCurrent(assignment) ? catalogChangeCount : -1;
      if (!isPending(assignment)) {
        assignment.recordSuccess();
      }
      transfer.announceTables(
          assignment.key,
          Stream.concat(
                  catalog.getPlacement().listHolders(assignment.key.slot()).stream(),
                  findSubstitute(assignment.key).stream())
              .toList());
    } else if (Futures.unwrap(failure) instanceof TableTooLargeException cause) {
      assignment
          .recordTooLarge(cause)
          .ifPresent(
              reports ->
                  LOGGER.warn(
                      "The shards will answer {} of {}: {}",
                      reports,
                      assignment.key,
                      cause.getMessage()));
      // The next attempt need not wait for a round.
      assignment.peerCopies = List.of();
      storeChangeCount = -1;
    } else if (Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(SealIndex.ARCHIVED_CODE)) {
      LOGGER.info("The shards will answer for {}, whose rows are archived", assignment.key);
      assignment.abandon();
      storeChangeCount = -1;
    } else {
      // One failure is common while a replica seals a day or restarts.
      boolean warns = assignment.getFailureCount() > 0 && round >= nextWarningRound;
      nextWarningRound = warns ? round + WARNING_ROUND_COUNT : nextWarningRound;
      LOGGER
          .atLevel(warns ? Level.WARN : Level.INFO)
          .log(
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
    List<TableKey> keys = movedKeys.stream().limit(MAX_LISTED_COUNT).toList();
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
