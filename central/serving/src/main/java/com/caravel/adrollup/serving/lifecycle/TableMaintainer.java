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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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
  private final TableAssignments assignments;

  /** The round in which each replaced table of an open day was first seen as such. */
  private Map<TableKey, Long> replacementRoundsByKey = new HashMap<>();

  private long round;
  private long nextWarningRound;
  private boolean isListing;

  /** {@code storeBytes} supplies the size of the shard's store, on any thread. */
  public TableMaintainer(
      NodeEnvironment environment,
      LayoutCatalog catalog,
      TableStore store,
      LongSupplier storeBytes,
      BooleanSupplier hasQueryBacklog) {
    this.environment = environment;
    this.catalog = catalog;
    this.store = store;
    transfer =
        new TableTransfer(environment, store, this::handleRejection, this::handleAnnouncement);
    scrubber = new TableScrubber(environment, store);
    diskGuard = new DiskGuard(environment, store, storeBytes);
    slots = new BuildSlots(environment.loop(), hasQueryBacklog);
    assignments = new TableAssignments(environment, catalog, store);
    jobs = new TableJobs(environment, catalog, store, transfer, diskGuard, slots);
  }

  /** Starts the work that is due. Call it after each update of the catalog. */
  public void startRound() {
    round++;
    deleteReplacedTables();
    diskGuard.releaseSpace();
    scrubber.scrubNextTables();
    if (!isListing
        && (!assignments.listPendingAssignments().isEmpty()
            || !assignments.getMovedKeys().isEmpty())) {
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

  /** Returns the number of tables that this node has yet to build, copy or verify, and can. */
  public int countPendingTables() {
    return (int) assignments.listPendingAssignments().stream().filter(this::isExpected).count();
  }

  /**
   * No report needs a multi-day table, and a table whose seals are gone can only be copied. Such a
   * table does not count once it has failed, or while it awaits another node's verification.
   */
  private boolean isExpected(Assignment pending) {
    return !(pending.key.isMultiDay() || catalog.lacksSeals(pending.key))
        || (pending.getFailureCount() == 0 && !pending.isMetBy(store.findUnverified(pending.key)));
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

  BuildSlots.Lane getLane(TableKey key, DayLayout layout) {
    return slots.getLane(key, layout);
  }

  private boolean isForbidden(TableManifest manifest) {
    Set<Long> purged = environment.settings().get(RetentionSettings.PURGED_ADVERTISERS);
    return !isEnabled()
        || manifest.id().key().dayStartMs()
            < environment.settings().get(RetentionSettings.RAW_FLOOR)
        || (!purged.isEmpty() && manifest.digests().streamKeys().anyMatch(purged::contains));
  }

  /**
   * Deletes the tables of open days that others have replaced for {@link #REPLACED_ROUND_COUNT}
   * rounds.
   */
  private void deleteReplacedTables() {
    List<Assignment> pending = assignments.listPendingAssignments();
    Map<TableKey, Long> previous = replacementRoundsByKey;
    replacementRoundsByKey = new HashMap<>();
    store.deleteTables(
        manifest -> {
          TableKey key = manifest.id().key();
          return !key.saved().isSealed()
              && assignments.isUnassigned(key)
              && !awaitsReplacement(key, pending)
              && round
                      - replacementRoundsByKey.computeIfAbsent(
                          key, _ -> previous.getOrDefault(key, round))
                  >= REPLACED_ROUND_COUNT;
        });
  }

  /** Returns whether the rows of an open day's table are in one that this node has yet to get. */
  private static boolean awaitsReplacement(TableKey key, List<Assignment> pending) {
    return pending.stream()
        .anyMatch(
            other ->
                !other.key.isMultiDay()
                    && other.key.dayStartMs() == key.dayStartMs()
                    && other.key.slot().equals(key.slot())
                    && other.key.saved().overlapsRange(key.saved()));
  }

  /** Asks the peers for their copies of the pending tables, and starts the jobs that follow. */
  private CompletableFuture<?> updateCopies() {
    List<Assignment> due =
        assignments.listPendingAssignments().stream()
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
    return runningKeys.stream().anyMatch(key -> key.saved().isSealed() && !key.isMultiDay());
  }

  private void handleAnnouncement(Copy copy) {
    TableKey key = copy.id().key();
    if (needsSubstitute(copy)) {
      Optional.ofNullable(catalog.findLayout(key))
          .ifPresent(layout -> assignments.addSubstitution(key, layout));
    }
    Assignment assignment = assignments.findAssignment(key);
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
        && !catalog.getPlacement().listHolders(key.slot()).contains(environment.nodeName());
  }

  /** A job that does not fit holds back the later ones of its lane, which would starve it. */
  private void startJobs() {
    Set<BuildSlots.Lane> fullLanes = new HashSet<>();
    for (Assignment assignment :
        isEnabled() ? assignments.listPendingAssignments() : List.<Assignment>of()) {
      if (assignment.peerCopies == null
          || !assignment.isDue(round)
          || runningKeys.contains(assignment.key)) {
        continue;
      }
      DayLayout layout = catalog.findLayout(assignment.key);
      if (layout == null || fullLanes.contains(slots.getLane(assignment.key, layout))) {
        continue;
      }
      TableJobs.Job job = jobs.planJob(assignment, layout, assignment.peerCopies, round);
      BuildSlots.Lane lane = slots.getLane(assignment.key, layout);
      if (job == null) {
        assignment.peerCopies = null;
        assignments.endSubstitution(assignment.key);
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
                      assignments.endSubstitution(assignment.key);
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

  private void recordOutcome(Assignment assignment, @Nullable Throwable failure) {
    if (failure == null) {
      // A change of the settings or the layout during the job has missed this table.
      store.listTables(assignment.key).stream()
          .filter(table -> isForbidden(table.getManifest()))
          .forEach(store::deleteTable);
      if (!assignment.equals(assignments.findAssignment(assignment.key))) {
        assignments.invalidateAssignments();
      }
      if (!assignments.isPending(assignment)) {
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
      assignments.recordChange(assignment.key);
    } else if (Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(SealIndex.ARCHIVED_CODE)) {
      LOGGER.info("The shards will answer for {}, whose rows are archived", assignment.key);
      assignment.abandon();
      assignments.recordChange(assignment.key);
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
      Optional.ofNullable(assignments.findAssignment(key))
          .ifPresent(assignment -> assignment.recordFailure(round));
    }
  }

  /** Deletes the moved tables of which every new holder has a verified copy. */
  private CompletableFuture<?> deleteMovedTables() {
    List<TableKey> keys = assignments.getMovedKeys().stream().limit(MAX_LISTED_COUNT).toList();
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
                    && assignments.getMovedKeys().remove(key)) {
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
