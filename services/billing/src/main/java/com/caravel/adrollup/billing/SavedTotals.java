package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;

/** The sums by campaign that some events had at one time, in key order. */
public record SavedTotals(Selection selection, List<StatementRow> rows) {
  /** The value of savedBeforeMs that selects every stored body. */
  static final long PRESENT_MS = Long.MAX_VALUE;

  /** The bodies of advertiser with an event time in range that were saved before savedBeforeMs. */
  public record Selection(long advertiser, TimeRange range, long savedBeforeMs) {
    Selection withRange(long fromMs, long toMs) {
      return new Selection(advertiser, new TimeRange(fromMs, toMs), savedBeforeMs);
    }
  }
}
