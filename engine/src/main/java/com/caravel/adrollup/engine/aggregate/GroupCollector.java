package com.caravel.adrollup.engine.aggregate;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.scan.KeyEncoder;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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
  private final SumLayout layout;
  private final KeyEncoder encoder;
  private final Worker[] workers;
  private final CompiledCondition[] conditions;
  private final MetricReader[] conditionReaders;
  private final AtomicLong acceptedGroupCount = new AtomicLong();

  GroupCollector(
      ReportQuery query,
      GroupSelection selection,
      SumLayout layout,
      KeyEncoder encoder,
      int maxWorkerCount) {
    this.query = query;
    this.selection = selection;
    this.layout = layout;
    this.encoder = encoder;
    workers =
        new Worker
            [isTopN()
                ? Math.clamp(MAX_CANDIDATE_COUNT / (query.limit() + 1L), 1, maxWorkerCount)
                : maxWorkerCount];
    List<MetricCondition> having = layout.wide ? List.of() : query.having();
    conditions = having.stream().map(CompiledCondition::new).toArray(CompiledCondition[]::new);
    conditionReaders =
        having.stream()
            .map(condition -> MetricReader.of(condition.metric(), layout))
            .toArray(MetricReader[]::new);
    clear();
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
  }

  /** Offers the groups [start, end) of {@code sums}. Those without events are ignored. */
  void offerGroups(int workerIndex, IntToLongFunction keys, long[] sums, int start, int end) {
    Worker worker = workers[workerIndex];
    int stride = layout.stride;
    for (int group = start; group < end; group++) {
      int offset = group * stride;
      if (SumLayout.hasEvents(sums, offset) && satisfiesConditions(sums, offset)) {
        worker.offerGroup(keys.applyAsLong(group), sums, offset);
      }
    }
  }

  /** Returns the groups kept so far; those of a top-N are in order. No worker may be running. */
  GroupBuffer combineWorkers() {
    Worker first = workers[0];
    for (int index = 1; index < workers.length; index++) {
      Worker worker = workers[index];
      first.kept.addGroups(worker.kept, IntStream.range(0, worker.kept.size));
      first.isCompact &= worker.kept.size == 0;
      for (int row = 0; row < worker.pending.size; row++) {
        first.offerGroup(worker.pending.keys[row], worker.pending.sums, row * layout.stride);
      }
      workers[index] = new Worker();
    }
    first.compactGroups();
    return first.kept;
  }

  PartialResult buildResult() {
    GroupBuffer groups = combineWorkers();
    if (isTopN()) {
      int omittedCount = Math.max(0, groups.size - query.limit());
      groups.size -= omittedCount;
      return groups.materializeGroups().withOmittedGroupCount(omittedCount);
    }
    if (acceptedGroupCount.get() > selection.maxRowCount()) {
      return new GroupBuffer(layout, encoder)
          .materializeGroups()
          .withOmittedGroupCount(acceptedGroupCount.get());
    }
    PartialResult result = groups.materializeGroups();
    return selection.kind() == GroupSelection.Kind.UNORDERED
        ? result
        : ResultFinisher.sortRows(query, result, query.limit());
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
    final GroupBuffer pending = new GroupBuffer(layout, encoder);
    final int compactionInterval =
        isTopN() ? Math.max(MIN_COMPACTION_INTERVAL, query.limit()) : 16 * MIN_COMPACTION_INTERVAL;
    GroupBuffer kept = new GroupBuffer(layout, encoder);
    boolean isCompact = true;
    @Nullable Cutoff cutoff;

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
      int previousSize = kept.size;
      IntStream rows = IntStream.range(0, pending.size);
      kept.addGroups(
          pending,
          layout.wide
              ? rows.filter(ResultFinisher.createHavingPredicate(query, pending.materializeSums()))
              : rows);
      pending.size = 0;
      if (!isTopN()) {
        countGroups(kept.size - previousSize);
      } else if (kept.size > previousSize || !isCompact) {
        kept =
            kept.selectRows(
                Arrays.stream(
                    ResultFinisher.findLeadingRows(
                        query, kept.materializeGroups(), query.limit() + 1)));
        isCompact = true;
        if (kept.size > query.limit() && !layout.wide) {
          cutoff = new Cutoff(query, layout, encoder, kept, query.limit());
        }
      }
    }

    private void countGroups(int addedCount) {
      if (acceptedGroupCount.addAndGet(addedCount) > selection.maxRowCount()) {
        if (selection.kind() != GroupSelection.Kind.UNORDERED) {
          throw ResultFinisher.createTooLargeError(selection.maxRowCount());
        }
        kept.size = 0;
      }
    }
  }
}
