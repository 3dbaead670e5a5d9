package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.engine.scan.KeyPredicates;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Receives complete groups from parallel workers and keeps those that the result needs: the first
 * {@code limit + 1} that satisfy {@code having}, or all of them up to a maximum. Groups stay packed
 * until they are sorted.
 */
final class GroupCollector {
  /** Bounds the candidates of all workers together, by using fewer workers for a large limit. */
  private static final int MAX_CANDIDATE_COUNT = 1 << 20;

  private static final int MIN_COMPACTION_INTERVAL = 256;

  private final ReportQuery query;
  private final GroupSelection selection;
  private final Metric[] nonZeroSums;
  private final SumLayout layout;

  /** Whether conditions and order need result columns, because no {@link MetricReader} fits. */
  private final boolean selectsMaterialized;

  private final KeyEncoder encoder;
  private final Worker[] workers;
  private final MemoryQuota.Account memory;
  private final CompiledCondition[] conditions;
  private final MetricReader[] conditionReaders;

  /** Reads the first sort key of a top-N, if it is a metric and the layout is narrow. */
  private final @Nullable MetricReader rankReader;

  private final boolean isRankDescending;
  private volatile KeyPredicates.@Nullable KeyFilter filter;
  private final AtomicLong acceptedGroupCount = new AtomicLong();

  /** The lowest of the workers' limits on the rank of a top-N's groups. */
  private final AtomicLong sharedMaxRank = new AtomicLong();

  GroupCollector(
      ReportQuery query,
      GroupSelection selection,
      SumLayout layout,
      KeyEncoder encoder,
      int maxWorkerCount,
      MemoryQuota.Account memory) {
    this.memory = memory;
    this.query = query;
    this.selection = selection;
    nonZeroSums = selection.scope().nonZeroSums().toArray(Metric[]::new);
    this.layout = layout;
    this.encoder = encoder;
    workers =
        new Worker
            [isTopN()
                ? Math.clamp(MAX_CANDIDATE_COUNT / (query.limit() + 1L), 1, maxWorkerCount)
                : maxWorkerCount];
    selectsMaterialized = layout.wide || query.selectsByFormula();
    List<MetricCondition> having = selectsMaterialized ? List.of() : query.having();
    conditions = having.stream().map(CompiledCondition::new).toArray(CompiledCondition[]::new);
    conditionReaders =
        having.stream()
            .map(condition -> MetricReader.of(condition.metric(), layout))
            .toArray(MetricReader[]::new);
    SortKey first =
        isTopN() && !selectsMaterialized && !query.orderBy().isEmpty()
            ? query.orderBy().getFirst()
            : null;
    rankReader =
        first != null && first.field() instanceof Metric metric
            ? MetricReader.of(metric, layout)
            : null;
    isRankDescending = first != null && first.descending();
    clear();
  }

  /** Drops the groups that {@code newFilter} rejects. No group may have been offered. */
  void setFilter(KeyPredicates.KeyFilter newFilter) {
    filter = newFilter;
  }

  boolean isTopN() {
    return query.hasLimit() && query.limit() <= selection.maxRowCount();
  }

  int getWorkerCount() {
    return workers.length;
  }

  void clear() {
    Arrays.setAll(workers, _ -> new Worker());
    acceptedGroupCount.set(0);
    sharedMaxRank.set(Long.MAX_VALUE);
  }

  /**
   * Offers the first {@code groupCount} groups of {@code sums}, and ignores those without events.
   * Thread-safe.
   */
  void offerGroups(IntToLongFunction keys, long[] sums, int groupCount) {
    Worker worker = lockWorker();
    try {
      offerGroups(worker, keys, sums, groupCount);
    } finally {
      worker.lock.unlock();
    }
  }

  /** Takes the first idle worker, because one that has seen more groups rejects more. */
  private Worker lockWorker() {
    for (Worker worker : workers) {
      if (worker.lock.tryLock()) {
        return worker;
      }
    }
    workers[0].lock.lock();
    return workers[0];
  }

  private void offerGroups(Worker worker, IntToLongFunction keys, long[] sums, int groupCount) {
    worker.maxRank = Math.min(worker.maxRank, sharedMaxRank.get());
    int stride = layout.stride;
    if (hasOverflowed() && filter == null) {
      acceptedGroupCount.addAndGet(
          IntStream.range(0, groupCount).filter(group -> isPresent(sums, group * stride)).count());
      return;
    }
    int rankColumn =
        rankReader != null && isRankDescending && rankReader.metric().hasMeasure()
            ? rankReader.numeratorColumn()
            : -1;
    for (int group = 0; group < groupCount; group++) {
      group =
          SumLayout.skipGroups(
              sums,
              stride,
              group,
              groupCount,
              Math.max(0, rankColumn),
              rankColumn < 0 ? Long.MIN_VALUE : ~worker.maxRank);
      int offset = group * stride;
      if (group < groupCount
          && (rankReader == null
              || rankReader.readRank(sums, offset, isRankDescending) <= worker.maxRank)
          && isPresent(sums, offset)
          && satisfiesConditions(sums, offset)) {
        worker.offerGroup(keys.applyAsLong(group), sums, offset);
      }
    }
  }

  /** Returns the groups kept so far; those of a top-N are in order. No worker may be running. */
  GroupBuffer combineWorkers() {
    Worker first = workers[0];
    if (!isTopN()) {
      GroupBuffer groups = new GroupBuffer(layout, encoder);
      List<GroupBuffer> chunks = takeChunks();
      groups.ensureCapacity(chunks.stream().mapToInt(chunk -> chunk.size).sum());
      chunks.forEach(chunk -> groups.addGroups(chunk, IntStream.range(0, chunk.size)));
      first.chunks.add(groups);
      return groups;
    }
    for (int index = 1; index < workers.length; index++) {
      for (GroupBuffer groups : List.of(workers[index].kept, workers[index].pending)) {
        offerGroups(first, row -> groups.keys[row], groups.sums, groups.size);
      }
      workers[index] = new Worker();
    }
    first.compactGroups();
    first.sortGroups();
    return first.kept;
  }

  /** Removes and returns the groups of a result that is not a top-N. No worker may be running. */
  List<GroupBuffer> takeChunks() {
    List<GroupBuffer> chunks = new ArrayList<>();
    for (Worker worker : workers) {
      worker.compactGroups();
      chunks.addAll(worker.chunks);
      worker.chunks.clear();
    }
    return chunks;
  }

  /** Returns the number of groups of a result that is not a top-N. No worker may be running. */
  long countGroups() {
    Arrays.stream(workers).forEach(Worker::compactGroups);
    return acceptedGroupCount.get();
  }

  /** Returns whether there are more groups than the selection allows, so that some were dropped. */
  boolean hasOverflowed() {
    return acceptedGroupCount.get() > selection.maxRowCount();
  }

  /** Returns about how many rows {@link #buildResult} will have. No worker may be running. */
  long estimateResultRowCount() {
    long rowCount = 0;
    for (Worker worker : workers) {
      rowCount += worker.kept.size + worker.pending.size;
      for (GroupBuffer chunk : worker.chunks) {
        rowCount += chunk.size;
      }
    }
    return Math.min(rowCount, query.limit());
  }

  /** Frees the encoder's memory for all groups that were not kept. No worker may be running. */
  void releaseUnusedKeys() {
    GroupBuffer groups = combineWorkers();
    encoder.retainKeys(groups.keys, groups.size);
  }

  PartialResult buildResult() {
    GroupBuffer groups = combineWorkers();
    if (isTopN()) {
      int omittedCount = Math.max(0, groups.size - query.limit());
      groups.size -= omittedCount;
      return groups.materializeGroups(memory::reserve).withOmittedGroupCount(omittedCount);
    }
    if (hasOverflowed()) {
      return new GroupBuffer(layout, encoder)
          .materializeGroups()
          .withOmittedGroupCount(acceptedGroupCount.get());
    }
    PartialResult result = groups.materializeGroups(memory::reserve);
    return selection.kind() == GroupSelection.Kind.UNORDERED
        ? result
        : ResultFinisher.sortRows(query, result, query.limit());
  }

  /** When rows are selected by their sums, their counts can cancel although those sums do not. */
  private boolean isPresent(long[] sums, int offset) {
    for (Metric sum : nonZeroSums) {
      if (layout.isNonZero(sum, sums, offset)) {
        return true;
      }
    }
    return nonZeroSums.length == 0 && layout.hasEvents(sums, offset);
  }

  private boolean satisfiesConditions(long[] sums, int offset) {
    for (int index = 0; index < conditions.length; index++) {
      if (!conditionReaders[index].satisfiesCondition(conditions[index], sums, offset)) {
        return false;
      }
    }
    return true;
  }

  private final class Worker {
    final ReentrantLock lock = new ReentrantLock();
    final GroupBuffer pending = new GroupBuffer(layout, encoder);
    final int compactionInterval =
        isTopN() ? Math.max(MIN_COMPACTION_INTERVAL, query.limit()) : 16 * MIN_COMPACTION_INTERVAL;

    /** The accepted groups of a result that is not a top-N. */
    final List<GroupBuffer> chunks = new ArrayList<>();

    GroupBuffer kept = new GroupBuffer(layout, encoder);
    long maxRank = Long.MAX_VALUE;
    @Nullable Cutoff cutoff;
    private long chunkedGroupCount;
    private long reservedGroupCount;

    void offerGroup(long key, long[] sums, int offset) {
      if (cutoff == null || !cutoff.excludesGroup(key, sums, offset)) {
        pending.addGroup(key, sums, offset);
        if (pending.size > compactionInterval) {
          compactGroups();
        }
      }
    }

    /** Moves the pending groups to the kept ones, and drops those that the result cannot need. */
    void compactGroups() {
      reserveGroups(chunkedGroupCount + kept.size + pending.size);
      KeyPredicates.KeyFilter keyFilter = filter;
      GroupBuffer added =
          keyFilter == null
              ? pending
              : pending.selectRows(keyFilter.selectKeys(pending.keys, pending.size));
      if (selectsMaterialized) {
        kept.addGroups(
            added,
            IntStream.range(0, added.size)
                .filter(ResultFinisher.createHavingPredicate(query, added.materializeSums())));
      } else {
        kept.addRange(added, 0, added.size);
      }
      pending.size = 0;
      if (!isTopN()) {
        finishChunk();
      } else if (kept.size > query.limit() + compactionInterval / 2) {
        if (rankReader != null) {
          dropByRank(rankReader);
        }
        if (kept.size > query.limit() + compactionInterval / 2) {
          sortGroups();
        }
      }
    }

    /** Keeps the first {@code limit + 1} groups in order, which needs their keys' values. */
    void sortGroups() {
      kept =
          kept.selectRows(
              Arrays.stream(
                  ResultFinisher.findLeadingRows(
                      query, kept.materializeGroups(), query.limit() + 1)));
      if (kept.size > query.limit() && !selectsMaterialized) {
        cutoff = new Cutoff(query, layout, encoder, kept, query.limit());
      }
    }

    /** Keeps the first {@code limit + 1} groups by the first metric alone, and all that tie. */
    private void dropByRank(MetricReader reader) {
      long[] ranks = new long[kept.size];
      Arrays.setAll(
          ranks, row -> reader.readRank(kept.sums, row * layout.stride, isRankDescending));
      long[] sortedRanks = ranks.clone();
      Arrays.sort(sortedRanks);
      maxRank = sharedMaxRank.accumulateAndGet(sortedRanks[query.limit()], Math::min);
      kept = kept.selectRows(IntStream.range(0, ranks.length).filter(row -> ranks[row] <= maxRank));
    }

    /** A range of hashes is a merge's small round, or has a lease from {@link GroupPrefetcher}. */
    private void reserveGroups(long groupCount) {
      if (groupCount > reservedGroupCount && selection.kind() != GroupSelection.Kind.UNORDERED) {
        // Combining and sorting the groups copies them.
        memory.reserve((groupCount - reservedGroupCount) * 2 * Long.BYTES * (layout.stride + 1));
        reservedGroupCount = groupCount;
      }
    }

    private void finishChunk() {
      if (acceptedGroupCount.addAndGet(kept.size) <= selection.maxRowCount()) {
        chunks.add(kept);
        chunkedGroupCount += kept.size;
      } else if (selection.kind() != GroupSelection.Kind.UNORDERED) {
        throw ResultFinisher.createTooLargeError(selection.maxRowCount());
      }
      kept = new GroupBuffer(layout, encoder);
    }
  }
}
