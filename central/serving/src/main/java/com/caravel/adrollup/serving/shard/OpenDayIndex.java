package com.caravel.adrollup.serving.shard;

import com.caravel.adrollup.serving.placement.TableKey;
import com.caravel.adrollup.serving.shard.SealProtocol.Seal;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SavedRange;
import com.caravel.adrollup.store.SavedRows;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this replica's {@link OpenDay}s at the latest cutoff that the watermarks of all sites have
 * passed. Confined to the event loop, except for {@link #findDigest}.
 */
final class OpenDayIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(OpenDayIndex.class);

  /** A time of saving precedes its append, and a fold its flush. */
  private static final int MARGIN_INTERVAL_COUNT = 2;

  /**
   * A report may always read this share of a full segment raw, as a divisor. Ordinary compaction
   * must stay far below it, because one replica's refusal sends the day to all shards.
   */
  private static final int DIVIDED_ROWS_DIVISOR = 16;

  private static final int MIN_DIVIDED_ROWS = 1_000;

  /** Reports wait for the division of up to this share of a full segment, as a divisor. */
  private static final int AWAITED_DIVISION_DIVISOR = 4;

  private static final int MIN_AWAITED_ROWS = 16_000;

  /** An update divides up to this many times those rows for the reports that it has refused. */
  private static final int REQUESTED_DIVISION_FACTOR = 16;

  /** The latest cutoff of a day that reports could use, and the latest that was not divided. */
  private record Demand(long dividedMs, long undividedMs) {
    Demand addDemand(Demand other) {
      return new Demand(
          Math.max(dividedMs, other.dividedMs), Math.max(undividedMs, other.undividedMs));
    }
  }

  /** The result of one update. */
  private record State(CutoffGrid grid, long commonCutoffMs, SortedMap<Long, OpenDay> daysByStart) {
    static final State EMPTY =
        new State(new CutoffGrid(0, 0), SavedRange.START_MS, Collections.emptySortedMap());
  }

  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final OpenDayFiles files;
  private final Map<Long, Demand> demandsByDay = new ConcurrentHashMap<>();
  private volatile State state = State.EMPTY;
  private boolean isUpdating;
  private boolean areFilesCurrent;

  OpenDayIndex(NodeEnvironment environment, Supplier<StoreSnapshot> snapshotSupplier) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    files = new OpenDayFiles(environment.disk());
  }

  /** Starts an update, unless one is running, and calls {@code listener} after it. */
  void updateIndex(boolean isEnabled, Runnable listener) {
    CutoffGrid grid =
        isEnabled ? CutoffGrid.fromSettings(environment.settings()) : State.EMPTY.grid;
    if (isUpdating || (!grid.isEnabled() && !state.grid.isEnabled() && areFilesCurrent)) {
      return;
    }
    isUpdating = true;
    var _ =
        Futures.invokeSafely(
                () ->
                    grid.isEnabled()
                        ? computeState(grid)
                        : CompletableFuture.completedFuture(State.EMPTY))
            .thenCompose(
                updated -> {
                  areFilesCurrent &= updated.daysByStart.equals(state.daysByStart);
                  state = updated;
                  listener.run();
                  return areFilesCurrent
                      ? CompletableFuture.completedFuture(true)
                      : writeFiles(updated);
                })
            .whenComplete(
                (_, failure) -> {
                  isUpdating = false;
                  areFilesCurrent |= failure == null;
                  if (failure != null) {
                    LOGGER.debug(
                        "Indexing the open days failed: {}", Futures.unwrap(failure).toString());
                  }
                });
  }

  OpenDays describeDays() {
    return new OpenDays(
        state.commonCutoffMs,
        state.daysByStart.values().stream().map(OpenDay::describeDigests).toList());
  }

  /**
   * Returns the digest of the bodies of {@code advertiser} on a day that were saved before {@code
   * cutoffMs}, unless the snapshot's differ from the indexed ones. Thread-safe; it may read files.
   */
  Optional<RowDigest> findDigest(
      StoreSnapshot snapshot,
      long dayStartMs,
      long advertiser,
      long cutoffMs,
      boolean readsInventory) {
    State current = state;
    OpenDay day = getDay(current.daysByStart, dayStartMs);
    // Merges ignore a cutoff that is no longer kept, so checking one would read many rows.
    return current.grid.isKept(cutoffMs, Math.max(cutoffMs, day.latestCutoffMs()))
            && hasLocalRows(snapshot, dayStartMs)
            && !snapshot.getRetention().isPurged(advertiser)
            && isDivided(snapshot.getSavedRows(), dayStartMs, cutoffMs)
        ? day.findDigest(
            snapshot.getSavedRows(), advertiser, cutoffMs, getMaxDividedRows(), readsInventory)
        : Optional.empty();
  }

  /**
   * Returns whether a report would wait only briefly for a cutoff, and notes it for the next
   * update.
   */
  private boolean isDivided(SavedRows rows, long dayStartMs, long cutoffMs) {
    boolean isDivided = rows.countUndividedRows(dayStartMs, cutoffMs) <= getMaxAwaitedRows();
    demandsByDay.merge(
        dayStartMs,
        isDivided
            ? new Demand(cutoffMs, SavedRange.START_MS)
            : new Demand(SavedRange.START_MS, cutoffMs),
        Demand::addDemand);
    return isDivided;
  }

  /**
   * Divides a day's segments at the cutoff that reports have missed, unless they had a later one.
   */
  private void divideSegments(SavedRows rows, long dayStartMs) {
    Demand demand = demandsByDay.remove(dayStartMs);
    try {
      if (demand != null
          && demand.undividedMs > demand.dividedMs
          && rows.countUndividedRows(dayStartMs, demand.undividedMs)
              <= REQUESTED_DIVISION_FACTOR * getMaxAwaitedRows()) {
        var _ = rows.computeChecksum(dayStartMs, demand.undividedMs);
      }
    } catch (CorruptStoreException e) {
      LOGGER.debug("Dividing dayStartMs={} failed: {}", dayStartMs, e.toString());
    }
  }

  private long getMaxAwaitedRows() {
    return Math.max(
        MIN_AWAITED_ROWS,
        environment.settings().get(StoreSettings.SEGMENT_ROWS) / AWAITED_DIVISION_DIVISOR);
  }

  private long getMaxDividedRows() {
    return Math.max(
        MIN_DIVIDED_ROWS,
        environment.settings().get(StoreSettings.SEGMENT_ROWS) / DIVIDED_ROWS_DIVISOR);
  }

  /** Returns the ranges that make up {@code seal}, unless this replica has other rows. */
  Optional<List<OpenDay.Range>> findRanges(Seal seal) {
    return getDay(state.daysByStart, seal.dayStartMs()).findRanges(seal);
  }

  /**
   * Only its first, short step pins the unflushed rows. The second takes minutes after a purge or a
   * split.
   */
  private CompletableFuture<State> computeState(CutoffGrid grid) {
    State previous = state;
    StoreSnapshot snapshot = snapshotSupplier.get();
    StoreSnapshot flushed = snapshot.pinFlushedRows();
    long commonCutoffMs = findCommonCutoffMs(snapshot, grid);
    long nowMs = environment.clock().getWallTimeMs();
    EventLoop loop = environment.loop();
    return loop.offload(
            WorkerPool.QUERY, () -> selectCutoffs(snapshot, previous, grid, commonCutoffMs, nowMs))
        .whenComplete((_, _) -> snapshot.close())
        .thenCompose(
            cutoffsByDay ->
                loop.offload(
                    WorkerPool.TABLE_EXPORT,
                    () -> {
                      Map<Long, OpenDay> known =
                          previous.grid.equals(grid) ? previous.daysByStart : files.readDays(grid);
                      SortedMap<Long, OpenDay> days = new TreeMap<>();
                      cutoffsByDay.forEach(
                          (day, cutoffMs) ->
                              updateDay(flushed, grid, getDay(known, day), cutoffMs)
                                  .ifPresent(updated -> days.put(day, updated)));
                      days.keySet().forEach(day -> divideSegments(flushed.getSavedRows(), day));
                      demandsByDay.keySet().retainAll(days.keySet());
                      return new State(grid, commonCutoffMs, days);
                    }))
        .whenComplete((_, _) -> flushed.close());
  }

  /**
   * A day whose earlier bodies are not all flushed stays at its cutoff, which {@link
   * SavedRange#START_MS} means.
   */
  private static SortedMap<Long, Long> selectCutoffs(
      StoreSnapshot snapshot, State previous, CutoffGrid grid, long commonCutoffMs, long nowMs) {
    SortedMap<Long, Long> cutoffsByDay = new TreeMap<>();
    for (long dayStartMs : snapshot.getSealedRows().listDays()) {
      if (!grid.isRetired(dayStartMs, nowMs)) {
        long cutoffMs = Math.min(commonCutoffMs, grid.getFinalCutoffMs(dayStartMs));
        cutoffsByDay.put(
            dayStartMs,
            cutoffMs > getDay(previous.daysByStart, dayStartMs).latestCutoffMs()
                    && snapshot.getSavedRows().hasUnflushedBodies(null, dayStartMs, cutoffMs)
                ? SavedRange.START_MS
                : cutoffMs);
      }
    }
    return cutoffsByDay;
  }

  /**
   * Returns nothing for a day whose rows were all backfilled after it closed, because it is soon
   * sealed.
   */
  private static Optional<OpenDay> updateDay(
      StoreSnapshot snapshot, CutoffGrid grid, OpenDay known, long cutoffMs) {
    long dayStartMs = known.dayStartMs();
    SavedRows rows = snapshot.getSavedRows();
    try {
      return hasLocalRows(snapshot, dayStartMs)
              && rows.findMinSavedAtMs(dayStartMs) < grid.getFinalCutoffMs(dayStartMs)
          ? Optional.of(known.updateDigests(rows, grid, Math.max(cutoffMs, known.latestCutoffMs())))
          : Optional.empty();
    } catch (CorruptStoreException e) {
      // The repair mostly restores the same rows.
      return Optional.of(new OpenDay(dayStartMs, SavedRange.START_MS, known.ranges()));
    }
  }

  /**
   * Returns a cutoff before which no further body is expected. A wrong one only costs a rebuild.
   */
  private long findCommonCutoffMs(StoreSnapshot snapshot, CutoffGrid grid) {
    long watermarkMs =
        environment.topology().getReportedGroups().stream()
            .mapToLong(group -> snapshot.getWatermarksMs().getOrDefault(group.name(), 0L))
            .reduce(environment.clock().getWallTimeMs(), Math::min);
    return grid.roundToPeriod(
        Math.max(0, watermarkMs)
            - MARGIN_INTERVAL_COUNT
                * environment.settings().getMillis(StoreSettings.FLUSH_INTERVAL));
  }

  private CompletableFuture<Boolean> writeFiles(State written) {
    return environment
        .loop()
        .offload(
            WorkerPool.DISK,
            () -> {
              files.writeDays(written.grid, written.daysByStart.values());
              return true;
            });
  }

  private static boolean hasLocalRows(StoreSnapshot snapshot, long dayStartMs) {
    return dayStartMs >= snapshot.getRetention().rawFloorMs()
        && !snapshot.hasArchivedRows(dayStartMs, dayStartMs + TableKey.DAY_MS);
  }

  private static OpenDay getDay(Map<Long, OpenDay> daysByStart, long dayStartMs) {
    return Objects.requireNonNullElseGet(
        daysByStart.get(dayStartMs), () -> OpenDay.createEmpty(dayStartMs));
  }
}
