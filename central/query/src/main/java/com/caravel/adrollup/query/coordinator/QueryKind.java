package com.caravel.adrollup.query.coordinator;

import com.caravel.adrollup.model.query.CurrencyCheck;
import com.caravel.adrollup.model.query.ReportQuery;

/** How a query uses its session. */
public enum QueryKind {
  /** A client waits. A snapshot is released with its first result, unless that needs more calls. */
  SINGLE_CALL,
  /** A client waits, and the snapshots stay pinned until the query ends. */
  MULTIPLE_CALLS,

  /** No client waits. It uses the background queue and has its own timeout. */
  BACKGROUND,

  /** A client waits for a report. A large one is striped, so its operations must support that. */
  REPORT,

  /** Like {@link #BACKGROUND}, and striped like {@link #REPORT}. */
  BACKGROUND_REPORT,

  /**
   * Like {@link #MULTIPLE_CALLS}, but never refused for load. A statement needs all of its many
   * queries, so it could not end while even a small share of the reports is refused.
   */
  BILLING,

  /** Like {@link #REPORT}, and admitted like {@link #BILLING}. */
  BILLING_REPORT;

  boolean isBilling() {
    return this == BILLING || this == BILLING_REPORT;
  }

  boolean isForegroundReport() {
    return this == REPORT || this == BILLING_REPORT;
  }

  boolean hasMultipleCalls(ReportQuery query) {
    return isForegroundReport()
        ? (query.options().totals()
            || query.isComposite()
            || query.options().comparisonRange() != null
            || CurrencyCheck.needsEventCheck(query))
        : this != SINGLE_CALL;
  }

  boolean isBackground() {
    return this == BACKGROUND || this == BACKGROUND_REPORT;
  }

  boolean allowsStriping() {
    return isForegroundReport() || this == BACKGROUND_REPORT;
  }
}
