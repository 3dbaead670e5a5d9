package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.LongIndex;
import com.caravel.adrollup.engine.scan.RowBatch;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryLimitException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates any number of groups. Each worker first sums rows in a cache-sized hash table. When
 * that fills up, its groups are spilled to in-memory runs that are partitioned by key, and while
 * the table reduces too little, rows bypass it. Each partition is then aggregated on its own. Runs
 * that would outgrow their memory are <i>compacted</i>: replaced by runs of their groups.
 */
final class HashAggregator implements Aggregator {
  private static final int MAX_PARTITION_COUNT = 1 << SpillRun.MAX_PARTITION_BITS;
  private static final int MIN_ROWS_PER_GROUP = 3;
  private static final int BYPASSED_TABLE_FILLS = 32;

  private final SumLayout layout;
  private final Resources resources;
  private final Tuning tuning;
  private final @Nullable Worker[] workers;
  private final int partitionCount;
  private final long maxRunCount;
  private final long requiredBytes;
  private final long recordCount;
  private final List<SpillRun> runs = new ArrayList<>();
  private long spilledRecordCount;
  private volatile int runCount;

  /** The runs that a compaction is reading. */
  private final List<SpillRun> compactedRuns = new ArrayList<>();

  /** Creates an aggregator for about {@code recordCount} spilled records at most. */
  HashAggregator(SumLayout layout, Resources resources, int workerCount, long recordCount) {
    this.layout = layout;
    this.recordCount = recordCount;
    this.resources = resources;
    tuning = resources.tuning;
    workers = new Worker[workerCount];
    long runBytes = (long) tuning.runRecordCount() * SpillRun.RECORD_BYTES;
    // A quarter of the limit is left for the tables of the partitions.
    long usableBytes =
        Math.min(recordCount * SpillRun.RECORD_BYTES * 5 / 4, resources.maxPassBytes * 3 / 4);
    maxRunCount = usableBytes / runBytes + workerCount;
    long recordsPerPass = Math.min(recordCount, maxRunCount * tuning.runRecordCount());
    partitionCount =
        Integer.highestOneBit(
            Math.clamp(2 * recordsPerPass / tuning.localGroupCount(), 4, MAX_PARTITION_COUNT));
    long tableBytes =
        Math.min(recordCount, tuning.localGroupCount())
            * (LongIndex.BYTES_PER_KEY + (long) layout.stride * Long.BYTES);
    long bufferBytes = recordCount < tuning.localGroupCount() ? 0 : 2 * runBytes;
    requiredBytes =
        Math.min(
            resources.maxPassBytes, usableBytes * 4 / 3 + workerCount * (tableBytes + bufferBytes));
  }

  /** Returns about how many rows match the query. */
  long getRecordCount() {
    return recordCount;
  }

  @Override
  public long getRequiredBytes() {
    return requiredBytes;
  }

  @Override
  public void addBatch(int workerIndex, RowBatch batch, long[] keys, int[] scratch) {
    getWorker(workerIndex).addBatch(batch, keys, scratch);
  }

  /** Returns whether the expected records exceed the memory for runs. */
  boolean mayNeedCompaction() {
    return recordCount > maxRunCount * tuning.runRecordCount();
  }

  /** Returns whether to call {@link #compactRuns} after {@code progress}, a share of the rows. */
  boolean needsCompaction(double progress) {
    // A third of the memory is left for the new runs.
    return 3L * runCount >= 2 * maxRunCount && runCount > progress * maxRunCount;
  }

  /**
   * Fails with {@link MemoryLimitException} unless the runs shrink by about half. No task may be
   * running.
   */
  CompletableFuture<?> compactRuns(Job job) {
    compactedRuns.addAll(runs);
    runs.clear();
    return job.runStage(
            partitionCount,
            workers.length,
            (workerIndex, partition) -> {
              Worker worker = getWorker(workerIndex);
              worker
                  .getPartitionAggregator()
                  .aggregatePartition(
                      compactedRuns,
                      partition,
                      table -> {
                        worker.getWriter().writeTable(table);
                        checkRunCount();
                      });
            })
        .thenRun(() -> releaseRuns(compactedRuns));
  }

  @Override
  public CompletableFuture<?> emitGroups(Job job, GroupCollector collector) {
    List<Worker> usedWorkers = Arrays.stream(workers).filter(Objects::nonNull).toList();
    if (usedWorkers.stream().allMatch(worker -> worker.writer == null)
        && usedWorkers.stream().mapToInt(worker -> worker.table.size()).sum()
            <= 2 * tuning.localGroupCount()) {
      return job.runStage(
          Math.min(1, usedWorkers.size()),
          1,
          (_, _) -> {
            GroupTable total = usedWorkers.getFirst().table;
            usedWorkers.stream().skip(1).forEach(worker -> total.addTable(worker.table));
            collector.offerGroups(total::getKey, total.getSums(), total.size());
          });
    }
    return job.runStage(
            usedWorkers.size(), workers.length, (_, index) -> usedWorkers.get(index).spillAll())
        .thenCompose(
            _ ->
                job.runStage(
                    partitionCount,
                    Math.min(workers.length, collector.getWorkerCount()),
                    (workerIndex, partition) ->
                        getWorker(workerIndex)
                            .getPartitionAggregator()
                            .aggregatePartition(
                                runs,
                                partition,
                                table ->
                                    collector.offerGroups(
                                        table::getKey, table.getSums(), table.size()))));
  }

  @Override
  public synchronized void releaseMemory() {
    releaseRuns(runs);
    releaseRuns(compactedRuns);
    Arrays.stream(workers).filter(Objects::nonNull).forEach(Worker::releaseMemory);
    Arrays.fill(workers, null);
  }

  private synchronized void releaseRuns(List<SpillRun> released) {
    released.forEach(run -> resources.pages.releasePage(run.page));
    released.clear();
    runCount = runs.size() + compactedRuns.size();
  }

  private Worker getWorker(int workerIndex) {
    Worker worker = workers[workerIndex];
    if (worker == null) {
      worker = new Worker();
      workers[workerIndex] = worker;
    }
    return worker;
  }

  private void addRun(long[] keys, long[] increments, int count, long[] scratch) {
    SpillRun run =
        new SpillRun(
            resources.pages.acquirePage(), keys, increments, count, scratch, partitionCount);
    synchronized (this) {
      runs.add(run);
      spilledRecordCount += count;
      runCount = runs.size() + compactedRuns.size();
    }
  }

  private void checkRunCount() {
    if (runCount > maxRunCount) {
      throw new MemoryLimitException();
    }
  }

  private final class Worker {
    final GroupTable table = new GroupTable(layout, resources.arrays);
    @Nullable SpillWriter writer;
    private @Nullable PartitionAggregator partitionAggregator;
    private long tableRowCount;
    private long remainingBypassRowCount;

    void addBatch(RowBatch batch, long[] keys, int[] scratch) {
      int count = batch.getSelectedCount();
      if (remainingBypassRowCount > 0
          && (layout.addsPlainEvents(batch) || layout.addsTypedRows(batch))) {
        getWriter().writeEvents(batch, keys);
        remainingBypassRowCount -= count;
        checkRunCount();
        return;
      }
      layout.accumulateBatch(batch, scratch, table.findGroups(keys, count, scratch));
      tableRowCount += count;
      if (table.size() >= tuning.localGroupCount()) {
        if (tableRowCount < (long) MIN_ROWS_PER_GROUP * table.size()) {
          remainingBypassRowCount = BYPASSED_TABLE_FILLS * tableRowCount;
        }
        spillTable();
        checkRunCount();
      }
    }

    void spillAll() {
      spillTable();
      getWriter().flush();
    }

    PartitionAggregator getPartitionAggregator() {
      if (partitionAggregator == null) {
        partitionAggregator =
            new PartitionAggregator(layout, resources, spilledRecordCount / partitionCount);
      }
      return partitionAggregator;
    }

    void releaseMemory() {
      table.releaseMemory();
      if (writer != null) {
        writer.releaseMemory();
      }
      if (partitionAggregator != null) {
        partitionAggregator.releaseMemory();
      }
    }

    private void spillTable() {
      getWriter().writeTable(table);
      table.clear();
      tableRowCount = 0;
    }

    private SpillWriter getWriter() {
      if (writer == null) {
        writer =
            new SpillWriter(
                layout, resources.arrays, tuning.runRecordCount(), HashAggregator.this::addRun);
      }
      return writer;
    }
  }
}
