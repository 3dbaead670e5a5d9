package com.caravel.adrollup.billing;

import com.caravel.adrollup.billing.ChainOwnership.Entry;
import com.caravel.adrollup.model.query.TimeRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One advertiser's part of {@link StoredOverlaps}.
 *
 * @param counts in {@link LegacyCountOrder}, which a replacement does not change
 */
record AdvertiserOverlaps(long advertiser, List<Count> counts) {
  /**
   * The last count of a valid statement's range by a release before 0.3.0.
   *
   * @param isExcluded whether statements of the other kind adjust the whole range
   * @param timeMs the valid statements of those releases bill what was saved before this time
   * @param originalTimeMs the value of timeMs before a later release replaced one of them
   * @param cancelledAdjustments the replaced statement's adjustments of the range
   */
  record Count(
      Entry entry,
      boolean isExcluded,
      long timeMs,
      long originalTimeMs,
      List<StatementRow> cancelledAdjustments) {
    String getId() {
      return entry.summary().id();
    }

    TimeRange getRange() {
      return entry.range();
    }
  }

  Optional<Count> findCount(String id) {
    return counts.stream().filter(count -> count.getId().equals(id)).findFirst();
  }

  /** Returns the counts of the other kind that share times with count, in start order. */
  List<Count> listOverlapping(Count count) {
    return counts.stream()
        .filter(other -> other.entry().isOwn() != count.entry().isOwn())
        .filter(other -> BilledPeriod.hasCommonInstant(count.getRange(), other.getRange()))
        .sorted(Comparator.comparingLong(other -> other.getRange().fromMs()))
        .toList();
  }

  /** Returns whether the chain of candidate bills new changes to its overlap with counterpart. */
  boolean adjustsOverlap(Count candidate, Count counterpart) {
    return !candidate.isExcluded()
        && (counterpart.isExcluded() || counts.indexOf(candidate) > counts.indexOf(counterpart));
  }

  /**
   * Returns the changes to the range of the statement with id that other chains bill: all since its
   * last count or, where its own chain adjusts the overlap, those up to the other's last count.
   */
  List<ForeignChanges> listForeignChanges(String id) {
    Count count = findCount(id).orElse(null);
    if (count == null || count.isExcluded()) {
      return List.of();
    }
    List<ForeignChanges> changes = new ArrayList<>();
    // Format version 1 allowed overlaps within one kind, whose changes must be subtracted once.
    long remainderFromMs = count.getRange().fromMs();
    for (Count other : listOverlapping(count)) {
      TimeRange range =
          new TimeRange(
              Math.max(remainderFromMs, other.getRange().fromMs()),
              Math.min(count.getRange().toMs(), other.getRange().toMs()));
      // Only a replacement can put count before its predecessors; clock skew must not.
      boolean includesOtherCount =
          counts.indexOf(count) > counts.indexOf(other) && count.timeMs() == count.originalTimeMs();
      if (includesOtherCount || BilledPeriod.isEmpty(range)) {
        continue;
      }
      remainderFromMs = range.toMs();
      if (adjustsOverlap(other, count)) {
        changes.add(createChanges(count, range, SavedTotals.PRESENT_MS, List.of()));
      } else if (count.timeMs() < other.timeMs()) {
        // The sums for originalTimeMs can be stored, so the first form needs no raw rows.
        changes.add(
            range.equals(other.getRange())
                ? createChanges(count, range, other.originalTimeMs(), other.cancelledAdjustments())
                : createChanges(count, range, other.timeMs(), List.of()));
      }
    }
    return changes;
  }

  /**
   * Returns a cancelled adjustment that a recount would repeat, and whose campaign an overlapping
   * chain has adjusted too, or null. The maps have the adjustments that follow each statement id.
   */
  @Nullable StatementRow findCommonAdjustment(
      Map<String, List<StatementRow>> cancelledById, Map<String, List<StatementRow>> validById) {
    for (Count count : counts) {
      if (count.isExcluded()) {
        continue;
      }
      Set<StatementRow> campaigns = new TreeSet<>(StatementRow.KEY_ORDER);
      listOverlapping(count)
          .forEach(other -> campaigns.addAll(selectAdjustments(other, validById)));
      for (StatementRow row : selectAdjustments(count, cancelledById)) {
        if (campaigns.contains(row)) {
          return row;
        }
      }
    }
    return null;
  }

  private List<StatementRow> selectAdjustments(
      Count count, Map<String, List<StatementRow>> adjustmentsById) {
    return adjustmentsById.getOrDefault(count.getId(), List.of()).stream()
        .filter(row -> row.advertiser() == advertiser)
        .filter(row -> row.periodFrom() == null || count.entry().isPeriodOf(row))
        .toList();
  }

  private ForeignChanges createChanges(
      Count count, TimeRange range, long savedBeforeMs, List<StatementRow> cancelledAdjustments) {
    return new ForeignChanges(
        advertiser, range, new TimeRange(count.timeMs(), savedBeforeMs), cancelledAdjustments);
  }
}
