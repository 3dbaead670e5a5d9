package com.caravel.adrollup.billing;

import java.util.ArrayList;
import java.util.List;

/** The sums of stored events. */
interface TotalsSource {
  /** Returns the sums of period in key order. May block. */
  List<StatementRow> queryTotals(BilledPeriod period) throws InterruptedException;

  /** Returns the result of {@link #queryTotals} for each of periods. May block. */
  default List<List<StatementRow>> queryAllTotals(List<BilledPeriod> periods)
      throws InterruptedException {
    List<List<StatementRow>> totals = new ArrayList<>();
    for (BilledPeriod period : periods) {
      totals.add(queryTotals(period));
    }
    return totals;
  }

  /** Returns the sums of selection, whose raw rows must exist, in key order. May block. */
  List<StatementRow> querySavedTotals(SavedTotals.Selection selection) throws InterruptedException;
}
