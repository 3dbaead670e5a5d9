package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    List<StatementRow> startRows = findRows(changes.getStart());
    List<StatementRow> endRows = findRows(changes.getEnd());
    CampaignSums sums = new CampaignSums();
    if (startRows != null && endRows != null) {
      endRows.forEach(sums::addRow);
      startRows.forEach(sums::subtractRow);
    }
    return sums.listRows();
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
    List<StatementRow> rows = storedRows.get(selection);
    if ((rows == null || selection.savedBeforeMs() == SavedTotals.PRESENT_MS)
        && floors.isReadable(selection.range().fromMs())
        && floors.isReadable(selection.range().toMs())) {
      rows = queryRows(selection);
    }
    if (rows != null) {
      usedTotals.put(selection, new SavedTotals(selection, rows));
    }
    return rows;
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
    totals
        .queryTotals(
            new BilledPeriod(
                selection.advertiser(), new TimeRange(range.fromMs(), rawFromMs), new TreeMap<>()))
        .forEach(sums::addRow);
    if (rawFromMs < range.toMs()) {
      totals.querySavedTotals(selection.withRange(rawFromMs, range.toMs())).forEach(sums::addRow);
    }
    return sums.listRows();
  }
}
