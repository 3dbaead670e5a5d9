package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.query.TimeRange;
import java.util.List;

/**
 * The changes to a part of a statement's period that an overlapping chain bills.
 *
 * @param range the event times that both chains have billed
 * @param savedRange the times at which those changes were saved
 * @param cancelledAdjustments the part of those changes that only a replaced statement billed
 */
record ForeignChanges(
    long advertiser,
    TimeRange range,
    TimeRange savedRange,
    List<StatementRow> cancelledAdjustments) {
  boolean hasSameBounds(ForeignChanges other) {
    return getStart().equals(other.getStart()) && getEnd().equals(other.getEnd());
  }

  SavedTotals.Selection getStart() {
    return new SavedTotals.Selection(advertiser, range, savedRange.fromMs());
  }

  SavedTotals.Selection getEnd() {
    return new SavedTotals.Selection(advertiser, range, savedRange.toMs());
  }
}
