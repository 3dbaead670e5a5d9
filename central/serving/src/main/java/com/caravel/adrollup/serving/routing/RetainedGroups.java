package com.caravel.adrollup.serving.routing;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.ShardPlan;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.Job;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.serving.shard.TableSpan;
import com.caravel.adrollup.store.StoreSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * All ordinary groups of the top-N reports that have far fewer groups than rows on this shard.
 * Their lookups and further guesses then scan nothing. Thread-safe.
 */
final class RetainedGroups {
  /** Decoding a group's keys costs about as much as scanning this many rows twice. */
  private static final int MIN_ROWS_PER_GROUP = 32;

  private static final int ROUND_DIVISOR = 4;

  /** Sending up to this many times the requested groups is cheaper than a further call. */
  private static final int INLINE_FACTOR = 2;

  /** The rows of one session's query. */
  record Key(StoreSnapshot snapshot, ReportQuery query, List<List<TableSpan>> spansByLayer) {}

  private record Entry(PartialResult groups, Set<Metric> sums) {}

  private final ShardEngine engine;
  private final Map<Key, Entry> entriesByKey = new ConcurrentHashMap<>();

  RetainedGroups(ShardEngine engine) {
    this.engine = engine;
  }

  /**
   * Computes a session's first {@code selection} of {@code plan}, and may keep all of its groups
   * until {@code sessionEnd}. The result completes on a thread of {@code job}.
   */
  CompletableFuture<PartialResult> computeFirstGroups(
      Key key, ShardPlan plan, GroupSelection selection, Job job, Cancellation sessionEnd) {
    int maxCount =
        (int)
            Math.min(
                plan.getStats().getTotalRowCount() / MIN_ROWS_PER_GROUP,
                engine.getGatherer().maxRoundRowCount() / ROUND_DIVISOR);
    if (selection.kind() != GroupSelection.Kind.LEADING
        || maxCount <= selection.maxRowCount()
        || !FlowKeys.isSimpleFlow(FlowKeys.getFlowKey(key.query))) {
      return engine.executeInJob(plan, selection, job);
    }
    GroupSelection all = selection.toUnordered(key.query).withMaxRowCount(maxCount);
    // Only a scan shows how many groups a filter leaves.
    return engine
        .executeInJob(plan, key.query.filter().getConjuncts().isEmpty() ? all.toProbe() : all, job)
        .thenCompose(
            groups ->
                (groups.isTruncated()
                        ? CompletableFuture.completedFuture(Optional.<PartialResult>empty())
                        : job.runTask(() -> retainGroups(key, groups, selection, sessionEnd)))
                    .thenCompose(
                        leading ->
                            leading
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(
                                    () ->
                                        engine
                                            .executeInJob(plan, selection, job)
                                            .thenApply(
                                                rows ->
                                                    rows.withStats(
                                                        rows.getStats()
                                                            .plus(groups.getStats()))))));
  }

  /** Returns a task that computes {@code selection} from kept groups, if there are any. */
  Optional<ShardTask<PartialResult>> findTask(Key key, GroupSelection selection) {
    return Optional.ofNullable(entriesByKey.get(key))
        .filter(
            entry ->
                entry.sums.containsAll(selection.adaptQuery(key.query).getRequiredSums())
                    && entry.sums.containsAll(selection.scope().nonZeroSums()))
        .map(
            entry ->
                new ShardTask<>(
                    0,
                    true,
                    (cancellation, control) ->
                        engine.runJob(
                            cancellation,
                            control,
                            job ->
                                job.runTask(
                                    () -> selectGroups(key.query, entry.groups, selection))),
                    () -> {}));
  }

  /** Returns {@code selection} of {@code groups}, unless the memory for keeping them is lacking. */
  private Optional<PartialResult> retainGroups(
      Key key, PartialResult groups, GroupSelection selection, Cancellation sessionEnd) {
    if (groups.getRowCount() <= (long) INLINE_FACTOR * selection.maxRowCount()) {
      return Optional.of(groups);
    }
    MemoryQuota.Account memory = engine.getResources().openAccount();
    if (!memory.tryReserve(groups.estimateByteSize())) {
      memory.close();
      return Optional.empty();
    }
    memory.markFixed();
    Entry entry =
        new Entry(
            LocalSource.describeGroups(groups), selection.adaptQuery(key.query).getRequiredSums());
    entriesByKey.put(key, entry);
    sessionEnd.addListener(
        () -> {
          entriesByKey.remove(key);
          memory.close();
        });
    return Optional.of(
        selectGroups(key.query, entry.groups, selection).withStats(groups.getStats()));
  }

  private static PartialResult selectGroups(
      ReportQuery query, PartialResult groups, GroupSelection selection) {
    ReportQuery adapted = selection.adaptQuery(query);
    PartialResult selected = selection.filterGroups(query, groups);
    int maxRowCount = selection.maxRowCount();
    return switch (selection.kind()) {
      case REPORT -> {
        if (Math.min(selected.getRowCount(), adapted.limit()) > maxRowCount) {
          throw ResultFinisher.createTooLargeError(maxRowCount);
        }
        yield ResultFinisher.sortRows(adapted, selected, adapted.limit());
      }
      case LEADING -> ResultFinisher.sortRows(adapted, selected, maxRowCount);
      case UNORDERED, PROBE, RANKED ->
          selected.getRowCount() <= maxRowCount
              ? selected
              : selected.selectRows(new int[0]).withOmittedGroupCount(selected.getRowCount());
    };
  }
}
