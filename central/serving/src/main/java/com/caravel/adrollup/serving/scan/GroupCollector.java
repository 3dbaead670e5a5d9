package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.CompiledCondition;
import com.caravel.adrollup.engine.result.GroupSelection;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.ResultFinisher;
import com.caravel.adrollup.engine.result.ResultMerger;
import com.caravel.adrollup.engine.result.SumColumn;
import com.caravel.adrollup.engine.schedule.MemoryQuota;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportQuery;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Receives complete groups and keeps those that the result needs: the first {@code limit + 1} that
 * satisfy {@code having}, or all of them up to the selection's maximum. Thread-safe.
 */
final class GroupCollector {
  private static final int MIN_BATCH_SIZE = 256;
  private static final int MAX_BATCH_SIZE = 1 << 16;

  private final ScanPlan plan;
  private final MemoryQuota.Account keptMemory;
  private final CompiledCondition[] conditions;
  private final SumColumns.MetricReader[] conditionReaders;
  private final SumColumns.MetricReader[] nonZeroReaders;
  private final int batchSize;
  private @Nullable GroupCounter counter;
  private GroupRows kept;
  private long acceptedCount;
  private long reservedCount;

  /** Whether the groups are too many to keep. */
  private boolean onlyCounts;

  /** While a top-N has at most this many groups, it keeps them all. It is 0 once it has more. */
  private int maxCompleteCount;

  private volatile Cutoff cutoff = Cutoff.NONE;

  /** The strictest cutoff that complete groups have not yet justified. */
  private Cutoff guess = Cutoff.NONE;

  GroupCollector(ScanPlan plan, MemoryQuota.Account keptMemory) {
    this.plan = plan;
    this.keptMemory = keptMemory;
    kept = new GroupRows(plan);
    List<MetricCondition> having =
        plan.query.having().stream()
            .filter(condition -> plan.layout.readsMetric(condition.metric()))
            .toList();
    conditions = having.stream().map(CompiledCondition::new).toArray(CompiledCondition[]::new);
    conditionReaders = createReaders(having.stream().map(MetricCondition::metric));
    nonZeroReaders = createReaders(plan.selection.scope().nonZeroSums().stream());
    batchSize = Math.clamp(plan.query.limit(), MIN_BATCH_SIZE, MAX_BATCH_SIZE);
  }

  /** Lets {@link #buildAllGroups} succeed with up to {@code groupCount}. Call it before a pass. */
  synchronized void keepAllGroups(int groupCount) {
    maxCompleteCount = groupCount;
  }

  /** Returns all groups with their numbers of events, if they were kept. No worker may run. */
  synchronized Optional<PartialResult> buildAllGroups() {
    if (maxCompleteCount == 0) {
      return Optional.empty();
    }
    Set<Metric> sums = new TreeSet<>(plan.query.getRequiredSums());
    sums.add(Metric.EVENTS);
    PartialResult groups = kept.materializeValues(sums, keptMemory::reserve);
    if (plan.delta.countUnmatchedRows() == 0) {
      return Optional.of(groups);
    }
    PartialResult unmatched = ResultMerger.mergeResults(plan.delta.unmatchedRows);
    SumColumn eventCounts = unmatched.getSums(Metric.EVENTS);
    return Optional.of(
        ResultMerger.mergeResults(
            List.of(groups, unmatched.filterRows(row -> eventCounts.getLong(row) != 0))));
  }

  /** Makes the result that of {@link TableScanner#countGroups}. Call it before a pass. */
  void countGroups() {
    counter = new GroupCounter(plan.query.groupBy().size() - 1, keptMemory);
  }

  /** Returns a cutoff beyond which rows need not be read. */
  Cutoff getCutoff() {
    return cutoff;
  }

  /** Applies a cutoff that may be too strict. {@link #isProven} tells whether it was. */
  synchronized void guessCutoff(Cutoff newGuess) {
    guess = newGuess.implies(guess) ? newGuess : guess;
    tightenCutoff(newGuess);
  }

  /** Offers the groups of {@code table}. Those that the cutoff excludes may be incomplete. */
  void offerGroups(GroupTable table) {
    long[] sums = table.getSums();
    int stride = table.stride;
    int[] classes = new int[plan.keys.getComponentCount()];
    SortField.Measured first =
        plan.order.length > 0 && plan.order[0] instanceof SortField.Measured measured
            ? measured
            : null;
    Cutoff current = cutoff;
    long maxValue = current.getFirstValue();
    GroupRows batch = new GroupRows(plan);
    for (int group = 0, offset = 0, size = table.size(); group < size; group++, offset += stride) {
      if ((first != null && first.readSortValue(classes, sums, offset) > maxValue)
          || !acceptsSums(sums, offset)) {
        continue;
      }
      table.decodeGroup(group, classes);
      if (!current.excludesGroup(classes, sums, offset)
          && isInKeyRanges(classes, sums)
          && hasListedHash(classes)) {
        batch.addGroup(classes, sums, offset);
        if (batch.size() == batchSize) {
          addBatch(batch);
          batch = new GroupRows(plan);
          current = cutoff;
          maxValue = current.getFirstValue();
        }
      }
    }
    if (batch.size() > 0) {
      addBatch(batch);
    }
  }

  /** Returns whether enough groups precede every guessed cutoff. No worker may be running. */
  synchronized boolean isProven() {
    if (Cutoff.NONE.implies(guess)) {
      return true;
    }
    keepLeadingGroups();
    return kept.size() > plan.query.limit() && kept.createCutoff(plan.query.limit()).implies(guess);
  }

  /** Returns the selection's result. No worker may be running. */
  synchronized PartialResult buildResult() {
    ReportQuery query = plan.query;
    GroupSelection selection = plan.selection;
    PartialResult unmatched = mergeUnmatchedRows();
    if (counter != null) {
      counter.addGroups(unmatched);
      return counter.buildResult();
    }
    if (plan.isTopN()) {
      keepLeadingGroups();
    } else if (onlyCounts || acceptedCount + unmatched.getRowCount() > selection.maxRowCount()) {
      checkOverflowIsAllowed();
      return PartialResult.createEmpty(query)
          .withOmittedGroupCount(acceptedCount + unmatched.getRowCount());
    }
    PartialResult groups = kept.materializeValues(query.getRequiredSums(), keptMemory::reserve);
    if (unmatched.getRowCount() > 0) {
      groups = ResultMerger.mergeResults(List.of(groups, unmatched));
    } else if (plan.isTopN()) {
      int count = Math.min(groups.getRowCount(), query.limit());
      return groups
          .selectRows(IntStream.range(0, count).toArray())
          .withOmittedGroupCount(groups.getRowCount() - count);
    }
    return isUnordered() && !plan.isTopN()
        ? groups
        : ResultFinisher.sortRows(query, groups, query.limit());
  }

  private SumColumns.MetricReader[] createReaders(Stream<Metric> metrics) {
    return metrics.map(plan.layout::createReader).toArray(SumColumns.MetricReader[]::new);
  }

  private boolean acceptsSums(long[] sums, int offset) {
    boolean isPresent = nonZeroReaders.length == 0 && plan.layout.countEvents(sums, offset) != 0;
    for (SumColumns.MetricReader reader : nonZeroReaders) {
      isPresent |= !reader.isZero(sums, offset);
    }
    for (int index = 0; isPresent && index < conditions.length; index++) {
      isPresent = conditionReaders[index].satisfiesCondition(conditions[index], sums, offset);
    }
    return isPresent;
  }

  /** The leaves' scanners test a list of hashes only loosely. */
  private boolean hasListedHash(int[] classes) {
    return plan.hashPredicate == null
        || plan.selection.hashes().isEmpty()
        || plan.hashPredicate.acceptsHash(plan.hasher.hashGroup(classes));
  }

  private boolean isInKeyRanges(int[] classes, long[] sums) {
    for (Cutoff range : plan.keyRanges) {
      if (range.excludesGroup(classes, sums, 0)) {
        return false;
      }
    }
    return true;
  }

  private void addBatch(GroupRows batch) {
    if (counter != null) {
      counter.addGroups(batch);
    } else {
      keepBatch(batch);
    }
  }

  private synchronized void keepBatch(GroupRows batch) {
    GroupRows accepted = batch;
    if (conditions.length < plan.query.having().size()) {
      IntPredicate having =
          ResultFinisher.createHavingPredicate(plan.query, batch.materializeRanks());
      accepted = batch.selectRows(IntStream.range(0, batch.size()).filter(having).toArray());
    }
    boolean wasShort = acceptedCount <= plan.query.limit();
    acceptedCount += accepted.size();
    if (acceptedCount <= maxCompleteCount && reserveGroups(kept.size() + accepted.size(), true)) {
      kept.addRows(accepted);
      return;
    }
    maxCompleteCount = 0;
    if (onlyCounts
        || (!plan.isTopN() && acceptedCount > plan.selection.maxRowCount())
        || !reserveGroups(
            kept.size() + accepted.size(), plan.input.isOptional() && !plan.isTopN())) {
      checkOverflowIsAllowed();
      onlyCounts = true;
      kept = new GroupRows(plan);
      keptMemory.close();
      return;
    }
    kept.addRows(accepted);
    if (plan.isTopN()
        && kept.size()
            > plan.query.limit() + (wasShort ? 0L : Math.max(batchSize, plan.query.limit()))) {
      keepLeadingGroups();
    }
  }

  /** Returns false if the groups are optional, and there is no memory for them. */
  private boolean reserveGroups(int groupCount, boolean isOptional) {
    // Growing, sorting and materializing the groups copies them.
    long bytesPerGroup = 3L * Long.BYTES * (plan.layout.stride + plan.keys.columns.length);
    long byteCount = Math.max(0, groupCount - reservedCount) * bytesPerGroup;
    if (!isOptional) {
      keptMemory.reserve(byteCount);
    } else if (!keptMemory.tryReserveResult(byteCount)) {
      return false;
    }
    reservedCount = Math.max(reservedCount, groupCount);
    return true;
  }

  /** Sorts the groups, and keeps one more than the limit. */
  private void keepLeadingGroups() {
    int limit = plan.query.limit();
    if (!plan.query.groupBy().isEmpty()) {
      kept =
          kept.selectRows(
              ResultFinisher.findLeadingRows(plan.query, kept.materializeRanks(), limit + 1));
    }
    if (kept.size() > limit) {
      tightenCutoff(kept.createCutoff(limit));
    }
  }

  private void tightenCutoff(Cutoff candidate) {
    if (candidate.implies(cutoff)) {
      cutoff = candidate;
    }
  }

  /** Returns the selected groups that only the delta has. */
  private PartialResult mergeUnmatchedRows() {
    if (plan.delta.countUnmatchedRows() == 0) {
      return PartialResult.createEmpty(plan.query).selectRows(new int[0]);
    }
    PartialResult groups = ResultMerger.mergeResults(plan.delta.unmatchedRows);
    SumColumn eventCounts = groups.getSums(Metric.EVENTS);
    // Where rows are selected by their sums, the counts are incomplete.
    boolean hasAllCounts = nonZeroReaders.length == 0;
    return plan.selection
        .withShapeOf(plan.query)
        .filterGroups(
            plan.query, groups.filterRows(row -> !hasAllCounts || eventCounts.getLong(row) != 0));
  }

  private boolean isUnordered() {
    return plan.selection.kind() == GroupSelection.Kind.UNORDERED
        || plan.selection.kind() == GroupSelection.Kind.PROBE;
  }

  private void checkOverflowIsAllowed() {
    if (!isUnordered()) {
      throw ResultFinisher.createTooLargeError(plan.selection.maxRowCount());
    }
  }
}
