package com.caravel.adrollup.billing;

import java.util.List;

/** The sums of stored events. */
interface TotalsSource {
  /** Returns the sums of period in key order. May block. */
  List<StatementRow> queryTotals(BilledPeriod period) throws InterruptedException;

  /** Returns the sums of selection, whose raw rows must exist, in key order. May block. */
  List<StatementRow> querySavedTotals(SavedTotals.Selection selection) throws InterruptedException;
}
