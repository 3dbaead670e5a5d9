package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.aggregate.Tuning;
import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.result.PartialResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates all units of a plan once. A task adds a slice of one unit's leaves to a table of
 * groups. The unit's last task merges its tables, adds the delta and offers the groups, so that
 * only the running units are in memory. A unit with too many groups is split and read again.
 */
final class ScanPass {
  /** An array of this many groups still fits in the last-level cache. */
  private static final int MAX_DENSE_GROUP_COUNT = 1 << 17;

  /** A table may have this many times {@link Tuning#localGroupCount}, if there is memory. */
  private static final int MAX_GROUP_COUNT_FACTOR = 128;

  private static final int MAX_SPLIT_COUNT = 64;

  /** With this many sources, one of them gives the first guess before the others are listed. */
  private static final int MIN_SAMPLED_SOURCE_COUNT = 4;

  private final ScanPlan plan;
  private final ScanContext context;
  private final @Nullable CutoffGuesser guesser;
  private final @Nullable PointFilter points;
  private final GroupCollector collector;
  private final LeafLister lister;
  private final Tuning tuning;
  private final Queue<GroupTable> idleTables = new ConcurrentLinkedQueue<>();

  /** A range of a unit's leaves. */
  private record Slice(UnitProgress progress, List<LeafRef> leaves) {}

  /** Guarded by its monitor. */
  private static final class UnitProgress {
    final Unit unit;

    /** The groups only serve to guess a cutoff. */
    final boolean isSample;

    final Deque<GroupTable> tables = new ArrayDeque<>();
    int remainingSliceCount;
    long addedRowCount;
    volatile boolean overflowed;

    UnitProgress(Unit unit, boolean isSample) {
      this.unit = unit;
      this.isSample = isSample;
    }
  }

  /** Creates a pass. With {@code points}, only the sums of their groups are complete. */
  ScanPass(
      ScanPlan plan,
      ScanContext context,
      @Nullable CutoffGuesser guesser,
      @Nullable PointFilter points) {
    this.plan = plan;
    this.context = context;
    this.guesser = guesser;
    this.points = points;
    tuning = context.tuning;
    collector = new GroupCollector(plan, context.openAccount());
    lister = new LeafLister(plan, context, collector, points);
  }

  /** Returns the collector, once it has received all groups. Call it on a pool thread. */
  CompletableFuture<GroupCollector> runPass() {
    return sampleSource()
        .thenCompose(_ -> lister.listLeaves(plan.sources))
        .thenCompose(leaves -> runLeaves(leaves, false))
        .thenApply(_ -> collector);
  }

  /** Returns the result of {@link TableScanner#countGroups}. Call it on a pool thread. */
  CompletableFuture<PartialResult> countGroups() {
    collector.countGroups();
    return runPass().thenApply(GroupCollector::buildResult);
  }

  /** See {@link GroupCollector#keepAllGroups}. */
  void keepAllGroups(int groupCount) {
    collector.keepAllGroups(groupCount);
  }

  /** Works like {@link #runPass}, but gives up if the leaves have over {@code maxRowCount} rows. */
  CompletableFuture<Optional<GroupCollector>> runWithin(long maxRowCount) {
    return lister
        .listLeaves(plan.sources)
        .thenCompose(
            leaves ->
                leaves.stream().mapToLong(leaf -> leaf.rowCount).sum() > maxRowCount
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : runLeaves(leaves, false).thenApply(_ -> Optional.of(collector)));
  }

  private CompletableFuture<?> sampleSource() {
    if (guesser == null
        || plan.sources.size() < MIN_SAMPLED_SOURCE_COUNT
        || plan.profile.rowCount() < 8L * tuning.minPruningRowCount()) {
      return CompletableFuture.completedFuture(true);
    }
    return lister
        .listLeaves(List.of(guesser.chooseSample()))
        .thenCompose(leaves -> runLeaves(leaves, true).thenApply(_ -> true));
  }

  private CompletableFuture<Boolean> runLeaves(List<LeafRef> leaves, boolean isSample) {
    int deltaRowCount = isSample ? 0 : plan.delta.rowCount;
    if (leaves.isEmpty() && deltaRowCount == 0) {
      return CompletableFuture.completedFuture(true);
    }
    Unit whole =
        Unit.createWhole(
            plan, guesser == null ? leaves : guesser.sortLeaves(leaves), deltaRowCount);
    // A guess is likely to cut off most of the leaves.
    CompletableFuture<?> admission =
        context.admitWork(guesser == null ? whole.rowCount : whole.rowCount / 16);
    Supplier<CompletableFuture<Boolean>> scan =
        () ->
            runUnits(
                isSample ? List.of(whole) : whole.splitAtGaps(2 * tuning.localGroupCount()),
                isSample);
    return admission.state() == Future.State.SUCCESS
        ? scan.get()
        : admission.thenCompose(_ -> context.job.composeTask(scan));
  }

  private CompletableFuture<Boolean> runUnits(List<Unit> units, boolean isSample) {
    List<Slice> slices = new ArrayList<>();
    List<UnitProgress> started = new ArrayList<>();
    for (Unit unit : guesser == null ? units : guesser.sortUnits(units)) {
      started.add(new UnitProgress(unit, isSample));
      addSlices(started.getLast(), slices);
    }
    // Waking further threads would cost a small report more than it saves.
    long rowCount = units.stream().mapToLong(unit -> unit.rowCount).sum();
    int parallelism = Math.clamp(rowCount / tuning.morselUnits(), 1, context.parallelism);
    return context
        .job
        .runStage(slices.size(), parallelism, (_, task) -> runSlice(slices.get(task)))
        .thenCompose(
            _ -> {
              List<Unit> parts =
                  started.stream()
                      .filter(progress -> progress.overflowed && !isSample)
                      .flatMap(ScanPass::splitUnit)
                      .toList();
              return parts.isEmpty()
                  ? CompletableFuture.completedFuture(true)
                  : runUnits(parts, false);
            });
  }

  private static Stream<Unit> splitUnit(UnitProgress progress) {
    long partCount = 2 * progress.unit.rowCount / Math.max(1, progress.addedRowCount);
    return progress.unit.splitEvenly(Math.clamp(partCount, 2, MAX_SPLIT_COUNT)).stream();
  }

  private void addSlices(UnitProgress progress, List<Slice> slices) {
    List<LeafRef> leaves = progress.unit.leaves;
    int previousCount = slices.size();
    int start = 0;
    long rowCount = 0;
    for (int index = 0; index < leaves.size() - 1; index++) {
      rowCount += leaves.get(index).rowCount;
      if (rowCount >= 4L * tuning.morselUnits()) {
        slices.add(new Slice(progress, leaves.subList(start, index + 1)));
        start = index + 1;
        rowCount = 0;
      }
    }
    slices.add(new Slice(progress, leaves.subList(start, leaves.size())));
    progress.remainingSliceCount = slices.size() - previousCount;
  }

  private void runSlice(Slice slice) {
    UnitProgress progress = slice.progress();
    GroupTable table = acquireTable(progress);
    List<LeafRef> leaves =
        slice.leaves().stream()
            .filter(leaf -> !progress.overflowed && !lister.isCutOff(leaf.bounds))
            .toList();
    long addedRowCount =
        leaves.isEmpty()
            ? 0
            : context.runScanner(scanner -> addLeaves(progress, leaves, scanner, table));
    context.recordWork(addedRowCount);
    synchronized (progress) {
      progress.tables.push(table);
      progress.addedRowCount += addedRowCount;
      if (--progress.remainingSliceCount > 0) {
        return;
      }
    }
    finishUnit(progress);
  }

  /** Returns the total {@link LeafRef#rowCount} of the leaves that it has added. */
  private long addLeaves(
      UnitProgress progress, List<LeafRef> leaves, LeafScanner scanner, GroupTable table) {
    for (LeafRef leaf : leaves) {
      leaf.source.table.prefetchBytes(leaf.startOffset, leaf.endOffset);
    }

    long rowCount = 0;
    for (LeafRef leaf : leaves) {
      if (!progress.overflowed && !lister.isCutOff(leaf.bounds)) {
        scanner.addLeaf(plan, progress.unit, leaf, collector.getCutoff(), points, table);
        rowCount += leaf.rowCount;
        if (guesser != null) {
          guesser.updateGuess(table, collector);
        }
        checkSize(progress, table);
      }
    }

    return rowCount;
  }

  private GroupTable acquireTable(UnitProgress progress) {
    synchronized (progress) {
      if (!progress.tables.isEmpty()) {
        return progress.tables.pop();
      }
    }
    GroupTable table = idleTables.poll();
    if (table == null) {
      table =
          new GroupTable(plan.keys.getComponentCount(), plan.layout.stride, tuning.maxKeySpace());
    }
    Unit unit = progress.unit;
    long maxDenseCount =
        Math.min(
            Math.min(MAX_DENSE_GROUP_COUNT, tuning.maxDenseKeySpace()),
            guesser == null
                ? unit.rowCount / 2
                : Math.min(unit.rowCount / 2, 2 * guesser.getGroupCount()));
    double groupCount = unit.countCombinations();
    table.startUnit(unit, groupCount <= maxDenseCount && reserveGroups(table, (int) groupCount));
    return table;
  }

  /** Marks the unit as overflowed if {@code table} may not have as many groups as it does. */
  private void checkSize(UnitProgress progress, GroupTable table) {
    int count = table.countKeys();
    if (count > MAX_GROUP_COUNT_FACTOR * tuning.localGroupCount() || !reserveGroups(table, count)) {
      progress.overflowed = true;
    }
  }

  /** Returns false if the memory beyond {@link Tuning#localGroupCount} groups is not available. */
  private boolean reserveGroups(GroupTable table, int groupCount) {
    if (groupCount <= table.reservedGroupCount) {
      return true;
    }
    int newCount = groupCount + groupCount / 2;
    long byteCount =
        (long) (newCount - table.reservedGroupCount)
            * (LongIndex.BYTES_PER_KEY + Long.BYTES * table.stride);
    if (groupCount <= tuning.localGroupCount()) {
      context.memory.reserve(byteCount);
    } else if (!context.tryReserveTables(byteCount)) {
      return false;
    }
    table.reservedGroupCount = newCount;
    return true;
  }

  private void finishUnit(UnitProgress progress) {
    GroupTable total = progress.tables.pop();
    for (GroupTable other : progress.tables) {
      if (!progress.overflowed && !progress.isSample) {
        total.addTable(other);
      }
      if (total.countKeys() > total.reservedGroupCount) {
        // The total takes the other table's memory, so no complete scan is discarded.
        total.reservedGroupCount += other.reservedGroupCount;
      } else {
        idleTables.add(other);
      }
    }
    if (!progress.overflowed && !progress.isSample) {
      total.addRows(plan.delta.classes, plan.delta.sums, progress.unit.deltaRows);
      collector.offerGroups(total);
    }

    idleTables.add(total);
    progress.tables.clear();
  }
}
