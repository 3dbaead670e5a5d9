package com.caravel.adrollup.billing;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Accumulates rows by advertiser and campaign, without their currency and period. */
final class CampaignSums {
  private final Map<StatementRow, StatementRow> sumsByKey = new TreeMap<>(StatementRow.KEY_ORDER);

  void addRow(StatementRow row) {
    if (sumsByKey.merge(row, row.withLabels(null, null), StatementRow::add).isZero()) {
      sumsByKey.remove(row);
    }
  }

  void subtractRow(StatementRow row) {
    addRow(row.negate());
  }

  /** Returns the sums of the campaign of key, or null if they are zero. */
  @Nullable StatementRow findRow(StatementRow key) {
    return sumsByKey.get(key);
  }

  /** Returns the sums that are not zero, in key order. */
  List<StatementRow> listRows() {
    return List.copyOf(sumsByKey.values());
  }
}
