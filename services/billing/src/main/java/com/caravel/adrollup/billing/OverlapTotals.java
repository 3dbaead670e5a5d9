package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link ForeignChanges}. Times of saving expire with the raw rows, so each statement
 * stores the totals that it has used, for its successor. Not thread-safe; methods block.
 */
final class OverlapTotals {
  private final TotalsSource totals;
  private final RetentionFloors floors;
  private final Map<SavedTotals.Selection, List<StatementRow>> storedRows = new HashMap<>();
  private final Map<SavedTotals.Selection, SavedTotals> usedTotals = new LinkedHashMap<>();

  OverlapTotals(TotalsSource totals, RetentionFloors floors, List<SavedTotals> storedTotals) {
    this.totals = totals;
    this.floors = floors;
    storedTotals.forEach(stored -> storedRows.put(stored.selection(), stored.rows()));
  }

  /** Returns the sums of changes, or none if they have expired before a statement stored them. */
  List<StatementRow> computeChanges(ForeignChanges changes) throws InterruptedException {
    if (changes.getEnd().savedBeforeMs() != SavedTotals.PRESENT_MS
        && storedRows.containsKey(changes.getStart()) != storedRows.containsKey(changes.getEnd())) {
      // A replacement has moved one bound. Expired events cancel only if both are counted now.
      storedRows.remove(changes.getStart());
      storedRows.remove(changes.getEnd());
    }
    List<StatementRow> startRows = findRows(changes.getStart());
    List<StatementRow> endRows = findRows(changes.getEnd());
    CampaignSums sums = new CampaignSums();
    if (startRows != null && endRows != null) {
      endRows.forEach(sums::addRow);
      startRows.forEach(sums::subtractRow);
    }
    return sums.listRows();
  }

  /** Returns whether {@link #computeChanges} reads the present totals for changes. */
  boolean readsPresentTotals(ForeignChanges changes) {
    return changes.getEnd().savedBeforeMs() == SavedTotals.PRESENT_MS
        && isReadable(changes.range());
  }

  /**
   * Returns the present totals of advertiser in range. In the overlaps, which are ascending and
   * disjoint, they are those that {@link #computeChanges} uses, whatever is saved meanwhile.
   */
  List<StatementRow> queryPresentTotals(
      long advertiser, TimeRange range, List<ForeignChanges> overlaps) throws InterruptedException {
    List<StatementRow> rows = new ArrayList<>();
    long fromMs = range.fromMs();
    for (ForeignChanges overlap : overlaps) {
      rows.addAll(queryRange(advertiser, fromMs, overlap.range().fromMs()));
      rows.addAll(Objects.requireNonNull(findRows(overlap.getEnd())));
      fromMs = overlap.range().toMs();
    }
    rows.addAll(queryRange(advertiser, fromMs, range.toMs()));
    return rows;
  }

  /** Returns whether {@link #computeChanges} reads times of saving for changes. */
  boolean needsRawRows(ForeignChanges changes) {
    return !storedRows.containsKey(changes.getStart());
  }

  /** Returns {@link Statement#overlapTotals} for the chain's successor. */
  List<SavedTotals> listUsedTotals() {
    return List.copyOf(usedTotals.values());
  }

  private @Nullable List<StatementRow> findRows(SavedTotals.Selection selection)
      throws InterruptedException {
    SavedTotals used = usedTotals.get(selection);
    if (used != null) {
      return used.rows();
    }
    List<StatementRow> rows = storedRows.get(selection);
    if ((rows == null || selection.savedBeforeMs() == SavedTotals.PRESENT_MS)
        && isReadable(selection.range())) {
      rows = queryRows(selection);
    }
    if (rows != null) {
      usedTotals.put(selection, new SavedTotals(selection, rows));
    }
    return rows;
  }

  private boolean isReadable(TimeRange range) {
    return floors.isReadable(range.fromMs()) && floors.isReadable(range.toMs());
  }

  private List<StatementRow> queryRange(long advertiser, long fromMs, long toMs)
      throws InterruptedException {
    return totals.queryTotals(
        new BilledPeriod(advertiser, new TimeRange(fromMs, toMs), new TreeMap<>()));
  }

  /** Events before the raw floor count as saved before every statement. */
  private List<StatementRow> queryRows(SavedTotals.Selection selection)
      throws InterruptedException {
    TimeRange range = selection.range();
    long rawFromMs =
        selection.savedBeforeMs() == SavedTotals.PRESENT_MS
            ? range.toMs()
            : Math.clamp(floors.rawFloorMs(), range.fromMs(), range.toMs());
    CampaignSums sums = new CampaignSums();
    queryRange(selection.advertiser(), range.fromMs(), rawFromMs).forEach(sums::addRow);
    if (rawFromMs < range.toMs()) {
      totals.querySavedTotals(selection.withRange(rawFromMs, range.toMs())).forEach(sums::addRow);
    }
    return sums.listRows();
  }
}
