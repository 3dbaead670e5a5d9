package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.model.query.ComparisonOperator;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.SortKey;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Avoids aggregating groups whose sum is too small to be in the result. Adding a row to its cell's
 * {@link CellBounds} costs a fraction of adding it to its group, and with skewed data few cells
 * have a high bound.
 */
final class SumPruning {
  private static final int SAMPLE_DIVISOR = 16;

  /** Sampled sums are noisy, and one top group outside the candidates costs a second pass. */
  private static final int CANDIDATE_CELLS_PER_ROW = 4;

  /** Smaller cells have fewer other groups, which a candidate's pass aggregates needlessly. */
  private static final int EXACT_CELL_FACTOR = 4;

  /** A cell's exact bound exceeds its largest group only by its other groups. */
  private static final double EXACT_CANDIDATE_CELLS_PER_ROW = 1.5;

  private static final int EXTRA_CANDIDATE_CELLS = 32;

  /** Pruning is not attempted if the candidates would be more than this share of the cells. */
  private static final double MAX_CANDIDATE_SHARE = 0.25;

  /** The bounds of this many cells fit in the L2 cache. */
  private static final int CACHED_CELL_COUNT = 1 << 16;

  /**
   * A cell whose bound is this multiple of the mean probably has a group that exceeds typical
   * cells.
   */
  private static final double OUTLIER_FACTOR = 5;

  /** Covers a day that has a smaller share of a group than of the range. */
  private static final double SAMPLE_DAY_MARGIN = 2;

  /** Limits the time that nominating cells takes. */
  private static final int MAX_NOMINATIONS_PER_CELL = 4;

  private final QueryContext context;

  SumPruning(QueryContext context) {
    this.context = context;
  }

  /** Returns the sum by which a top-N is ordered descending, or null. */
  @Nullable Metric findRankedSum() {
    if (context.query.having().stream()
        .anyMatch(condition -> condition.operator() == ComparisonOperator.EQ)) {
      // The groups with the highest sums rarely satisfy an equality, so they give no threshold.
      return null;
    }
    SortKey first = context.query.getTotalOrder().getFirst();
    boolean hasFewCandidates =
        context.collector.isTopN()
            && getCandidateCellCount() <= MAX_CANDIDATE_SHARE * context.cellCount;
    return hasFewCandidates
            && first.descending()
            && first.field() instanceof Metric metric
            && metric.hasMeasure()
        ? metric
        : null;
  }

  /**
   * Returns a {@code having} condition that requires a sum to reach a positive minimum, or null.
   */
  @Nullable MetricCondition findMinimumCondition() {
    return context.query.having().stream()
        .map(
            condition ->
                condition.operator() == ComparisonOperator.EQ
                    ? new MetricCondition(
                        condition.metric(), ComparisonOperator.GTE, condition.value())
                    : condition)
        .filter(condition -> condition.metric().hasMeasure() && !condition.acceptsSum(0))
        .filter(
            condition ->
                condition.operator() == ComparisonOperator.GT
                    || condition.operator() == ComparisonOperator.GTE)
        .findFirst()
        .orElse(null);
  }

  /**
   * Collects a top-N by {@code metric}. It aggregates candidate cells and bounds all others.
   * Another pass follows only if some other cell's bound reaches the N-th sum.
   */
  CompletableFuture<?> collectTopGroups(Metric metric) {
    if (context.scans.isMostlyRollups()) {
      ScanSet day = context.scans.getTimeKeyCount() == 1 ? findSampleDay() : null;
      return (day != null
              ? collectSampledCandidates(metric, computeBounds(metric, day))
              : collectExactCandidates(metric))
          .thenCompose(this::collectCells);
    }
    boolean samples =
        context.scans.getRowCount() / context.resources.tuning.minSamplingRowsPerGroup()
            >= context.query.limit();
    return (samples
            ? collectSampledCandidates(metric, sampleBounds(metric))
            : collectExactCandidates(metric))
        .thenCompose(this::collectCells);
  }

  /**
   * Evenly spaced intervals of clustered rows miss most rows of any one group, but a day does not.
   */
  private @Nullable ScanSet findSampleDay() {
    ScanSet day = context.scans.selectMiddleDay();
    return context.scans.isMostlyRollups()
            && (context.scans.getTimeKeyCount() == 1 || !context.encoder.isWide())
            && day.getRowCount() <= context.scans.getRowCount() / 3
        ? day
        : null;
  }

  private CompletableFuture<CellBounds> computeBounds(Metric metric, ScanSet rows) {
    CellBounds bounds = createBounds(metric, context.cellCount);
    return new ScanPass(context, context.predicates, rows, context.workerCount)
        .computeBounds(bounds)
        .run()
        .thenApply(_ -> bounds);
  }

  private CompletableFuture<CellBounds> sampleBounds(Metric metric) {
    return computeBounds(metric, SAMPLE_DIVISOR, Math.min(CACHED_CELL_COUNT, context.cellCount))
        .thenCompose(
            sample ->
                sample.getCellCount() == context.cellCount
                        || sample.countOutliers(OUTLIER_FACTOR) > context.query.limit()
                    ? CompletableFuture.completedFuture(sample)
                    : computeBounds(metric, SAMPLE_DIVISOR, context.cellCount));
  }

  /** Nominates cells by a sample, then bounds and aggregates in one pass. Returns the remaining. */
  private CompletableFuture<Cells> collectSampledCandidates(
      Metric metric, CompletableFuture<CellBounds> sampleBounds) {
    return sampleBounds
        .thenCompose(
            sample ->
                context.job.runTask(() -> sample.selectHighest((int) getCandidateCellCount())))
        .thenCompose(
            candidates -> {
              CellBounds bounds = createBounds(metric, candidates.getCellCount());
              ScanPass pass = new ScanPass(context, context.predicates).computeBounds(bounds);
              return collectCandidates(metric, pass, bounds, candidates);
            });
  }

  /** Bounds all cells, then aggregates the highest in a second pass. Returns the remaining. */
  private CompletableFuture<Cells> collectExactCandidates(Metric metric) {
    int candidateCount =
        (int) (EXACT_CANDIDATE_CELLS_PER_ROW * context.query.limit()) + EXTRA_CANDIDATE_CELLS;
    ScanPass pass = new ScanPass(context, context.predicates);
    int cellCount = Math.min(QueryContext.MAX_CELL_COUNT, EXACT_CELL_FACTOR * context.cellCount);
    return computeBounds(metric, 1, cellCount)
        .thenCompose(
            bounds ->
                context.job.composeTask(
                    () ->
                        collectCandidates(
                            metric, pass, bounds, bounds.selectHighest(candidateCount))));
  }

  /** Aggregates candidates in pass, after which bounds must be complete. Returns the remaining. */
  private CompletableFuture<Cells> collectCandidates(
      Metric metric, ScanPass pass, CellBounds bounds, Cells candidates) {
    pass.aggregateCells(
        candidates,
        context.createAggregator(4.0 * getCandidateCellCount() / candidates.getCellCount()));
    return context
        .runWithinMemory(pass)
        .thenCompose(
            fitted ->
                context.job.runTask(
                    () ->
                        fitted
                            ? findRemainingCells(metric, bounds, candidates)
                            : new Cells(context.cellCount, _ -> true)));
  }

  /** Collects the groups of the cells whose bound satisfies {@code condition}. */
  CompletableFuture<?> collectGroupsAboveMinimum(MetricCondition condition) {
    CompiledCondition minimum = new CompiledCondition(condition);
    ScanSet day = findSampleDay();
    CompletableFuture<Cells> likelyCells =
        day == null
            ? CompletableFuture.completedFuture(new Cells(context.cellCount, _ -> false))
            : computeBounds(condition.metric(), day)
                .thenApply(sample -> nominateCells(minimum, day, sample));
    // The likely cells are aggregated by the pass that bounds all cells.
    return likelyCells.thenCompose(
        candidates -> {
          CellBounds bounds = createBounds(condition.metric(), context.cellCount);
          ScanPass pass = new ScanPass(context, context.predicates).computeBounds(bounds);
          if (candidates.getMemberCount() > 0) {
            pass.aggregateCells(candidates, context.createAggregator(estimateShare(candidates)));
          }
          return context
              .runWithinMemory(pass)
              .thenCompose(
                  fitted ->
                      collectCells(
                          new Cells(
                              context.cellCount,
                              cell ->
                                  !fitted
                                      || (minimum.acceptsSum(bounds.getBound(cell))
                                          && !candidates.contains(cell)))));
        });
  }

  /**
   * Returns the cells that reach {@code minimum} if all days resemble {@code day}, or none if they
   * are many.
   */
  private Cells nominateCells(CompiledCondition minimum, ScanSet day, CellBounds sample) {
    int[] timeCodes = day.listTimeCodes();
    int timeKeyCount = context.scans.getTimeKeyCount();
    double dayCount =
        (double) (context.query.toMs() - context.query.fromMs()) / TimeUnit.DAYS.toMillis(1);
    double scale = SAMPLE_DAY_MARGIN * dayCount * timeCodes.length / timeKeyCount;
    // The same group in another time bucket has a key at a multiple of this distance.
    long keyStep = context.encoder.getKeysPerTimeCode();
    long[] keyDistances =
        LongStream.range(-timeCodes[timeCodes.length - 1], timeKeyCount - timeCodes[0])
            .map(steps -> steps * keyStep)
            .toArray();
    BitSet cells = new BitSet();
    long remainingCount = (long) MAX_NOMINATIONS_PER_CELL * context.cellCount;
    for (int cell = 0; cell < context.cellCount && remainingCount >= 0; cell++) {
      if (minimum.acceptsSum((long) (scale * sample.getBound(cell)))) {
        Cells.addShiftedCells(cell, keyDistances, context.cellCount, cells);
        remainingCount -= keyDistances.length;
      }
    }
    boolean areFew =
        remainingCount >= 0 && cells.cardinality() <= MAX_CANDIDATE_SHARE * context.cellCount;
    return new Cells(context.cellCount, cell -> areFew && cells.get(cell));
  }

  private static double estimateShare(Cells cells) {
    return Math.min(
        1, (double) CANDIDATE_CELLS_PER_ROW * cells.getMemberCount() / cells.getCellCount());
  }

  private CompletableFuture<?> collectCells(Cells cells) {
    return context.collectGroups(context.predicates, cells, estimateShare(cells));
  }

  private Cells findRemainingCells(Metric metric, CellBounds bounds, Cells candidates) {
    GroupBuffer top = context.collector.combineWorkers();
    int limit = context.query.limit();
    long threshold =
        top.size > limit
            ? top.sums[
                Math.max(0, limit - 1) * context.layout.stride + context.layout.getColumn(metric)]
            : Long.MIN_VALUE;
    return new Cells(
        bounds.getCellCount(),
        cell -> bounds.getBound(cell) >= threshold && !candidates.contains(cell));
  }

  private CompletableFuture<CellBounds> computeBounds(
      Metric metric, int sampleDivisor, int cellCount) {
    CellBounds bounds = createBounds(metric, cellCount);
    return new ScanPass(context, context.predicates)
        .sampleRows(sampleDivisor)
        .computeBounds(bounds)
        .run()
        .thenApply(_ -> bounds);
  }

  private CellBounds createBounds(Metric metric, int cellCount) {
    return new CellBounds(metric, context.resources.arrays, cellCount, context.workerCount);
  }

  private long getCandidateCellCount() {
    return (long) CANDIDATE_CELLS_PER_ROW * context.query.limit() + EXTRA_CANDIDATE_CELLS;
  }
}
