package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.Kernels;
import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.scan.RowPredicate;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.CostModel;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One parallel pass over a query's rows: filter, encode keys, add to cell bounds, restrict to
 * cells, and aggregate. The last three steps are optional.
 */
final class ScanPass {
  /** Below this total magnitude no sum, in any order of addition, overflows a long. */
  private static final double MAX_NARROW_MAGNITUDE = 0x1p62;

  /** Thrown when a sum might overflow a long. The query is then repeated with a wide layout. */
  static final class SumOverflowException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SumOverflowException() {
      super("The sums may exceed 64 bits", null, false, false);
    }
  }

  /** Clustered rows resemble their neighbors, so a sample needs many short intervals. */
  private static final int INTERVALS_PER_MORSEL = 128;

  /** Limits the tasks that are skipped while a compaction is due. */
  private static final int MAX_MORSELS_PER_STAGE = 2048;

  private final QueryContext context;
  private final ScanSet scans;
  private int taskCount;

  /** The predicates for rows that the store has accepted, and for those that it has not tested. */
  private final List<RowPredicate> acceptedPredicates;

  private final List<RowPredicate> untestedPredicates;
  private final @Nullable Worker[] workers;

  /** A task reads intervalCount intervals of intervalUnits each, which start strideUnits apart. */
  private long intervalUnits;

  private long strideUnits;
  private int intervalCount = 1;
  private int cellCount;
  private @Nullable CellBounds bounds;
  private @Nullable Cells cells;
  private @Nullable Aggregator aggregator;
  private double magnitudeBound;
  private int finishedMorselCount;
  private long morselCostNanos;

  ScanPass(QueryContext context, List<RowPredicate> predicates) {
    this(context, predicates, context.scans, context.workerCount);
  }

  ScanPass(QueryContext context, List<RowPredicate> predicates, ScanSet scans, int workerCount) {
    this.context = context;
    acceptedPredicates = predicates;
    untestedPredicates =
        Stream.concat(context.conditionPredicates.stream(), predicates.stream()).toList();
    this.scans = scans;
    workers = new Worker[workerCount];
    var _ = sampleRows(1);
  }

  /**
   * Creates a pass over {@code scans}, which are those of the time keys that {@code target} holds.
   */
  static ScanPass ofTimeWindow(
      QueryContext context, ScanSet scans, int workerCount, DenseAggregator target) {
    return new ScanPass(context, context.predicates, scans, workerCount)
        .aggregateCells(null, target);
  }

  /** Reads only one in {@code divisor} of the aggregation's rows, in evenly spaced intervals. */
  ScanPass sampleRows(int divisor) {
    long totalDivisor = divisor * context.sampleDivisor;
    long morselUnits = context.resources.tuning.morselUnits();
    intervalUnits = Math.ceilDiv(morselUnits, totalDivisor == 1 ? 1 : INTERVALS_PER_MORSEL);
    strideUnits = intervalUnits * totalDivisor;
    intervalCount = totalDivisor == 1 ? 1 : INTERVALS_PER_MORSEL / 4;
    taskCount = Math.toIntExact(Math.ceilDiv(scans.getWorkUnits(), strideUnits * intervalCount));
    return this;
  }

  ScanPass computeBounds(CellBounds target) {
    bounds = target;
    cellCount = target.getCellCount();
    return this;
  }

  /**
   * Offers the groups of {@code selectedCells}, or all groups if null, to the context's collector.
   */
  ScanPass aggregateCells(@Nullable Cells selectedCells, Aggregator target) {
    cells = selectedCells;
    if (selectedCells != null) {
      cellCount = selectedCells.getCellCount();
    }
    aggregator = target;
    return this;
  }

  CompletableFuture<?> run() {
    morselCostNanos = estimateCostNanos() / Math.max(1, taskCount);
    return context
        .job
        .getControl()
        .admitWork(morselCostNanos * taskCount)
        .thenCompose(_ -> runWithMemory());
  }

  private long estimateCostNanos() {
    long hashedRowCount = aggregator instanceof HashAggregator table ? table.getRecordCount() : 0;
    if (cells != null) {
      hashedRowCount = hashedRowCount * cells.getMemberCount() / cells.getCellCount();
    }
    return scans.estimateScanNanos() / (strideUnits / intervalUnits)
        + CostModel.estimateHashingNanos(hashedRowCount);
  }

  private CompletableFuture<?> runWithMemory() {
    long requiredBytes =
        (bounds == null ? 0 : bounds.getRequiredBytes())
            + (aggregator == null
                ? 0
                : aggregator.getRequiredBytes() + context.encoder.getMaxTableBytes());
    return context.resources.memory.runWithReservation(
        Math.min(requiredBytes, context.resources.maxPassBytes * 4 / 3),
        context.job.getPriority(),
        () -> runStages().thenApply(_ -> this));
  }

  /** Returns the share of the rows that the pass has read. */
  synchronized double getProgress() {
    return Math.max(1.0, finishedMorselCount) / taskCount;
  }

  /** Returns the share of the rows read that matched the predicates. No task may be running. */
  double getSelectivity() {
    return computeShare(worker -> worker.matchCount);
  }

  /** Works like {@link #getSelectivity} without the last predicate. */
  double getSelectivityBeforeLast() {
    return computeShare(worker -> worker.testedCount);
  }

  private double computeShare(ToLongFunction<Worker> count) {
    List<Worker> used = Arrays.stream(workers).filter(Objects::nonNull).toList();
    return (used.stream().mapToLong(count).sum() + 1.0)
        / (used.stream().mapToLong(worker -> worker.readCount).sum() + 1.0);
  }

  private CompletableFuture<?> runStages() {
    int parallelism =
        aggregator instanceof DenseAggregator dense ? dense.getWorkerCount() : workers.length;
    CompletableFuture<?> stages =
        aggregator instanceof HashAggregator table && table.mayNeedCompaction()
            ? scanWithCompactions(table, new AtomicInteger())
            : context.job.runStage(taskCount, parallelism, this::scanMorsel);
    CellBounds usedBounds = bounds;
    if (usedBounds != null) {
      stages =
          stages
              .thenCompose(_ -> usedBounds.combineWorkers(context.job, workers.length))
              .whenComplete((_, _) -> usedBounds.releaseMemory());
    }
    Aggregator usedAggregator = aggregator;
    if (usedAggregator == null) {
      return stages;
    }
    return stages
        .thenCompose(_ -> usedAggregator.emitGroups(context.job, context.collector))
        .whenComplete((_, _) -> usedAggregator.releaseMemory());
  }

  /**
   * Reads the morsels from {@code nextMorsel} in several stages, between which runs are compacted.
   */
  private CompletableFuture<Boolean> scanWithCompactions(
      HashAggregator table, AtomicInteger nextMorsel) {
    if (nextMorsel.get() == taskCount) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<?> stage =
        table.needsCompaction(getProgress())
            ? table.compactRuns(context.job)
            : context.job.runStage(
                Math.min(MAX_MORSELS_PER_STAGE, taskCount - nextMorsel.get()),
                workers.length,
                (workerIndex, _) -> {
                  if (!table.needsCompaction(getProgress())) {
                    scanMorsel(workerIndex, nextMorsel.getAndIncrement());
                  }
                });
    return stage.thenCompose(_ -> scanWithCompactions(table, nextMorsel));
  }

  private void scanMorsel(int workerIndex, int morselIndex) {
    Worker worker = workers[workerIndex];
    if (worker == null) {
      worker = new Worker(workerIndex);
      workers[workerIndex] = worker;
    }
    for (int interval = 0; interval < intervalCount; interval++) {
      long startUnit = ((long) morselIndex * intervalCount + interval) * strideUnits;
      scans.forEachBatch(startUnit, startUnit + intervalUnits, worker.batch, worker::processBatch);
    }
    context.job.getControl().recordWork(morselCostNanos);
    finishMorsel(worker.batch.takeMagnitudeBound());
  }

  private synchronized void finishMorsel(double morselMagnitudeBound) {
    finishedMorselCount++;
    magnitudeBound += morselMagnitudeBound;
    if (magnitudeBound > MAX_NARROW_MAGNITUDE && !context.layout.wide) {
      throw new SumOverflowException();
    }
  }

  private final class Worker {
    final RowBatch batch = new RowBatch(context.scans);
    long readCount;
    long testedCount;
    long matchCount;
    private final int workerIndex;
    private final long[] keys = new long[batch.getCapacity()];
    private final int[] smallKeys = new int[batch.getCapacity()];
    private final int[] scratch = new int[batch.getCapacity()];
    private final int[] matches = new int[batch.getCapacity()];

    private List<RowPredicate> predicates = List.of();

    Worker(int workerIndex) {
      this.workerIndex = workerIndex;
    }

    void processBatch() {
      predicates = batch.isClustered() ? acceptedPredicates : untestedPredicates;

      if (aggregator instanceof DenseAggregator dense
          && cellCount == 0
          && !context.encoder.isWide()) {
        aggregateDensely(dense);
      } else {
        readCount += batch.getRowCount();
        int lastIndex = Math.max(0, predicates.size() - 1);
        testedCount += applyPredicates(0, lastIndex) ? batch.getSelectedCount() : 0;
        boolean hasMatches = applyPredicates(lastIndex, predicates.size());
        matchCount += batch.getSelectedCount();
        if (hasMatches && (aggregator != null || bounds != null)) {
          aggregateByKey();
        }
      }
    }

    /** Returns whether any row matches the predicates [start, end). */
    private boolean applyPredicates(int start, int end) {
      for (int index = start; index < end && batch.getSelectedCount() > 0; index++) {
        predicates.get(index).evaluateRows(batch, matches);
        batch.retainRows(matches);
      }
      return batch.getSelectedCount() > 0;
    }

    /** If most rows match, adding the others to unused slots is cheaper than removing them. */
    private void aggregateDensely(DenseAggregator dense) {
      if (!applyPredicates(0, predicates.size() - 1)) {
        return;
      }
      boolean isMasked = false;
      if (!predicates.isEmpty()) {
        predicates.getLast().evaluateRows(batch, matches);
        isMasked =
            2 * Kernels.countMatches(matches, batch.getSelectedCount()) > batch.getSelectedCount();
        if (!isMasked) {
          batch.retainRows(matches);
        }
      }
      if (batch.getSelectedCount() > 0) {
        context.encoder.encodeSmallKeys(batch, dense.getFirstKey(), scratch, smallKeys);
        dense.addRows(workerIndex, batch, smallKeys, isMasked ? matches : null);
      }
    }

    private void aggregateByKey() {
      // Cells need only a hash, so a wide key is encoded only if its row is aggregated.
      boolean defersKeys = cellCount > 0 && context.encoder.isWide();
      if (defersKeys) {
        context.encoder.hashKeys(batch, scratch, keys);
      } else {
        context.encoder.encodeKeys(batch, scratch, keys);
      }
      if (cellCount > 0) {
        Cells.computeCells(keys, batch.getSelectedCount(), cellCount, scratch);
      }
      if (bounds != null) {
        bounds.addBatch(workerIndex, batch, scratch);
      }
      if (cells != null) {
        cells.findMembers(scratch, batch.getSelectedCount(), matches);
        batch.retainRows(matches);
        if (defersKeys) {
          context.encoder.encodeKeys(batch, scratch, keys);
        } else {
          Kernels.gatherLongs(keys, matches, batch.getSelectedCount(), keys);
        }
      }
      if (aggregator != null && batch.getSelectedCount() > 0) {
        aggregator.addBatch(workerIndex, batch, keys, scratch);
      }
    }
  }
}
