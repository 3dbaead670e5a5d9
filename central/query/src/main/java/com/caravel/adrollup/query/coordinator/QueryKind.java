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
  BACKGROUND_REPORT;

  boolean hasMultipleCalls(ReportQuery query) {
    return this == REPORT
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
    return this == REPORT || this == BACKGROUND_REPORT;
  }
}
