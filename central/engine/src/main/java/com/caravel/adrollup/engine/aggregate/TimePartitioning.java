package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.scan.ScanSet;
import com.caravel.adrollup.store.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * Aggregates the rows of each window of time keys on their own. One day's publishers fit in an
 * array whose frequent keys stay in the CPU cache, whereas a month's need a hash table.
 */
final class TimePartitioning {
  /** Clearing and reading this many array elements costs as much as hashing one row. */
  private static final int MAX_KEYS_PER_ROW = 2;

  /** Bounds the share of time that starting the passes takes. */
  private static final int MAX_PASSES_PER_MORSEL = 8;

  private static final int CACHED_WINDOW_COUNT = 4;
  private static final double MAX_READS_PER_ROW = 1.2;

  /** Hashing a row costs as much as reading this many. */
  private static final int READS_PER_HASHED_ROW = 4;

  private final QueryContext context;
  private final int windowCodeCount;

  /** The keys of one window. */
  private final long keyCount;

  private final double selectivity;
  private final Queue<Map.Entry<Integer, ScanSet>> pendingScans = new ConcurrentLinkedQueue<>();

  TimePartitioning(QueryContext context, double selectivity) {
    this.selectivity = selectivity;
    this.context = context;
    long keysPerTimeCode = context.encoder.getKeysPerTimeCode();
    windowCodeCount =
        (int) Math.max(1, context.resources.tuning.localGroupCount() / keysPerTimeCode);
    keyCount = windowCodeCount * keysPerTimeCode;
  }

  boolean isApplicable() {
    long keySpace = context.encoder.getKeySpace();
    // An array of all keys that fits in the CPU caches needs no windows.
    boolean isCached =
        context.scans.isMostlyRollups()
            && keySpace <= CACHED_WINDOW_COUNT * (long) context.resources.tuning.localGroupCount()
            && context.prefersArrays(selectivity);
    return keyCount < keySpace
        && !isCached
        && keyCount <= context.resources.tuning.maxDenseKeySpace()
        && getMaxWorkerCount() > 0
        && keySpace / keyCount <= (long) MAX_PASSES_PER_MORSEL * context.morselCount
        && keySpace <= (long) (MAX_KEYS_PER_ROW * selectivity * context.scans.getRowCount());
  }

  CompletableFuture<?> collectGroups() {
    long morselUnits = context.resources.tuning.morselUnits();
    List<List<Scan>> partsByMorsel =
        new ArrayList<>(Collections.nCopies(context.morselCount, List.of()));
    return context
        .job
        .runStage(
            context.morselCount,
            context.workerCount,
            (_, morsel) ->
                partsByMorsel.set(
                    morsel,
                    context.scans.splitByTimeWindow(
                        morsel * morselUnits, (morsel + 1) * morselUnits, windowCodeCount)))
        .thenCompose(
            _ -> {
              context
                  .scans
                  .groupByTimeWindow(partsByMorsel.stream().flatMap(List::stream), windowCodeCount)
                  .entrySet()
                  .stream()
                  .sorted(Comparator.comparingLong(entry -> -entry.getValue().getWorkUnits()))
                  .forEach(pendingScans::add);
              // A leaf that spans several windows is read for each.
              long rowCount =
                  pendingScans.stream().mapToLong(entry -> entry.getValue().getRowCount()).sum();
              if (rowCount
                  > (MAX_READS_PER_ROW + READS_PER_HASHED_ROW * selectivity)
                      * context.scans.getRowCount()) {
                return context
                    .collectGroups(context.predicates, null, selectivity)
                    .thenRun(() -> {});
              }
              return CompletableFuture.allOf(
                  IntStream.range(0, getMaxWorkerCount())
                      .mapToObj(_ -> runPendingPasses())
                      .toArray(CompletableFuture<?>[]::new));
            });
  }

  /** Runs one pass after another, each on a number of threads in proportion to its rows. */
  private CompletableFuture<Boolean> runPendingPasses() {
    Map.Entry<Integer, ScanSet> entry = pendingScans.poll();
    if (entry == null) {
      return CompletableFuture.completedFuture(true);
    }
    ScanSet scans = entry.getValue();
    long fairCount =
        Math.ceilDiv(scans.getWorkUnits() * context.workerCount, context.scans.getWorkUnits());
    long usefulCount = (long) (MAX_KEYS_PER_ROW * selectivity * scans.getRowCount() / keyCount);
    int workerCount = Math.clamp(Math.min(fairCount, usefulCount), 1, getMaxWorkerCount());
    DenseAggregator aggregator =
        context.createDenseAggregator(
            entry.getKey() * context.encoder.getKeysPerTimeCode(), keyCount, workerCount);
    return ScanPass.ofTimeWindow(context, scans, workerCount, aggregator)
        .run()
        .thenCompose(_ -> runPendingPasses());
  }

  private int getMaxWorkerCount() {
    long bytesPerWorker = context.createDenseAggregator(0, keyCount, 1).getRequiredBytes();
    return Math.clamp(context.resources.maxPassBytes / bytesPerWorker, 0, context.workerCount);
  }
}
