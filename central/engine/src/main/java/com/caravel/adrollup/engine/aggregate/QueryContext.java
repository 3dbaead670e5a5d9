package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.KeyPredicates;
import com.caravel.adrollup.engine.scan.RowPredicate;
import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryLimitException;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.transport.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One query compiled for one {@link ScanSet}, and the passes that aggregate it. */
final class QueryContext {
  private static final int SAMPLE_DIVISOR = 256;
  private static final int SELECTIVITY_MARGIN = 2;
  private static final int ROWS_PER_CELL = 64;
  private static final int MIN_CELL_COUNT = 1 << 8;
  static final int MAX_CELL_COUNT = 1 << 18;
  private static final int MIN_ROWS_PER_DENSE_KEY = 2;
  private static final int MIN_ROWS_PER_PACKED_KEY = 6;
  private static final int ROLLUP_ROWS_PER_DENSE_KEY = 16;
  private static final int MAX_MORSELS_PER_DENSE_WORKER = 32;
  private static final int ALWAYS_DENSE_KEY_SPACE = 256;

  /** One worker with an array is about as fast as this many with hash tables. */
  private static final int DENSE_SPEEDUP = 3;

  /** Arrays are used if at least this share of their workers fits in memory. */
  private static final int MAX_DENSE_WORKER_DIVISOR = 2;

  /** Skewed rows have groups in proportion to about this power of their number. */
  private static final double GROUP_GROWTH_EXPONENT = 0.7;

  private static final double PART_FILL_FACTOR = 0.8;

  /** Testing the rows' hashes does not pay if this share of them passes. */
  private static final double MIN_UNTESTED_SHARE = 0.45;

  final ReportQuery query;
  final GroupSelection selection;
  final ScanSet scans;
  final Job job;
  final Resources resources;
  final SumLayout layout;
  final KeyEncoder encoder;

  /** The condition of the scans, which every pass applies. */
  final List<RowPredicate> conditionPredicates;

  final List<RowPredicate> predicates = new ArrayList<>();
  final long sampleDivisor;
  final GroupCollector collector;
  final int morselCount;
  final int workerCount;
  final int cellCount;

  QueryContext(Aggregation aggregation, boolean wide, MemoryQuota.Account memory) {
    query = aggregation.query();
    selection = aggregation.selection();
    scans = aggregation.scans().withMemory(memory);
    job = aggregation.job();
    resources = aggregation.resources();
    layout = new SumLayout(query, scans.getTypeMask(), wide);
    encoder =
        new KeyEncoder(query, scans, resources.tuning.maxKeySpace(), resources.maxPassBytes / 3);
    sampleDivisor = aggregation.sampleDivisor();
    conditionPredicates =
        scans.getCondition().getConjuncts().stream().map(RowPredicate::compileCondition).toList();
    List<Metric> nonZeroSums = aggregation.selection().scope().nonZeroSums();
    if (!nonZeroSums.isEmpty() && !nonZeroSums.contains(Metric.EVENTS)) {
      predicates.addFirst(RowPredicate.matchAnyNonZero(nonZeroSums));
    }
    if (aggregation.selection().restrictsHashes()) {
      predicates.add(
          KeyPredicates.matchHashes(
              query.groupBy(), encoder.getFields(), aggregation.selection(), scans));
    }
    morselCount =
        Math.toIntExact(Math.ceilDiv(scans.getWorkUnits(), resources.tuning.morselUnits()));
    workerCount =
        (int) Math.min(Math.ceilDiv(morselCount, sampleDivisor), aggregation.maxParallelism());
    cellCount =
        Integer.highestOneBit(
            Math.clamp(scans.getRowCount() / ROWS_PER_CELL, MIN_CELL_COUNT, MAX_CELL_COUNT));
    collector =
        new GroupCollector(query, aggregation.selection(), layout, encoder, workerCount, memory);
  }

  /**
   * Returns the share of a sample's rows that match {@link #predicates}. If the last one tests
   * hashes and accepts many rows, it first moves that test from the rows to their groups.
   */
  CompletableFuture<Double> estimateSelectivity() {
    if (predicates.isEmpty() && conditionPredicates.isEmpty()) {
      return CompletableFuture.completedFuture(1.0);
    }
    ScanPass sample =
        new ScanPass(this, predicates).sampleRows(Math.max(SAMPLE_DIVISOR, morselCount));
    return sample
        .run()
        .thenApply(
            _ -> {
              double share = sample.getSelectivityBeforeLast();
              // The other groups are few if they fit in arrays, or share a lookup's values.
              if (!selection.restrictsHashes()
                  || sample.getSelectivity() < MIN_UNTESTED_SHARE * share
                  || !(prefersArrays(share)
                      || (scans.isMostlyRollups()
                          && !selection.hashes().isEmpty()
                          && !encoder.isWide()))) {
                return sample.getSelectivity();
              }
              predicates.removeLast();
              collector.setFilter(KeyPredicates.matchHashes(encoder, selection, scans));
              return share;
            });
  }

  /**
   * Returns whether one pass into arrays beats two that bound cells. Clustering keeps their keys
   * cached.
   */
  boolean prefersArrays(double share) {
    return scans.isMostlyRollups()
        && createAggregator(SELECTIVITY_MARGIN * share) instanceof DenseAggregator;
  }

  /** Returns an aggregator for about {@code share} of the groups. */
  Aggregator createAggregator(double share) {
    long keySpace = encoder.getKeySpace();
    long rowCount = (long) Math.ceil(scans.getRowCount() * Math.min(1, share));
    int denseWorkerCount = countDenseWorkers(keySpace, rowCount);
    if (keySpace <= resources.tuning.maxDenseKeySpace() && denseWorkerCount > 0) {
      long fittingCount =
          resources.maxPassBytes / createDenseAggregator(0, keySpace, 1).getRequiredBytes();
      if (fittingCount * MAX_DENSE_WORKER_DIVISOR >= denseWorkerCount) {
        return createDenseAggregator(0, keySpace, (int) Math.min(fittingCount, denseWorkerCount));
      }
    }
    return new HashAggregator(layout, resources, workerCount, rowCount);
  }

  DenseAggregator createDenseAggregator(long firstKey, long keyCount, int denseWorkerCount) {
    // Packing a cube's rows pays if the arrays exceed the CPU cache, and are used many times over.
    boolean packsImpressions =
        keyCount >= resources.tuning.localGroupCount()
            && scans.getRowCount() / denseWorkerCount
                >= MIN_ROWS_PER_PACKED_KEY * encoder.getKeySpace();
    DenseAggregator.Packing packing =
        !scans.isMostlyRollups()
            ? DenseAggregator.Packing.EVENTS
            : packsImpressions ? DenseAggregator.Packing.IMPRESSIONS : DenseAggregator.Packing.NONE;
    return new DenseAggregator(
        layout, resources.arrays, firstKey, (int) keyCount, denseWorkerCount, packing);
  }

  /**
   * Returns the number of workers that should aggregate {@code rowCount} rows in arrays, or 0. Each
   * clears and merges a whole array, which must cost less than hashing its rows.
   */
  private int countDenseWorkers(long keySpace, long rowCount) {
    if (keySpace <= ALWAYS_DENSE_KEY_SPACE) {
      return workerCount;
    }
    int count = (int) Math.min(workerCount, rowCount / keySpace / MIN_ROWS_PER_DENSE_KEY);
    // If most rows are rejected, the scan dominates and needs all workers.
    int speedup = rowCount == scans.getRowCount() ? DENSE_SPEEDUP : 1;
    if (scans.isMostlyRollups()) {
      // A small rollup leaves few rows per key, and a few workers still finish it soon.
      int efficientCount =
          Math.clamp(
              rowCount / keySpace / ROLLUP_ROWS_PER_DENSE_KEY, Math.min(1, count), workerCount);
      int minCount =
          (int) Math.min(workerCount, Math.ceilDiv(morselCount, MAX_MORSELS_PER_DENSE_WORKER));
      return count * speedup >= minCount ? Math.max(efficientCount, Math.min(count, minCount)) : 0;
    }
    return count * speedup >= workerCount ? count : 0;
  }

  /**
   * Offers the groups of {@code cells}, or all groups if null, to the collector. If they do not fit
   * in memory, the cells are split and each part is a pass of its own.
   *
   * @param selectivity the estimated share of the rows that match {@code rowPredicates}
   */
  CompletableFuture<?> collectGroups(
      List<RowPredicate> rowPredicates, @Nullable Cells cells, double selectivity) {
    if (cells != null && cells.getMemberCount() == 0) {
      return CompletableFuture.completedFuture(cells);
    }
    ScanPass pass = createPass(rowPredicates, cells, selectivity);
    return runWithinMemory(pass)
        .thenCompose(
            fitted -> {
              if (fitted) {
                return CompletableFuture.completedFuture(true);
              }
              Cells all = cells == null ? new Cells(cellCount, _ -> true) : cells;
              int partSize = shrinkPart(all.getMemberCount(), pass.getProgress());
              return job.getControl()
                  .admitWork(
                      Math.ceilDiv(all.getMemberCount(), partSize) * scans.estimateScanNanos())
                  .thenCompose(_ -> collectInParts(rowPredicates, all, 0, partSize));
            });
  }

  private ScanPass createPass(
      List<RowPredicate> rowPredicates, @Nullable Cells cells, double selectivity) {
    return new ScanPass(this, rowPredicates)
        .aggregateCells(cells, createAggregator(SELECTIVITY_MARGIN * selectivity));
  }

  /** Runs {@code pass}. Completes with false, having collected nothing, if it ran out of memory. */
  CompletableFuture<Boolean> runWithinMemory(ScanPass pass) {
    if (encoder.isWide()) {
      collector.releaseUnusedKeys();
    }
    return pass.run()
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof MemoryLimitException
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Collects the members of {@code cells} from {@code start}, at most {@code partSize} in a pass.
   */
  private CompletableFuture<Boolean> collectInParts(
      List<RowPredicate> rowPredicates, Cells cells, int start, int partSize) {
    int remainingCount = cells.getMemberCount() - start;
    if (remainingCount == 0) {
      return CompletableFuture.completedFuture(true);
    }
    int count = Math.ceilDiv(remainingCount, Math.ceilDiv(remainingCount, partSize));
    ScanPass pass = createPass(rowPredicates, cells.selectMembers(start, start + count), 1);
    return runWithinMemory(pass)
        .thenCompose(
            fitted ->
                fitted
                    ? collectInParts(rowPredicates, cells, start + count, partSize)
                    : collectInParts(
                        rowPredicates, cells, start, shrinkPart(count, pass.getProgress())));
  }

  /**
   * Returns the cells of the next pass, after one of {@code partSize} overflowed at {@code
   * progress}.
   */
  private int shrinkPart(int partSize, double progress) {
    if (partSize == 1) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "query_memory_exceeded",
          "The query needs more than "
              + resources.maxPassBytes
              + " bytes for one part of its groups. Remove group_by keys, add filters or shorten the range.");
    }
    return (int)
        Math.max(1, PART_FILL_FACTOR * partSize * StrictMath.pow(progress, GROUP_GROWTH_EXPONENT));
  }
}
