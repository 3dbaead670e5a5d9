package com.caravel.adrollup.billing;

import java.util.List;

/** The present sums of stored events. */
interface TotalsSource {
  /** Returns the sums of period in key order. May block. */
  List<StatementRow> queryTotals(BilledPeriod period) throws InterruptedException;
}
